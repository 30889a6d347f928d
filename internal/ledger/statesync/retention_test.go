package statesync

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// joinAfterDeletion runs the tasks of a member on local.
func joinAfterDeletion(t *testing.T, client *Client) {
	ctx := newTestContext(t)
	require.NoError(t, client.CatchUp(ctx))
	require.Value(client.FetchSnapshots(ctx))
	require.NoError(t, client.DeleteExpired(ctx))
	require.NoError(t, client.Repair(ctx))
	require.NoError(t, client.DeleteExpired(ctx))
}

func TestMemberJoinsOrReturnsAfterADeletion(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(30).RotateKeys(4)
	retainedIndex := h.GrowUntilExpiry()
	h.DeleteExpired(h.Source)
	for name, local := range map[string]*ledger.Ledger{
		"new":                       h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag),
		"new beside a short log":    h.OpenLedger(memdisk.New(1), ledgertest.NoSnapshotLag),
		"stopped before the start":  h.OpenPrefix(memdisk.New(1), 100, ledgertest.TestSnapshotLag),
		"stopped during the notice": h.OpenPrefix(memdisk.New(1), len(h.Runs)-300, ledgertest.NoSnapshotLag),
	} {
		t.Log(name)
		joinAfterDeletion(t, newNetwork(t, h.Source).newClient(local))
		h.CheckState(local)
		h.CheckRetained(local, retainedIndex)
		require.Equal(t, "the start", local.Store.GetStart(), h.Source.Store.GetStart())
		require.Equal(t, "the base", local.Store.ListSnapshots()[0], h.Source.Store.ListSnapshots()[0])
	}
}

func TestMemberJoinsDuringALegalHold(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	retainedIndex := h.GrowUntilExpiry()
	h.DeleteExpired(h.Source)
	// Further entries expire before the hold, and nobody has deleted them yet.
	h.RunFor(70 * ledgertest.Day).Govern(certificate.Change{Kind: certificate.ChangePlaceHold, LegalHold: "case"}).GrowKept(20).DeleteExpired(h.Source)
	local := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
	joinAfterDeletion(t, newNetwork(t, h.Source).newClient(local))
	h.CheckRetained(local, retainedIndex)
}

func TestFaultyPeerCannotMoveTheStartBeyondTheExpiry(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	retainedIndex := h.GrowUntilExpiry()
	h.DeleteExpired(h.Source)
	snapshots := h.Source.Store.ListSnapshots()
	backdated := snapshots[len(snapshots)-1]
	backdated.Time = snapshots[0].Time + 1
	for name, answer := range map[string]func(r request, honest [][]byte) [][]byte{
		"a recent snapshot with an expired time": func(r request, honest [][]byte) [][]byte {
			if r.kind == requestSnapshotList {
				return [][]byte{[]byte(backdated.FileName())}
			}
			return honest
		},
		"a changed snapshot": func(r request, honest [][]byte) [][]byte {
			if r.kind == requestKeptSnapshot {
				honest[1][len(honest[1])/2]++
			}
			return honest
		},
		"a malformed list": func(request, [][]byte) [][]byte { return [][]byte{[]byte("../tail")} },
	} {
		n := newNetwork(t, h.Source)
		local := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
		client := n.newClient(local)
		require.NoError(t, client.CatchUp(newTestContext(t)))
		faulty := newNetwork(t, h.Source)
		for id := range certificate.MemberID(4) {
			faulty.behaviors[id] = func(stream net.Conn, r request, honest [][]byte) { writeResponse(stream, answer(r, honest)) }
		}
		if count, err := faulty.newClient(local).FetchSnapshots(newTestContext(t)); err == nil || count > 0 || len(local.Store.ListSnapshots()) > 0 {
			t.Fatalf("%s gives %d snapshots and the error %v", name, count, err)
		}
		joinAfterDeletion(t, client)
		h.CheckRetained(local, retainedIndex)
	}
}

