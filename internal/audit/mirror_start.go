package audit

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// A mirror deletes nothing. But one that is created after the council has deleted entries starts where the retained log does.

// selectStart sets the manifest's StartHeight, which only a mirror without frames takes from its source.
func (m *Mirror) selectStart(ctx context.Context, tip *certificate.Header) error {
	stored, _ := logstore.ReadCopyStart(m.directory, tip.CouncilID) // the manifest has it too
	m.manifest.StartHeight = max(m.manifest.StartHeight, stored.BlockCount)
	if m.manifest.LastFrame != nil {
		return nil
	}
	segments, err := logstore.ListSegmentFiles(logstore.GetSegmentsPath(m.directory))
	if active, statErr := os.Stat(logstore.GetActivePath(m.directory)); err != nil || len(segments) > 0 || statErr == nil && active.Size() > 0 {
		return err
	}
	start, err := m.reader.findStart(ctx, tip)
	m.manifest.StartHeight = start.Height
	m.reader.warnIfDeleted(start, logrecord.Range{})
	return err
}

// findFirstParent returns the header before the mirror's first block, which is zero at the genesis.
func (m *Mirror) findFirstParent(ctx context.Context, tip *certificate.Header, intact []segmentCheck) (certificate.Header, error) {
	height := m.manifest.StartHeight
	switch {
	case height == 0:
		return certificate.Header{}, nil
	case len(intact) > 0 && intact[0].Start.BlockCount == height:
		return intact[0].Parent, nil
	}
	if parent, err := mirror.ReadActiveParent(m.directory, m.reader.layout, m.verifyQC); err != nil || getPositionAfterCopy(&parent).Height == height {
		return parent, err
	}
	found, err := m.reader.readChunk(ctx, tip, height, height+1, readMode{keepsFrames: true, salvaged: m.salvaged})
	if err != nil {
		return certificate.Header{}, err
	}
	if !m.reader.startsSegment(found) {
		return certificate.Header{}, fmt.Errorf("a source says that the retained log starts at height %d, where no segment does; use --member", height)
	}
	return found.frames[0].Parent, nil
}

// storeStartFiles stores what replaces the entries up to parent: the Merkle nodes that tiles need, the base, and the snapshot that proves the expiry.
func (m *Mirror) storeStartFiles(ctx context.Context, tip, parent *certificate.Header) error {
	r := m.reader
	if parent.Height == 0 {
		return nil
	}
	if stored, _ := logstore.ReadCopyStart(m.directory, tip.CouncilID); stored != segment.PositionAfter(parent) {
		if err := m.storeEdge(ctx, tip, parent); err != nil {
			r.config.OnWarning(fmt.Errorf("the mirror lacks the hash tiles at its start, so its proofs will be certificates: %w", err))
		}
	}
	if m.manifest.HasStartSnapshots {
		return nil
	}
	start, err := r.findStart(ctx, tip)
	if err != nil {
		return err
	}
	newest, err := r.findSnapshot(ctx, tip, snapshotQuery{index: tip.LogSize, minHeight: start.Height}, func(snapshot *verifiedSnapshot) bool {
		expiryTime, err := r.readExpiryTime(snapshot)
		return err == nil && expiryTime >= start.expiryTime
	})
	if err != nil {
		return err
	}
	if start.Height == 0 { // a source with more history has no base
		start.position, start.expiryTime = getPositionAfter(parent), newest.Time
	}
	base, err := r.findBase(ctx, tip, start)
	if err != nil {
		return err
	}
	for _, snapshot := range []*verifiedSnapshot{base, newest} {
		if err := m.writeSnapshot(snapshot.digestIndex, snapshot.data); err != nil {
			return err
		}
		m.manifest.Snapshots[snapshot.digestIndex] = state.HashSnapshot(snapshot.data)
	}
	m.manifest.HasStartSnapshots = true
	return nil
}

func (m *Mirror) storeEdge(ctx context.Context, tip, parent *certificate.Header) error {
	var storedIndexes []int64
	for nodes := range logstore.IterateEdgeRanges(parent.LogSize) {
		for index := nodes.Start; index < nodes.End; index++ {
			storedIndexes = append(storedIndexes, tlog.StoredHashIndex(nodes.Level, int64(index)))
		}
	}
	hashes, err := readTree(ctx, m.reader, newTree(tip.LogSize, tip.Root), func(hashes tlog.HashReader) ([]tlog.Hash, error) { return hashes.ReadHashes(storedIndexes) })
	if err != nil {
		return err
	}
	return logstore.WriteCopyStart(m.directory, parent, convertHashes[certificate.Hash](hashes))
}
