package api

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	maxCachedTokenCount = 4096
	// statePollInterval serves catch-up, which applies blocks without calling Resolve.
	statePollInterval = 10 * time.Millisecond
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
	if err := s.checkTokenTime(token, directory); err != nil {
		return reader{}, s.refuse(bulwarkv1.Reason_REASON_EXPIRED, "%v", err)
	}
	caller, refusal := s.findReader(directory, token)
	if refusal != nil {
		if refusal = s.waitForVotedBlocks(ctx); refusal == nil {
			caller, refusal = s.findReader(s.config.Machine.Directory(), token)
		}
	}
	if refusal != nil {
		if principal, key, found := s.findTokenKey(s.config.Machine.Directory(), token); found && max(principal.Status, key.Status) != state.StatusActive {
			s.inactiveKeys.recordAttempt(current, "read", principal, key)
		}
		return reader{}, s.reportRefusal(refusal)
	}
	s.tokens.ContainsOrAdd(header, token)
	current.token = token
	return caller, s.chargeReader(current, caller.Name)
}

// checkTokenTime uses the member's clock and its council time, which serve while the council is halted, or the log's
// time if that clock is wrong. A step of the wall clock counts only forward, since a step back would renew expired tokens.
func (s *Server) checkTokenTime(token *auth.Token, directory *state.Directory) error {
	times := s.config.Backend.GetTimes()
	err := token.CheckTime(times.Steady)
	if err == nil || token.CheckTime(max(times.Steady, times.Wall)) == nil || token.CheckTime(times.Council) == nil ||
		token.CheckTime(directory.Time()) == nil && s.waiters.hasRecentCommit() && s.checkVoting() == nil {
		return nil
	}
	return err
}

// reloadReader authenticates the call's token again, in a state that includes every entry that the
// store holds now. Only such a state may authorize the read of an entry: an earlier one lacks the
// revocations that precede it. A member that is restoring its state has none, and refuses.
func (s *Server) reloadReader(ctx context.Context) (reader, error) {
	tipTime, deadline := s.config.Store.Tip().Header.Time, time.Now().Add(slotTimeout)
	for s.config.Machine.Directory().Time() < tipTime {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return reader{}, s.refuse(bulwarkv1.Reason_REASON_NOT_READY, "member %d is restoring its state; try another member", s.config.Self)
		}
		select {
		case <-s.waiters.watchNextCommit():
		case <-time.After(statePollInterval):
		case <-ctx.Done():
		}
	}
	caller, refusal := s.findReader(s.config.Machine.Directory(), getCall(ctx).token)
	if refusal != nil {
		return reader{}, s.reportRefusal(refusal)
	}
	return caller, nil
}

// checkLoaded returns a refusal that is not final while a successor council lacks some of its principals.
func checkLoaded(directory *state.Directory) *bulwarkv1.Refusal {
	err := directory.CheckLoaded()
	if err != nil {
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "%v", err)
	}
	return nil
}

func (s *Server) findTokenKey(directory *state.Directory, token *auth.Token) (*state.Principal, *state.Key, bool) {
	return directory.FindReader(token.Key, s.config.Backend.GetTimes().Council)
}

func (s *Server) findReader(directory *state.Directory, token *auth.Token) (reader, *bulwarkv1.Refusal) {
	if refusal := checkLoaded(directory); refusal != nil {
		return reader{}, refusal
	}
	principal, key, found := s.findTokenKey(directory, token)
	switch {
	case !found:
		return reader{}, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, "no principal has the key %s", token.Key.Fingerprint())
	case max(principal.Status, key.Status) >= state.StatusSuspended:
		return reader{}, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "principal %s or its key is suspended or revoked", principal.Name)
	case principal.Status != state.StatusActive:
		return reader{}, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "principal %s is %s: it is registered %s", principal.Name, principal.Status, principal.Period)
	case key.Status != state.StatusActive:
		return reader{}, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "the key of %s is %s: it is registered %s", principal.Name, key.Status, key.Period)
	}
	return reader{principal, directory}, nil
}

// chargeReader has principal pay for the rest of the call, or refuses if it is over its budget.
func (s *Server) chargeReader(current *call, principal string) error {
	payer := s.gate.Accounts.Get(principal)
	if !waitForBalance(current.ctx, payer) {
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
// halted council must stay readable. Auditors verify what they read. Each write
// of the response repeats the check.
func (s *Server) RequireAuditor(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, err := s.authenticateReader(request.Context(), request.Header.Get("Authorization"))
		if err == nil {
			err = s.authorizeAuditor(request.Context())
		}
		if err != nil {
			writeError(writer, request, err)
			return
		}
		current := getCall(request.Context())
		current.isBulk, current.authorizeWrite = true, s.authorizeAuditor
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) authorizeAuditor(ctx context.Context) error {
	isAuditor := func(caller reader) (bool, error) { return caller.HasRole(certificate.RoleAuditor), nil }
	return s.authorizeReader(ctx, isAuditor, "bulk reads need the role %s, which %s lacks", certificate.RoleAuditor, GetReaderName(ctx))
}

// GetReaderName returns the principal whose read token the call of ctx has shown.
func GetReaderName(ctx context.Context) string { return getCall(ctx).reader.GetPrincipal() }
