package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/trustroot"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// GetLatestHeader returns the highest verified header of f + 1 members that have
// just committed a block. A Byzantine member can replay an old header but cannot
// forge a later one, and one of them is honest.
func (c *Client) GetLatestHeader(ctx context.Context) (*certificate.CertifiedHeader, error) {
	headers, err := runConfirmedQuery(ctx, c, queryPlan{needsAgreement: true}, func(ctx context.Context, e *endpoint) (*certificate.CertifiedHeader, claim, error) {
		header, err := c.fetchCouncil(ctx, e)
		if err != nil {
			return nil, claimNothing, err
		}
		if header == nil {
			return nil, claimNothing, errors.New("no block was committed recently")
		}
		return header, claimAnswered, c.verifier.VerifyHeader(header)
	})
	if err != nil {
		return nil, err
	}
	return slices.MaxFunc(headers, func(a, b *certificate.CertifiedHeader) int { return cmp.Compare(a.Header.Height, b.Header.Height) }), nil
}

// fetchCouncil confirms a member's transitions. It returns the member's latest
// header unverified, or nil if the member is not voting or has seen no recent block.
func (c *Client) fetchCouncil(ctx context.Context, e *endpoint) (*certificate.CertifiedHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	response, err := c.callGetCouncil(ctx, e, c.Council())
	if err != nil {
		return nil, err
	}
	if err := c.confirmEncodedTransitions(ctx, response.GetTransitions()); err != nil || !response.GetIsVoting() {
		return nil, err
	}
	return c.readCouncil(nil, response.GetCertifiedHeader())
}

// callGetCouncil asks for the transitions after council. Of a member whose TLS key has
// changed it returns only those: an unauthenticated answer supports nothing else.
func (c *Client) callGetCouncil(ctx context.Context, e *endpoint, council *certificate.Council) (*bulwarkv1.GetCouncilResponse, error) {
	return c.sendCouncilRequest(ctx, e, council, trustroot.NewRequest(council))
}

// sendCouncilRequest is callGetCouncil for request.
func (c *Client) sendCouncilRequest(ctx context.Context, e *endpoint, council *certificate.Council, request *bulwarkv1.GetCouncilRequest) (*bulwarkv1.GetCouncilResponse, error) {
	askedAt := time.Now()
	response, err := e.getService().GetCouncil(ctx, request)
	if err == nil {
		c.recordClocks(e, askedAt, response)
	}
	if errors.Is(err, auth.ErrKeyMismatch) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		// If this fails, the key mismatch is reported.
		if unpinned, _ := trustroot.FetchUnpinned(ctx, council, e.member, c.options.Dial); len(unpinned.GetTransitions()) > 0 {
			return &bulwarkv1.GetCouncilResponse{Transitions: unpinned.GetTransitions()}, nil
		}
	}
	return response, err
}

func (c *Client) confirmEncodedTransitions(ctx context.Context, transitions [][]byte) error {
	for _, encoded := range transitions {
		transition, err := certificate.ParseTransition(encoded)
		if err == nil {
			err = c.confirmTransitions(ctx, transition)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readCouncil confirms transitions, and parses header if it is not empty.
func (c *Client) readCouncil(transitions [][]byte, header []byte) (*certificate.CertifiedHeader, error) {
	if len(transitions) > 0 {
		ctx, cancel := context.WithTimeout(c.lifetime, confirmationTimeout)
		defer cancel()
		if err := c.confirmEncodedTransitions(ctx, transitions); err != nil {
			return nil, err
		}
	}
	if len(header) == 0 {
		return nil, nil
	}
	certified, err := certificate.ParseCertifiedHeader(header)
	return &certified, err
}

// verifyEncoded is verifyCertificate for the contents of a certificate file. It
// asks the member for transitions if the certificate lacks them.
func (c *Client) verifyEncoded(ctx context.Context, e *endpoint, encoded []byte) (*Result, error) {
	parsed, err := certificate.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	addEntryToClaim(ctx, parsed.Index, parsed.Entry)
	result, err := c.verifyCertificate(e, parsed)
	if errors.Is(err, certificate.ErrUnknownMembership) {
		if _, err := c.fetchCouncil(ctx, e); err != nil {
			return nil, err
		}
		return c.verifyCertificate(e, parsed)
	}
	return result, err
}

// verifyCertificate verifies a certificate under the latest membership, and
// replaces its transitions with those since the pinned membership.
func (c *Client) verifyCertificate(e *endpoint, unverified *certificate.Certificate) (*Result, error) {
	if err := c.verifyWithoutTransitions(*unverified); err != nil {
		return nil, err
	}
	entry, err := certificate.ParseEntry(unverified.Entry)
	if err != nil {
		return nil, err
	}
	// Another goroutine may have followed a later transition meanwhile.
	council := c.Council()
	signers, _ := council.FindMembership(unverified.Header.MembershipHash)
	unverified.Transitions = slices.Clip(council.Transitions()[c.pinnedSequence:signers.Sequence()])
	result := &Result{Entry: entry, Certificate: unverified, Member: e.member.ID}
	if entry.Request != nil {
		result.ID = entry.Request.ID
	}
	return result, nil
}

// verifyWithoutTransitions keeps the verifier from following the certificate's transitions, which retired keys could have signed.
func (c *Client) verifyWithoutTransitions(unverified certificate.Certificate) error {
	unverified.Transitions = nil
	return c.verifier.Verify(&unverified)
}

func (r *Result) checkRequestID(principal string, id certificate.RequestID) error {
	if r.Entry.Request == nil || r.Entry.Request.Principal != principal || r.ID != id {
		return fmt.Errorf("entry %d does not hold request %s of %s", r.Certificate.Index, id, principal)
	}
	return nil
}

// Follow adopts the membership changes of a newer copy of the council file. It asks no
// member, so council must be as trustworthy as the one that New was given.
func (c *Client) Follow(council *certificate.Council) error {
	if council.ID() != c.Council().ID() {
		return fmt.Errorf("council ID is %s, expected %s", council.ID(), c.Council().ID())
	}
	defer c.updateEndpoints()
	return c.verifier.Follow(council.Transitions()...)
}
