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
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestDamagedFilesAreRebuiltOrFetched(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(100).RotateKeys(4).Grow(300)
	snapshotPath, councilPath := path.Join(ledgertest.DataDirectory, ledger.SnapshotName), path.Join(ledgertest.DataDirectory, ledger.CouncilName)
	for name, test := range map[string]struct {
		path string
		// isLocal means that replay from genesis is enough.
		isLocal bool
	}{
		"snapshot":              {snapshotPath, true},
		"membership changes":    {councilPath, true},
		"segment in the window": {ledgertest.GetSegmentPath(t, h.SourceDisk, 0), false},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := h.SourceDisk.Clone(1)
			data, err := disk.ReadFile(fileSystem, test.path)
			require.NoError(t, err)
			require.NoError(t, fileSystem.FlipBit(test.path, int64(len(data))*2/3, 3))
			if local := h.OpenLedger(fileSystem.Clone(2), ledgertest.NoSnapshotLag); test.isLocal {
				h.CheckState(local)
			}
			local := h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag)
			if local.HasState() {
				t.Fatal("the damage was not detected")
			}
			network := newNetwork(t, h.Source)
			network.isDown.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			if err := network.newClient(local).CatchUp(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("without peers: got %v, expected to wait", err)
			}
			network.isDown.Store(false)
			require.NoError(t, network.newClient(local).CatchUp(newTestContext(t)))
			h.CheckState(local)
			h.CheckEntries(local)
			h.CheckState(h.OpenLedger(fileSystem.Clone(3), ledgertest.TestSnapshotLag))
		})
	}
}

func TestStateIsReplayedFromGenesisWhenEverySnapshotIsLost(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(300)
	require.NoError(t, h.SourceDisk.Remove(path.Join(ledgertest.DataDirectory, ledger.SnapshotName)))
	local := h.OpenLedger(h.SourceDisk.Clone(1), ledgertest.TestSnapshotLag)
	require.NoError(t, newNetwork(t, h.Source).newClient(local).CatchUp(newTestContext(t)))
	h.CheckState(local)
}

func TestRepairReplacesADamagedOldSegment(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(400)
	fileSystem := h.SourceDisk.Clone(1)
	require.NoError(t, fileSystem.FlipBit(ledgertest.GetSegmentPath(t, fileSystem, 6), 2000, 0))
	local := h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag)
	if _, err := local.Store.ReadEntries(0, h.Chain.Tip.LogSize); err == nil {
		t.Fatal("damaged entries were served")
	}
	if err := newNetwork(t, local).newClient(local).Repair(newTestContext(t)); !errors.Is(err, errNoSource) {
		t.Errorf("peers with the same damage: got %v, expected errNoSource", err)
	}
	require.NoError(t, newNetwork(t, h.Source).newClient(local).Repair(newTestContext(t)))
	h.CheckEntries(local)
}

func TestBackfillPrefersTheArchive(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(500)
	local := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
	require.NoError(t, newNetwork(t, h.Source).newClient(local).CatchUp(newTestContext(t)))
	// The archive lacks the newest of the missing segments, so the peers must serve that one.
	archived := h.OpenPrefix(memdisk.New(2), 120, ledgertest.NoSnapshotLag)
	local.Store.SetArchive(archived.Store, local.VerifyLinkedQC)
	gap, network := local.Store.Gaps()[0], newNetwork(t, h.Source)
	var latestHeight atomic.Uint64
	for id := range certificate.MemberID(4) {
		network.behaviors[id] = overrideRequest(requestFrames, func(stream net.Conn, r request, honest [][]byte) {
			latestHeight.Store(r.last)
			writeResponse(stream, honest)
		})
	}
	require.NoError(t, network.newClient(local).Repair(newTestContext(t)))
	h.CheckEntries(local)
	if height := latestHeight.Load(); height <= archived.Store.Tip().Header.Height || height > gap.LastHeight {
		t.Errorf("the last segment from a peer ends at height %d, expected one beyond the archive", height)
	}
}

func TestExchangeMatchesFixture(t *testing.T) {
	var exchange bytes.Buffer
	exchange.Write(request{requestFrames, 7, 258}.encode())
	require.NoError(t, errors.Join(writeChunk(&exchange, chunkData, []byte("frame")), writeChunk(&exchange, chunkEnd, nil)))
	if golden, err := os.ReadFile("testdata/exchange"); err != nil || !bytes.Equal(exchange.Bytes(), golden) {
		t.Errorf("request and response encode to %x, expected %x (%v)", exchange.Bytes(), golden, err)
	}
}

// FuzzAnswerRequest checks that any request gets a well-formed response.
func FuzzAnswerRequest(f *testing.F) {
	server := NewServer(ledgertest.NewHistory(f, 4).Grow(60).RotateKeys(4).Grow(60).Source, DefaultServeRate)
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
