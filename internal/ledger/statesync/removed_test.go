package statesync

import (
	"context"
	"errors"
	"net"
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// newShrunkClient returns a client that reaches the latest membership in staying, and the members that it lost in removed.
func newShrunkClient(local *ledger.Ledger, staying, removed *network) *Client {
	client := staying.newClient(local)
	client.config.OpenRemovedMemberStream = func(ctx context.Context, to certificate.Member) (net.Conn, error) {
		return removed.openStream(ctx, to.ID)
	}
	return client
}

func TestRemovedMembersServeTheLogUpToTheirRemoval(t *testing.T) {
	for name, snapshotLag := range map[string]uint64{"blocks": ledgertest.NoSnapshotLag, "snapshot and backfill": ledgertest.TestSnapshotLag} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				h := ledgertest.NewHistory(t, 13).Grow(200).RotateKeys(6).RotateKeys(4).Grow(0)
				local, staying := openCurrentLedger(t, h, memdisk.New(1), 0, snapshotLag), openCurrentLedger(t, h, memdisk.New(2), 0, snapshotLag)
				client := newShrunkClient(local, newNetwork(t, staying), newNetwork(t, h.Source))
				require.NoError(t, client.CatchUp(newTestContext(t)))
				h.CheckState(local)
				require.Equal(t, "has gaps", len(local.Store.Gaps()) > 0, snapshotLag == ledgertest.TestSnapshotLag)
				require.NoError(t, client.Repair(newTestContext(t)))
				h.CheckEntries(local)
			})
		})
	}
}

func TestRetiringMembersStaySourcesAfterFurtherChanges(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := ledgertest.NewHistory(t, 7).Grow(300).RotateKeys(4).Grow(10).RotateKeys(4).Grow(10)
		localDisk := h.SourceDisk.Clone(1)
		require.NoError(t, localDisk.Remove(ledgertest.GetSegmentPath(t, localDisk, len(h.Source.Store.ListSealed())-2)))
		local, staying := h.OpenLedger(localDisk, ledgertest.TestSnapshotLag), h.OpenLedger(localDisk.Clone(2), ledgertest.TestSnapshotLag)
		require.Equal(t, "gap count", len(local.Store.Gaps()), 1)
		require.NoError(t, newShrunkClient(local, newNetwork(t, staying), newNetwork(t, h.Source)).Repair(newTestContext(t)))
		h.CheckEntries(local)
	})
}

func TestRetiringMembersAreThoseSinceTheVerifiedMembership(t *testing.T) {
	council := ledgertest.NewHistory(t, 7).RotateKeys(6).RotateKeys(6).RotateKeys(5).RotateKeys(5).Chain.Council
	firstHeight := council.Transitions()[0].Header.Height
	for _, test := range []struct {
		verifiedSequence, height uint64
		expected                 []certificate.MemberID
	}{
		{0, firstHeight, []certificate.MemberID{5, 6}},
		{0, firstHeight + 1, []certificate.MemberID{5}},
		{2, 0, []certificate.MemberID{5}},
		{3, 0, nil},
	} {
		var actual []certificate.MemberID
		for _, member := range listRetiringMembers(council, test.verifiedSequence, test.height) {
			actual = append(actual, member.ID)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("verifiedSequence %d and height %d give %v, expected %v", test.verifiedSequence, test.height, actual, test.expected)
		}
	}
}

func TestRemovedMembersServeASealThatAMemberWithholds(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := ledgertest.NewHistory(t, 13).Grow(5).RotateKeys(6).RotateKeys(4).Grow(0)
		local, staying := openCurrentLedger(t, h, memdisk.New(1), 0, ledgertest.NoSnapshotLag), newNetwork(t, h.Source)
		staying.setAllBehaviors(func(stream net.Conn, r request, honest [][]byte) {
			if r.kind != requestStatus {
				honest = nil
			}
			writeResponse(stream, honest)
		})
		require.NoError(t, newShrunkClient(local, staying, newNetwork(t, h.Source)).CatchUp(newTestContext(t)))
		h.CheckEntries(local)
	})
}

