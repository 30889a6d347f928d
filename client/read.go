package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// A member holds a Get that waits for between minLongPollTime and longPollTimeout.
const (
	minLongPollTime = 20 * time.Second
	longPollTimeout = 30 * time.Second
)

// Get returns the decision for a request, or its pending entry if a quorum of members
// knows of no decision. The signer must take part in the request, be able to
// review it, or be an auditor.
func (c *Client) Get(ctx context.Context, signer Signer, principal string, id certificate.RequestID) (*Result, error) {
	return c.getDecision(ctx, signer, principal, id, false, claimAbsence)
}

// Wait is Get, but does not return while the request is pending or the membership is unconfirmed.
func (c *Client) Wait(ctx context.Context, signer Signer, principal string, id certificate.RequestID) (*Result, error) {
	for {
		result, err := c.getDecision(ctx, signer, principal, id, true, claimAnswered)
		if err != nil || !result.IsPending() {
			return result, err
		}
	}
}

// getDecision makes pendingClaim for a pending entry. With claimNothing, that entry may have been decided.
func (c *Client) getDecision(ctx context.Context, signer Signer, principal string, id certificate.RequestID, wait bool, pendingClaim claim) (*Result, error) {
	if err := errors.Join(certificate.ValidateName("principal", principal), id.Validate()); err != nil {
		return nil, err
	}
	var plan queryPlan
	if wait {
		plan = queryPlan{needsAgreement: true, needsConfirmation: true, hedgeDelay: longPollTimeout}
	}
	startedAt := time.Now()
	var polledEndpoints sync.Map
	results, err := runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (*Result, claim, error) {
		// A repetition takes a slot that all calls of the client share, so it is no long poll. Its answer makes Wait renew all.
		isRepeated := false
		if wait {
			_, isRepeated = polledEndpoints.LoadOrStore(e, true)
		}
		response, err := e.getService().Get(ctx, &bulwarkv1.GetRequest{Principal: principal, Id: id.String(), Wait: wait && !isRepeated, OmitTransitions: true})
		if err != nil {
			return nil, claimNothing, err
		}
		result, err := c.verifyEncoded(ctx, e, response.GetCertificate())
		if err != nil {
			return nil, claimNothing, err
		}
		// The first long poll that ends makes Wait renew all, since the others may be at faulty members.
		if isPollEnd := isRepeated || wait && time.Since(startedAt) >= minLongPollTime; result.IsPending() && !isPollEnd {
			return result, pendingClaim, result.checkRequestID(principal, id)
		}
		return result, claimNothing, result.checkRequestID(principal, id)
	})
	return takeFirst(results, err)
}

func takeFirst[T any](values []T, err error) (first T, _ error) {
	if err != nil {
		return first, err
	}
	return values[0], nil
}

// Prove returns the entry at index with a certificate of the latest membership.
func (c *Client) Prove(ctx context.Context, signer Signer, index uint64) (*Result, error) {
	return c.fetchProof(ctx, signer, &bulwarkv1.ProveRequest{Index: index, OmitTransitions: true})
}

func (c *Client) fetchProof(ctx context.Context, signer Signer, request *bulwarkv1.ProveRequest) (*Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deletions := deletionWatcher{quorumSize: c.Council().Membership().QuorumSize(), cancel: cancel}
	return takeFirst(runRead(ctx, c, signer, queryPlan{}, func(ctx context.Context, e *endpoint) (*Result, claim, error) {
		response, err := e.getService().Prove(ctx, request)
		if err != nil {
			deletions.recordFailure(e.member.ID, err)
			return nil, claimNothing, err
		}
		result, err := c.verifyEncoded(ctx, e, response.GetCertificate())
		if err == nil && result.Certificate.Index != request.GetIndex() {
			err = fmt.Errorf("got entry %d, expected %d", result.Certificate.Index, request.GetIndex())
		}
		return result, claimNothing, err
	}))
}

