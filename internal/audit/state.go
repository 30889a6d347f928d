package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/state"
)

// ReadState returns the state after the last block at or before at, or at the
// tip if at is zero. It starts from the nearest snapshot of its source.
func (r *Reader) ReadState(ctx context.Context, at time.Time) (*state.Directory, Coverage, error) {
	var selection logrecord.Range
	if !at.IsZero() {
		if genesisTime := r.config.Council().Genesis().Time.Time(); at.Before(genesisTime) {
			return nil, Coverage{}, fmt.Errorf("the council did not exist at %s: its genesis is from %s", at.Format(time.RFC3339Nano), genesisTime.Format(time.RFC3339Nano))
		}
		selection.Until = at.Add(time.Nanosecond)
	}
	return r.readState(ctx, selection)
}

// ReadStateBefore returns the state in which the entry at index was decided. A change
// takes effect within its block, so no time selects that state.
func (r *Reader) ReadStateBefore(ctx context.Context, index uint64) (*state.Directory, Coverage, error) {
	return r.readState(ctx, logrecord.Range{ToIndex: index + 1})
}

// readState returns the state at selection.Until, or before the last entry below selection.ToIndex.
func (r *Reader) readState(ctx context.Context, selection logrecord.Range) (*state.Directory, Coverage, error) {
	tip, err := r.fetchTipForRange(ctx, selection)
	if err != nil {
		return nil, Coverage{}, err
	}
	if selection.ToIndex > tip.LogSize {
		return nil, Coverage{}, newBeyondTipError(tip, selection.ToIndex-1)
	}
	end, err := r.findEnd(ctx, tip, 0, selection)
	if err != nil {
		return nil, Coverage{}, err
	}
	builder := &stateBuilder{council: r.config.Council(), options: state.Options{SkipsDeduplication: true}, endIndex: end.LogSize}
	if selection.ToIndex != 0 {
		builder.endIndex = selection.ToIndex - 1
	}
	if err := r.buildState(ctx, tip, builder, builder.endIndex, end); err != nil {
		return nil, Coverage{}, err
	}
	if err := r.finishLoading(ctx, tip, builder, end); err != nil {
		return nil, Coverage{}, fmt.Errorf("rebuild the inherited state: %w", err)
	}
	return builder.machine.Directory(), r.checkCoverage(ctx, tip, selection), nil
}

// stateBuilder applies certified blocks, and trusts their outcomes.
type stateBuilder struct {
	council *certificate.Council
	options state.Options
	// machine is nil before genesis.
	machine *state.Machine
	// endIndex, if set, is the first entry that is not applied.
	endIndex uint64
	// onBlock, if set, is called after each block.
	onBlock func(*certificate.Block) error
}

func (b *stateBuilder) applyBlocks(blocks []*certificate.Block) (err error) {
	for i := 0; i < len(blocks) && err == nil; i++ {
		if b.machine == nil {
			b.machine, err = state.New(b.council, blocks[i].Entries, b.options)
		} else {
			err = b.machine.ApplyBlock(b.truncateBlock(blocks[i]))
		}
		if err == nil && b.onBlock != nil {
			err = b.onBlock(blocks[i])
		}
	}
	return err
}

// truncateBlock leaves a block whole if an inherited part must follow it.
func (b *stateBuilder) truncateBlock(block *certificate.Block) *certificate.Block {
	if b.endIndex == 0 || block.LogSize <= b.endIndex || b.machine.Directory().CountRemainingParts() > 1 {
		return block
	}
	truncated, logSize := *block, max(b.endIndex, block.FirstIndex()+logrecord.CountInheritanceEntries(block))
	truncated.Entries, truncated.LogSize, truncated.Sealed = block.Entries[:logSize-block.FirstIndex()], logSize, false
	return &truncated
}

// buildState brings a new builder to end, from the last snapshot that one of the first logSize entries certifies.
func (r *Reader) buildState(ctx context.Context, tip *certificate.Header, builder *stateBuilder, logSize uint64, end position) error {
	start, err := r.restoreSnapshot(ctx, tip, builder, logSize)
	if err == nil {
		err = r.applyRange(ctx, tip, builder, start, end)
	}
	if err != nil {
		return fmt.Errorf("rebuild the state at index %d: %w", end.LogSize, err)
	}
	return nil
}

func (r *Reader) applyRange(ctx context.Context, tip *certificate.Header, builder *stateBuilder, start, end position) error {
	return r.scanBlocks(ctx, tip, start, end, keepBlocks, func(_ context.Context, next *chunk) func() error {
		return func() error { return builder.applyBlocks(next.blocks) }
	})
}

// restoreSnapshot returns the position from which builder needs the log.
func (r *Reader) restoreSnapshot(ctx context.Context, tip *certificate.Header, builder *stateBuilder, logSize uint64) (position, error) {
	snapshot, err := r.findSnapshotBefore(ctx, tip, logSize)
	if err != nil || snapshot == nil {
		return position{}, err
	}
	builder.machine, err = state.Restore(builder.council, snapshot.data, builder.options)
	if err != nil {
		return position{}, err
	}
	start, _, err := r.findBounds(ctx, tip, logrecord.Range{FromIndex: snapshot.FirstNeededIndex})
	return start, err
}

// finishLoading applies the inherited parts from start on, if builder lacks any. A successor decides
// nothing before it has them all, so its state at an earlier time is the whole inherited state.
func (r *Reader) finishLoading(ctx context.Context, tip *certificate.Header, builder *stateBuilder, start position) error {
	if !builder.machine.Directory().IsLoading() {
		return nil
	}
	builder.onBlock = func(*certificate.Block) error {
		if builder.machine.Directory().IsLoading() {
			return nil
		}
		return errScanStopped
	}
	err := r.applyRange(ctx, tip, builder, start, getPositionAfter(tip))
	if errors.Is(err, errScanStopped) {
		return nil
	}
	return cmp.Or(err, builder.machine.Directory().CheckLoaded())
}
