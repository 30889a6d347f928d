package logstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	sevenYearSegmentCount = 63_000
	virtualSegmentBits    = 20
	virtualBlockBits      = 10
	virtualBlockInterval  = 3_413_333 // microseconds, for 300 entries a second
)

// virtualLog is a log of 66 billion entries that is computed on demand. Every
// segment repeats the same 2^20 distinct entries, except that its first is a
// unique request, so a node read from a wrong offset or segment has a wrong hash.
// It is the file system that holds the indexes, and the archive that holds the frames.
type virtualLog struct {
	disk.FS
	t       *testing.T
	genesis certificate.Header
	names   []string
	// repeated holds the nodes of the repeated entries, and upper those above segments.
	repeated merkle.Extension
	upper    [][]segment.Hash
}

func newVirtualLog(t *testing.T, genesis certificate.Header) *virtualLog {
	log := &virtualLog{FS: memdisk.New(1), t: t, genesis: genesis}
	entries := make([][]byte, 1<<virtualSegmentBits)
	for offset := range entries {
		entries[offset] = log.buildEntry(uint64(offset))
	}
	log.repeated.Append(entries)
	var roots []segment.Hash
	for number := range uint64(sevenYearSegmentCount) {
		roots = append(roots, log.computeFirstNode(virtualSegmentBits, number))
		start, end := log.getPosition(number<<virtualSegmentBits), log.getPosition((number+1)<<virtualSegmentBits)
		log.names = append(log.names, SealedSegment{segment.SegmentRange{Start: start, End: end}, true}.getLocalName())
	}
	for len(roots) > 0 {
		log.upper, roots = append(log.upper, roots), nil
		for pair := range slices.Chunk(log.upper[len(log.upper)-1], 2) {
			if len(pair) == 2 {
				roots = append(roots, merkle.HashChildren(pair[0], pair[1]))
			}
		}
	}
	return log
}

func (l *virtualLog) getPosition(logSize uint64) segment.Position {
	blockCount := logSize >> virtualBlockBits
	return segment.Position{BlockCount: blockCount, LogSize: logSize, Time: l.genesis.Time + certificate.Timestamp(blockCount)*virtualBlockInterval}
}

func (l *virtualLog) buildRequest(index uint64) *certificate.Request {
	id := certificate.MakeRequestID(l.getPosition(index).Time.Time(), [10]byte{})
	return &certificate.Request{Kind: certificate.RequestAction, ID: id, Principal: "eng-0000"}
}

func (l *virtualLog) buildEntry(index uint64) []byte {
	if offset := uint32(index % (1 << virtualSegmentBits)); offset > 0 {
		return binary.BigEndian.AppendUint32(nil, offset)
	}
	return (&certificate.Entry{Kind: certificate.EntryRequest, Request: l.buildRequest(index)}).Encode()
}

// computeFirstNode returns the first node of a level within a segment.
func (l *virtualLog) computeFirstNode(level int, segmentNumber uint64) segment.Hash {
	hash := merkle.HashLeaf(l.buildEntry(segmentNumber << virtualSegmentBits))
	for below := range level {
		sibling, _ := l.repeated.FindNode(below, 1)
		hash = merkle.HashChildren(hash, sibling)
	}
	return hash
}

func (l *virtualLog) computeNode(level int, index uint64) segment.Hash {
	if level >= virtualSegmentBits {
		return l.upper[level-virtualSegmentBits][index]
	}
	if offset := index % (1 << (virtualSegmentBits - level)); offset > 0 {
		node, _ := l.repeated.FindNode(level, offset)
		return node
	}
	return l.computeFirstNode(level, index>>(virtualSegmentBits-level))
}

func (l *virtualLog) computeFrontier(logSize uint64) (frontier merkle.Frontier) {
	for frontier.Size() < logSize {
		level := bits.Len64(logSize-frontier.Size()) - 1
		frontier.AppendSubtree(l.computeNode(level, frontier.Size()>>level), level)
	}
	return frontier
}