// Refresh returns a verified certificate of the latest known membership for the
// entry of old. That is old itself unless another membership signed it; then
// the entry must be in today's log, at the same index. Holding the entry is
// enough to get its proof. To know that the membership is the latest, call UpdateCouncil first.
func (c *Client) Refresh(ctx context.Context, signer Signer, old *certificate.Certificate) (*certificate.Certificate, error) {
	if err := c.confirmTransitions(ctx, old.Transitions...); err != nil {
		return nil, err
	}
	err := c.verifyWithoutTransitions(*old)
	if !errors.Is(err, certificate.ErrSupersededMembership) && !errors.Is(err, certificate.ErrUnknownMembership) {
		return old, err
	}
	digest := sha256.Sum256(old.Entry)
	result, err := c.fetchProof(ctx, signer, &bulwarkv1.ProveRequest{Index: old.Index, EntryDigest: digest[:], OmitTransitions: true})
	if err != nil {
		return nil, fmt.Errorf("fetch a fresh proof of entry %d: %w", old.Index, err)
	}
	if !bytes.Equal(result.Certificate.Entry, old.Entry) {
		return nil, fmt.Errorf("the log holds another entry at index %d: the certificate is forged", old.Index)
	}
	return result.Certificate, nil
}

// Identity is a principal as the council knows it.
type Identity struct {
	Principal string   `json:"principal"`
	Roles     []string `json:"roles"`
	// GrantedRoles are those of Roles that only a grant gives.
	GrantedRoles []string `json:"granted_roles,omitempty"`
}

// GetIdentity returns the principal that holds the signer's key, as a quorum reports it.
func (c *Client) GetIdentity(ctx context.Context, signer Signer) (Identity, error) {
	return c.readIdentity(ctx, signer, &bulwarkv1.GetIdentityRequest{})
}

// GetKeyOwner is GetIdentity without the roles. A key's owner never changes, so it needs
// only f + 1 members, and also works while the council is halted.
func (c *Client) GetKeyOwner(ctx context.Context, signer Signer) (string, error) {
	identity, err := c.readIdentity(ctx, signer, &bulwarkv1.GetIdentityRequest{OmitRoles: true})
	return identity.Principal, err
}

// ScreenKey returns nil once one member accepts the signer's key, as for the read of a certificate. A refusal needs a quorum.
func (c *Client) ScreenKey(ctx context.Context, signer Signer) error {
	_, err := runRead(ctx, c, signer, queryPlan{}, func(ctx context.Context, e *endpoint) (struct{}, claim, error) {
		_, err := e.getService().GetIdentity(ctx, &bulwarkv1.GetIdentityRequest{OmitRoles: true})
		return struct{}{}, claimNothing, err
	})
	return err
}

func (c *Client) readIdentity(ctx context.Context, signer Signer, request *bulwarkv1.GetIdentityRequest) (Identity, error) {
	plan := queryPlan{needsAgreement: true, expectsAbsence: !request.GetOmitRoles()}
	return takeFirst(runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (Identity, claim, error) {
		response, err := e.getService().GetIdentity(ctx, request)
		identity := Identity{response.GetPrincipal(), response.GetRoles(), response.GetGrantedRoles()}
		if request.GetOmitRoles() {
			return identity, claim(fmt.Sprintf("%q", identity)), err
		}
		return identity, claim(fmt.Sprintf("%q", identity)) + claimAbsence, err
	}))
}

// GetPolicy returns the text of the policy in force, as a quorum reports
// it. The signer must be an administrator or an auditor.
func (c *Client) GetPolicy(ctx context.Context, signer Signer) (string, error) {
	plan := queryPlan{needsAgreement: true, expectsAbsence: true}
	return takeFirst(runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (string, claim, error) {
		response, err := e.getService().GetPolicy(ctx, &bulwarkv1.GetPolicyRequest{})
		return response.GetText(), claim("policy "+response.GetText()) + claimAbsence, err
	}))
}

// Explanation is the decision that a request would get now. It is not certified.
type Explanation struct {
	Decision certificate.Decision `json:"decision"`
	// Diagnostics are one member's account of the errors in the evaluation.
	Diagnostics []string `json:"diagnostics,omitzero"`
	// Logged is the entry that has Decision, if the request is a retry.
	Logged *Result `json:"-"`
}

// DryRun returns the decision on which a quorum agrees, and logs nothing.
// The request is sent without a signature, so that no member can order it.
// If it has an ID, CheckRequestID comes first.
func (c *Client) DryRun(ctx context.Context, signer Signer, request certificate.Request) (*Explanation, error) {
	if logged, err := c.CheckRequestID(ctx, signer, request); err != nil {
		return nil, err
	} else if logged != nil {
		return &Explanation{Decision: logged.Entry.Decision, Logged: logged}, nil
	}
	return c.runDryRun(ctx, signer, request, queryPlan{needsAgreement: true, expectsAbsence: true})
}

