package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
)

// errApprovalNotProven lets the client retry a request that a later attempt, or
// another member, can prove.
var errApprovalNotProven = fmt.Errorf("%w: this member cannot prove the approval under the current membership yet", replica.ErrNotReady)

// needsProof reports whether err, a result of Authenticate, could end if a member attached a proof. Any member can
// do that for a certificate whose signatures are invalid too, so a refusal for them would not be final.
func needsProof(directory *state.Directory, err error) bool {
	return errors.Is(err, state.ErrStaleCertificate) || errors.Is(err, state.ErrBadCertificate) && directory.Rules() >= certificate.Rules5
}

// maxApprovalWait bounds the wait, from a submission's arrival, for the block of the approval that it cites.
// A device can have that approval from a member which has committed it a moment before this one.
const maxApprovalWait = 200 * time.Millisecond

// resolveApproval handles a redemption or a revocation whose signature is valid, and whose approval failed with cause.
// It returns the input to submit, which has a current proof from this member's log if the approval is not recent.
func (s *Server) resolveApproval(current *call, next *candidate, cause error) (*state.Input, error) {
	if next.Input.Request().HasCitation() {
		_, approvedAt, _ := next.Input.GetCitation()
		s.waitForLogTime(current.ctx, approvedAt, next.receivedAt.Add(maxApprovalWait))
		if s.config.Machine.Authenticate([]*state.Input{next.Input})[0] == nil {
			return next.Input, nil
		}
	}
	current.connection.addCredit(-next.GetIntakeCost() - turnCost) // for a proof from the disk, and its verification
	return s.proveApproval(current.ctx, next.Input, cause)
}

// waitForLogTime returns once the committed state has reached logTime, or at deadline.
func (s *Server) waitForLogTime(ctx context.Context, logTime certificate.Timestamp, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for ctx.Err() == nil {
		nextCommit := s.waiters.watchNextCommit()
		if s.config.Machine.Directory().Time() >= logTime {
			return
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
		}
	}
}

func (s *Server) proveApproval(ctx context.Context, input *state.Input, staleErr error) (*state.Input, error) {
	index, approvedAt, height := input.GetCitation()
	tip := s.config.Store.Tip().Header
	if height > tip.Height || approvedAt > tip.Time {
		return input, errApprovalNotProven
	}
	if s.config.Machine.Directory().Rules() < certificate.Rules2 {
		return input, staleErr
	}
	if index >= tip.LogSize {
		return input, fmt.Errorf("%w: it cites index %d, and the log has %d entries", state.ErrBadCertificate, index, tip.LogSize)
	}
	if !s.lookupSlots.tryAcquire() {
		return input, mempool.ErrOverloaded
	}
	defer s.lookupSlots.release()
	proof, err := s.getStore(ctx).Prove(index)
	if err != nil {
		return input, fmt.Errorf("%w: %s", errApprovalNotProven, s.convertStoreError(err).GetMessage())
	}
	proven, err := input.WithProof(proof.Encode())
	if err != nil {
		return input, err
	}
	if err = s.config.Machine.Authenticate([]*state.Input{proven})[0]; errors.Is(err, state.ErrStaleCertificate) {
		err = errApprovalNotProven
	}
	return proven, err
}
