package statesync

import (
	"bytes"
	"errors"
	"io/fs"
	"net"
	"path"
	"slices"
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

const (
	lostFile        = "file"
	lostFirstFrame  = "first frame"
	lostSecondFrame = "second frame"
)

// backfillPastLostSegment repairs a member that lacks the log up to a segment that is
// damaged or missing on every peer. It returns the member and the index of that segment.
func backfillPastLostSegment(t *testing.T, h *ledgertest.History, lostPart string, emptyPeerIDs ...certificate.MemberID) (*ledger.Ledger, int) {
	t.Helper()
	const lostIndex = 3
	peerDisk, localDisk, lastIndex := h.SourceDisk.Clone(1), h.SourceDisk.Clone(2), len(h.Source.Store.ListSealed())-1
	lostPath := ledgertest.GetSegmentPath(t, peerDisk, lastIndex-lostIndex)
	switch lostPart {
	case lostFile:
		require.NoError(t, peerDisk.Remove(lostPath))
	case lostFirstFrame:
		require.NoError(t, peerDisk.FlipBit(lostPath, 100, 0))
	case lostSecondFrame:
		firstHeight := h.Source.Store.ListSealed()[lostIndex].Start.BlockCount
		for data, err := range h.Source.Store.ReadFrames(t.Context(), firstHeight, firstHeight) {
			require.NoError(t, errors.Join(err, peerDisk.FlipBit(lostPath, int64(len(data))+100, 0))) // in the second frame
		}
	}
	for _, segment := range h.Source.Store.ListSealed()[:lostIndex+1] {
		require.NoError(t, localDisk.Remove(path.Join(path.Dir(lostPath), segment.FileName())))
	}
	local, network := h.OpenLedger(localDisk, ledgertest.TestSnapshotLag), newNetwork(t, h.OpenLedger(peerDisk, ledgertest.TestSnapshotLag))
	network.server.ReadSummary = getSearchIndexes(peerDisk).ReadSummary
	for _, id := range emptyPeerIDs {
		network.behaviors[id] = func(stream net.Conn, _ request, _ [][]byte) { _ = writeChunk(stream, chunkUnavailable, nil) }
	}
	if err := network.newClient(local).Repair(newTestContext(t)); !errors.Is(err, errNoSource) {
		t.Fatalf("Repair() = %v, expected errNoSource for the lost segment", err)
	}
	return local, lostIndex
}

func TestBackfillContinuesBelowALostSegment(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(500)
	for _, lostPart := range []string{lostFile, lostFirstFrame, lostSecondFrame} {
		local, firstIndex := backfillPastLostSegment(t, h, lostPart)
		if lostPart != lostSecondFrame {
			firstIndex-- // no later frame proves where that segment ends
		}
		if gaps, expected := local.Store.Gaps(), h.Source.Store.ListSealed()[firstIndex].Start.BlockCount; len(gaps) != 1 || gaps[0].FirstHeight != expected {
			t.Errorf("with a lost %s the gaps are %v, expected one from height %d", lostPart, gaps, expected)
		}
	}
}

func TestBackfillContinuesBelowALostSegmentOfARetiredMembership(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(500).RotateKeys(4).Grow(10)
	local, lostIndex := backfillPastLostSegment(t, h, lostSecondFrame, 1)
	if gaps, expected := local.Store.Gaps(), h.Source.Store.ListSealed()[lostIndex].Start.BlockCount; len(gaps) != 1 || gaps[0].FirstHeight != expected {
		t.Errorf("the gaps are %v, expected one from height %d", gaps, expected)
	}
}

// Only f peers serve the older segments, which have no search root, so they may have forged them.
func TestBackfillTrustsNoRetiredKeysBelowALostSegment(t *testing.T) {
	t.Parallel()
	local, _ := backfillPastLostSegment(t, ledgertest.NewHistory(t, 4).Grow(500).RotateKeys(4).Grow(10), lostSecondFrame, 1, 3)
	if gaps := local.Store.Gaps(); len(gaps) != 1 || gaps[0].FirstHeight != 0 {
		t.Errorf("the gaps are %v, expected one from height 0", gaps)
	}
}

// Only f peers serve the older segments, but a membership change descends from the first two.
func TestBackfillContinuesBelowAMembershipChangeBeforeALostSegment(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(90).RotateKeys(4)
	expected := require.Value(h.Source.Store.FindSegment(t.Context(), h.Chain.Tip.Height))
	h.Grow(400).RotateKeys(4).Grow(10)
	require.Equal(t, "the segment of the first change", expected, h.Source.Store.ListSealed()[2].Start.BlockCount)
	local, _ := backfillPastLostSegment(t, h, lostSecondFrame, 1, 3)
	if gaps := local.Store.Gaps(); len(gaps) != 1 || gaps[0].FirstHeight != expected {
		t.Errorf("the gaps are %v, expected one from height %d", gaps, expected)
	}
}

func TestShortCatchUpSkipsASegmentThatNoPeerServes(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(500)
	peerDisk := h.SourceDisk.Clone(1)
	require.NoError(t, peerDisk.FlipBit(ledgertest.GetSegmentPath(t, peerDisk, len(h.Source.Store.ListSealed())-2), 100, 0))
	local := h.OpenLedger(memdisk.New(1), ledgertest.NoSnapshotLag)
	require.NoError(t, newNetwork(t, h.OpenLedger(peerDisk, ledgertest.TestSnapshotLag)).newClient(local).CatchUp(newTestContext(t)))
	h.CheckState(local)
	require.Equal(t, "gap count", len(local.Store.Gaps()), 1)
}

// Each peer waits for a stalled archive when it is asked for old blocks.
func TestCatchUpSoonSkipsASegmentAtWhichAllPeersStall(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := ledgertest.NewHistory(t, 4).Grow(2000)
		local, network, startTime := h.OpenLedger(memdisk.New(1), ledgertest.NoSnapshotLag), newNetwork(t, h.Source), time.Now()
		network.responseTimeout = defaultResponseTimeout
		network.setAllBehaviors(func(stream net.Conn, r request, honest [][]byte) {
			if r.kind != requestFrames || r.first > 1500 {
				writeResponse(stream, honest)
			}
		})
		require.NoError(t, network.newClient(local).CatchUp(t.Context()))
		h.CheckState(local)
		if duration := time.Since(startTime); duration > 20*time.Second {
			t.Errorf("the catch-up took %s of simulated time, expected at most 20 s", duration)
		}
	})
}