// ScreenRedemption is DryRun for a redemption without an ID that the caller is about to submit.
// That submission decides, so only a denial needs a quorum, and an acceptance comes from f + 1 members.
func (c *Client) ScreenRedemption(ctx context.Context, signer Signer, request certificate.Request) (*Explanation, error) {
	return c.runDryRun(ctx, signer, request, queryPlan{needsAgreement: true})
}

// CheckRequestID returns what Submit would return because of the ID of request alone: the logged
// entry of a retry, ErrConflict, or a refusal as expired. For a zero or usable new ID it returns nil, nil.
func (c *Client) CheckRequestID(ctx context.Context, signer Signer, request certificate.Request) (*Result, error) {
	if request.ID == (certificate.RequestID{}) {
		return nil, nil
	}
	unsigned, err := c.completeUnsigned(signer, request)
	if err != nil {
		return nil, err
	}
	logged, err := c.Get(ctx, signer, unsigned.Principal, request.ID)
	if errors.Is(err, ErrNotFound) {
		latest, err := c.GetLatestHeader(ctx)
		if err != nil {
			return nil, err
		}
		if err := request.ID.CheckTime(latest.Header.Time); err != nil {
			return nil, &RefusalError{Reason: bulwarkv1.Reason_REASON_EXPIRED, Message: err.Error()}
		}
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if logged.Entry.Request.Digest() != unsigned.Digest() {
		return nil, newConflictError(logged)
	}
	return logged, nil
}

// GetDiagnostics returns one member's account of the errors behind a certified
// decision, or nil if the request would now get a decision for another reason.
// Unlike DryRun, it needs only the connection that delivered the decision.
func (c *Client) GetDiagnostics(ctx context.Context, signer Signer, entry *certificate.Entry) ([]string, error) {
	if entry.Request == nil {
		return nil, errors.New("the entry holds no request")
	}
	explanation, err := c.runDryRun(ctx, signer, *entry.Request, queryPlan{})
	if err != nil || explanation.Decision.Reason != entry.Decision.Reason {
		return nil, err
	}
	return explanation.Diagnostics, nil
}

func (c *Client) runDryRun(ctx context.Context, signer Signer, request certificate.Request, plan queryPlan) (*Explanation, error) {
	unsigned, err := c.completeUnsigned(signer, request)
	if err != nil {
		return nil, err
	}
	message := &bulwarkv1.DryRunRequest{Request: unsigned.Encode(), ChecksId: plan.needsAgreement && request.ID != (certificate.RequestID{})}
	return takeFirst(runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (*Explanation, claim, error) {
		response, err := e.getService().DryRun(ctx, message)
		if err != nil {
			return nil, claimNothing, err
		}
		entry, err := certificate.ParseEntry(response.GetEntry())
		if err != nil {
			return nil, claimNothing, err
		}
		explanation := &Explanation{Decision: entry.Decision}
		for _, diagnostic := range response.GetDiagnostics() {
			explanation.Diagnostics = append(explanation.Diagnostics, sanitizeMemberText(diagnostic))
		}
		if !plan.needsAgreement {
			return explanation, claimNothing, nil
		}
		decisionClaim := claim(fmt.Sprintf("decision %x", certificate.AppendRequestEntry(nil, certificate.EntryRequest, 0, nil, &entry.Decision)))
		if plan.expectsAbsence || entry.Decision.Outcome != certificate.OutcomeAccepted {
			decisionClaim += claimAbsence
		}
		return explanation, decisionClaim, nil
	}))
}

// completeUnsigned is Sign with a zero signature.
func (c *Client) completeUnsigned(signer Signer, request certificate.Request) (*certificate.Request, error) {
	return c.Sign(NewSigner(signer.Principal(), blankSigner{signer}), request)
}

// blankSigner gives a zero signature.
type blankSigner struct{ certificate.RequestSigner }

func (blankSigner) Sign([]byte) ([64]byte, error) { return [64]byte{}, nil }
