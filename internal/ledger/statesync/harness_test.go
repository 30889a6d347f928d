package statesync

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

const (
	dataDirectory = "/data"
	// blockInterval makes the deduplication window about 60 blocks long.
	blockInterval = 5 * time.Second
	noSnapshotLag = 1 << 40
	// testSnapshotLag is far above the window plus a snapshot period.
	testSnapshotLag = 300
)

// A history is a council's log, executed by a real state machine and stored in source.
type history struct {
	test           testing.TB
	chain          *chaintest.Chain
	genesis        *certificate.Council
	genesisEntries [][]byte
	signers        map[string]*keys.Signer
	builder        *state.Machine
	source         *Ledger
	sourceDisk     *memdisk.Disk
	runs           []Run
	uncertified    []*certificate.Block
}

func newHistory(t testing.TB, memberCount int) *history {
	return newHistoryWithPolicy(t, memberCount, "permit (principal, action, resource);")
}

func newHistoryWithPolicy(t testing.TB, memberCount int, policy string) *history {
	h := &history{test: t, signers: map[string]*keys.Signer{}, sourceDisk: memdisk.New(0)}
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: policy}}
	for index, name := range []string{"admin", "reviewer"} {
		signer, err := keys.NewSigner(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize)))
		require.NoError(t, err)
		key, err := certificate.NewPrincipalKey(signer.Public())
		require.NoError(t, err)
		h.signers[name] = signer
		changes = append(changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: name, Roles: []string{certificate.RoleAdministrator}, Keys: []certificate.PrincipalKey{key},
		})
	}
	var err error
	h.genesisEntries, err = state.BuildGenesisEntries(state.GenesisSpec{Time: chaintest.GenesisTime, SnapshotPeriod: time.Minute, Changes: changes})
	require.NoError(t, err)
	h.chain = chaintest.New(t, memberCount, h.genesisEntries...)
	h.genesis = h.chain.Council
	h.builder, err = state.New(h.genesis, h.genesisEntries, state.Options{})
	require.NoError(t, err)
	h.source = h.openLedger(h.sourceDisk, noSnapshotLag)
	return h
}

func (h *history) tryOpenLedger(fileSystem disk.FS, snapshotLag uint64) (*Ledger, error) {
	if err := disk.CreateDirectory(fileSystem, dataDirectory); err != nil {
		return nil, err
	}
	return OpenLedger(fileSystem, dataDirectory, h.genesis, h.genesisEntries, LedgerOptions{
		Store: logstore.Options{Layout: logstore.Layout{FrameBits: 3, SegmentBits: 7}}, SnapshotLag: snapshotLag,
	})
}

func (h *history) openLedger(fileSystem disk.FS, snapshotLag uint64) *Ledger {
	h.test.Helper()
	ledger, err := h.tryOpenLedger(fileSystem, snapshotLag)
	require.NoError(h.test, err)
	return ledger
}

// openPrefix returns a ledger that holds the history up to its first runCount runs.
func (h *history) openPrefix(fileSystem disk.FS, runCount int, snapshotLag uint64) *Ledger {
	ledger := h.openLedger(fileSystem, snapshotLag)
	for _, run := range h.runs[:runCount] {
		require.NoError(h.test, ledger.Apply(run))
	}
	_, err := ledger.Store.Sync()
	require.NoError(h.test, errors.Join(err, ledger.SaveSnapshot()))
	return ledger
}

func (h *history) commitBlock(requests ...*certificate.Request) {
	h.commitBlockAfter(blockInterval, requests...)
}

// commitBlockAfter orders requests. Some blocks get no QC of their own, so that some frames have none.
func (h *history) commitBlockAfter(interval time.Duration, requests ...*certificate.Request) {
	tip := h.chain.Tip
	blockContext := state.BlockContext{Epoch: tip.ChildEpoch(), Time: tip.Time.Add(interval), FirstIndex: tip.LogSize}
	var inputs []*state.Input
	for _, request := range requests {
		request.Principal, request.ID = cmp.Or(request.Principal, "admin"), certificate.NewRequestID(blockContext.Time.Time())
		require.NoError(h.test, request.Sign(h.genesis.ID(), h.signers[request.Principal]))
		input, err := state.NewRequestInput(request.Encode())
		require.NoError(h.test, err)
		inputs = append(inputs, input)
	}
	layer, entries := h.builder.Build(nil, blockContext, inputs)
	if len(entries) < len(requests) {
		h.test.Fatalf("block has %d entries for %d requests", len(entries), len(requests))
	}
	h.builder.Commit(layer)
	block := h.chain.Append(interval, entries...)
	h.uncertified = append(h.uncertified, block)
	var certified certificate.CertifiedHeader
	switch {
	case layer.NextMembership() != nil:
		certified = h.chain.Seal(layer.NextMembership()).CertifiedHeader
		block.Header = certified.Header
	case block.Height%20 > 12:
		return
	default:
		certified = h.chain.Certify(certificate.KindCommit, block.Header)
	}
	h.runs, h.uncertified = append(h.runs, Run{Blocks: h.uncertified, QC: &certified.QC}), nil
	require.NoError(h.test, h.source.Apply(h.runs[len(h.runs)-1]))
}

