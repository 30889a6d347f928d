package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	maxCachedTokenCount = 4096
	// fleetAccessTimeout is about 50 times what a policy that reads each name takes for a full fleet.
	fleetAccessTimeout = 500 * time.Millisecond
)

// reader is an authenticated principal, with the state that authenticated it.
type reader struct {
	*state.Principal
	directory *state.Directory
}

// authenticateReader returns the active principal that signed the token in header.
func (s *Server) authenticateReader(ctx context.Context, header string) (reader, error) {
	directory := s.config.Machine.Directory()
	current := getCall(ctx)
	token, err := s.verifyToken(current, header)
	if err != nil {
		return reader{}, s.refuse(bulwarkv1.Reason_REASON_UNAUTHENTICATED, "%v", err)
	}
	// The wall clock serves while the council is halted, and the log's time if
	// this member's clock is wrong.
	if err := token.CheckTime(certificate.TimestampOf(time.Now())); err != nil &&
		(token.CheckTime(directory.Time()) != nil || !s.waiters.hasRecentCommit() || s.checkVoting() != nil) {
		return reader{}, s.refuse(bulwarkv1.Reason_REASON_EXPIRED, "%v", err)
	}
	caller, refusal := findReader(directory, token)
	if refusal != nil {
		if refusal = s.waitForVotedBlocks(ctx); refusal == nil {
			caller, refusal = findReader(s.config.Machine.Directory(), token)
		}
	}
	if refusal != nil {
		return reader{}, s.reportRefusal(refusal)
	}
	s.tokens.ContainsOrAdd(header, token)
	return caller, s.chargeReader(current, caller.Name)
}

func findReader(directory *state.Directory, token *auth.Token) (reader, *bulwarkv1.Refusal) {
	principal, key, found := directory.FindPrincipalByKey(token.Key)
	switch {
	case !found:
		return reader{}, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, "no principal has the key %s", token.Key.Fingerprint())
	case principal.Status != state.StatusActive || key.Status != state.StatusActive:
		return reader{}, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "principal %s or its key is suspended or revoked", principal.Name)
	}
	return reader{principal, directory}, nil
}

// chargeReader has principal pay for the rest of the call, or refuses if it is over its budget.
func (s *Server) chargeReader(current *call, principal string) error {
	payer := s.accounts.get(principal)
	if !payer.waitForBalance(current.ctx) {
		return s.reportRefusal(overBudgetRefusal)
	}
	current.reader = payer
	current.transferOverhead(payer)
	return nil
}

func (s *Server) verifyToken(current *call, header string) (*auth.Token, error) {
	if token, found := s.tokens.Get(header); found {
		return token, nil
	}
	token, err := auth.ParseToken(header)
	if err != nil {
		return nil, err
	}
	const cost = 2 * unit // two signatures
	if err := current.connection.spend(current.ctx, cost); err != nil {
		return nil, err
	}
	current.overhead += cost + len(header)
	return token, token.Verify(s.config.Council().ID(), s.config.Self)
}

func getAuthorization(ctx context.Context) string {
	if info, ok := connect.CallInfoForHandlerContext(ctx); ok {
		return info.RequestHeader().Get("Authorization")
	}
	return ""
}

// startRead authenticates the caller of an RPC if check has no refusal.
func (s *Server) startRead(ctx context.Context, check func() *bulwarkv1.Refusal) (reader, error) {
	if refusal := check(); refusal != nil {
		return reader{}, s.reportRefusal(refusal)
	}
	return s.authenticateReader(ctx, getAuthorization(ctx))
}

// RequireAuditor returns a handler that calls next only for a read token of an
// auditor. It does so even if the member is not voting, because the log of a
// halted council must stay readable. Auditors verify what they read.
func (s *Server) RequireAuditor(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, err := s.authenticateReader(request.Context(), request.Header.Get("Authorization"))
		if err == nil {
			isAuditor := func(caller reader) (bool, error) { return caller.HasRole(certificate.RoleAuditor), nil }
			err = s.authorizeReader(request.Context(), caller, isAuditor, "bulk reads need the role %s, which %s lacks", certificate.RoleAuditor, caller.Name)
		}
		if err != nil {
			writeError(writer, request, err)
			return
		}
		getCall(request.Context()).isBulk = true
		next.ServeHTTP(writer, request)
	})
}

