package statesync

import (
	"bytes"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// byzantineID is the only peer at member 0's site in a council of 4, so it is asked first.
const byzantineID = 2

// openCurrentLedger returns a ledger with runCount runs that knows every membership change.
func (h *history) openCurrentLedger(fileSystem *memdisk.Disk, runCount int, snapshotLag uint64) *Ledger {
	ledger := h.openPrefix(fileSystem, runCount, snapshotLag)
	require.NoError(h.test, ledger.Follow(h.chain.Council.Transitions()...))
	return ledger
}

// newForgingNetwork returns peers of which byzantineID answers the requests of one kind with
// forge, and is first to report its status.
func newForgingNetwork(t *testing.T, h *history, kind requestKind, forge func(request) [][]byte) *network {
	n := newNetwork(t, h.source)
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
func (h *history) serveForgedHistory(retired *chaintest.Chain, blockCount int) *Server {
	source := h.openLedger(memdisk.New(2), noSnapshotLag)
	for range blockCount {
		block := retired.Append(time.Second)
		certified := retired.Certify(certificate.KindCommit, block.Header)
		require.NoError(h.test, source.Store.Append([]*certificate.Block{block}, &certified.QC))
	}
	return NewServer(source, 1<<40)
}

func TestRetiredQCProvesOnlyThePinnedSeal(t *testing.T) {
	h := newHistory(t, 4).grow(20)
	retired := h.chain.Fork()
	council := h.rotateKeys(4).chain.Council
	require.NoError(t, VerifyHeader(council, &council.Transitions()[0].CertifiedHeader))
	for range 4 { // heights below, at and above the seal
		certified := retired.Certify(certificate.KindCommit, retired.Tip)
		if err := VerifyHeader(council, &certified); !errors.Is(err, ErrRetired) {
			t.Errorf("height %d: got %v, expected %v", certified.Header.Height, err, ErrRetired)
		}
		retired.Append(time.Second)
	}
}

func TestSnapshotCertifiedByRetiredKeysIsRefused(t *testing.T) {
	h := newHistory(t, 4).grow(20)
	retired := h.chain.Fork()
	h.rotateKeys(4).grow(100)
	fileSystem := memdisk.New(1)
	require.NoError(t, h.openCurrentLedger(fileSystem, len(h.runs), testSnapshotLag).Close())
	require.NoError(t, fileSystem.Remove(dataDirectory+"/"+snapshotName))
	ledger := h.openLedger(fileSystem, testSnapshotLag)

	genuine, _ := h.builder.LatestSnapshot()
	data := bytes.Replace(genuine.Encode(), []byte("permit"), []byte("forbid"), 1)
	entry := (&certificate.Entry{Kind: certificate.EntrySnapshot, Snapshot: certificate.SnapshotDigest{LogSize: genuine.LogSize, Digest: state.HashSnapshot(data)}}).Encode()
	header := retired.Tip
	header.Height, header.LogSize, header.Root, header.NextMembershipHash = 1, 1, merkle.HashLeaf(entry), h.chain.Council.Membership().Hash()
	proof := &certificate.Certificate{Entry: entry, CertifiedHeader: retired.Certify(certificate.KindCommit, header)}

	network := newForgingNetwork(t, h, requestSnapshot, func(request) [][]byte { return [][]byte{proof.Encode(), data} })
	require.NoError(t, network.newClient(ledger).CatchUp(newTestContext(t)))
	h.checkState(ledger)
}

func TestHistoryForgedWithRetiredKeysIsNotStored(t *testing.T) {
	// The Byzantine peer may answer honestly at first, to pass the authentication of the frames.
	for name, honestCount := range map[string]int{"every response": 0, "later responses": 8} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, 4)
			forged := h.serveForgedHistory(h.chain.Fork(), 399)
			h.grow(400).rotateKeys(4).grow(20)
			honest := NewServer(h.source, 1<<40)
			network := newForgingNetwork(t, h, requestFrames, func(r request) [][]byte {
				if honestCount--; honestCount >= 0 {
					return listChunks(honest, r)
				}
				return listChunks(forged, r)
			})
			fileSystem := memdisk.New(1)
			ledger := h.openCurrentLedger(fileSystem, 0, noSnapshotLag)
			require.NoError(t, network.newClient(ledger).CatchUp(newTestContext(t)))
			require.NoError(t, ledger.Close())
			ledger = h.openLedger(fileSystem, noSnapshotLag)
			h.checkState(ledger)
			h.checkEntries(ledger)
		})
	}
}

func TestTipCertifiedByRetiredKeysIsNotDownloaded(t *testing.T) {
	h := newHistory(t, 4)
	forged := h.serveForgedHistory(h.chain.Fork(), 10)
	h.grow(20).rotateKeys(4)
	ledger := h.openCurrentLedger(memdisk.New(1), 0, noSnapshotLag)
	require.NoError(t, newNetwork(t, forged.ledger).newClient(ledger).CatchUp(newTestContext(t)))
	if height := ledger.Store.Tip().Header.Height; height != 0 {
		t.Errorf("the tip is at height %d, expected 0", height)
	}
}

// The segment that a snapshot start skips to begins under the retired membership.
func TestSnapshotStartAuthenticatesARetiredSegment(t *testing.T) {
	h := newHistory(t, 4).grow(300)
	for height := h.chain.Tip.Height; require.Value(h.source.Store.FindSegment(t.Context(), h.chain.Tip.Height)) <= height; {
		h.grow(3)
	}
	h.rotateKeys(4)
	if first := require.Value(h.source.Store.FindSegment(t.Context(), h.chain.Tip.Height)); first >= h.chain.Tip.Height {
		t.Fatalf("the last segment starts at height %d, expected it before the seal", first)
	}
	ledger := h.grow(0).openCurrentLedger(memdisk.New(1), 0, testSnapshotLag)
	require.NoError(t, newNetwork(t, h.source).newClient(ledger).CatchUp(newTestContext(t)))
	h.checkState(ledger)
	if len(ledger.Store.Gaps()) == 0 {
		t.Error("the snapshot start skipped no history")
	}
}

// The seal's proposer determines the leader order of the epoch.
func TestLeaderOrderIsEqualAfterSnapshotStart(t *testing.T) {
	h := newHistory(t, 4).grow(150)
	retired := h.chain.Fork()
	genuine := h.rotateKeys(4).grow(450).chain.Council.Transitions()[0].CertifiedHeader
	header := genuine.Header
	header.Height, header.Proposer = 1, 3
	for name, served := range map[string]certificate.CertifiedHeader{"honest peers": genuine, "retired keys": retired.Certify(certificate.KindCommit, header)} {
		t.Run(name, func(t *testing.T) {
			network := newForgingNetwork(t, h, requestSeal, func(request) [][]byte { return [][]byte{served.Encode()} })
			ledger := h.openCurrentLedger(memdisk.New(1), 0, testSnapshotLag)
			require.NoError(t, network.newClient(ledger).CatchUp(newTestContext(t)))
			if seal := require.Value(ledger.Store.ReadSeal(genuine.Header.Epoch)).Header; seal != genuine.Header {
				t.Errorf("the stored seal has proposer %d and height %d, expected %d and %d", seal.Proposer, seal.Height, genuine.Header.Proposer, genuine.Header.Height)
			}
		})
	}
}
