package statesync

import (
	"bytes"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// byzantineID is the only peer at member 0's site in a council of 4, so it is asked first.
const byzantineID = 2

// openCurrentLedger returns a ledger with runCount runs that knows every membership change.
func openCurrentLedger(t *testing.T, h *ledgertest.History, fileSystem *memdisk.Disk, runCount int, snapshotLag uint64) *ledger.Ledger {
	local := h.OpenPrefix(fileSystem, runCount, snapshotLag)
	require.NoError(t, local.Follow(h.Chain.Council.Transitions()...))
	return local
}

// newForgingNetwork returns peers of which byzantineID answers the requests of one kind with
// forge, and is first to report its status.
func newForgingNetwork(t *testing.T, h *ledgertest.History, kind requestKind, forge func(request) [][]byte) *network {
	n := newNetwork(t, h.Source)
	n.behaviors[byzantineID] = func(stream net.Conn, r request, chunks [][]byte) {
		if r.kind == kind {
			chunks = forge(r)
		}
		writeResponse(stream, chunks)
	}
	for _, id := range []certificate.MemberID{1, 3} {
		n.behaviors[id] = func(stream net.Conn, r request, honest [][]byte) {
			if r.kind == requestStatus {
				time.Sleep(20 * time.Millisecond)
			}
			writeResponse(stream, honest)
		}
	}
	return n
}

// serveForgedHistory returns a server of blockCount empty blocks that the keys of retired certify.
func serveForgedHistory(t *testing.T, h *ledgertest.History, retired *chaintest.Chain, blockCount int) *Server {
	source := h.OpenLedger(memdisk.New(2), ledgertest.NoSnapshotLag)
	for range blockCount {
		block := retired.Append(time.Second)
		certified := retired.Certify(certificate.KindCommit, block.Header)
		require.NoError(t, source.Store.Append([]*certificate.Block{block}, &certified.QC))
	}
	return NewServer(source, 1<<40)
}

func TestRetiredQCProvesOnlyThePinnedSeal(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(20)
	retired := h.Chain.Fork()
	council := h.RotateKeys(4).Chain.Council
	require.NoError(t, council.AuthenticateHeader(&council.Transitions()[0].CertifiedHeader))
	for range 4 { // heights below, at and above the seal
		certified := retired.Certify(certificate.KindCommit, retired.Tip)
		if err := council.AuthenticateHeader(&certified); !errors.Is(err, certificate.ErrSupersededMembership) {
			t.Errorf("height %d: got %v, expected %v", certified.Header.Height, err, certificate.ErrSupersededMembership)
		}
		retired.Append(time.Second)
	}
}

func TestSnapshotCertifiedByRetiredKeysIsRefused(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(20)
	retired := h.Chain.Fork()
	h.RotateKeys(4).Grow(100)
	fileSystem := memdisk.New(1)
	require.NoError(t, openCurrentLedger(t, h, fileSystem, len(h.Runs), ledgertest.TestSnapshotLag).Close())
	require.NoError(t, fileSystem.Remove(ledgertest.DataDirectory+"/"+ledger.SnapshotName))
	local := h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag)

	genuine, _ := h.Builder.LatestSnapshot()
	data := bytes.Replace(genuine.Encode(), []byte("permit"), []byte("forbid"), 1)
	entry := (&certificate.Entry{Kind: certificate.EntrySnapshot, Snapshot: certificate.SnapshotDigest{LogSize: genuine.LogSize, Digest: state.HashSnapshot(data)}}).Encode()
	header := retired.Tip
	header.Height, header.LogSize, header.Root, header.NextMembershipHash = 1, 1, merkle.HashLeaf(entry), h.Chain.Council.Membership().Hash()
	proof := &certificate.Certificate{Entry: entry, CertifiedHeader: retired.Certify(certificate.KindCommit, header)}

	network := newForgingNetwork(t, h, requestSnapshot, func(request) [][]byte { return [][]byte{proof.Encode(), data} })
	require.NoError(t, network.newClient(local).CatchUp(newTestContext(t)))
	h.CheckState(local)
}

func TestHistoryForgedWithRetiredKeysIsNotStored(t *testing.T) {
	// The Byzantine peer may answer honestly at first, to pass the authentication of the frames.
	for name, honestCount := range map[string]int{"every response": 0, "later responses": 8} {
		t.Run(name, func(t *testing.T) {
			h := ledgertest.NewHistory(t, 4)
			forged := serveForgedHistory(t, h, h.Chain.Fork(), 399)
			h.Grow(400).RotateKeys(4).Grow(20)
			honest := NewServer(h.Source, 1<<40)
			network := newForgingNetwork(t, h, requestFrames, func(r request) [][]byte {
				if honestCount--; honestCount >= 0 {
					return listChunks(honest, r)
				}
				return listChunks(forged, r)
			})
			fileSystem := memdisk.New(1)
			local := openCurrentLedger(t, h, fileSystem, 0, ledgertest.NoSnapshotLag)
			require.NoError(t, network.newClient(local).CatchUp(newTestContext(t)))
			require.NoError(t, local.Close())
			local = h.OpenLedger(fileSystem, ledgertest.NoSnapshotLag)
			h.CheckState(local)
			h.CheckEntries(local)
		})
	}
}