// forbiddenFS refuses to open the file at path once that is set.
type forbiddenFS struct {
	disk.FS
	path string
	err  error
}

func (f *forbiddenFS) OpenFile(path string, flag int) (disk.File, error) {
	if path == f.path {
		return nil, &fs.PathError{Op: "open", Path: path, Err: f.err}
	}
	return f.FS.OpenFile(path, flag)
}

func TestSegmentThatCannotBeOpenedIsAGap(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(300)
	for cause, expectedCount := range map[syscall.Errno]int{syscall.EACCES: 1, syscall.EISDIR: 1, syscall.EMFILE: 0, syscall.ENOMEM: 0} {
		localDisk := h.SourceDisk.Clone(1)
		fileSystem := &forbiddenFS{FS: localDisk, err: cause}
		store := require.Value(h.TryOpenLedger(fileSystem, ledgertest.TestSnapshotLag)).Store
		fileSystem.path = ledgertest.GetSegmentPath(t, localDisk, len(store.ListSealed())-1)
		if err := store.Scrub(t.Context(), 0, nil); !errors.Is(err, cause) || store.CountDamagedSegments() != expectedCount {
			t.Errorf("Scrub() = %v with %d damaged segments, expected %q and %d", err, store.CountDamagedSegments(), cause, expectedCount)
		}
	}
}

// One peer has the segments between a membership change and the loss, and their keys are retired.
func TestBackfillAcceptsOneSourceForSegmentsWithASearchRoot(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(90).RotateKeys(4).Grow(400).CertifySearchIndex().RotateKeys(4).Grow(10)
	for _, lostPart := range []string{lostFile, lostFirstFrame, lostSecondFrame} {
		local, lostIndex := backfillPastLostSegment(t, h, lostPart, 1, 3)
		lost := h.Source.Store.ListSealed()[lostIndex]
		if gaps := local.Store.Gaps(); len(gaps) != 1 || gaps[0].FirstHeight != lost.Start.BlockCount {
			t.Fatalf("with a lost %s the gaps are %v, expected one from height %d", lostPart, gaps, lost.Start.BlockCount)
		}
		entries := require.Value(local.Store.ReadEntries(0, lost.Start.LogSize))
		require.Equal(t, "whether the entries are the council's", slices.EqualFunc(entries, h.Chain.Entries[:lost.Start.LogSize], bytes.Equal), true)
	}
}
