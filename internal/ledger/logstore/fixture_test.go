package logstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const testDirectory = "/log"

var smallLayout = segment.Layout{FrameBits: 3, SegmentBits: 6}

// commit is the argument of one Append.
type commit struct {
	blocks []*certificate.Block
	qc     certificate.QC
}

// fixture is a certified log that tests append to stores and compare them with.
type fixture struct {
	*chaintest.Chain
	t              testing.TB
	layout         segment.Layout
	random         *rand.Rand
	genesisEntries [][]byte
	// blocks is indexed by height.
	blocks  []*certificate.Block
	commits []commit
}

func newFixture(t testing.TB, layout segment.Layout, seed uint64) *fixture {
	genesisEntries := [][]byte{[]byte("genesis 0"), []byte("genesis 1")}
	chain := chaintest.New(t, 4, genesisEntries...)
	return &fixture{
		Chain: chain, t: t, layout: layout, random: rand.New(rand.NewPCG(seed, 0)), genesisEntries: genesisEntries,
		blocks: []*certificate.Block{{Header: chain.Tip, Entries: genesisEntries}},
	}
}

func skipThrottle(context.Context, int) error { return nil }

func (f *fixture) newRequest() *certificate.Request {
	var random [10]byte
	binary.BigEndian.PutUint64(random[:], f.random.Uint64())
	skew := time.Duration(f.random.IntN(560)-280) * time.Second
	return &certificate.Request{
		Kind: certificate.RequestAction, ID: certificate.MakeRequestID(f.Tip.Time.Add(skew).Time(), random),
		Principal: fmt.Sprintf("eng-%d", f.random.IntN(10)), Action: "floodgate.open", Resource: "floodgate/1",
	}
}

func (f *fixture) newEntry(request *certificate.Request, kind certificate.EntryKind, outcome certificate.Outcome) []byte {
	decision := certificate.Decision{Outcome: outcome, Reason: certificate.ReasonPermitted}
	return (&certificate.Entry{Kind: kind, Time: f.Tip.Time, Request: request, Decision: decision}).Encode()
}

func (f *fixture) addBlock(interval time.Duration, entries ...[]byte) {
	f.blocks = append(f.blocks, f.Append(interval, entries...))
}

// certify commits the blocks added since the last commit.
func (f *fixture) certify(isSealed bool) {
	f.Tip.Sealed = isSealed
	f.blocks[f.Tip.Height].Sealed = isSealed
	firstHeight := uint64(1)
	if len(f.commits) > 0 {
		firstHeight = f.commits[len(f.commits)-1].qc.Height + 1
	}
	f.commits = append(f.commits, commit{slices.Clone(f.blocks[firstHeight:]), f.Certify(certificate.KindCommit, f.Tip).QC})
}

// grow adds commits of 1 to 3 blocks, with up to maxEntryCount entries each,
// until the log has logSize entries. One commit in 20 seals its epoch.
func (f *fixture) grow(logSize, maxEntryCount int) *fixture {
	for len(f.Entries) < logSize {
		for range 1 + f.random.IntN(3) {
			entries := make([][]byte, f.random.IntN(maxEntryCount+1))
			for i := range entries {
				entries[i] = f.newEntry(f.newRequest(), certificate.EntryRequest, certificate.OutcomeApproved)
			}
			f.addBlock(time.Duration(1+f.random.IntN(9_000))*time.Millisecond, entries...)
		}
		f.certify(f.random.IntN(20) == 0)
	}
	return f
}

func (f *fixture) tryOpen(fileSystem disk.FS) (*Store, error) {
	return Open(fileSystem, testDirectory, f.Council, f.genesisEntries, Options{Layout: f.layout})
}

func (f *fixture) open(fileSystem disk.FS) *Store {
	f.t.Helper()
	store, err := f.tryOpen(fileSystem)
	require.NoError(f.t, err)
	return store
}

// listCommitsAfter returns the commits above height.
func (f *fixture) listCommitsAfter(height uint64) []commit {
	return slices.DeleteFunc(slices.Clone(f.commits), func(c commit) bool { return c.qc.Height <= height })
}

// fill appends every commit above the store's tip, and syncs.
func (f *fixture) fill(store *Store) *Store {
	f.t.Helper()
	for _, c := range f.listCommitsAfter(store.Tip().Header.Height) {
		require.NoError(f.t, store.Append(c.blocks, &c.qc))
	}
	height, err := store.Sync()
	if err != nil || height != f.Tip.Height {
		f.t.Fatalf("Sync() = %d, %v; expected %d", height, err, f.Tip.Height)
	}
	return store
}

// newFilledDisk returns a disk that durably holds the whole log.
func (f *fixture) newFilledDisk() *memdisk.Disk {
	fileSystem := memdisk.New(1)
	require.NoError(f.t, f.fill(f.open(fileSystem)).Close())
	return fileSystem
}

func (f *fixture) verifyQC(certified *certificate.CertifiedHeader) error {
	return certified.Verify(f.Council.ID(), f.Council.Membership())
}

