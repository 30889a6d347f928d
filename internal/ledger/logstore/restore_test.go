package logstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// skipTo starts store at the segment of peer that holds height.
func (f *fixture) skipTo(store, peer *Store, height uint64) error {
	firstHeight, err := peer.FindSegment(f.t.Context(), height)
	require.NoError(f.t, err)
	c := f.listCommitsAfter(firstHeight - 1)[0]
	return store.AppendAfterGap(readFrame(f.t, peer, firstHeight), f.blocks[firstHeight:c.qc.Height+1], &c.qc)
}

func TestSnapshotStartServesRecentEntriesAndThenBackfills(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(1200, 3)
	peerDisk, fileSystem := f.newFilledDisk(), memdisk.New(1)
	peer, store := f.open(peerDisk), f.open(fileSystem)
	for _, c := range f.commits[:40] {
		require.NoError(t, store.Append(c.blocks, &c.qc))
	}
	_, err := store.Sync()
	sealedEnd := store.view.Load().getSealedEnd()
	require.NoError(t, errors.Join(err, f.skipTo(store, peer, f.Tip.Height/2)))
	tip := store.Tip().Header
	fileSystem.Crash(memdisk.LoseUnsynced)
	if store = f.open(fileSystem); store.Tip().Header != tip {
		t.Fatalf("tip is at height %d after a crash, expected %d", store.Tip().Header.Height, tip.Height)
	}
	gaps := f.fill(store).Gaps()
	if len(gaps) != 1 || gaps[0].FirstHeight != sealedEnd.BlockCount {
		t.Fatalf("gaps are %v, expected one after the old sealed segments", gaps)
	}
	firstIndex := f.blocks[gaps[0].LastHeight].LogSize
	for index := firstIndex; index < f.Tip.LogSize; index++ {
		proved, err := store.Prove(index)
		require.NoError(t, err)
		require.NoError(t, proved.VerifyInclusion())
	}
	if _, err := store.Prove(firstIndex - 1); !errors.Is(err, segment.ErrUnavailable) {
		t.Errorf("Prove in the gap gives %v, expected ErrUnavailable", err)
	}
	f.requireNoWrongAnswer(store)

	epoch := f.blocks[gaps[0].LastHeight].Epoch - 1
	if _, err := store.ReadSeal(epoch); !errors.Is(err, segment.ErrUnavailable) {
		t.Errorf("ReadSeal in the gap gives %v, expected ErrUnavailable", err)
	}
	seal, err := peer.ReadSeal(epoch)
	require.NoError(t, errors.Join(err, store.PutSeal(seal)))
	if stored, err := store.ReadSeal(epoch); err != nil || stored.Header != seal.Header {
		t.Errorf("ReadSeal after PutSeal gives height %d, %v", stored.Header.Height, err)
	}

	require.NoError(t, f.restoreAll(store, peer))
	fileSystem.Crash(memdisk.LoseUnsynced)
	f.requirePrefix(f.open(fileSystem))
	if !slices.Equal(fileSystem.ListFiles(), peerDisk.ListFiles()) {
		t.Errorf("files are %v, expected %v", fileSystem.ListFiles(), peerDisk.ListFiles())
	}
}

func TestAppendAfterGapNeedsSegmentBoundary(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(300, 3)
	peer, store := f.open(f.newFilledDisk()), f.open(memdisk.New(1))
	second := readFrame(t, peer, readFrame(t, peer, peer.ListSealed()[2].Start.BlockCount).End().BlockCount)
	c := f.listCommitsAfter(second.Parent.Height)[0]
	if err := store.AppendAfterGap(second, f.blocks[second.FirstHeight():c.qc.Height+1], &c.qc); err == nil {
		t.Error("AppendAfterGap accepted the second frame of a segment")
	}
	if err := f.skipTo(peer, peer, f.Tip.Height/2); err == nil {
		t.Error("AppendAfterGap moved the tip back")
	}
}

func TestCrashDuringSnapshotStartAndBackfill(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(220, 3)
	peer := f.open(f.newFilledDisk())
	for _, mode := range crashModes {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			fileSystem := memdisk.New(uint64(operationCount))
			store := f.open(fileSystem)
			fileSystem.FailAfter(operationCount)
			err := f.skipTo(store, peer, f.Tip.Height*3/4)
			if err == nil {
				err = f.restoreAll(store, peer)
			}
			if isComplete = err == nil; !isComplete && !errors.Is(err, memdisk.ErrInjected) {
				t.Fatal(err)
			}
			fileSystem.Crash(mode)
			store = f.open(fileSystem)
			require.NoError(t, f.restoreAll(store, peer))
			f.requirePrefix(f.fill(store))
		}
	}
}

