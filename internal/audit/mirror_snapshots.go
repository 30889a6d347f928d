package audit

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
)

func (m *Mirror) getIntervalBits() uint8 { return logstore.GetSnapshotIntervalBits(m.reader.layout) }

// checkSnapshots forgets the damaged snapshots, so that they are computed again.
func (m *Mirror) checkSnapshots(digestIndexes []uint64) {
	for _, index := range digestIndexes {
		if _, err := mirror.ReadSnapshot(m.directory, index, m.manifest.Snapshots[index]); err != nil {
			m.warnOfDamage(index, err)
			delete(m.manifest.Snapshots, index)
			m.attemptedInterval, m.manifest.HasStartSnapshots = 0, false
			m.manifest.SnapshotLogSize = min(m.manifest.SnapshotLogSize, index>>m.getIntervalBits()<<m.getIntervalBits()-1)
		}
	}
}

// updateSnapshots applies the mirror's new blocks, and stores the first certified
// snapshot of each interval.
func (m *Mirror) updateSnapshots(ctx context.Context, logSize uint64) error {
	intervalBits := m.getIntervalBits()
	if logSize>>intervalBits <= max(m.manifest.SnapshotLogSize>>intervalBits, m.attemptedInterval) {
		return nil
	}
	m.attemptedInterval = logSize >> intervalBits
	return m.readOwnFiles(ctx, func(reader *Reader, tip *certificate.Header) error {
		taker := m.newSnapshotTaker(reader.Council())
		startSize := m.manifest.SnapshotLogSize
		if m.manifest.StartHeight > 0 && len(m.manifest.Snapshots) > 0 {
			startSize = max(startSize, slices.Min(slices.Collect(maps.Keys(m.manifest.Snapshots)))+1)
		}
		err := reader.buildState(ctx, tip, &taker.stateBuilder, startSize, getPositionAfter(tip))
		return errors.Join(err, m.recordSnapshots(taker))
	})
}

// readOwnFiles calls read with a Reader of the mirror, and its tip.
func (m *Mirror) readOwnFiles(ctx context.Context, read func(*Reader, *certificate.Header) error) error {
	source, err := openSource(m.directory, m.reader.config.Council(), m.reader.layout)
	if err != nil {
		return err
	}
	defer source.Close()
	reader := NewReader(Config{Source: source, WorkerCount: m.reader.config.WorkerCount, OnWarning: m.reader.config.OnWarning})
	tip, err := reader.FetchTip(ctx)
	if err != nil {
		return err
	}
	return read(reader, tip)
}

// snapshotTaker writes the first snapshot of each interval that has none.
type snapshotTaker struct {
	stateBuilder
	// digests describes the written snapshots, and logSize the last applied block.
	digests map[uint64]certificate.Hash
	logSize uint64
}

func (m *Mirror) newSnapshotTaker(council *certificate.Council) *snapshotTaker {
	isStored := map[uint64]bool{0: true} // the first interval starts at genesis
	for index := range m.manifest.Snapshots {
		isStored[index>>m.getIntervalBits()] = true
	}
	taker := &snapshotTaker{digests: make(map[uint64]certificate.Hash)}
	taker.council, taker.options = council, state.Options{SkipsDeduplication: true}
	taker.onBlock = func(block *certificate.Block) error {
		if snapshot, index := taker.machine.LatestSnapshot(); snapshot != nil && !isStored[index>>m.getIntervalBits()] {
			if err := m.writeSnapshot(index, snapshot.Encode()); err != nil {
				return err
			}
			isStored[index>>m.getIntervalBits()], taker.digests[index] = true, snapshot.Digest()
		}
		taker.logSize = block.LogSize
		return nil
	}
	return taker
}

func (m *Mirror) writeSnapshot(digestIndex uint64, data []byte) error {
	path := mirror.GetSnapshotPath(m.directory, digestIndex)
	if err := export.CreateDirectories(disk.OS{}, filepath.Dir(path)); err != nil {
		return err
	}
	return disk.WriteFileAtomically(disk.OS{}, path, data)
}

func (m *Mirror) recordSnapshots(taker *snapshotTaker) error {
	maps.Copy(m.manifest.Snapshots, taker.digests)
	m.manifest.SnapshotLogSize = max(m.manifest.SnapshotLogSize, taker.logSize)
	return m.saveManifest()
}

// startSnapshots takes the snapshots of a copy from genesis on another core, which
// spares it a second pass. updateSnapshots repeats and reports whatever fails here.
func (m *Mirror) startSnapshots() (addBlocks func([]*certificate.Block), finish func() error) {
	taker, queue := m.newSnapshotTaker(m.reader.config.Council()), make(chan []*certificate.Block, 4)
	var group sync.WaitGroup
	group.Go(func() {
		var err error
		for blocks := range queue {
			if err == nil {
				err = taker.applyBlocks(blocks)
			}
		}
	})
	return func(blocks []*certificate.Block) { queue <- blocks }, func() error {
		close(queue)
		group.Wait()
		return m.recordSnapshots(taker)
	}
}