// mayRead reports whether the entry itself shows that r may read it.
func (r reader) mayRead(entry *certificate.Entry) bool {
	if r.HasRole(certificate.RoleAuditor) || entry.Involves(r.Name) || entry.Kind == certificate.EntryEvidence {
		return true
	}
	if entry.Request == nil {
		return false
	}
	switch entry.Request.Kind {
	case certificate.RequestEvidence:
		return entry.Decision.Outcome == certificate.OutcomeAccepted
	case certificate.RequestGovernance, certificate.RequestUpload:
		return r.HasRole(certificate.RoleAdministrator)
	}
	if slices.ContainsFunc(entry.Decision.Requirements, func(required certificate.Requirement) bool { return r.HasRole(required.Role) }) {
		return true
	}
	pending, found := r.directory.FindPending(entry.Request.Principal, entry.Request.ID)
	return found && r.directory.CanReview(r.Principal, pending)
}

// checkAccess is mayRead with the rules that cost too much for a scan: whoever
// could review a request may read its decision, and whoever may revoke an
// approval may fetch it to do so, as may the devices of a fleet.
func (s *Server) checkAccess(ctx context.Context, caller reader, proved *certificate.Certificate, entry *certificate.Entry) error {
	mayAccess := func(caller reader) (bool, error) { return s.mayAccess(ctx, caller, proved, entry) }
	return s.authorizeReader(ctx, caller, mayAccess, "%s takes no part in this entry, and lacks the role %s", caller.Name, certificate.RoleAuditor)
}

func (s *Server) mayAccess(ctx context.Context, caller reader, proved *certificate.Certificate, entry *certificate.Entry) (bool, error) {
	if isReadable, _ := s.mayReadEntry(caller, entry); isReadable { // after an error, the caller can ask another member
		return true, nil
	}
	if !entry.IsApproval() || !entry.Request.IsFleet() {
		return caller.mayRevoke(proved, entry), nil
	}
	// This may evaluate the policy for each resource, so the caller pays for a slot.
	release, hasSlot := s.readSlots.acquire(ctx)
	if !hasSlot {
		return false, s.reportRefusal(overloadedRefusal)
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, fleetAccessTimeout)
	defer cancel()
	if caller.directory.MayRedeemFleet(ctx, caller.Principal, entry.Request) || caller.mayRevoke(proved, entry) {
		return true, nil
	}
	if ctx.Err() != nil {
		return false, s.reportRefusal(overloadedRefusal)
	}
	return false, nil
}

// mayReadEntry is mayRead for entry or, if that is a decision, for its pending entry.
func (s *Server) mayReadEntry(caller reader, entry *certificate.Entry) (bool, error) {
	if isReadable := caller.mayRead(entry); isReadable || entry.Kind != certificate.EntryDecision {
		return isReadable, nil
	}
	entries, err := s.config.Store.ReadEntries(entry.Decision.RelatedIndex, entry.Decision.RelatedIndex+1)
	if err != nil {
		return false, err
	}
	pending, err := certificate.ParseEntry(entries[0])
	return err == nil && pending.Request != nil && pending.Request.Key() == entry.Request.Key() && caller.mayRead(pending), err
}

func (r reader) mayRevoke(proved *certificate.Certificate, approval *certificate.Entry) bool {
	if !approval.IsApproval() {
		return false
	}
	revocation, err := certificate.NewApprovalRequest(certificate.RequestRevoke, proved)
	if err != nil {
		return false
	}
	revocation.ID, revocation.Principal = approval.Request.ID, r.Name
	explanation, err := r.directory.Explain(revocation, r.directory.Time())
	return err == nil && explanation.Decision.Outcome == certificate.OutcomeAccepted
}