// shiftedSource claims that a segment starts at the frame of the height asked for.
type shiftedSource struct {
	Source
	t *testing.T
}

func (s shiftedSource) FindSegment(_ context.Context, height uint64) (uint64, error) {
	return readFrame(s.t, s.Source, height).FirstHeight(), nil
}

// newForkedStore returns a validly signed log of the same shape as f, with other entries.
func newForkedStore(f *fixture) *Store {
	fork := newFixture(f.t, f.layout, 0)
	for _, c := range f.commits {
		for _, block := range c.blocks {
			fork.addBlock(block.Time.Sub(fork.Tip.Time), slices.Repeat([][]byte{[]byte("forged")}, len(block.Entries))...)
		}
		fork.certify(c.blocks[len(c.blocks)-1].Sealed)
	}
	return fork.open(fork.newFilledDisk())
}

// listLyingSources returns sources that alter the segment that ends at lastHeight.
func listLyingSources(f *fixture, peer *Store, lastHeight uint64) map[string]Source {
	alterAll := func(alter func(*segment.Frame)) Source {
		return alteredSource{peer, func(frame *segment.Frame) bool { alter(frame); return true }}
	}
	innerHeight := readFrame(f.t, peer, lastHeight).Parent.Height
	return map[string]Source{
		"changed entry":     alterAll(func(frame *segment.Frame) { frame.Entries[0] = []byte("forged") }),
		"reordered entries": alterAll(func(frame *segment.Frame) { slices.Reverse(frame.Entries) }),
		"changed proposer":  alterAll(changeFirstProposer),
		"dropped frame":     alteredSource{peer, func(frame *segment.Frame) bool { return frame.Last.Height != innerHeight }},
		"truncated":         alteredSource{peer, func(frame *segment.Frame) bool { return frame.Last.Height < innerHeight }},
		"consistent fork":   newForkedStore(f),
	}
}

func TestRestoreRejectsByzantineSources(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(300, 3)
	peer, fileSystem := f.open(f.newFilledDisk()), memdisk.New(1)
	store := f.open(fileSystem)
	require.NoError(t, f.skipTo(store, peer, f.Tip.Height))
	gap, files := store.Gaps()[0], fileSystem.ListFiles()
	sources := listLyingSources(f, peer, gap.LastHeight)
	sources["wrong boundary"] = shiftedSource{peer, t}
	sources["invalid QC"] = alteredSource{peer, func(frame *segment.Frame) bool {
		if frame.Certified != nil {
			frame.Certified.QC.Signatures[0][0] ^= 1
		}
		return true
	}}
	for name, source := range sources {
		if err := store.Restore(t.Context(), gap, source, f.verifyQC); err == nil || store.Gaps()[0] != gap {
			t.Errorf("%s: Restore = %v and the gaps are %v", name, err, store.Gaps())
		}
		if actual := fileSystem.ListFiles(); !slices.Equal(actual, files) {
			t.Fatalf("%s: files are %v, expected %v", name, actual, files)
		}
	}
	require.NoError(t, f.restoreAll(store, peer))
	f.requirePrefix(store)
}

// newArchivedCopy returns a copy with the frames of source and the indexes of files.
func (f *fixture) newArchivedCopy(source Source, files *Store) ArchivedCopy {
	readIndex := func(_ context.Context, segment segment.SegmentRange, offset, maxSize int64) (index []byte, err error) {
		err = files.ExportSegment(segment, func(file *io.SectionReader) (err error) {
			index, err = io.ReadAll(io.NewSectionReader(file, offset, maxSize))
			return err
		})
		return index, err
	}
	return ArchivedCopy{Source: source, ReadIndex: readIndex, VerifyQC: f.verifyQC, Throttle: skipThrottle}
}

