package logstore

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// forEachState runs check on a store that holds the log in memory, on disk, and after a restart.
func forEachState(t *testing.T, f *fixture, check func(*testing.T, *Store)) {
	fileSystem := memdisk.New(1)
	store := f.open(fileSystem)
	for _, c := range f.commits {
		require.NoError(t, store.Append(c.blocks, &c.qc))
	}
	t.Run("unsynced", func(t *testing.T) { check(t, store) })
	t.Run("synced", func(t *testing.T) { check(t, f.fill(store)) })
	fileSystem.Crash(memdisk.LoseUnsynced)
	t.Run("reopened", func(t *testing.T) { check(t, f.open(fileSystem)) })
}

func TestEveryEntryIsProvedAndFound(t *testing.T) {
	for _, f := range []*fixture{
		newFixture(t, smallLayout, 1).grow(700, 3),
		newFixture(t, smallLayout, 2).grow(1500, 150), // blocks larger than a segment
		newFixture(t, segment.Layout{FrameBits: 7, SegmentBits: 10}, 3).grow(3500, 20),
	} {
		forEachState(t, f, func(t *testing.T, store *Store) {
			f.requirePrefix(store)
			for index := range uint64(len(f.Entries)) {
				require.NoError(t, f.checkEntry(store, index))
			}
			entries, err := store.ReadEntries(1, f.Tip.LogSize)
			if err != nil || !slices.EqualFunc(entries, f.Entries[1:], bytes.Equal) {
				t.Errorf("ReadEntries differs from the log: %v", err)
			}
		})
	}
}

func convertHashes(hashes []segment.Hash) (converted []tlog.Hash) {
	for _, hash := range hashes {
		converted = append(converted, tlog.Hash(hash))
	}
	return converted
}

func TestHashesAndProofsMatchPackageTlog(t *testing.T) {
	f := newFixture(t, segment.Layout{FrameBits: 6, SegmentBits: 9}, 1).grow(5000, 20)
	oracle := f.BuildHashReader()
	forEachState(t, f, func(t *testing.T, store *Store) {
		for level := range 14 {
			hashes, err := store.ReadHashes(level, 0, f.Tip.LogSize>>level)
			require.NoError(t, err)
			for i, hash := range hashes {
				if tlog.Hash(hash) != require.Value(oracle.ReadHashes([]int64{tlog.StoredHashIndex(level, int64(i))}))[0] {
					t.Fatalf("node %d of level %d differs", i, level)
				}
			}
		}
		for range 1000 {
			logSize := 1 + f.random.Uint64N(f.Tip.LogSize)>>f.random.IntN(8)
			index, tree := f.random.Uint64N(logSize), store.newBackgroundReader().newTree()
			proof, err := tree.proveInclusion(index, logSize)
			tree.close()
			require.NoError(t, err)
			if !slices.Equal(convertHashes(proof), require.Value(tlog.ProveRecord(int64(logSize), int64(index), oracle))) {
				t.Fatalf("the proof of index %d in a log of %d entries differs", index, logSize)
			}
		}
	})
}

func TestFindByTimeIndexAndHeight(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(400, 3)
	segmentStarts := make([]uint64, len(f.blocks))
	for height := 1; height < len(f.blocks); height++ {
		segmentStarts[height] = segmentStarts[height-1]
		if smallLayout.StartsSegment(segment.PositionAfter(&f.blocks[height-1].Header), segment.PositionAfter(&f.blocks[height].Header)) {
			segmentStarts[height] = uint64(height)
		}
	}
	forEachState(t, f, func(t *testing.T, store *Store) {
		checkResult := func(name string, actual uint64, err error, expected uint64) {
			if err != nil || actual != expected {
				t.Fatalf("%s = %d, %v; expected %d", name, actual, err, expected)
			}
		}
		for _, block := range f.blocks {
			position, err := store.FindPosition(block.Time)
			checkResult("FindPosition at the block time", position.LogSize, err, block.FirstIndex())
			position, err = store.FindPosition(block.Time + 1)
			checkResult("FindPosition after the block time", position.LogSize, err, block.LogSize)
			height, err := store.FindSegment(t.Context(), block.Height)
			checkResult("FindSegment", height, err, segmentStarts[block.Height])
			for index := block.FirstIndex(); index < block.LogSize; index++ {
				height, err := store.FindHeight(index)
				checkResult("FindHeight", height, err, block.Height)
			}
		}
	})
}