func TestRemovedMembersAreNotDialedIfMembersServeTheLog(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := ledgertest.NewHistory(t, 13).Grow(5).RotateKeys(6).RotateKeys(4).Grow(0)
		local := openCurrentLedger(t, h, memdisk.New(1), 0, ledgertest.NoSnapshotLag)
		client := newNetwork(t, h.Source).newClient(local)
		client.config.OpenRemovedMemberStream = func(_ context.Context, to certificate.Member) (net.Conn, error) {
			t.Errorf("removed member %d was dialed", to.ID)
			return nil, net.ErrClosed
		}
		require.NoError(t, client.CatchUp(newTestContext(t)))
		h.CheckEntries(local)
	})
}

func TestHistoryForgedByRemovedMembersIsNotStored(t *testing.T) {
	for name, isSealReported := range map[string]bool{"forged tip": false, "genuine tip": true} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				h := ledgertest.NewHistory(t, 13)
				removed := newNetwork(t, serveForgedHistory(t, h, h.Chain.Fork(), 30).ledger)
				genuine := NewServer(h.Grow(20).RotateKeys(6).RotateKeys(4).Source, 1<<40)
				var hasServedFrames atomic.Bool
				for id := range certificate.MemberID(13) {
					removed.behaviors[id] = func(stream net.Conn, r request, chunks [][]byte) {
						hasServedFrames.CompareAndSwap(false, r.kind == requestFrames && len(chunks) > 0)
						if isSealReported && r.kind == requestStatus {
							chunks = listChunks(genuine, r)
						}
						writeResponse(stream, chunks)
					}
				}
				local := openCurrentLedger(t, h, memdisk.New(1), 0, ledgertest.NoSnapshotLag)
				require.NoError(t, newShrunkClient(local, newNetwork(t, local), removed).CatchUp(newTestContext(t)))
				require.Equal(t, "tip height", local.Store.Tip().Header.Height, 0)
				require.Equal(t, "the removed members have served forged frames", hasServedFrames.Load(), isSealReported)
			})
		})
	}
}

// Only f members serve the segments below the lost one. All removed members agree with them.
func TestRemovedMembersConfirmNoFrameBelowALostSegment(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const lostIndex = 3
		h := ledgertest.NewHistory(t, 7).Grow(300).RotateKeys(4).Grow(10)
		peerDisk, localDisk, segments := h.SourceDisk.Clone(1), h.SourceDisk.Clone(2), h.Source.Store.ListSealed()
		lostPath := ledgertest.GetSegmentPath(t, peerDisk, len(segments)-1-lostIndex)
		require.NoError(t, peerDisk.Remove(lostPath))
		for _, segment := range segments[:lostIndex+1] {
			require.NoError(t, localDisk.Remove(path.Join(path.Dir(lostPath), segment.FileName())))
		}
		local, source := h.OpenLedger(localDisk, ledgertest.TestSnapshotLag), h.OpenLedger(peerDisk, ledgertest.TestSnapshotLag)
		staying := newNetwork(t, source)
		for _, id := range []certificate.MemberID{1, 3} {
			staying.behaviors[id] = func(stream net.Conn, _ request, _ [][]byte) { _ = writeChunk(stream, chunkUnavailable, nil) }
		}
		if err := newShrunkClient(local, staying, newNetwork(t, source)).Repair(t.Context()); !errors.Is(err, errNoSource) {
			t.Fatalf("Repair() = %v, expected errNoSource for the lost segment", err)
		}
		if gaps := local.Store.Gaps(); len(gaps) != 1 || gaps[0].FirstHeight != 0 {
			t.Errorf("the gaps are %v, expected one from height 0", gaps)
		}
	})
}
