package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// decodeAheadCount frames are decoded in parallel while an earlier one is applied.
const decodeAheadCount = 16

// isRepairable reports whether data from peers can remove the cause of err.
func isRepairable(err error) bool { return errors.Is(err, errNoSnapshot) || logstore.IsMissing(err) }

// RestoreLocalState rebuilds the state from the stored snapshot, or else from a
// kept one or from genesis, if that is at most maxReplayCount entries before the tip.
func (l *Ledger) RestoreLocalState(ctx context.Context, maxReplayCount uint64) error {
	snapshot, err := l.ReadSnapshot()
	if err == nil {
		if err = l.RestoreState(ctx, snapshot); err == nil {
			l.snapshotMutex.Lock()
			defer l.snapshotMutex.Unlock()
			l.savedDigestIndex = snapshot.DigestIndex
		}
	}
	if !errors.Is(err, errNoSnapshot) {
		return err
	}
	logSize := l.Store.Tip().Header.LogSize
	snapshots, _ := l.Store.ListSnapshots().Split(logSize)
	for _, kept := range slices.Backward(snapshots) {
		if logSize-kept.DigestIndex > maxReplayCount {
			break
		}
		if snapshot, keptErr := l.readKeptSnapshot(kept); keptErr == nil {
			return l.RestoreState(ctx, snapshot)
		}
	}
	if logSize <= maxReplayCount {
		return l.RestoreState(ctx, nil)
	}
	return err
}

// RestoreState rebuilds the state at the tip from a verified snapshot, or from
// genesis if that is nil. On error Machine is unchanged.
func (l *Ledger) RestoreState(ctx context.Context, snapshot *SnapshotFile) error {
	tip := l.Store.Tip().Header
	// Consensus needs the seal that opened the tip's epoch.
	if _, err := l.Store.ReadSeal(tip.ChildEpoch() - 1); err != nil {
		return err
	}
	machine, firstHeight, err := l.newMachine(snapshot, l.options.State)
	if err != nil {
		return err
	}
	if err := l.replayBlocks(ctx, machine, firstHeight, tip.Height); err != nil {
		return err
	}
	l.Machine.Replace(machine)
	l.hasState.Store(true)
	return nil
}

// newMachine returns a machine and the height from which it needs the log.
func (l *Ledger) newMachine(snapshot *SnapshotFile, options state.Options) (machine *state.Machine, firstHeight uint64, err error) {
	if snapshot == nil {
		machine, err = state.New(l.Council(), l.genesisEntries, options)
		return machine, 1, err
	}
	if machine, err = state.Restore(l.Council(), snapshot.Data, options); err != nil {
		return nil, 0, err
	}
	if _, isKnown := l.Council().FindMembership(machine.Membership().Hash()); !isKnown {
		return nil, 0, fmt.Errorf("%w: the changes up to its membership %d are not stored", errNoSnapshot, machine.Membership().Sequence())
	}
	windowHeight, err := l.Store.FindHeight(machine.WindowStart())
	if err != nil {
		return nil, 0, err
	}
	// An empty window starts at the next entry. The empty blocks before that change the state too.
	afterSnapshot, err := l.Store.FindPosition(machine.Directory().Time() + 1)
	return machine, min(windowHeight, afterSnapshot.BlockCount), err
}

type decodedFrame struct {
	run Run
	err error
}

// replayBlocks applies the stored blocks from firstHeight to the tip. Only
// decoding leaves the calling goroutine, so the order of disk reads is deterministic.
func (l *Ledger) replayBlocks(ctx context.Context, machine *state.Machine, firstHeight, tipHeight uint64) error {
	var decoding []chan decodedFrame
	applyOldest := func() error {
		decoded := <-decoding[0]
		if decoding = decoding[1:]; decoded.err != nil {
			return decoded.err
		}
		return l.applyBlocks(machine, decoded.run)
	}
	for data, err := range l.Store.ReadFrames(ctx, firstHeight, tipHeight) {
		if err == nil && len(decoding) == decodeAheadCount {
			err = applyOldest()
		}
		if err != nil {
			return err
		}
		result := make(chan decodedFrame, 1)
		decoding = append(decoding, result)
		go func() { result <- decodeStoredFrame(data, firstHeight) }()
	}
	for len(decoding) > 0 {
		if err := applyOldest(); err != nil {
			return err
		}
	}
	return nil
}

// decodeStoredFrame returns the blocks from firstHeight on. The QC is that of the last block if it is sealed.
func decodeStoredFrame(data []byte, firstHeight uint64) (decoded decodedFrame) {
	frame, err := segment.ParseFrame(data)
	if err != nil {
		return decodedFrame{err: err}
	}
	decoded.run.Blocks, decoded.err = frame.Blocks()
	if decoded.err == nil && firstHeight > frame.FirstHeight() {
		decoded.run.Blocks = decoded.run.Blocks[firstHeight-frame.FirstHeight():]
	}
	if frame.Certified != nil {
		decoded.run.QC = &frame.Certified.QC
	}
	return decoded
}