// grow commits at least blockCount blocks of 0 to 6 requests, and stores the latest snapshot.
func (h *history) grow(blockCount int) *history {
	for index := 0; index < blockCount || len(h.uncertified) > 0; index++ {
		var requests []*certificate.Request
		for range index % 7 {
			requests = append(requests, &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/1"})
		}
		h.commitBlock(requests...)
	}
	_, err := h.source.Store.Sync()
	require.NoError(h.test, errors.Join(err, h.source.SaveSnapshot()))
	return h
}

// rotateKeys commits a membership of memberCount members with new keys.
func (h *history) rotateKeys(memberCount int) *history {
	next := h.chain.NewMembership(h.chain.Council.Membership().Sequence()+1, memberCount)
	requests, err := certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetMembership, Membership: next}}, "rotation")
	require.NoError(h.test, err)
	h.commitBlock(requests...)
	h.commitBlock(&certificate.Request{Kind: certificate.RequestReview, Principal: "reviewer", Target: requests[len(requests)-1].AsTarget(), Approve: true})
	if h.chain.Council.Membership().Hash() != next.Hash() {
		h.test.Fatal("the membership change was not accepted")
	}
	return h
}

// checkState checks that ledger is at the end of the history, with the whole deduplication window.
func (h *history) checkState(ledger *Ledger) {
	h.test.Helper()
	if tip := ledger.Store.Tip().Header; tip != h.chain.Tip || !ledger.HasState() {
		h.test.Fatalf("tip is at height %d with HasState %t, expected height %d", tip.Height, ledger.HasState(), h.chain.Tip.Height)
	}
	if expected := h.chain.Council.Membership().Hash(); ledger.Council().Membership().Hash() != expected || ledger.Machine.Membership().Hash() != expected {
		h.test.Fatal("the ledger does not have the latest membership")
	}
	got, _ := ledger.Machine.LatestSnapshot()
	if expected, _ := h.builder.LatestSnapshot(); got == nil || got.Digest() != expected.Digest() {
		h.test.Fatal("the latest snapshot differs from the council's")
	}
	for _, encoded := range h.chain.Entries[h.builder.WindowStart():] {
		summary, err := certificate.PeekEntry(encoded)
		require.NoError(h.test, err)
		if summary.Kind != certificate.EntryRequest {
			continue
		}
		input, err := state.NewRequestInput(summary.Request)
		require.NoError(h.test, err)
		_, expected := h.builder.Check(input, h.chain.Tip.Time)
		if _, got := ledger.Machine.Check(input, h.chain.Tip.Time); got == nil || got.Error() != expected.Error() {
			h.test.Fatalf("a repeated request gives %v, expected %v", got, expected)
		}
	}
}

func (h *history) checkEntries(ledger *Ledger) {
	h.test.Helper()
	entries, err := ledger.Store.ReadEntries(0, h.chain.Tip.LogSize)
	require.NoError(h.test, err)
	if gaps := ledger.Store.Gaps(); len(gaps) > 0 || !slices.EqualFunc(entries, h.chain.Entries, bytes.Equal) {
		h.test.Fatalf("the stored entries differ from the council's; gaps: %v", gaps)
	}
}

// A behavior answers a request in place of a peer, given the data chunks of the honest response.
type behavior func(stream net.Conn, r request, honest [][]byte)

func writeResponse(stream net.Conn, chunks [][]byte) {
	for _, chunk := range chunks {
		if writeChunk(stream, chunkData, chunk) != nil {
			return
		}
	}
	_ = writeChunk(stream, chunkEnd, nil)
}

// A network connects member 0 to peers that all serve one ledger.
type network struct {
	server    *Server
	behaviors map[certificate.MemberID]behavior
	leader    certificate.MemberID
	// responseTimeout is long unless a test has peers that stall.
	responseTimeout time.Duration
	isDown          atomic.Bool
	// frameRequestCounts counts the requests for frames that each peer received.
	frameRequestCounts [certificate.MaxMemberCount]atomic.Int64
	handlers           sync.WaitGroup
}

func newNetwork(t testing.TB, source *Ledger) *network {
	n := &network{server: NewServer(source, 1<<40), behaviors: map[certificate.MemberID]behavior{}, leader: 1, responseTimeout: 10 * time.Second}
	t.Cleanup(n.handlers.Wait) // A stream that the client leaks fails the test by its timeout.
	return n
}

func (n *network) newClient(ledger *Ledger) *Client {
	return NewClient(Config{
		Ledger: ledger, OpenStream: n.openStream, ResponseTimeout: n.responseTimeout,
		GetLeader: func() certificate.MemberID { return n.leader },
	})
}

func (n *network) openStream(_ context.Context, to certificate.MemberID) (net.Conn, error) {
	if n.isDown.Load() {
		return nil, net.ErrClosed
	}
	local, remote := net.Pipe()
	n.handlers.Go(func() {
		defer remote.Close()
		stream := &countingStream{remote, &n.frameRequestCounts[to]}
		if answer := n.behaviors[to]; answer != nil {
			n.serveWith(answer, stream)
		} else {
			n.server.ServeStream(context.Background(), to, stream)
		}
	})
	return local, nil
}

func (n *network) serveWith(answer behavior, stream net.Conn) {
	for {
		r, err := readRequest(stream)
		if err != nil {
			return
		}
		answer(stream, r, listChunks(n.server, r))
	}
}

func listChunks(server *Server, r request) (chunks [][]byte) {
	var response bytes.Buffer
	_ = server.answerRequest(context.Background(), r, &response)
	for {
		chunk, err := readChunk(&response, logstore.MaxFrameSize, nil)
		if errors.Is(err, io.EOF) {
			return chunks
		}
		chunks = append(chunks, chunk)
	}
}

type countingStream struct {
	net.Conn
	frameRequestCount *atomic.Int64
}

func (s *countingStream) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count == requestSize && requestKind(buffer[1]) == requestFrames {
		s.frameRequestCount.Add(1)
	}
	return count, err
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}