// buildHeaders returns a frame of one block, without its entries.
func (l *virtualLog) buildHeaders(height uint64) *segment.Frame {
	start, end := l.getPosition(height<<virtualBlockBits), l.getPosition((height+1)<<virtualBlockBits)
	frame := &segment.Frame{Frontier: l.computeFrontier(start.LogSize)}
	frame.Parent = certificate.Header{CouncilID: l.genesis.CouncilID, Height: height - 1, Time: start.Time, LogSize: start.LogSize, Root: frame.Frontier.Root()}
	frontier := l.computeFrontier(end.LogSize)
	frame.AppendBlock(&certificate.Block{Header: newChildHeader(&frame.Parent, end.LogSize, end.Time, frontier.Root())})
	return frame
}

func (l *virtualLog) encodeFrame(height uint64) []byte {
	frame := l.buildHeaders(height)
	for index := frame.FirstIndex(); index < frame.Last.LogSize; index++ {
		frame.Entries = append(frame.Entries, l.buildEntry(index))
	}
	statement := certificate.Statement{Kind: certificate.KindCommit, Height: height, Hash: frame.Last.Hash()}
	qc := certificate.QC{Statement: statement, Signers: []certificate.MemberID{0}, Signatures: make([]certificate.Signature, 1)}
	frame.Certified = &certificate.CertifiedHeader{Header: frame.Last, QC: qc}
	return frame.Encode()
}

func (l *virtualLog) encodeIndex(segmentRange segment.SegmentRange) []byte {
	summary, _ := certificate.PeekEntry(l.buildEntry(segmentRange.Start.LogSize))
	index := segment.MemoryIndex{SegmentRange: segmentRange, Fingerprints: []uint32{segment.ComputeFingerprint(summary.Key())}}
	for height := segmentRange.Start.BlockCount; height < segmentRange.End.BlockCount; height++ {
		frame := l.buildHeaders(height)
		index.Frames = append(index.Frames, segment.FrameRecord{End: frame.End(), EndOffset: int64(len(index.Frames) + 1), LastHash: frame.Last.Hash()})
	}
	for tileCount := segmentRange.Start.LogSize>>segment.TileHeight + 1; tileCount <= segmentRange.End.LogSize>>segment.TileHeight; tileCount++ {
		for level := range bits.TrailingZeros64(tileCount) + 1 {
			index.Nodes = append(index.Nodes, l.computeNode(segment.TileHeight+level, tileCount>>level-1))
		}
	}
	return index.Encode()
}

func (l *virtualLog) List(path string) ([]string, error) {
	if filepath.Base(path) == segmentsDirectory {
		return l.names, nil
	}
	return l.FS.List(path)
}

func (l *virtualLog) OpenFile(path string, flag int) (disk.File, error) {
	if segment, ok := segment.ParseRangeName(filepath.Base(path), segment.IndexExtension); ok {
		if file, err := l.FS.OpenFile(path, flag); err == nil {
			return file, nil
		}
		require.NoError(l.t, disk.WriteFileAtomically(l.FS, path, l.encodeIndex(segment)))
	}
	return l.FS.OpenFile(path, flag)
}

func (l *virtualLog) FindSegment(context.Context, uint64) (uint64, error) {
	return 0, segment.ErrUnavailable
}

func (l *virtualLog) ReadFrames(_ context.Context, height, _ uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) { yield(l.encodeFrame(height), nil) }
}

