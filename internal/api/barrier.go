package api

import (
	"context"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// A client can hold a certificate for a block that most members have voted for and not yet committed. So an answer that
// no certificate proves, such as "not found" or "unknown principal", first waits for every block that the member had voted for when the call arrived.

// hasCommitted reports whether both the log and the state machine have reached height.
func (s *Server) hasCommitted(height uint64) bool {
	tip := s.config.Store.Tip().Header
	return tip.Height >= height && s.config.Machine.Directory().Time() >= tip.Time
}

// waitForHeight returns nil once hasCommitted(height), or a refusal after maxCommitAge. The caller must hold no slot.
func (s *Server) waitForHeight(ctx context.Context, height uint64) *bulwarkv1.Refusal {
	ctx, cancel := context.WithTimeout(ctx, maxCommitAge)
	defer cancel()
	for {
		nextCommit := s.waiters.watchNextCommit()
		if refusal := s.checkCurrent(); refusal != nil || s.hasCommitted(height) {
			return refusal
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
			return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY,
				"member %d has voted for block %d, which it has not committed yet; try another member", s.config.Self, height)
		}
	}
}

func (s *Server) waitForVotedBlocks(ctx context.Context) *bulwarkv1.Refusal {
	return s.waitForHeight(ctx, s.config.Backend.GetVotedHeight())
}

// authorizeReader refuses the call's reader with the given message if isAllowed is false, also in the state after the voted blocks.
func (s *Server) authorizeReader(ctx context.Context, isAllowed func(reader) (bool, error), format string, arguments ...any) error {
	for hasWaited := false; ; hasWaited = true {
		caller, err := s.reloadReader(ctx)
		if err != nil {
			return err
		}
		if ok, err := isAllowed(caller); ok || err != nil {
			return err
		}
		if hasWaited {
			return s.refuse(bulwarkv1.Reason_REASON_PERMISSION_DENIED, format, arguments...)
		}
		if refusal := s.waitForVotedBlocks(ctx); refusal != nil {
			return s.reportRefusal(refusal)
		}
	}
}

// startCurrentRead is startRead for an answer that no certificate proves.
// Every page of a listing needs it: a caller can start at any, and at another member.
func (s *Server) startCurrentRead(ctx context.Context) (reader, error) {
	return s.startSettledRead(ctx, s.checkCurrent)
}

// startSettledRead is startRead, with the state after the blocks that the member has voted for. If check
// lets through a member that is not current, such as that of a halted council, the caller must handle that.
func (s *Server) startSettledRead(ctx context.Context, check func() *bulwarkv1.Refusal) (reader, error) {
	height := s.config.Backend.GetVotedHeight()
	isSettled := s.hasCommitted(height)
	caller, err := s.startRead(ctx, check)
	if err != nil || isSettled {
		return caller, err
	}
	if refusal := s.waitForHeight(ctx, height); refusal != nil && s.checkCurrent() == nil {
		return reader{}, s.reportRefusal(refusal)
	}
	return s.startRead(ctx, check)
}
