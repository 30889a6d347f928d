// Package ledgertest gives tests a committed history that a real state machine has executed.
package ledgertest

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/keys"
)

// The parameters of the ledgers in a test.
const (
	DataDirectory = "/data"
	// BlockInterval makes the deduplication window about 60 blocks long.
	BlockInterval = 5 * time.Second
	NoSnapshotLag = 1 << 40
	// TestSnapshotLag is far above the window plus a snapshot period.
	TestSnapshotLag = 300
)

// A History is a council's log, executed by a real state machine and stored in Source.
type History struct {
	test           testing.TB
	Chain          *chaintest.Chain
	Genesis        *certificate.Council
	GenesisEntries [][]byte
	Signers        map[string]*keys.Signer
	Builder        *state.Machine
	Source         *ledger.Ledger
	SourceDisk     *memdisk.Disk
	Runs           []ledger.Run
	Uncertified    []*certificate.Block
}

// NewHistory returns a history at genesis, whose policy permits everything.
func NewHistory(t testing.TB, memberCount int) *History {
	return NewHistoryWithPolicy(t, memberCount, "permit (principal, action, resource);")
}

// NewHistoryWithPolicy returns a history at genesis, with the administrators "admin" and "reviewer".
func NewHistoryWithPolicy(t testing.TB, memberCount int, policy string) *History {
	return NewHistoryWithRules(t, memberCount, policy, 0)
}

// NewHistoryWithRules is NewHistoryWithPolicy under the version rules, or the default if that is 0.
func NewHistoryWithRules(t testing.TB, memberCount int, policy string, rules certificate.RulesVersion) *History {
	h := &History{test: t, Signers: map[string]*keys.Signer{}, SourceDisk: memdisk.New(0)}
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: policy}}
	for index, name := range []string{"admin", "reviewer"} {
		signer, err := keys.NewSigner(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize)))
		require.NoError(t, err)
		key, err := certificate.NewPrincipalKey(signer.Public())
		require.NoError(t, err)
		h.Signers[name] = signer
		changes = append(changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: name, Roles: []string{certificate.RoleAdministrator}, Keys: []certificate.PrincipalKey{key},
		})
	}
	var err error
	h.GenesisEntries, err = state.BuildGenesisEntries(state.GenesisSpec{Time: chaintest.GenesisTime, SnapshotPeriod: time.Minute, Changes: changes, Rules: rules})
	require.NoError(t, err)
	h.Chain = chaintest.New(t, memberCount, h.GenesisEntries...)
	h.Genesis = h.Chain.Council
	h.Builder, err = state.New(h.Genesis, h.GenesisEntries, state.Options{})
	require.NoError(t, err)
	h.Source = h.OpenLedger(h.SourceDisk, NoSnapshotLag)
	return h
}

// TryOpenLedger opens a ledger of this council with small frames and segments.
func (h *History) TryOpenLedger(fileSystem disk.FS, snapshotLag uint64) (*ledger.Ledger, error) {
	if err := disk.CreateDirectory(fileSystem, DataDirectory); err != nil {
		return nil, err
	}
	return ledger.Open(fileSystem, DataDirectory, h.Genesis, h.GenesisEntries, ledger.Options{
		Store: logstore.Options{Layout: segment.Layout{FrameBits: 3, SegmentBits: 7}}, SnapshotLag: snapshotLag,
	})
}

// OpenLedger is TryOpenLedger that ends the test on an error.
func (h *History) OpenLedger(fileSystem disk.FS, snapshotLag uint64) *ledger.Ledger {
	h.test.Helper()
	local, err := h.TryOpenLedger(fileSystem, snapshotLag)
	require.NoError(h.test, err)
	return local
}

// OpenPrefix returns a ledger that holds the history up to its first runCount runs.
func (h *History) OpenPrefix(fileSystem disk.FS, runCount int, snapshotLag uint64) *ledger.Ledger {
	local := h.OpenLedger(fileSystem, snapshotLag)
	for _, run := range h.Runs[:runCount] {
		require.NoError(h.test, local.Apply(run))
	}
	_, err := local.Store.Sync()
	require.NoError(h.test, errors.Join(err, local.SaveSnapshot()))
	return local
}

// CommitBlock is CommitBlockAfter with BlockInterval.
func (h *History) CommitBlock(requests ...*certificate.Request) {
	h.CommitBlockAfter(BlockInterval, requests...)
}

// CommitBlockAfter orders requests. Some blocks get no QC of their own, so that some frames have none.
func (h *History) CommitBlockAfter(interval time.Duration, requests ...*certificate.Request) {
	var inputs []*state.Input
	for _, request := range requests {
		request.Principal, request.ID = cmp.Or(request.Principal, "admin"), certificate.NewRequestID(h.Chain.Tip.Time.Add(interval).Time())
		require.NoError(h.test, request.Sign(h.Genesis.ID(), h.Signers[request.Principal]))
		input, err := state.NewRequestInput(request.Encode())
		require.NoError(h.test, err)
		inputs = append(inputs, input)
	}
	h.commitInputs(interval, statetest.PrependChecks(h.Chain, h.Builder.Directory(), inputs))
}

