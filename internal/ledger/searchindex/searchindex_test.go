package searchindex_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Members of different releases must agree on a root, and an auditor must look in the bucket that they chose.
func TestRootAndBucketsAreFixed(t *testing.T) {
	require.Equal(t, "the query of a principal", searchindex.NewPrincipalQuery("eng-0001").String(), "0,26525")
	require.Equal(t, "the query of a resource", searchindex.NewResourceQuery("floodgate/north").String(), "0,15663,17785,24261")
	id := certificate.MakeRequestID(chaintest.GenesisTime.Time(), [10]byte{})
	target := certificate.Target{Principal: "ann", ID: id}
	newEntry := func(request certificate.Request, decision certificate.Decision) []byte {
		request.ID, request.Principal, request.Signature = id, cmp.Or(request.Principal, "ann"), certificate.Signature(make([]byte, ed25519.SignatureSize))
		return (&certificate.Entry{Kind: certificate.EntryRequest, Time: chaintest.GenesisTime, Request: &request, Decision: decision}).Encode()
	}
	action := certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/1"}
	fleet := certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resources: require.Value(certificate.NewResourceSet([]string{"a/b", "c"}))}
	approved := certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted}
	citation := certificate.Citation{Index: 1, Entry: newEntry(action, approved)}
	entries := [][]byte{
		citation.Entry, newEntry(fleet, approved), newEntry(action, certificate.Decision{Outcome: certificate.OutcomePending, Reason: certificate.ReasonPermitted}),
		newEntry(certificate.Request{Kind: certificate.RequestReview, Principal: "bob", Target: target}, certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted, RelatedIndex: 3}),
		newEntry(certificate.Request{Kind: certificate.RequestRedeem, Principal: "gate", Target: target, Certificate: citation.Encode()}, certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted, RelatedIndex: 1}),
		newEntry(certificate.Request{Kind: certificate.RequestUpload, Payload: []byte("part")}, certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted}),
	}
	for _, entry := range entries {
		require.Value(certificate.ParseEntry(entry))
	}
	genesisEntries := [][]byte{[]byte("genesis")}
	chain := chaintest.New(t, 4, genesisEntries...)
	store := require.Value(logstore.Open(memdisk.New(0), "/log", chain.Council, genesisEntries, logstore.Options{}))
	defer store.Close()
	block := chain.Append(time.Second, entries...)
	require.NoError(t, store.Append([]*certificate.Block{block}, new(chain.Certify(certificate.KindCommit, chain.Tip).QC)))
	require.Value(store.Sync())
	file := require.Value(searchindex.Build(t.Context(), segment.SegmentRange{End: segment.PositionAfter(&chain.Tip)}, store, nil, searchindex.Unthrottled))
	root := require.Value(searchindex.ReadRoot(file))
	require.Equal(t, "the root", root.String(), "a3a993755a45fa0d4f936bf3836dcfd27cac88308ac55bf83afd20638c068b42")

	query := searchindex.NewResourceQuery("floodgate/north")
	answer := require.Value(searchindex.BuildAnswer(t.Context(), bytes.NewReader(file), store, query, searchindex.Unthrottled))
	var indexes []uint64
	for _, entry := range require.Value(searchindex.VerifyAnswer(answer, root, query)).Entries {
		indexes = append(indexes, entry.Index)
	}
	require.Equal(t, "the selected indexes", fmt.Sprint(indexes), "[0 1 3 4 5 6]")
	for offset := range answer {
		changed := bytes.Clone(answer)
		changed[offset]++
		for _, wrong := range [][]byte{changed, answer[:offset]} {
			if _, err := searchindex.VerifyAnswer(wrong, root, query); !errors.Is(err, segment.ErrDamaged) {
				t.Fatalf("an answer that is changed or truncated at offset %d gave %v", offset, err)
			}
		}
	}
	for offset := range file { // a damaged file must not crash the member that serves it
		changed := bytes.Clone(file)
		changed[offset] ^= 0x81
		_, _ = searchindex.BuildAnswer(t.Context(), bytes.NewReader(changed), store, query, searchindex.Unthrottled)
		_, err := searchindex.ReadRoot(changed)
		require.Equal(t, "whether the damage is found", errors.Is(err, segment.ErrDamaged), true)
	}
}

func TestIndexerFollowsDeletionAndRebuildsLostFiles(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	h.GrowUntilExpiry()
	roots := h.CertifySearchIndex().Builder.Directory().ListSearchRoots()
	directory := searchindex.NewDirectory(h.SourceDisk, filepath.Join(ledgertest.DataDirectory, ledger.LogDirectory))
	lost := h.Source.Store.ListSealed()[len(roots)-1].Start.BlockCount
	require.NoError(t, directory.Remove(lost))
	h.DeleteExpired(h.Source)
	indexer, start := h.NewIndexer(), h.Source.Store.GetStart()
	for _, expected := range []bool{true, false} {
		require.Equal(t, "whether a file is built", require.Value(indexer.Maintain(t.Context(), searchindex.GetEndHeight(roots))), expected)
	}
	root, _, err := directory.Check(lost)
	require.NoError(t, err)
	require.Equal(t, "the root of the rebuilt file", root, roots[len(roots)-1].Root)
	for height := range require.Value(directory.List()) {
		if height < start.BlockCount {
			t.Errorf("the index of the deleted segment at height %d remains", height)
		}
	}
	next, _, err := indexer.ComputeNext(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, "the first root of a log that was deleted before it was indexed", next, state.SearchRoot{EndHeight: start.BlockCount, EndIndex: start.LogSize})
}

func TestLostSegmentGetsAZeroRootSoThatLaterOnesAreIndexed(t *testing.T) {
	for _, isReopened := range []bool{false, true} { // a damaged segment, or a gap
		h := ledgertest.NewHistory(t, 4).Grow(200)
		sealed := h.Source.Store.ListSealed()
		require.NoError(t, h.SourceDisk.Remove(ledgertest.GetSegmentPath(t, h.SourceDisk, len(sealed)-2)))
		store := h.Source.Store
		if isReopened {
			store = h.OpenLedger(h.SourceDisk.Clone(1), ledgertest.NoSnapshotLag).Store
		}
		indexer := searchindex.NewIndexer(store, searchindex.NewDirectory(memdisk.New(0), "/"), searchindex.Unthrottled)
		var certified []state.SearchRoot
		callCount := 0
		for ; len(certified) < len(sealed) && callCount < 1000; callCount++ {
			if next, found, _ := indexer.ComputeNext(t.Context(), certified); found {
				certified = append(certified, next)
			}
		}
		require.Equal(t, "the number of calls", callCount, len(sealed)+179)
		for i, root := range certified {
			if root.EndHeight != sealed[i].End.BlockCount || (root.Root == certificate.Hash{}) != (i == 1) {
				t.Fatalf("segment %d has %+v, expected a zero root only for segment 1", i, root)
			}
		}
	}
}
