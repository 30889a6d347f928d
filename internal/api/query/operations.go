package query

import (
	"context"
	"iter"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// alignmentInterval exceeds the spread of one read's arrivals at the members of a quorum.
	alignmentInterval = 500 * time.Millisecond
	// alignmentTimeout ends the wait if the changes, and with them the blocks, have stopped.
	alignmentTimeout = 2 * alignmentInterval
	// minAlignedChangeCount is the number of changes within a second from which a quorum seldom has equal lists at its tips.
	// Below it, the wait costs more than it gains if a member is silent, since the client then asks the next one an interval later.
	minAlignedChangeCount = 16
)

// ListOperations is open to every principal, since a lease or a freeze binds them all, and a dry run already names a lease's holder.
func (s *Service) ListOperations(ctx context.Context, message *bulwarkv1.ListOperationsRequest) (*bulwarkv1.ListOperationsResponse, error) {
	kind := certificate.EffectLease
	if message.GetListsFreezes() {
		kind = certificate.EffectFreeze
	}
	blockTime := certificate.Timestamp(message.GetBlockTimeUs())
	var err error
	if blockTime != 0 {
		err = s.waitForBlockTime(ctx, blockTime)
	} else if s.Machine.CountOperationChanges(time.Second) >= minAlignedChangeCount {
		blockTime, err = s.waitForAlignedTime(ctx)
	}
	if err != nil {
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
	if !s.waitForCommitAt(ctx, blockTime, prover.MaxCommitAge) {
		return s.Refusef(bulwarkv1.Reason_REASON_NOT_READY, "member %d has no block of block_time_us %d yet; try another member", s.Self, blockTime)
	}
	return nil
}

// waitForAlignedTime selects the version for a reader that names no block, as earlier releases do. That is the next multiple of
// alignmentInterval, which most members select alike, and which follows every block that was certified before the call. After a timeout it returns 0.
func (s *Service) waitForAlignedTime(ctx context.Context) (certificate.Timestamp, error) {
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return 0, err
	}
	alignedTime := certificate.TimestampOf(caller.directory.Time().Time().Truncate(alignmentInterval).Add(alignmentInterval))
	if !s.waitForCommitAt(ctx, alignedTime, alignmentTimeout) {
		return 0, nil
	}
	return alignedTime, nil
}

// waitForCommitAt reports whether the member commits a block of blockTime or later within timeout.
func (s *Service) waitForCommitAt(ctx context.Context, blockTime certificate.Timestamp, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		nextCommit := s.Commits.WatchNextCommit()
		if s.Machine.Directory().Time() >= blockTime {
			return true
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
			return false
		}
	}
}

func describeActiveOperation(operation state.ActiveOperation) *bulwarkv1.ActiveOperation {
	return &bulwarkv1.ActiveOperation{Resource: operation.Resource, Holder: operation.Holder, StartIndex: operation.StartIndex, ExpiresAtUs: int64(operation.ExpiresAt)}
}