func TestTipCertifiedByRetiredKeysIsNotDownloaded(t *testing.T) {
	h := ledgertest.NewHistory(t, 4)
	forged := serveForgedHistory(t, h, h.Chain.Fork(), 10)
	h.Grow(20).RotateKeys(4)
	local := openCurrentLedger(t, h, memdisk.New(1), 0, ledgertest.NoSnapshotLag)
	require.NoError(t, newNetwork(t, forged.ledger).newClient(local).CatchUp(newTestContext(t)))
	if height := local.Store.Tip().Header.Height; height != 0 {
		t.Errorf("the tip is at height %d, expected 0", height)
	}
}

// The segment that a snapshot start skips to begins under the retired membership.
func TestSnapshotStartAuthenticatesARetiredSegment(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(300)
	for height := h.Chain.Tip.Height; require.Value(h.Source.Store.FindSegment(t.Context(), h.Chain.Tip.Height)) <= height; {
		h.Grow(3)
	}
	h.RotateKeys(4)
	if first := require.Value(h.Source.Store.FindSegment(t.Context(), h.Chain.Tip.Height)); first >= h.Chain.Tip.Height {
		t.Fatalf("the last segment starts at height %d, expected it before the seal", first)
	}
	local := openCurrentLedger(t, h.Grow(0), memdisk.New(1), 0, ledgertest.TestSnapshotLag)
	require.NoError(t, newNetwork(t, h.Source).newClient(local).CatchUp(newTestContext(t)))
	h.CheckState(local)
	if len(local.Store.Gaps()) == 0 {
		t.Error("the snapshot start skipped no history")
	}
}

// The seal's proposer determines the leader order of the epoch.
func TestLeaderOrderIsEqualAfterSnapshotStart(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(150)
	retired := h.Chain.Fork()
	genuine := h.RotateKeys(4).Grow(450).Chain.Council.Transitions()[0].CertifiedHeader
	header := genuine.Header
	header.Height, header.Proposer = 1, 3
	for name, served := range map[string]certificate.CertifiedHeader{"honest peers": genuine, "retired keys": retired.Certify(certificate.KindCommit, header)} {
		t.Run(name, func(t *testing.T) {
			network := newForgingNetwork(t, h, requestSeal, func(request) [][]byte { return [][]byte{served.Encode()} })
			local := openCurrentLedger(t, h, memdisk.New(1), 0, ledgertest.TestSnapshotLag)
			require.NoError(t, network.newClient(local).CatchUp(newTestContext(t)))
			if seal := require.Value(local.Store.ReadSeal(genuine.Header.Epoch)).Header; seal != genuine.Header {
				t.Errorf("the stored seal has proposer %d and height %d, expected %d and %d", seal.Proposer, seal.Height, genuine.Header.Proposer, genuine.Header.Height)
			}
		})
	}
}

// The peers have only the segment that holds the membership change, as after a deletion on a quiet council.
func TestSnapshotStartNeedsNoSegmentBeforeThatOfAMembershipChange(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{3, 8, 13} {
		h := ledgertest.NewHistory(t, 4).Grow(300)
		for sealedCount := len(h.Source.Store.ListSealed()); len(h.Source.Store.ListSealed()) == sealedCount; {
			h.Grow(7)
		}
		firstHeight := h.Source.Store.ListSealed()[len(h.Source.Store.ListSealed())-1].End.BlockCount
		for range 100 { // so that the state needs no earlier entry
			h.CommitBlock()
		}
		h.Grow(blockCount).RotateKeys(4).Grow(1)
		require.Equal(t, "the segment of the tip", require.Value(h.Source.Store.FindSegment(t.Context(), h.Chain.Tip.Height)), firstHeight)
		n := newNetwork(t, h.Source)
		for id := range certificate.MemberID(4) {
			n.behaviors[id] = func(stream net.Conn, r request, honest [][]byte) {
				if r.kind == requestFrames && r.first < firstHeight {
					_ = writeChunk(stream, chunkUnavailable, nil)
					return
				}
				writeResponse(stream, honest)
			}
		}
		local := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
		require.NoError(t, n.newClient(local).CatchUp(newTestContext(t)))
		h.CheckState(local)
	}
}
