package submit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api/listener"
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
func (s *Service) resolveApproval(current *listener.Call, next *candidate, cause error) (*state.Input, error) {
	if next.Input.Request().HasCitation() {
		_, approvedAt, _ := next.Input.GetCitation()
		s.waitForLogTime(current.Context, approvedAt, next.receivedAt.Add(maxApprovalWait))
		if s.Machine.Authenticate([]*state.Input{next.Input})[0] == nil {
			return next.Input, nil
		}
	}
	current.Connection.AddCredit(-next.GetIntakeCost() - admission.TurnCost) // for a proof from the disk, and its verification
	return s.proveApproval(current.Context, next.Input, cause)
}

// waitForLogTime returns once the committed state has reached logTime, or at deadline.
func (s *Service) waitForLogTime(ctx context.Context, logTime certificate.Timestamp, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for ctx.Err() == nil {
		nextCommit := s.Commits.WatchNextCommit()
		if s.Machine.Directory().Time() >= logTime {
			return
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
		}
	}
}

func (s *Service) proveApproval(ctx context.Context, input *state.Input, staleErr error) (*state.Input, error) {
	index, approvedAt, height := input.GetCitation()
	tip := s.Store.Tip().Header
	if height > tip.Height || approvedAt > tip.Time {
		return input, errApprovalNotProven
	}
	if s.Machine.Directory().Rules() < certificate.Rules2 {
		return input, staleErr
	}
	if index >= tip.LogSize {
		return input, fmt.Errorf("%w: it cites index %d, and the log has %d entries", state.ErrBadCertificate, index, tip.LogSize)
	}
	if !s.lookupSlots.TryAcquire() {
		return input, mempool.ErrOverloaded
	}
	defer s.lookupSlots.Release()
	proof, err := s.GetStore(ctx).Prove(index)
	if err != nil {
		return input, fmt.Errorf("%w: %s", errApprovalNotProven, s.ConvertStoreError(err).GetMessage())
	}
	proven, err := input.WithProof(proof.Encode())
	if err != nil {
		return input, err
	}
	if err = s.Machine.Authenticate([]*state.Input{proven})[0]; errors.Is(err, state.ErrStaleCertificate) {
		err = errApprovalNotProven
	}
	return proven, err
}