// requirePrefix checks that store holds exactly the log up to a certified tip.
func (f *fixture) requirePrefix(store *Store) {
	f.t.Helper()
	tip, frontier := store.Tip(), store.Frontier()
	if tip.Header != f.blocks[tip.Header.Height].Header || frontier.Root() != tip.Header.Root || len(store.Gaps()) > 0 {
		f.t.Fatalf("tip at height %d is not in the log, or there are gaps %v", tip.Header.Height, store.Gaps())
	}
	if tip.Header.Height > 0 {
		require.NoError(f.t, f.verifyQC(&tip))
	}
	blockCount := uint64(0)
	require.NoError(f.t, store.ScanBlocks(0, func(block *certificate.Block) error {
		expected := f.blocks[blockCount]
		if block.Header != expected.Header || !slices.EqualFunc(block.Entries, expected.Entries, bytes.Equal) {
			return fmt.Errorf("block at height %d differs", blockCount)
		}
		blockCount++
		if !block.Sealed {
			return nil
		}
		if seal, err := store.ReadSeal(block.Epoch); err != nil || seal.Header != block.Header {
			return fmt.Errorf("ReadSeal(%d) gives height %d, expected %d: %w", block.Epoch, seal.Header.Height, block.Height, err)
		}
		return nil
	}))
	if blockCount != tip.Header.Height+1 {
		f.t.Fatalf("scanned %d blocks, expected %d", blockCount, tip.Header.Height+1)
	}
	for index := uint64(0); index < tip.Header.LogSize; index += 1 + tip.Header.LogSize/16 {
		require.NoError(f.t, f.checkEntry(store, index))
	}
}

// checkEntry proves and looks up one entry. A wrong answer fails the test; a
// refusal is returned.
func (f *fixture) checkEntry(store *Store, index uint64) error {
	f.t.Helper()
	proved, err := store.Prove(index)
	if err != nil {
		return err
	}
	if err := proved.VerifyInclusion(); err != nil || !bytes.Equal(proved.Entry, f.Entries[index]) {
		f.t.Errorf("Prove(%d) gives a wrong entry or proof: %v", index, err)
	}
	if index < uint64(len(f.genesisEntries)) {
		return nil
	}
	summary, err := certificate.PeekEntry(f.Entries[index])
	if err != nil {
		return err
	}
	indexes, err := store.Lookup(summary.Key(), summary.ID.Time())
	if err == nil && !slices.Equal(indexes, []uint64{index}) {
		f.t.Errorf("Lookup gives %v, expected [%d]", indexes, index)
	}
	return err
}

// restoreAll calls Restore until store has no gap.
func (f *fixture) restoreAll(store *Store, source Source) error {
	for gaps := store.Gaps(); len(gaps) > 0; gaps = store.Gaps() {
		if err := store.Restore(f.t.Context(), gaps[0], source, f.verifyQC); err != nil {
			return err
		}
	}
	return nil
}

// scrubAll scrubs every segment and seal; the result is in store.Gaps.
func (f *fixture) scrubAll(store *Store) {
	f.t.Helper()
	for _, segment := range store.ListSegments() {
		if err := store.Scrub(f.t.Context(), segment.Start.BlockCount, skipThrottle); !IsMissing(err) {
			require.NoError(f.t, err)
		}
	}
	require.NoError(f.t, store.ScrubSeals(f.t.Context(), skipThrottle))
}

func readFrame(t testing.TB, source Source, height uint64) *segment.Frame {
	t.Helper()
	data, err := fetchFrame(t.Context(), source, height)
	require.NoError(t, err)
	frame, err := segment.ParseFrame(data)
	require.NoError(t, err)
	return frame
}

// listFiles returns the paths that contain part.
func listFiles(fileSystem *memdisk.Disk, part string) []string {
	return slices.DeleteFunc(fileSystem.ListFiles(), func(path string) bool { return !strings.Contains(path, part) })
}

func readFile(t testing.TB, fileSystem disk.FS, path string) []byte {
	t.Helper()
	data, err := disk.ReadFile(fileSystem, path)
	require.NoError(t, err)
	return data
}

// alteredSource passes every frame through alter, and drops it if that returns false.
type alteredSource struct {
	Source
	alter func(*segment.Frame) bool
}

func (a alteredSource) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for data, err := range a.Source.ReadFrames(ctx, firstHeight, lastHeight) {
			var frame *segment.Frame
			if err == nil {
				frame, err = segment.ParseFrame(data)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if a.alter(frame) && !yield(frame.Encode(), nil) {
				return
			}
		}
	}
}

// newChildHeader returns the header that member 0 would propose after parent.
func newChildHeader(parent *certificate.Header, logSize uint64, blockTime certificate.Timestamp, root certificate.Hash) certificate.Header {
	return certificate.Header{
		CouncilID: parent.CouncilID, Epoch: parent.ChildEpoch(), Height: parent.Height + 1, Parent: parent.Hash(), Time: blockTime, LogSize: logSize, Root: root,
	}
}
