package audit

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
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
	if err != nil {
		return err
	}
	m.reader.warnIfDeleted(start, logrecord.Range{})
	return m.reader.checkHeldRuns(ctx, tip, logrecord.Range{})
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
	newest, err := r.findExpirySnapshot(ctx, tip, start.Height, start.expiryTime)
	if err != nil {
		return err
	}
	if start.Height == 0 { // a source with the whole log has no base
		start.expiryTime = newest.Time
	}
	if start.Height <= parent.Height {
		start.position = getPositionAfter(parent)
	}
	base, err := r.findBase(ctx, tip, start)
	if err != nil {
		return err
	}
	for _, snapshot := range []*verifiedSnapshot{base, newest} {
		if err := m.storeStartSnapshot(snapshot); err != nil {
			return err
		}
	}
	m.manifest.HasStartSnapshots = true
	return nil
}

// storeStartSnapshot also stores the certificate of a snapshot that is beyond the source's log, under the name that readCertifiedSnapshot expects.
func (m *Mirror) storeStartSnapshot(snapshot *verifiedSnapshot) error {
	kept := logstore.KeptSnapshot{DigestIndex: snapshot.digestIndex, Digest: state.HashSnapshot(snapshot.data)}
	err := m.writeSnapshot(kept.DigestIndex, snapshot.data)
	if err == nil && snapshot.proof != nil {
		err = disk.WriteFileAtomically(disk.OS{}, filepath.Join(m.directory, logstore.SnapshotsDirectory, kept.CertificateName()), snapshot.proof)
	}
	if err == nil {
		m.manifest.Snapshots[kept.DigestIndex] = kept.Digest
	}
	return err
}

// recoverBase lists the files before the mirror's first snapshot again, if its log certifies them. A mirror that starts
// after the genesis cannot compute those, and may have the last copy, which a read error has made it forget.
func (m *Mirror) recoverBase(ctx context.Context) error {
	if m.manifest.StartHeight == 0 || len(m.manifest.Snapshots) == 0 {
		return nil
	}
	names, err := disk.OS{}.List(filepath.Join(m.directory, logstore.SnapshotsDirectory))
	if err != nil {
		return err
	}
	firstIndex := slices.Min(slices.Collect(maps.Keys(m.manifest.Snapshots)))
	for _, name := range names {
		index, err := strconv.ParseUint(strings.TrimSuffix(name, ".snapshot"), 10, 64)
		if err != nil || index >= firstIndex {
			continue
		}
		path := mirror.GetSnapshotPath(m.directory, index)
		data, err := codec.ReadFile(path, codec.MaxStateSize)
		if err == nil {
			err = m.readOwnFiles(ctx, func(reader *Reader, tip *certificate.Header) error {
				_, err := reader.verifySnapshot(ctx, tip, m.manifest.StartHeight, index, data)
				return err
			})
		}
		if err != nil {
			m.baseWarning.Do(func() {
				m.reader.config.OnWarning(fmt.Errorf("a full replay of the mirror starts later until %s is restored from a backup: %w", path, err))
			})
			continue
		}
		m.manifest.Snapshots[index] = state.HashSnapshot(data)
		if err := m.saveManifest(); err != nil {
			return err
		}
	}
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