func TestProofsAndLookupsAt66BillionEntries(t *testing.T) {
	f := newFixture(t, segment.Layout{FrameBits: virtualBlockBits, SegmentBits: virtualBlockBits}, 1)
	log := newVirtualLog(t, f.Tip)
	tipHeight := uint64(sevenYearSegmentCount) << (virtualSegmentBits - virtualBlockBits)
	require.NoError(t, log.MkdirAll(testDirectory))
	require.NoError(t, disk.WriteFileAtomically(log, filepath.Join(testDirectory, tailName), log.encodeFrame(tipHeight)))
	store := f.open(log)
	store.SetArchive(log, func(*certificate.CertifiedHeader) error { return nil }) // nobody signs the virtual log
	tip := store.Tip().Header
	if tip.LogSize < 66e9 || len(store.ListSealed()) != sevenYearSegmentCount || len(store.Gaps()) > 0 {
		t.Fatalf("the store has %d entries, %d segments and the gaps %v", tip.LogSize, len(store.ListSealed()), store.Gaps())
	}
	indexes := []uint64{1 << 20, 1<<32 - 1, 1 << 32, 1<<35 + 1, tip.LogSize - 1025, tip.LogSize - 1}
	for range 10 {
		indexes = append(indexes, 1<<20+f.random.Uint64N(tip.LogSize-1<<20))
	}
	for _, index := range indexes {
		proved, err := store.Prove(index)
		require.NoError(t, err)
		if err := proved.VerifyInclusion(); err != nil || !bytes.Equal(proved.Entry, log.buildEntry(index)) {
			t.Errorf("Prove(%d) gives a wrong entry or proof: %v", index, err)
		}
		proof, err := tlog.ProveTree(int64(tip.LogSize), int64(index+1), chaintest.NewHashReader(store))
		require.NoError(t, err)
		old := log.computeFrontier(index + 1)
		require.NoError(t, tlog.CheckTree(proof, int64(tip.LogSize), tlog.Hash(tip.Root), int64(index+1), tlog.Hash(old.Root())))
		requestIndex := index >> virtualSegmentBits << virtualSegmentBits
		request := log.buildRequest(requestIndex)
		if found, err := store.Lookup(request.Key(), request.ID.Time()); err != nil || !slices.Equal(found, []uint64{requestIndex}) {
			t.Errorf("Lookup = %v, %v; expected [%d]", found, err, requestIndex)
		}
	}
	topTile, err := store.ReadHashes(32, 0, tip.LogSize>>32)
	require.NoError(t, err)
	for i, hash := range topTile {
		if hash != log.computeNode(32, uint64(i)) {
			t.Errorf("node %d of level 32 differs", i)
		}
	}
}

// unsyncedFS skips every fsync, to write a benchmark's files faster.
type unsyncedFS struct{ disk.OS }

type unsyncedFile struct{ disk.File }

func (unsyncedFS) SyncDirectory(string) error { return nil }
func (unsyncedFile) Sync() error              { return nil }

func (u unsyncedFS) OpenFile(path string, flag int) (disk.File, error) {
	file, err := u.OS.OpenFile(path, flag)
	return unsyncedFile{file}, err
}

// BenchmarkSevenYearsOfSegments uses real files, with 4 entries in each.
func BenchmarkSevenYearsOfSegments(b *testing.B) {
	f, directory := newFixture(b, segment.Layout{FrameBits: 2, SegmentBits: 2}, 1), b.TempDir()
	for range sevenYearSegmentCount {
		entries := make([][]byte, 4)
		for i := range entries {
			entries[i] = f.newEntry(f.newRequest(), certificate.EntryRequest, certificate.OutcomeApproved)
		}
		f.addBlock(time.Minute, entries...)
	}
	f.certify(false)
	open := func(fileSystem disk.FS) *Store {
		store, err := Open(fileSystem, directory, f.Council, f.genesisEntries, Options{Layout: f.layout})
		require.NoError(b, err)
		return store
	}
	require.NoError(b, f.fill(open(unsyncedFS{})).Close())
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, open(disk.OS{}).Close())
		}
	})
	b.Run("OpenAndCheckFiles", func(b *testing.B) {
		for b.Loop() {
			store := open(disk.OS{})
			require.NoError(b, errors.Join(store.CheckFiles(b.Context()), store.Close()))
		}
	})
	b.Run("OpenAndCheckFilesWithColdPages", func(b *testing.B) {
		require.NoError(b, exec.CommandContext(b.Context(), "sync", "-f", directory).Run()) // dirty pages stay in the cache
		for b.Loop() {
			b.StopTimer()
			for _, path := range require.Value(filepath.Glob(filepath.Join(directory, segmentsDirectory, "*"))) {
				file := require.Value(disk.OS{}.OpenFile(path, os.O_RDONLY))
				disk.DropCache(file)
				require.NoError(b, file.Close())
			}
			b.StartTimer()
			startTime := time.Now()
			store := open(disk.OS{})
			b.ReportMetric(time.Since(startTime).Seconds(), "open-s")
			require.NoError(b, errors.Join(store.CheckFiles(b.Context()), store.Close()))
		}
	})
	b.Run("ProveAndLookup", func(b *testing.B) {
		store := open(disk.OS{})
		defer store.Close()
		for b.Loop() {
			require.NoError(b, f.checkEntry(store, rand.Uint64N(f.Tip.LogSize)))
		}
	})
}