func TestMemberGivesUpOnlyTheEntriesThatItsPeersHaveDeleted(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]certificate.Change{
		"a hold":             {Kind: certificate.ChangePlaceHold, LegalHold: "case"},
		"a raised retention": {Kind: certificate.ChangeSetRetention, Value: 2557},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := ledgertest.NewHistory(t, 4)
			retainedIndex := h.GrowUntilExpiry()
			h.DeleteExpired(h.Source)
			h.RunFor(70 * ledgertest.Day).Govern(change).RunFor(state.DeletionNotice + 8*ledgertest.Day).DeleteExpired(h.Source)
			snapshots := h.Source.Store.ListSnapshots()
			lastExpired, _ := snapshots.FindLastAt(h.Source.Machine.Directory().GetRetention().ExpiryTime)
			require.Equal(t, "whether the peers keep expired entries", lastExpired.DigestIndex > retainedIndex, true)

			// One peer is faulty, and claims that the log starts at the last expired snapshot.
			n := newNetwork(t, h.Source)
			n.behaviors[2] = func(stream net.Conn, r request, honest [][]byte) {
				if r.kind == requestMinIndex {
					honest = [][]byte{binary.BigEndian.AppendUint64(nil, lastExpired.DigestIndex)}
				}
				writeResponse(stream, honest)
			}
			joined := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
			client := n.newClient(joined)
			require.NoError(t, client.CatchUp(newTestContext(t)))
			source := client.selectRandomPeer()
			defer source.closeStream()
			for _, kept := range []logstore.KeptSnapshot{lastExpired, snapshots[len(snapshots)-1]} {
				require.NoError(t, client.fetchKeptSnapshot(newTestContext(t), source, kept))
			}
			require.NoError(t, client.DeleteExpired(newTestContext(t)))
			joinAfterDeletion(t, client)
			h.CheckRetained(joined, retainedIndex)
			require.Equal(t, "the start", joined.Store.GetStart(), h.Source.Store.GetStart())

			// A disk that is older than the peers' start has no gap to wait for, and keeps its own segments.
			returned := h.OpenPrefix(memdisk.New(1), 100, ledgertest.TestSnapshotLag)
			oldest := returned.Store.ListSealed()[0]
			client = n.newClient(returned)
			require.NoError(t, errors.Join(client.CatchUp(newTestContext(t)), client.DeleteExpired(newTestContext(t))))
			joinAfterDeletion(t, client)
			require.Equal(t, "the gaps of the old disk", len(returned.Store.Gaps()), 0)
			require.Equal(t, "the first segment of the old disk", returned.Store.ListSealed()[0], oldest)
		})
	}
}

func TestFaultyPeersCannotMoveTheSelectedMinIndex(t *testing.T) {
	for _, test := range []struct {
		claims   []uint64
		expected uint64
	}{{nil, 0}, {[]uint64{900}, 0}, {[]uint64{900, 500}, 500}, {[]uint64{0, 500}, 0}, {[]uint64{0, 500, 600}, 500}, {[]uint64{900, 500, 500}, 500}} {
		require.Equal(t, fmt.Sprint("the selection of ", test.claims), selectMinIndex(test.claims, 1), test.expected)
	}
}

func TestMembersThatJoinTogetherUnderAHoldFindTheStart(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 7)
	retainedIndex := h.GrowUntilExpiry()
	h.DeleteExpired(h.Source)
	h.Govern(certificate.Change{Kind: certificate.ChangePlaceHold, LegalHold: "case"}).GrowKept(20)
	other := h.OpenLedger(memdisk.New(2), ledgertest.TestSnapshotLag)
	require.NoError(t, newNetwork(t, h.Source).newClient(other).CatchUp(newTestContext(t)))
	n, otherServer := newNetwork(t, h.Source), NewServer(other, 1<<40)
	for _, id := range []certificate.MemberID{4, 5, 6} {
		n.behaviors[id] = func(stream net.Conn, r request, honest [][]byte) {
			if r.kind == requestMinIndex {
				honest = listChunks(otherServer, r)
			}
			writeResponse(stream, honest)
		}
	}
	local := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
	joinAfterDeletion(t, n.newClient(local))
	h.CheckRetained(local, retainedIndex)
}

func TestPeerClaimsNoStartThatAHoldCanStillPrevent(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(200)
	require.NoError(t, h.Source.Store.SetMinIndex(400))
	chunks := listChunks(NewServer(h.Source, 1<<40), request{kind: requestMinIndex})
	require.Equal(t, "the claimed index", binary.BigEndian.Uint64(chunks[0]), 0)
}

func TestDamageThatThePeersHaveDeletedIsNoGapUnderAHold(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	h.GrowUntilExpiry()
	localDisk := h.SourceDisk.Clone(1)
	require.NoError(t, localDisk.FlipBit(ledgertest.GetSegmentPath(t, localDisk, len(h.Source.Store.ListSealed())-3), 100, 0))
	h.DeleteExpired(h.Source)
	h.Govern(certificate.Change{Kind: certificate.ChangePlaceHold, LegalHold: "case"}).GrowKept(20)
	local, ctx := h.OpenLedger(localDisk, ledgertest.NoSnapshotLag), newTestContext(t)
	client := newNetwork(t, h.Source).newClient(local)
	require.NoError(t, client.CatchUp(ctx))
	sealed := local.Store.ListSealed()
	require.Equal(t, "whether the scrub finds damage", errors.Is(local.Store.Scrub(ctx, sealed[2].Start.BlockCount, func(context.Context, int) error { return nil }), segment.ErrDamaged), true)
	for range 2 {
		require.NoError(t, client.DeleteExpired(ctx))
		require.Equal(t, "the number of gaps", len(local.Store.Gaps()), 0)
	}
	require.Equal(t, "the start and the deleted segments", local.Store.GetStart().LogSize+uint64(len(sealed)-len(local.Store.ListSealed())), 0)
}
