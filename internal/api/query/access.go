package query

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/api/prover"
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
func (s *Service) authenticateReader(ctx context.Context, header string) (reader, error) {
	directory := s.Machine.Directory()
	current := listener.GetCall(ctx)
	token, err := s.verifyToken(current, header)
	if err != nil {
		return reader{}, s.Refusef(bulwarkv1.Reason_REASON_UNAUTHENTICATED, "%v", err)
	}
	if err := s.checkTokenTime(token, directory); err != nil {
		return reader{}, s.Refusef(bulwarkv1.Reason_REASON_EXPIRED, "%v", err)
	}
	caller, refusal := s.findReader(directory, token)
	if refusal != nil {
		if refusal = s.WaitForVotedBlocks(ctx); refusal == nil {
			caller, refusal = s.findReader(s.Machine.Directory(), token)
		} else if loading := prover.CheckLoaded(s.Machine.Directory()); loading != nil {
			refusal = bulwarkv1.NewRefusal(refusal.GetReason(), "%s; %s", loading.GetMessage(), refusal.GetMessage())
		}
	}
	if refusal != nil {
		if principal, key, found := s.findTokenKey(s.Machine.Directory(), token); found && max(principal.Status, key.Status) != state.StatusActive {
			s.inactiveKeys.RecordAttempt(current, "read", principal, key)
		}
		return reader{}, s.ReportRefusal(refusal)
	}
	s.tokens.ContainsOrAdd(header, token)
	current.Token = token
	if !current.SetReader(s.accounts.Get(caller.Name)) {
		return caller, s.ReportRefusal(prover.OverBudgetRefusal)
	}
	return caller, nil
}

// checkTokenTime uses the member's clock and its council time, which serve while the council is halted, or the log's
// time if that clock is wrong. A step of the wall clock counts only forward, since a step back would renew expired tokens.
func (s *Service) checkTokenTime(token *auth.Token, directory *state.Directory) error {
	times := s.Replica.GetTimes()
	err := token.CheckTime(times.Steady)
	if err == nil || token.CheckTime(max(times.Steady, times.Wall)) == nil || token.CheckTime(times.Council) == nil ||
		token.CheckTime(directory.Time()) == nil && s.Commits.HasRecentCommit() && s.CheckVoting() == nil {
		return nil
	}
	return err
}

// reloadReader authenticates the call's token again, in a state that includes every entry that the
// store holds now. Only such a state may authorize the read of an entry: an earlier one lacks the
// revocations that precede it. A member that is restoring its state has none, and refuses.
func (s *Service) reloadReader(ctx context.Context) (reader, error) {
	tipTime, deadline := s.Store.Tip().Header.Time, time.Now().Add(listener.SlotTimeout)
	for s.Machine.Directory().Time() < tipTime {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return reader{}, s.Refusef(bulwarkv1.Reason_REASON_NOT_READY, "member %d is restoring its state; try another member", s.Self)
		}
		select {
		case <-s.Commits.WatchNextCommit():
		case <-time.After(statePollInterval):
		case <-ctx.Done():
		}
	}
	caller, refusal := s.findReader(s.Machine.Directory(), listener.GetCall(ctx).Token)
	if refusal != nil {
		return reader{}, s.ReportRefusal(refusal)
	}
	return caller, nil
}

func (s *Service) findTokenKey(directory *state.Directory, token *auth.Token) (*state.Principal, *state.Key, bool) {
	return directory.FindReader(token.Key, s.Replica.GetTimes().Council)
}

func (s *Service) findReader(directory *state.Directory, token *auth.Token) (reader, *bulwarkv1.Refusal) {
	if refusal := prover.CheckLoaded(directory); refusal != nil {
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

func (s *Service) verifyToken(current *listener.Call, header string) (*auth.Token, error) {
	if token, found := s.tokens.Get(header); found {
		return token, nil
	}
	token, err := auth.ParseToken(header)
	if err != nil {
		return nil, err
	}
	const cost = 2 * admission.Unit // two signatures
	if err := current.SpendOverhead(cost, len(header)); err != nil {
		return nil, err
	}
	return token, token.Verify(s.Council().ID(), s.Self)
}

func getAuthorization(ctx context.Context) string {
	if info, ok := connect.CallInfoForHandlerContext(ctx); ok {
		return info.RequestHeader().Get("Authorization")
	}
	return ""
}

// startRead authenticates the caller of an RPC if check has no refusal.
func (s *Service) startRead(ctx context.Context, check func() *bulwarkv1.Refusal) (reader, error) {
	if refusal := check(); refusal != nil {
		return reader{}, s.ReportRefusal(refusal)
	}
	return s.authenticateReader(ctx, getAuthorization(ctx))
}

// RequireAuditor returns a handler that calls next only for a read token of an
// auditor. It does so even if the member is not voting, because the log of a
// halted council must stay readable. Auditors verify what they read. Each write
// of the response repeats the check.
func (s *Service) RequireAuditor(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, err := s.authenticateReader(request.Context(), request.Header.Get("Authorization"))
		if err == nil {
			err = s.authorizeAuditor(request.Context())
		}
		if err != nil {
			listener.WriteError(writer, request, err)
			return
		}
		current := listener.GetCall(request.Context())
		current.IsBulk, current.AuthorizeWrite = true, s.authorizeAuditor
		next.ServeHTTP(writer, request)
	})
}

func (s *Service) authorizeAuditor(ctx context.Context) error {
	isAuditor := func(caller reader) (bool, error) { return caller.HasRole(certificate.RoleAuditor), nil }
	return s.authorizeReader(ctx, isAuditor, "bulk reads need the role %s, which %s lacks", certificate.RoleAuditor, GetReaderName(ctx))
}

// GetReaderName returns the principal whose read token the call of ctx has shown.
func GetReaderName(ctx context.Context) string { return listener.GetCall(ctx).GetReaderName() }

// authorizeReader refuses the call's reader with the given message if isAllowed is false, also in the state after the voted blocks.
func (s *Service) authorizeReader(ctx context.Context, isAllowed func(reader) (bool, error), format string, arguments ...any) error {
	for hasWaited := false; ; hasWaited = true {
		caller, err := s.reloadReader(ctx)
		if err != nil {
			return err
		}
		if ok, err := isAllowed(caller); ok || err != nil {
			return err
		}
		if hasWaited {
			return s.Refusef(bulwarkv1.Reason_REASON_PERMISSION_DENIED, format, arguments...)
		}
		if refusal := s.WaitForVotedBlocks(ctx); refusal != nil {
			return s.ReportRefusal(refusal)
		}
	}
}

// startCurrentRead is startRead for an answer that no certificate proves.
// Every page of a listing needs it: a caller can start at any, and at another member.
func (s *Service) startCurrentRead(ctx context.Context) (reader, error) {
	return s.startSettledRead(ctx, s.CheckCurrent)
}

// startSettledRead is startRead, with the state after the blocks that the member has voted for. If check
// lets through a member that is not current, such as that of a halted council, the caller must handle that.
func (s *Service) startSettledRead(ctx context.Context, check func() *bulwarkv1.Refusal) (reader, error) {
	height := s.Replica.GetVotedHeight()
	isSettled := s.HasCommitted(height)
	caller, err := s.startRead(ctx, check)
	if err != nil || isSettled {
		return caller, err
	}
	if refusal := s.WaitForHeight(ctx, height); refusal != nil && s.CheckCurrent() == nil {
		return reader{}, s.ReportRefusal(refusal)
	}
	return s.startRead(ctx, check)
}
