package ledger

import (
	"context"
	"fmt"
	"io"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Members delete by two kept snapshots, which together let an auditor check the deletion. The newest gives the time up
// to which entries have expired. The last one at that time, the base, gives the state from which the rest can be replayed.
// The retention in force can lower that time.

// GetDeletionLimit returns the block time up to which the retention and the holds at the tip allow a deletion, or 0.
// It is safe for concurrent use.
func (l *Ledger) GetDeletionLimit() certificate.Timestamp {
	if !l.HasState() {
		return 0
	}
	return l.Machine.Directory().GetRetention().DeletionLimit
}

// KeepSnapshot keeps the latest certified snapshot beside the log, if its interval has none. It is safe for concurrent use.
func (l *Ledger) KeepSnapshot() error {
	if !l.HasState() {
		return nil
	}
	return l.keepLatestSnapshot(l.Machine)
}

func (l *Ledger) keepLatestSnapshot(machine *state.Machine) error {
	snapshot, digestIndex := machine.LatestSnapshot()
	if snapshot == nil {
		return nil
	}
	kept := logstore.KeptSnapshot{DigestIndex: digestIndex, Time: snapshot.Time, Digest: snapshot.Digest()}
	if !l.Store.NeedsSnapshot(kept) {
		return nil
	}
	return l.putKeptSnapshot(kept, snapshot.GetHeader(), snapshot.EncodeTo)
}

// PutKeptSnapshot keeps a snapshot that is verified against its digest entry, unless the log lacks the entries that it needs for good.
func (l *Ledger) PutKeptSnapshot(snapshot *SnapshotFile) error {
	header, err := state.ParseSnapshotHeader(snapshot.Data)
	if err != nil {
		return err
	}
	kept := logstore.KeptSnapshot{DigestIndex: snapshot.DigestIndex, Time: header.Time, Digest: state.HashSnapshot(snapshot.Data)}
	return l.putKeptSnapshot(kept, header, disk.WriteBytes(snapshot.Data))
}

func (l *Ledger) putKeptSnapshot(kept logstore.KeptSnapshot, header state.SnapshotHeader, write func(io.Writer) error) error {
	if header.FirstNeededIndex < l.Store.FindFirstKeptIndex() {
		return nil
	}
	if _, err := l.Sync(); err != nil { // the digest entry must be durable first
		return err
	}
	return l.Store.PutSnapshot(kept, l.makeCancelable(write))
}

// NeedsKeptSnapshot reports whether a peer's snapshot fills an interval, or is a later base than this ledger has.
func (l *Ledger) NeedsKeptSnapshot(candidate logstore.KeptSnapshot) bool {
	if candidate.DigestIndex >= l.Store.Tip().Header.LogSize || candidate.DigestIndex < l.Store.FindFirstKeptIndex() {
		return false
	}
	if l.Store.NeedsSnapshot(candidate) {
		return true
	}
	limit := l.GetDeletionLimit()
	base, _ := l.Store.ListSnapshots().FindLastAt(limit)
	return base.Time < candidate.Time && candidate.Time <= limit
}

// certifiedExpiry caches the expiry time in a kept snapshot, which only a whole Restore reads.
type certifiedExpiry struct {
	snapshot   logstore.KeptSnapshot
	expiryTime certificate.Timestamp
}

// DeleteExpired deletes the segments and the snapshots before the base. fetchEdge supplies the Merkle nodes that this
// ledger cannot read itself. It is safe for concurrent use, except with itself.
func (l *Ledger) DeleteExpired(ctx context.Context, fetchEdge logstore.EdgeSource) error {
	if !l.HasState() || l.Machine.Directory().GetRetention().ExpiryTime == 0 {
		return nil
	}
	base, minIndex, err := l.findBase(l.GetDeletionLimit())
	if err != nil {
		return err
	}
	if err := l.RaiseMinIndex(minIndex); err != nil {
		return err
	}
	err = l.Store.DeleteExpired(ctx, func(logSize uint64) ([]segment.Hash, error) {
		if hashes, err := l.Store.NewReader(ctx, nil).ReadEdgeHashes(logSize); err == nil {
			return hashes, nil
		}
		return fetchEdge(logSize)
	})
	if err != nil || !l.Store.CanDelete(base.Time) {
		return err
	}
	return l.Store.RemoveSnapshotsBefore(base.DigestIndex)
}

// RaiseMinIndex is Store.SetMinIndex, after storing a later snapshot from which the member can restart.
func (l *Ledger) RaiseMinIndex(minIndex uint64) error {
	if minIndex <= l.Store.GetMinIndex() {
		return nil
	}
	if err := l.SaveSnapshot(); err != nil {
		return err
	}
	return l.Store.SetMinIndex(minIndex)
}

// findBase returns the base up to limit and the first entry that it needs, or zero values. It reads the file of a new base, so it never relies on a damaged one.
func (l *Ledger) findBase(limit certificate.Timestamp) (base logstore.KeptSnapshot, minIndex uint64, err error) {
	snapshots, _ := l.Store.ListSnapshots().Split(l.Store.Tip().Header.LogSize)
	if len(snapshots) == 0 || limit == 0 {
		return base, 0, nil
	}
	if newest := snapshots[len(snapshots)-1]; newest != l.expiry.snapshot {
		machine, err := l.restoreKeptSnapshot(newest)
		if err != nil {
			return base, 0, err
		}
		l.expiry = certifiedExpiry{newest, machine.Directory().GetRetention().ExpiryTime}
	}
	base, found := snapshots.FindLastAt(min(l.expiry.expiryTime, limit))
	if !found || base == l.base && l.baseIndex <= l.Store.GetMinIndex() {
		return base, 0, nil
	}
	data, err := l.Store.ReadSnapshot(base)
	if err != nil {
		return base, 0, err
	}
	header, err := state.ParseSnapshotHeader(data)
	if err == nil && header.Time != base.Time {
		err = fmt.Errorf("snapshot %s has the time %d; remove it", base.FileName(), header.Time)
	}
	if err != nil {
		return base, 0, err
	}
	l.base, l.baseIndex = base, header.FirstNeededIndex
	return base, header.FirstNeededIndex, nil
}

// restoreKeptSnapshot checks kept against its digest entry, since the name of a file proves nothing.
func (l *Ledger) restoreKeptSnapshot(kept logstore.KeptSnapshot) (*state.Machine, error) {
	snapshot, err := l.readKeptSnapshot(kept)
	if err != nil {
		return nil, err
	}
	return state.Restore(l.Council(), snapshot.Data, state.Options{SkipsDeduplication: true})
}

// readKeptSnapshot returns kept, verified against the log.
func (l *Ledger) readKeptSnapshot(kept logstore.KeptSnapshot) (*SnapshotFile, error) {
	data, err := l.Store.ReadSnapshot(kept)
	if err != nil {
		return nil, err
	}
	snapshot := &SnapshotFile{DigestIndex: kept.DigestIndex, Data: data}
	return snapshot, l.verifySnapshot(kept.DigestIndex, kept.Digest)
}
