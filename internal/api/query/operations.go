package query

import (
	"context"
	"iter"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// ListOperations is open to every principal, since a lease or a freeze binds them all, and a dry run already names a lease's holder.
func (s *Service) ListOperations(ctx context.Context, message *bulwarkv1.ListOperationsRequest) (*bulwarkv1.ListOperationsResponse, error) {
	kind := certificate.EffectLease
	if message.GetListsFreezes() {
		kind = certificate.EffectFreeze
	}
	blockTime := certificate.Timestamp(message.GetBlockTimeUs())
	if err := s.waitForBlockTime(ctx, blockTime); err != nil {
		return nil, err
	}
	iterate := func(directory *state.Directory, startName string) iter.Seq[state.ActiveOperation] {
		operations, isFound := s.Machine.FindOperations(blockTime)
		if blockTime == 0 || !isFound {
			operations = directory.GetOperations()
		}
		return operations.Iterate(kind, message.GetPrefix(), startName)
	}
	getName := func(operation state.ActiveOperation) string { return operation.Resource }
	page, nextName, err := readRegistryPage(ctx, s, message, iterate, getName, describeActiveOperation, func(reader) bool { return true })
	if err != nil {
		return nil, err
	}
	return &bulwarkv1.ListOperationsResponse{Operations: page, NextName: nextName}, nil
}

// waitForBlockTime returns once the member has committed a block of blockTime, or refuses after prover.MaxCommitAge. Only an authenticated reader may wait.
func (s *Service) waitForBlockTime(ctx context.Context, blockTime certificate.Timestamp) error {
	if s.Machine.Directory().Time() >= blockTime {
		return nil
	}
	if _, err := s.startRead(ctx, s.CheckCurrent); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, prover.MaxCommitAge)
	defer cancel()
	for {
		nextCommit := s.Commits.WatchNextCommit()
		if s.Machine.Directory().Time() >= blockTime {
			return nil
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
			return s.Refusef(bulwarkv1.Reason_REASON_NOT_READY, "member %d has no block of block_time_us %d yet; try another member", s.Self, blockTime)
		}
	}
}

func describeActiveOperation(operation state.ActiveOperation) *bulwarkv1.ActiveOperation {
	return &bulwarkv1.ActiveOperation{Resource: operation.Resource, Holder: operation.Holder, StartIndex: operation.StartIndex, ExpiresAtUs: int64(operation.ExpiresAt)}
}
