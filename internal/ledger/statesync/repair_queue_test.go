package statesync

import (
	"context"
	"errors"
	"net"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// lostSegmentCount segments after the first are damaged on every member of a lossFixture.
const lostSegmentCount = 40

type lossFixture struct {
	t          *testing.T
	fileSystem *memdisk.Disk
	local      *ledger.Ledger
	network    *network
	client     *Client
}

func newLossFixture(t *testing.T) *lossFixture {
	h := ledgertest.NewHistory(t, 4).Grow(2200)
	f := &lossFixture{t: t, fileSystem: h.SourceDisk.Clone(1)}
	f.local = h.OpenLedger(f.fileSystem, ledgertest.TestSnapshotLag)
	for index := range lostSegmentCount {
		f.damageSegment(1 + index)
	}
	f.network = newNetwork(t, h.OpenLedger(f.fileSystem.Clone(2), ledgertest.TestSnapshotLag))
	f.network.responseTimeout = defaultResponseTimeout
	f.client = f.network.newClient(f.local)
	return f
}

// damageSegment flips a bit in a local segment, and returns the gap that the scrub makes of it.
func (f *lossFixture) damageSegment(index int) logstore.Gap {
	sealedSegment := f.local.Store.ListSealed()[index]
	require.NoError(f.t, f.fileSystem.FlipBit(path.Join(ledgertest.DataDirectory, ledger.LogDirectory, "segments", sealedSegment.FileName()), 100, 0))
	err := f.local.Store.Scrub(f.t.Context(), sealedSegment.Start.BlockCount, func(context.Context, int) error { return nil })
	require.Equal(f.t, "the scrub finds the damage", errors.Is(err, segment.ErrDamaged), true)
	return logstore.Gap{FirstHeight: sealedSegment.Start.BlockCount, LastHeight: sealedSegment.End.BlockCount - 1, IsDamaged: true}
}

// startRepairs calls Repair as a member does, until the end of the test.
func (f *lossFixture) startRepairs() {
	done := make(chan struct{})
	f.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for ctx := f.t.Context(); ctx.Err() == nil; time.Sleep(time.Second) {
			_ = f.client.Repair(ctx) // the lost segments always fail
		}
	}()
}

// measureRepair returns the simulated time until gap is repaired, or limit.
func (f *lossFixture) measureRepair(gap logstore.Gap, limit time.Duration) time.Duration {
	startTime := time.Now()
	for slices.Contains(f.local.Store.Gaps(), gap) && time.Since(startTime) < limit {
		time.Sleep(50 * time.Millisecond)
	}
	return time.Since(startTime)
}

func TestLostSegmentsDoNotDelayANewRepair(t *testing.T) {
	t.Parallel()
	virtualtime.Test(t, func(t *testing.T) {
		const limit = 2 * time.Second
		f := newLossFixture(t)
		f.startRepairs()
		// The damage appears during the first attempts at the lost segments, and then during later ones.
		for _, index := range []int{lostSegmentCount + 1, 0, lostSegmentCount + 2, 0} {
			time.Sleep(time.Second)
			if f.measureRepair(f.damageSegment(index), limit) >= limit {
				t.Fatalf("segment %d is not repaired within %s of simulated time", index, limit)
			}
			if index == 0 {
				time.Sleep(time.Minute)
			}
		}
	})
}

func TestAttemptsAtLostSegmentsHaveABoundedRate(t *testing.T) {
	t.Parallel()
	virtualtime.Test(t, func(t *testing.T) {
		f := newLossFixture(t)
		f.startRepairs()
		time.Sleep(2 * time.Minute)
		previousCount := f.network.frameRequestCounts[2].Load()
		time.Sleep(2 * time.Minute)
		// An attempt asks each peer at most 4 times, and there is less than one a second.
		if count := f.network.frameRequestCounts[2].Load() - previousCount; count < lostSegmentCount || count > 4*120 {
			t.Errorf("a peer received %d requests in 2 minutes, expected %d to %d", count, lostSegmentCount, 4*120)
		}
	})
}

func TestRepairStopsAtTheEndOfItsContext(t *testing.T) {
	t.Parallel()
	virtualtime.Test(t, func(t *testing.T) {
		f := newLossFixture(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.network.setAllBehaviors(func(stream net.Conn, _ request, _ [][]byte) {
			cancel()
			_ = writeChunk(stream, chunkUnavailable, nil)
		})
		attemptCount := 0
		f.fileSystem.SetHook(func(operation memdisk.Operation, filePath string) error {
			if ctx.Err() != nil && operation == memdisk.OpCreate && path.Base(filePath) == "restore.tmp" {
				attemptCount++
			}
			return nil
		})
		if err := f.client.Repair(ctx); !errors.Is(err, context.Canceled) || attemptCount > 0 {
			t.Errorf("Repair() = %v after %d more restorations, expected context.Canceled and 0", err, attemptCount)
		}
	})
}

func TestFailuresOfASourceExpire(t *testing.T) {
	t.Parallel()
	virtualtime.Test(t, func(t *testing.T) {
		f := newLossFixture(t)
		// One peer stalls at the first segment. That costs its timeout, which the outage and the refusals must no longer lengthen.
		var hasStalled atomic.Bool
		lostHeight := f.local.Store.ListSealed()[1].Start.BlockCount
		f.network.setAllBehaviors(func(stream net.Conn, r request, honest [][]byte) {
			if r.first >= lostHeight {
				_ = writeChunk(stream, chunkUnavailable, nil)
			} else if hasStalled.Swap(true) {
				writeResponse(stream, honest)
			}
		})
		f.network.isDown.Store(true)
		f.startRepairs()
		time.Sleep(2 * time.Minute)
		f.network.isDown.Store(false)
		time.Sleep(maxBackoffExponent*failureLifetime + time.Minute)
		const limit = 3 * time.Second
		if f.measureRepair(f.damageSegment(0), limit) >= limit || !hasStalled.Load() {
			t.Errorf("the segment is not repaired within %s of simulated time, or no peer stalled", limit)
		}
	})
}