func (h *History) commitInputs(interval time.Duration, inputs []*state.Input) {
	tip := h.Chain.Tip
	layer, entries := h.Builder.Build(nil, state.BlockContext{Epoch: tip.ChildEpoch(), Time: tip.Time.Add(interval), FirstIndex: tip.LogSize}, inputs)
	if len(entries) < len(inputs) {
		h.test.Fatalf("block has %d entries for %d inputs", len(entries), len(inputs))
	}
	h.Builder.Commit(layer)
	block := h.Chain.Append(interval, entries...)
	h.Uncertified = append(h.Uncertified, block)
	var certified certificate.CertifiedHeader
	switch {
	case layer.NextMembership() != nil:
		certified = h.Chain.Seal(layer.NextMembership()).CertifiedHeader
		block.Header = certified.Header
	case block.Height%20 > 12:
		return
	default:
		certified = h.Chain.Certify(certificate.KindCommit, block.Header)
	}
	h.Runs, h.Uncertified = append(h.Runs, ledger.Run{Blocks: h.Uncertified, QC: &certified.QC}), nil
	require.NoError(h.test, h.Source.Apply(h.Runs[len(h.Runs)-1]))
}

// Grow commits at least blockCount blocks of 0 to 6 requests, and stores the latest snapshot.
func (h *History) Grow(blockCount int) *History {
	for index := 0; index < blockCount || len(h.Uncertified) > 0; index++ {
		var requests []*certificate.Request
		for range index % 7 {
			requests = append(requests, &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/1"})
		}
		h.CommitBlock(requests...)
	}
	_, err := h.Source.Store.Sync()
	require.NoError(h.test, errors.Join(err, h.Source.SaveSnapshot()))
	return h
}

// RotateKeys commits a membership of memberCount members with new keys.
func (h *History) RotateKeys(memberCount int) *History {
	next := h.Chain.NewMembership(h.Chain.Council.Membership().Sequence()+1, memberCount)
	requests, err := certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetMembership, Membership: next}}, "rotation")
	require.NoError(h.test, err)
	h.CommitBlock(requests...)
	h.CommitBlock(&certificate.Request{Kind: certificate.RequestReview, Principal: "reviewer", Target: requests[len(requests)-1].AsTarget(), Approve: true})
	if h.Chain.Council.Membership().Hash() != next.Hash() {
		h.test.Fatal("the membership change was not accepted")
	}
	return h
}

// CheckState checks that local is at the end of the history, with the whole deduplication window.
func (h *History) CheckState(local *ledger.Ledger) {
	h.test.Helper()
	if tip := local.Store.Tip().Header; tip != h.Chain.Tip || !local.HasState() {
		h.test.Fatalf("tip is at height %d with HasState %t, expected height %d", tip.Height, local.HasState(), h.Chain.Tip.Height)
	}
	if expected := h.Chain.Council.Membership().Hash(); local.Council().Membership().Hash() != expected || local.Machine.Membership().Hash() != expected {
		h.test.Fatal("the ledger does not have the latest membership")
	}
	got, _ := local.Machine.LatestSnapshot()
	if expected, _ := h.Builder.LatestSnapshot(); got == nil || got.Digest() != expected.Digest() {
		h.test.Fatal("the latest snapshot differs from the council's")
	}
	for _, encoded := range h.Chain.Entries[h.Builder.WindowStart():] {
		summary, err := certificate.PeekEntry(encoded)
		require.NoError(h.test, err)
		if summary.Kind != certificate.EntryRequest {
			continue
		}
		input, err := state.NewRequestInput(summary.Request)
		require.NoError(h.test, err)
		_, expected := h.Builder.Check(input, h.Chain.Tip.Time)
		if _, got := local.Machine.Check(input, h.Chain.Tip.Time); got == nil || got.Error() != expected.Error() {
			h.test.Fatalf("a repeated request gives %v, expected %v", got, expected)
		}
	}
}

// CheckEntries checks that local stores every entry of the history.
func (h *History) CheckEntries(local *ledger.Ledger) {
	h.test.Helper()
	entries, err := local.Store.ReadEntries(0, h.Chain.Tip.LogSize)
	require.NoError(h.test, err)
	if gaps := local.Store.Gaps(); len(gaps) > 0 || !slices.EqualFunc(entries, h.Chain.Entries, bytes.Equal) {
		h.test.Fatalf("the stored entries differ from the council's; gaps: %v", gaps)
	}
}

// GetSegmentPath returns the path of a segment file. The newest has ordinalFromEnd 0.
func GetSegmentPath(t *testing.T, fileSystem *memdisk.Disk, ordinalFromEnd int) string {
	directory := path.Join(DataDirectory, ledger.LogDirectory, "segments")
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	return path.Join(directory, names[len(names)-1-ordinalFromEnd])
}