func TestLookupFollowsPendingRequestToItsDecision(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(100, 3)
	decided, undecided, absent := f.newRequest(), f.newRequest(), f.newRequest()
	pendingIndex := f.Tip.LogSize
	f.addBlock(time.Second, f.newEntry(decided, certificate.EntryRequest, certificate.OutcomePending),
		f.newEntry(undecided, certificate.EntryRequest, certificate.OutcomePending))
	decisionIndex := f.grow(900, 3).Tip.LogSize
	f.addBlock(72*time.Hour, f.newEntry(decided, certificate.EntryDecision, certificate.OutcomeDenied))
	forEachState(t, f.grow(1100, 3), func(t *testing.T, store *Store) {
		for request, expected := range map[*certificate.Request][]uint64{decided: {pendingIndex, decisionIndex}, undecided: {pendingIndex + 1}, absent: nil} {
			if indexes, err := store.Lookup(request.Key(), request.ID.Time()); err != nil || !slices.Equal(indexes, expected) {
				t.Errorf("Lookup = %v, %v; expected %v", indexes, err, expected)
			}
		}
	})
}

func TestLookupIgnoresFingerprintCollision(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(200, 3)
	summary, err := certificate.PeekEntry(f.Entries[50])
	require.NoError(t, err)
	key := summary.Key()
	key[len(key)-1] ^= 1
	forEachState(t, f, func(t *testing.T, store *Store) {
		if indexes, err := store.Lookup(key, summary.ID.Time()); err != nil || len(indexes) > 0 {
			t.Errorf("Lookup = %v, %v; expected no entry", indexes, err)
		}
	})
}

func TestIdleAndLargeBlocksKeepFramesBounded(t *testing.T) {
	f := newFixture(t, segment.DefaultLayout, 1)
	for range 17_000 {
		f.addBlock(time.Second)
	}
	for range 20 {
		f.addBlock(time.Second, make([]byte, segment.MaxEntrySize))
	}
	f.certify(false)
	store := f.open(f.newFilledDisk())
	var entryCounts []int
	for data, err := range store.ReadFrames(t.Context(), 1, f.Tip.Height) {
		require.NoError(t, err)
		frame, err := segment.ParseFrame(data)
		require.NoError(t, errors.Join(err, frame.VerifyChain()))
		entryCounts = append(entryCounts, len(frame.Entries))
	}
	if expected := []int{0, 9, 9, 2}; !slices.Equal(entryCounts, expected) {
		t.Errorf("frames have %v entries, expected %v", entryCounts, expected)
	}
}

func TestFilesDoNotDependOnSyncsOrRestarts(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(300, 3)
	expected, actual := f.newFilledDisk(), memdisk.New(1)
	for _, c := range f.commits {
		store := f.open(actual)
		require.NoError(t, store.Append(c.blocks, &c.qc))
		_, err := store.Sync()
		require.NoError(t, errors.Join(err, store.Close()))
	}
	for _, path := range expected.ListFiles() {
		if !bytes.Equal(readFile(t, expected, path), readFile(t, actual, path)) {
			t.Errorf("%s differs", path)
		}
	}
}

func TestAppendRefusesInvalidBlocks(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(30, 3)
	store := f.fill(f.open(memdisk.New(1)))
	tip := store.Tip().Header
	f.addBlock(time.Second, []byte("a"))
	f.addBlock(time.Second, []byte("b"))
	f.certify(false)
	valid := f.commits[len(f.commits)-1]
	for name, alter := range map[string]func(*commit){
		"no block":         func(c *commit) { c.blocks = nil },
		"skipped block":    func(c *commit) { c.blocks = c.blocks[1:] },
		"uncertified":      func(c *commit) { c.blocks = c.blocks[:1] },
		"repeated commit":  func(c *commit) { *c = f.commits[0] },
		"changed entry":    func(c *commit) { c.blocks[0].Entries = [][]byte{[]byte("x")} },
		"dropped entry":    func(c *commit) { c.blocks[1].Entries = nil },
		"oversized entry":  func(c *commit) { c.blocks[0].Entries = [][]byte{make([]byte, segment.MaxEntrySize+1)} },
		"changed proposer": func(c *commit) { c.blocks[0].Proposer++ },
		"inner seal":       func(c *commit) { c.blocks[0].Sealed = true },
		"prepare QC":       func(c *commit) { c.qc.Kind = certificate.KindPrepare },
	} {
		c := commit{[]*certificate.Block{new(*valid.blocks[0]), new(*valid.blocks[1])}, valid.qc}
		alter(&c)
		if err := store.Append(c.blocks, &c.qc); err == nil || store.Tip().Header != tip {
			t.Errorf("%s: Append = %v and the tip is at height %d", name, err, store.Tip().Header.Height)
		}
	}
	require.NoError(t, store.Append(valid.blocks, &valid.qc))
	if entries, err := store.ReadEntries(tip.LogSize, tip.LogSize+2); err != nil || string(bytes.Join(entries, nil)) != "ab" {
		t.Errorf("ReadEntries = %q, %v; expected a and b", entries, err)
	}
}

