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

// needsProof reports whether err, a result of Authenticate, could end if a member attached a proof. Any member can
// do that for a certificate whose signatures are invalid too, so a refusal for them would not be final.
func needsProof(directory *state.Directory, err error) bool {
	return errors.Is(err, state.ErrStaleCertificate) || errors.Is(err, state.ErrBadCertificate) && directory.Rules() >= certificate.Rules5
}

// proveApproval handles a redemption or a revocation whose signature is valid, and whose
// certificate failed with staleErr. It returns the input with a current proof from this member's log.
func (s *Server) proveApproval(ctx context.Context, input *state.Input, staleErr error) (*state.Input, error) {
	cited, tip := input.CitedCertificate(), s.config.Store.Tip().Header
	summary, _ := certificate.PeekEntry(cited.Entry) // NewRequestInput has parsed it
	if cited.Header.Height > tip.Height || summary.Time > tip.Time {
		return input, errApprovalNotProven
	}
	if s.config.Machine.Directory().Rules() < certificate.Rules2 {
		return input, staleErr
	}
	if cited.Index >= tip.LogSize {
		return input, fmt.Errorf("%w: it cites index %d, and the log has %d entries", state.ErrBadCertificate, cited.Index, tip.LogSize)
	}
	if !s.lookupSlots.tryAcquire() {
		return input, mempool.ErrOverloaded
	}
	defer s.lookupSlots.release()
	proof, err := s.getStore(ctx).Prove(cited.Index)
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
