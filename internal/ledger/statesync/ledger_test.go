package statesync

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func getSegmentPath(t *testing.T, fileSystem *memdisk.Disk, ordinalFromEnd int) string {
	directory := path.Join(dataDirectory, LogDirectory, "segments")
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	return path.Join(directory, names[len(names)-1-ordinalFromEnd])
}

func TestOpenLedgerReadsOnlyTheLogAfterTheWindowStart(t *testing.T) {
	h := newHistory(t, 4).grow(100).rotateKeys(4).grow(300)
	fileSystem := h.sourceDisk.Clone(1)
	require.NoError(t, fileSystem.Remove(getSegmentPath(t, fileSystem, 5)))
	h.checkState(h.openLedger(fileSystem, testSnapshotLag))
}

func TestDamagedFilesAreRebuiltOrFetched(t *testing.T) {
	h := newHistory(t, 4).grow(100).rotateKeys(4).grow(300)
	snapshotPath, councilPath := path.Join(dataDirectory, snapshotName), path.Join(dataDirectory, councilName)
	for name, test := range map[string]struct {
		path string
		// isLocal means that replay from genesis is enough.
		isLocal bool
	}{
		"snapshot":              {snapshotPath, true},
		"membership changes":    {councilPath, true},
		"segment in the window": {getSegmentPath(t, h.sourceDisk, 0), false},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := h.sourceDisk.Clone(1)
			data, err := disk.ReadFile(fileSystem, test.path)
			require.NoError(t, err)
			require.NoError(t, fileSystem.FlipBit(test.path, int64(len(data))*2/3, 3))
			if ledger := h.openLedger(fileSystem.Clone(2), noSnapshotLag); test.isLocal {
				h.checkState(ledger)
			}
			ledger := h.openLedger(fileSystem, testSnapshotLag)
			if ledger.HasState() {
				t.Fatal("the damage was not detected")
			}
			network := newNetwork(t, h.source)
			network.isDown.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			if err := network.newClient(ledger).CatchUp(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("without peers: got %v, expected to wait", err)
			}
			network.isDown.Store(false)
			require.NoError(t, network.newClient(ledger).CatchUp(newTestContext(t)))
			h.checkState(ledger)
			h.checkEntries(ledger)
			h.checkState(h.openLedger(fileSystem.Clone(3), testSnapshotLag))
		})
	}
}

func TestStateIsReplayedFromGenesisWhenEverySnapshotIsLost(t *testing.T) {
	h := newHistory(t, 4).grow(300)
	require.NoError(t, h.sourceDisk.Remove(path.Join(dataDirectory, snapshotName)))
	ledger := h.openLedger(h.sourceDisk.Clone(1), testSnapshotLag)
	require.NoError(t, newNetwork(t, h.source).newClient(ledger).CatchUp(newTestContext(t)))
	h.checkState(ledger)
}

func TestRepairReplacesADamagedOldSegment(t *testing.T) {
	h := newHistory(t, 4).grow(400)
	fileSystem := h.sourceDisk.Clone(1)
	require.NoError(t, fileSystem.FlipBit(getSegmentPath(t, fileSystem, 6), 2000, 0))
	ledger := h.openLedger(fileSystem, testSnapshotLag)
	if _, err := ledger.Store.ReadEntries(0, h.chain.Tip.LogSize); err == nil {
		t.Fatal("damaged entries were served")
	}
	if err := newNetwork(t, ledger).newClient(ledger).Repair(newTestContext(t)); !errors.Is(err, errNoSource) {
		t.Errorf("peers with the same damage: got %v, expected errNoSource", err)
	}
	require.NoError(t, newNetwork(t, h.source).newClient(ledger).Repair(newTestContext(t)))
	h.checkEntries(ledger)
}