func TestEvictionNeedsVerifiedCopyAndKeepsEntriesReadable(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(600, 3)
	archive, fileSystem := f.open(f.newFilledDisk()), f.newFilledDisk()
	store := f.open(fileSystem)
	sealed := store.ListSealed()
	for name, source := range listLyingSources(f, archive, sealed[1].End.BlockCount-1) {
		store.SetArchive(source, f.verifyQC)
		if err := store.Evict(t.Context(), sealed[1].SegmentRange, f.newArchivedCopy(source, archive)); err == nil || store.ListSealed()[1].IsEvicted {
			t.Fatalf("%s: Evict = %v", name, err)
		}
	}
	store.SetArchive(archive, f.verifyQC)
	for i, segment := range sealed {
		if err := store.Evict(t.Context(), segment.SegmentRange, f.newArchivedCopy(archive, archive)); (err != nil) != (i == len(sealed)-1) {
			t.Fatalf("Evict of segment %d of %d = %v", i, len(sealed), err)
		}
	}
	if paths := listFiles(fileSystem, segment.Extension); len(paths) != 1 {
		t.Fatalf("local segments are %v, expected only the last", paths)
	}
	// A wrong copy is listed for repair. A missing configuration is not.
	for expectedGapCount, source := range []Source{nil, newForkedStore(f)} {
		store = f.open(fileSystem)
		store.SetArchive(source, f.verifyQC)
		if _, err := store.Prove(100); !errors.Is(err, segment.ErrUnavailable) || len(store.Gaps()) != expectedGapCount {
			t.Errorf("Prove without a valid archive = %v with gaps %v, expected ErrUnavailable and %d", err, store.Gaps(), expectedGapCount)
		}
	}
	store = f.open(fileSystem)
	store.SetArchive(archive, f.verifyQC)
	f.scrubAll(store)
	f.requirePrefix(store)

	indexPath := listFiles(fileSystem, segment.IndexExtension)[0]
	require.NoError(t, fileSystem.FlipBit(indexPath, 10, 0))
	f.scrubAll(store)
	require.NoError(t, f.restoreAll(store, archive))
	if slices.Contains(fileSystem.ListFiles(), indexPath) {
		t.Error("the damaged index was not replaced")
	}
	f.requirePrefix(store)
}

func TestCrashDuringEvictionLosesNothing(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(200, 3)
	intact := f.newFilledDisk()
	archive := f.open(intact.Clone(1))
	path := listFiles(intact, segment.Extension)[0]
	for _, mode := range crashModes {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			fileSystem := intact.Clone(uint64(operationCount))
			store := f.open(fileSystem)
			store.SetArchive(archive, f.verifyQC)
			fileSystem.FailAfter(operationCount)
			isComplete = store.Evict(t.Context(), store.ListSealed()[0].SegmentRange, f.newArchivedCopy(archive, archive)) == nil
			fileSystem.Crash(mode)
			store = f.open(fileSystem)
			store.SetArchive(archive, f.verifyQC)
			f.scrubAll(store)
			f.requirePrefix(store)
			if !store.ListSealed()[0].IsEvicted && !bytes.Equal(readFile(t, fileSystem, path), readFile(t, intact, path)) {
				t.Fatalf("%s changed after a crash at operation %d", path, operationCount)
			}
		}
	}
}

func TestCopyWithoutItsQCsIsRefused(t *testing.T) {
	f := newFixture(t, segment.Layout{FrameBits: 4, SegmentBits: 11}, 1)
	for f.Tip.LogSize < 1<<11 {
		f.addBlock(1000, slices.Repeat([][]byte{make([]byte, 60_000)}, 32)...)
		f.certify(false)
	}
	store := f.open(f.grow(2200, 3).newFilledDisk())
	source := alteredSource{store, func(frame *segment.Frame) bool { frame.Certified = nil; return true }}
	_, err := store.VerifyCopy(t.Context(), store.ListSealed()[0].SegmentRange, f.newArchivedCopy(source, store))
	if !errors.Is(err, segment.ErrDamaged) || !strings.Contains(err.Error(), "no QC in") {
		t.Errorf("VerifyCopy = %v, expected an error about missing QCs", err)
	}
}

func TestBackfillBelowAnEvictedSegmentNeedsNoArchive(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(600, 3)
	peer, fileSystem := f.open(f.newFilledDisk()), f.newFilledDisk()
	require.NoError(t, fileSystem.Remove(listFiles(fileSystem, segment.Extension)[0]))
	store := f.open(fileSystem)
	store.SetArchive(peer, f.verifyQC)
	require.NoError(t, store.Evict(t.Context(), store.ListSealed()[0].SegmentRange, f.newArchivedCopy(peer, peer)))
	store = f.open(fileSystem)
	if err := store.Restore(t.Context(), store.Gaps()[0], newForkedStore(f), f.verifyQC); err == nil {
		t.Fatal("Restore accepted a fork that supplied its own next frame")
	}
	require.NoError(t, f.restoreAll(store, peer))
	store.SetArchive(peer, f.verifyQC)
	f.requirePrefix(store)
}

// changeFirstProposer changes the stored proposer of the first block of frame, and none of its headers.
func changeFirstProposer(frame *segment.Frame) {
	blocks, changed := require.Value(frame.Blocks()), segment.Frame{Parent: frame.Parent, Frontier: frame.Frontier, Certified: frame.Certified}
	blocks[0].Proposer++
	for _, block := range blocks {
		changed.AppendBlock(block)
	}
	changed.Last = frame.Last
	*frame = changed
}
