package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// frameFault makes the frames of heights [FirstHeight, endHeight) unreadable.
type frameFault struct {
	name                   string
	firstHeight, endHeight uint64
	inject                 func(*memdisk.Disk) error
}

// listFrameFaults returns the removal of each segment file of store, and a bit flip in each of its frames.
func listFrameFaults(t *testing.T, store *Store) (faults []frameFault) {
	reader := store.newCursor(t.Context())
	defer reader.close()
	for i, segmentRange := range store.ListSegments() {
		path, isActive := store.getPath(segmentsDirectory, segmentRange.FileName()), i == len(store.ListSealed())
		if isActive {
			path = store.getPath(activeName)
		}
		addFault := func(name string, firstHeight, endHeight uint64, inject func(*memdisk.Disk) error) {
			if isActive { // Open discards the log from the fault on
				endHeight = store.Tip().Header.Height + 1
			}
			faults = append(faults, frameFault{fmt.Sprintf("%s at height %d", name, firstHeight), firstHeight, endHeight, inject})
		}
		addFault("missing segment", segmentRange.Start.BlockCount, segmentRange.End.BlockCount, func(d *memdisk.Disk) error { return d.Remove(path) })
		for height := segmentRange.Start.BlockCount; height < segmentRange.End.BlockCount; {
			location := require.Value(reader.locateFrame(segment.NewHeightTarget(height)))
			addFault("damaged frame", height, location.End.BlockCount, func(d *memdisk.Disk) error { return d.FlipBit(path, location.Offset+20, 0) })
			height = location.End.BlockCount
		}
	}
	return faults
}

func TestDamagedSealIsRewrittenDespiteUnreadableFrames(t *testing.T) {
	f := newFixture(t, smallLayout, 1)
	var seals []certificate.Header
	for logSize := 20; logSize < 300; logSize += 45 {
		f.grow(logSize, 3).addBlock(1)
		f.certify(true)
		seals = append(seals, f.Tip)
	}
	intact := f.grow(305, 3).newFilledDisk()
	peer := f.open(intact.Clone(1))
	for _, fault := range listFrameFaults(t, peer) {
		for _, seal := range seals {
			if err := f.checkSealRepair(intact, peer, &seal, fault); err != nil {
				t.Errorf("seal at height %d, %s: %v", seal.Height, fault.name, err)
			}
		}
	}
}

// checkSealRepair opens a copy of intact with fault and a bit flip in the file of seal, and repairs it from peer.
func (f *fixture) checkSealRepair(intact *memdisk.Disk, peer *Store, seal *certificate.Header, fault frameFault) error {
	fileSystem, path := intact.Clone(1), peer.getSealPath(seal.Epoch)
	require.NoError(f.t, errors.Join(fileSystem.FlipBit(path, 100, 0), fault.inject(fileSystem)))
	store, expected := f.open(fileSystem), require.Value(peer.ReadSeal(seal.Epoch))
	hasFrame := seal.Height < fault.firstHeight || seal.Height >= fault.endHeight
	isFileIntact := func() bool { return bytes.Equal(readFile(f.t, fileSystem, path), readFile(f.t, intact, path)) }

	if actual, err := store.ReadSeal(seal.Epoch); err == nil && !bytes.Equal(actual.Encode(), expected.Encode()) {
		return errors.New("ReadSeal returns a damaged seal")
	} else if err != nil && hasFrame {
		return fmt.Errorf("ReadSeal fails although the seal's frame is intact: %w", err)
	}
	if isScrubbed := store.ScrubSeals(f.t.Context(), skipThrottle) == nil; isScrubbed != hasFrame || isFileIntact() != hasFrame {
		return fmt.Errorf("ScrubSeals succeeds = %t and the file is intact = %t, expected %t", isScrubbed, isFileIntact(), hasFrame)
	}
	// Repair, backfill and catch-up each rewrite the file, without another scrub.
	require.NoError(f.t, f.restoreAll(f.fill(store), peer))
	if fileSystem.Crash(memdisk.LoseUnsynced); !isFileIntact() {
		return errors.New("the file is still damaged after its frame was restored")
	}
	return nil
}
