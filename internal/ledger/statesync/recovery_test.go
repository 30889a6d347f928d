package statesync

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"net"
	"os"
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

func (n *network) setAllBehaviors(answer behavior) {
	for id := range certificate.MemberID(4) {
		n.behaviors[id] = answer
	}
}

// startFromSnapshot returns a ledger that lacks its history.
func startFromSnapshot(t *testing.T, h *ledgertest.History, fileSystem disk.FS) *ledger.Ledger {
	local := h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag)
	require.NoError(t, newNetwork(t, h.Source).newClient(local).CatchUp(t.Context()))
	require.Equal(t, "the number of gaps", len(local.Store.Gaps()), 1)
	return local
}

func TestBackfillResumesAfterEachBrokenConnection(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := ledgertest.NewHistory(t, 4).Grow(500)
		local, network := startFromSnapshot(t, h, memdisk.New(1)), newNetwork(t, h.Source)
		network.setAllBehaviors(overrideRequest(requestFrames, func(stream net.Conn, _ request, honest [][]byte) {
			_ = writeChunk(stream, chunkData, honest[0])
			stream.Close()
		}))
		for range 100 {
			_ = network.newClient(local).Repair(t.Context()) // CheckEntries shows the result
		}
		h.CheckEntries(local)
	})
}

func TestRepairKeepsItsRelaxedLimits(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := ledgertest.NewHistory(t, 4).Grow(500)
		local, network := startFromSnapshot(t, h, memdisk.New(1)), newNetwork(t, h.Source)
		network.setAllBehaviors(func(stream net.Conn, _ request, honest [][]byte) {
			time.Sleep(20 * network.responseTimeout)
			writeResponse(stream, honest)
		})
		client := network.newClient(local)
		for range 5 {
			_ = client.Repair(t.Context()) // CheckEntries shows the result
		}
		h.CheckEntries(local)
	})
}

// stalledSource answers no request.
type stalledSource struct{}

func (stalledSource) FindSegment(ctx context.Context, _ uint64) (uint64, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func (stalledSource) ReadFrames(ctx context.Context, _, _ uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		<-ctx.Done()
		yield(nil, ctx.Err())
	}
}

func TestStalledArchiveCostsOneTimeoutAfterTheStateIsRestored(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := ledgertest.NewHistory(t, 4).Grow(500)
		local, network, startTime := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag), newNetwork(t, h.Source), time.Now()
		local.Store.SetArchive(stalledSource{}, local.VerifyLinkedQC)
		require.NoError(t, network.newClient(local).CatchUp(t.Context()))
		require.Equal(t, "the simulated time of the catch-up", time.Since(startTime).Round(time.Second), 3*time.Second)
		require.NoError(t, network.newClient(local).Repair(t.Context()))
		require.Equal(t, "the simulated time of the backfill", time.Since(startTime).Round(time.Second), 33*time.Second)
		h.CheckEntries(local)
	})
}

// The peers have a snapshot only once the member has begun to download old frames, which never arrive.
func TestLateSnapshotEndsTheDownloadOfTheHistory(t *testing.T) {
	for name, hasState := range map[string]bool{"bulk catch-up": true, "replay from genesis": false} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				h, fileSystem := ledgertest.NewHistory(t, 4).Grow(500), memdisk.New(1)
				endHeight := startFromSnapshot(t, h, fileSystem).Store.Gaps()[0].LastHeight
				require.NoError(t, fileSystem.Remove(path.Join(ledgertest.DataDirectory, ledger.SnapshotName)))
				if hasState {
					fileSystem = memdisk.New(2)
				}
				local, network := h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag), newNetwork(t, h.Source)
				network.responseTimeout = time.Hour
				var hasSnapshot atomic.Bool
				network.setAllBehaviors(func(stream net.Conn, r request, honest [][]byte) {
					switch {
					case r.kind == requestSnapshot && !hasSnapshot.Load():
						writeResponse(stream, nil)
					case r.kind == requestFrames && r.first <= endHeight:
						hasSnapshot.Store(true)
					default:
						writeResponse(stream, honest)
					}
				})
				require.NoError(t, network.newClient(local).CatchUp(newTestContext(t)))
				h.CheckState(local)
			})
		})
	}
}

// unreadableFS fails every read of one file.
type unreadableFS struct {
	disk.FS
	name string
}

func (u unreadableFS) OpenFile(filePath string, flag int) (disk.File, error) {
	if path.Base(filePath) == u.name && flag == os.O_RDONLY {
		return nil, &fs.PathError{Op: "read", Path: filePath, Err: syscall.EIO}
	}
	return u.FS.OpenFile(filePath, flag)
}

func TestUnreadableFileIsTreatedAsDamaged(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(300)
	for _, name := range []string{"tail", ledger.SnapshotName} {
		local, err := h.TryOpenLedger(unreadableFS{h.SourceDisk.Clone(1), name}, ledgertest.TestSnapshotLag)
		if errors.Is(err, syscall.EIO) {
			t.Errorf("an unreadable %s stops the member: %v", name, err)
			continue
		}
		require.NoError(t, errors.Join(err, newNetwork(t, h.Source).newClient(local).CatchUp(newTestContext(t))))
		h.CheckState(local)
	}
}
