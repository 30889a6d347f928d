package api

import (
	"context"
	"fmt"

	"github.com/bulwark-council/bulwark/internal/ledger/approverproof"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
)

// proveApprovers returns nil unless next redeems an approval from before rules version 4, and this member's
// log shows an approver of it whom the state lacks. It then submits proofs, and the redemption must be retried.
func (s *Server) proveApprovers(current *call, directory *state.Directory, next *candidate) error {
	index, isEarlier := directory.FindEarlierApproval(next.Input)
	if !isEarlier {
		return nil
	}
	if _, isProven := s.provenFleets.Load(index); isProven {
		return nil
	}
	current.connection.addCredit(-next.GetIntakeCost() - turnCost) // for the search of the log
	proofs, err := s.listMissingProofs(current.ctx, directory, index)
	if err != nil {
		return err
	}
	if len(proofs) > 0 {
		s.config.Backend.Submit(proofs)
		return fmt.Errorf("%w: member %d has submitted the proofs; submit the request again", state.ErrUnprovenApproval, s.config.Self)
	}
	if next.Input.Request().IsFleetUse() {
		s.provenFleets.Store(index, nil)
	}
	return nil
}

func (s *Server) listMissingProofs(ctx context.Context, directory *state.Directory, index uint64) ([]*state.Input, error) {
	if !s.lookupSlots.tryAcquire() {
		return nil, mempool.ErrOverloaded
	}
	defer s.lookupSlots.release()
	proofs, err := approverproof.ListMissing(s.getStore(ctx), directory, index)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", state.ErrUnprovenApproval, s.convertStoreError(err).GetMessage())
	}
	return proofs, nil
}
