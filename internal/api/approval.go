package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
)

// errApprovalNotProven lets the client retry a request that a later attempt, or
// another member, can prove.
var errApprovalNotProven = fmt.Errorf("%w: this member cannot prove the approval under the current membership yet", replica.ErrNotReady)

// proveApproval handles a redemption or a revocation whose signature is valid,
// and whose certificate failed with staleErr because another membership signed
// it. It returns the input with a current proof from this member's log.
func (s *Server) proveApproval(ctx context.Context, input *state.Input, staleErr error) (*state.Input, error) {
	if input.CitedCertificate().Header.Height > s.config.Store.Tip().Header.Height {
		return input, errApprovalNotProven
	}
	if s.config.Machine.Directory().Rules() < certificate.Rules2 {
		return input, staleErr
	}
	index := input.CitedCertificate().Index
	if logSize := s.config.Store.Tip().Header.LogSize; index >= logSize {
		return input, fmt.Errorf("%w: it cites index %d, and the log has %d entries", state.ErrBadCertificate, index, logSize)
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