func TestBackfillPrefersTheArchive(t *testing.T) {
	h := newHistory(t, 4).grow(500)
	ledger := h.openLedger(memdisk.New(1), testSnapshotLag)
	require.NoError(t, newNetwork(t, h.source).newClient(ledger).CatchUp(newTestContext(t)))
	// The archive lacks the newest of the missing segments, so the peers must serve that one.
	archived := h.openPrefix(memdisk.New(2), 120, noSnapshotLag)
	ledger.Store.SetArchive(archived.Store)
	gap, network := ledger.Store.Gaps()[0], newNetwork(t, h.source)
	var latestHeight atomic.Uint64
	for id := range certificate.MemberID(4) {
		network.behaviors[id] = onRequest(requestFrames, func(stream net.Conn, r request, honest [][]byte) {
			latestHeight.Store(r.last)
			writeResponse(stream, honest)
		})
	}
	require.NoError(t, network.newClient(ledger).Repair(newTestContext(t)))
	h.checkEntries(ledger)
	if height := latestHeight.Load(); height <= archived.Store.Tip().Header.Height || height > gap.LastHeight {
		t.Errorf("the last segment from a peer ends at height %d, expected one beyond the archive", height)
	}
}

func TestGoldenFormats(t *testing.T) {
	golden, err := os.ReadFile("testdata/snapshot")
	require.NoError(t, err)
	snapshot, err := parseSnapshotFile(golden)
	if err != nil || snapshot.digestIndex != 258 || string(snapshot.data) != "state" || !bytes.Equal(snapshot.encode(), golden) {
		t.Errorf("snapshot file parses to %+v, %v", snapshot, err)
	}
	var exchange bytes.Buffer
	exchange.Write(request{requestFrames, 7, 258}.encode())
	require.NoError(t, errors.Join(writeChunk(&exchange, chunkData, []byte("frame")), writeChunk(&exchange, chunkEnd, nil)))
	if golden, err = os.ReadFile("testdata/exchange"); err != nil || !bytes.Equal(exchange.Bytes(), golden) {
		t.Errorf("request and response encode to %x, expected %x (%v)", exchange.Bytes(), golden, err)
	}
}

func FuzzParseSnapshotFile(f *testing.F) {
	f.Add((&snapshotFile{digestIndex: 3, data: []byte("state")}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if snapshot, err := parseSnapshotFile(data); err == nil && !bytes.Equal(snapshot.encode(), data) {
			t.Errorf("%x parses but encodes differently", data)
		}
	})
}

// FuzzAnswerRequest checks that any request gets a well-formed response.
func FuzzAnswerRequest(f *testing.F) {
	server := NewServer(newHistory(f, 4).grow(60).rotateKeys(4).grow(60).source, DefaultServeRate)
	for kind := requestStatus; kind <= requestKindLimit; kind++ {
		f.Add(request{kind, 1, 1<<64 - 1}.encode())
		f.Add(request{kind, 1<<64 - 1, 0}.encode())
		f.Add(request{kind, 0, 0}.encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := readRequest(bytes.NewReader(data))
		if err != nil {
			return
		}
		var response bytes.Buffer
		_ = server.answerRequest(t.Context(), r, &response) // An error becomes chunkUnavailable.
		for err == nil {
			_, err = readChunk(&response, maxValueSize, nil)
		}
		if !errors.Is(err, io.EOF) || !bytes.HasPrefix(data, r.encode()) {
			t.Errorf("request %+v from %x: %v", r, data, err)
		}
	})
}

// FuzzReadChunk checks that a chunk is canonical and within its bound.
func FuzzReadChunk(f *testing.F) {
	f.Add([]byte("\x01\x00\x00\x00\x05frame"))
	f.Fuzz(func(t *testing.T, data []byte) {
		chunk, err := readChunk(bytes.NewReader(data), 64, nil)
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		require.NoError(t, writeChunk(&encoded, chunkData, chunk))
		if len(chunk) > 64 || !bytes.HasPrefix(data, encoded.Bytes()) {
			t.Errorf("%x gives the chunk %x", data, chunk)
		}
	})
}