func TestReadsBeyondTheTipAreOutOfRange(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(100, 3)
	store, size := f.open(f.newFilledDisk()), f.Tip.LogSize
	getError := func(_ any, err error) error { return err }
	for i, err := range []error{
		getError(store.Prove(size)),
		getError(store.ReadEntries(0, size+1)), getError(store.ReadEntries(2, 1)), getError(store.FindHeight(size)),
		getError(store.ReadHashes(0, 0, size+1)), getError(store.ReadHashes(64, 0, 1)), getError(store.ReadHashes(-1, 0, 1)),
		getError(store.ReadSeal(f.Tip.ChildEpoch())), getError(store.FindSegment(t.Context(), f.Tip.Height+1)),
	} {
		if !errors.Is(err, ErrOutOfRange) {
			t.Errorf("call %d gives %v, expected ErrOutOfRange", i, err)
		}
	}
}

func TestOpenRefusesAnotherCouncil(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(100, 3)
	fileSystem := f.newFilledDisk()
	other := chaintest.New(t, 5)
	if _, err := Open(fileSystem, testDirectory, other.Council, nil, Options{Layout: smallLayout}); err == nil || !strings.Contains(err.Error(), f.Council.ID().String()) {
		t.Errorf("Open = %v, expected an error that names the stored council", err)
	}
	if store := f.open(fileSystem); store.Tip().Header != f.Tip {
		t.Error("the refused Open changed the log")
	}
	if _, err := Open(memdisk.New(1), testDirectory, f.Council, f.genesisEntries[:1], Options{}); err == nil {
		t.Error("Open accepted genesis entries that do not match the council")
	}
}

func TestReadersRunConcurrentlyWithAppendSyncAndRepair(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(1500, 3)
	source := f.open(f.newFilledDisk())
	store, err := Open(disk.OS{}, t.TempDir(), f.Council, f.genesisEntries, Options{Layout: smallLayout})
	require.NoError(t, err)
	defer store.Close()
	var group sync.WaitGroup
	repeat := func(step func(iteration uint64) error) {
		group.Go(func() {
			for i := uint64(0); store.Tip().Header != f.Tip; i++ {
				if err := step(i); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(func(uint64) error { _, err := store.Sync(); return err })
	repeat(func(i uint64) error { return f.checkEntry(store, i*7919%store.Tip().Header.LogSize) })
	repeat(func(i uint64) error {
		size := store.Tip().Header.LogSize
		return f.checkEntry(store, size-1-i%min(size, 80))
	})
	repeat(func(uint64) error {
		if segments := store.ListSegments(); len(segments) > 0 {
			_ = store.reportDamage(segments[len(segments)-1], segment.ErrDamaged)
		}
		return f.restoreAll(store, source)
	})
	for i, c := range f.commits {
		require.NoError(t, store.Append(c.blocks, &c.qc))
		if i%8 == 0 {
			_, err := store.Sync()
			require.NoError(t, err)
		}
	}
	group.Wait()
	f.requirePrefix(f.fill(store))
}

func TestEstimateGrowthMatchesTheFiles(t *testing.T) {
	f := newFixture(t, smallLayout, 1)
	if growth := f.open(memdisk.New(1)).EstimateGrowth(); growth != 0 {
		t.Errorf("growth at genesis is %f, expected 0", growth)
	}
	fileSystem := f.grow(1000, 3).newFilledDisk()
	expected := float64(fileSystem.UsedBytes()) / f.Tip.Time.Sub(chaintest.GenesisTime).Seconds()
	if growth := f.open(fileSystem).EstimateGrowth(); growth < 0.9*expected || growth > 1.1*expected {
		t.Errorf("growth is %f bytes a second, expected about %f", growth, expected)
	}
}
