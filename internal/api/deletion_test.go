package api_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// runWithDeletedStart calls test once the entries of prepare have been deleted, and 40 approvals after them.
func runWithDeletedStart(t *testing.T, prepare, test func(t *testing.T, f *fixture)) {
	t.Helper()
	apitest.RunWithLayout(t, 4, segment.Layout{FrameBits: 2, SegmentBits: 4}, func(t *testing.T, council *apitest.Council) {
		f := newFixture(t, council)
		prepare(t, f)
		for range 80 {
			apitest.Submit(t, f.client, "eng-0002", apitest.NewOpening(20), certificate.OutcomeApproved)
		}
		store := f.Store()
		require.Value(store.Sync())
		require.NoError(t, store.SetMinIndex(f.LogSize()-40))
		require.NoError(t, store.DeleteExpired(t.Context(), store.NewReader(t.Context(), nil).ReadEdgeHashes))
		test(t, f)
	})
}

func TestEvidenceIsListedAfterTheDeletionOfItsEntry(t *testing.T) {
	auditor := apitest.NewSigner("auditor-0")
	var old, recent *client.Result
	runWithDeletedStart(t, func(t *testing.T, f *fixture) {
		old = require.Value(f.client.SubmitEvidence(apitest.NewContext(t), auditor, f.Equivocate(3)))
	}, func(t *testing.T, f *fixture) {
		ctx := apitest.NewContext(t)
		recent = require.Value(f.client.SubmitEvidence(ctx, auditor, f.Equivocate(1)))
		listed, err := f.client.ListEvidence(ctx, auditor)
		if err != nil || len(listed) != 1 || listed[0].Certificate.Index != recent.Certificate.Index {
			t.Fatalf("ListEvidence = %v, %v; expected the entry %d", listed, err, recent.Certificate.Index)
		}
		stated, err := f.client.ListStatedEvidence(ctx, auditor)
		if err != nil || len(stated) != 2 || stated[0].Index != old.Certificate.Index || stated[0].Evidence.Member() != 3 || !stated[0].IsDeleted || stated[1].IsDeleted {
			t.Fatalf("ListStatedEvidence = %v, %v; expected member 3 at the deleted index %d, and then retained evidence", stated, err, old.Certificate.Index)
		}
	})
}

// The entry is before the start during the first call of `evidence list`, and a hold has moved the start back by its second.
func TestEvidenceIsListedWhileTheStartMovesBack(t *testing.T) {
	apitest.RunWithLayout(t, 4, segment.Layout{FrameBits: 2, SegmentBits: 4}, func(t *testing.T, council *apitest.Council) {
		f, ctx, auditor := newFixture(t, council), apitest.NewContext(t), apitest.NewSigner("auditor-0")
		index := require.Value(f.client.SubmitEvidence(ctx, auditor, f.Equivocate(3))).Certificate.Index
		for range 80 {
			apitest.Submit(t, f.client, "eng-0002", apitest.NewOpening(20), certificate.OutcomeApproved)
		}
		store := f.Store()
		require.Value(store.Sync())
		store.SetDeletionBarrier(func(context.Context) error { return errors.New("a hold has arrived") })
		require.NoError(t, errors.Join(store.SetMinIndex(f.LogSize()-40), store.DeleteExpired(ctx, store.NewReader(ctx, nil).ReadEdgeHashes)))
		require.Equal(t, "the number of proved entries", len(require.Value(f.client.ListEvidence(ctx, auditor))), 0)
		require.NoError(t, store.LowerStart(ctx, 0, nil))
		require.Equal(t, "the start", store.GetStart().LogSize, 0)
		if stated, err := f.client.ListStatedEvidence(ctx, auditor); err != nil || len(stated) != 1 || stated[0].Index != index {
			t.Fatalf("ListStatedEvidence = %v, %v; expected the entry %d", stated, err, index)
		}
	})
}

func TestProofOfADeletedEntryFailsBeforeItsTimeout(t *testing.T) {
	runWithDeletedStart(t, func(*testing.T, *fixture) {}, func(t *testing.T, f *fixture) {
		ctx := apitest.NewContext(t)
		_, err := f.client.Prove(ctx, apitest.NewSigner("auditor-0"), 1)
		require.NoError(t, ctx.Err())
		if !errors.Is(err, client.ErrUnknownOutcome) || !strings.Contains(err.Error(), "has deleted") {
			t.Fatalf("Prove = %v, expected an unknown outcome that names the deletion", err)
		}
	})
}

func TestSearchCoversTheRetainedLog(t *testing.T) {
	runWithDeletedStart(t, func(*testing.T, *fixture) {}, func(t *testing.T, f *fixture) {
		start, longAgo := f.Store().GetStart(), time.Unix(1000, 0)
		retainedCount := 0
		for _, encoded := range require.Value(f.Store().ReadEntries(start.LogSize, f.LogSize())) {
			if require.Value(certificate.ParseEntry(encoded)).Request != nil {
				retainedCount++
			}
		}
		for name, test := range map[string]struct {
			filter            client.SearchFilter
			resultCount       int
			retainedFromIndex uint64
		}{
			"no range":                    {client.SearchFilter{}, retainedCount, start.LogSize},
			"a start in the deleted part": {client.SearchFilter{Since: longAgo}, retainedCount, start.LogSize},
			"an end in the deleted part":  {client.SearchFilter{Until: longAgo}, 0, start.LogSize},
			"the retained part":           {client.SearchFilter{Since: (start.Time + 1).Time()}, retainedCount, 0},
		} {
			page, err := f.client.SearchWithFilter(apitest.NewContext(t), apitest.NewSigner("auditor-0"), test.filter, 0)
			require.NoError(t, err)
			require.Equal(t, "the results of a search with "+name, len(page.Results), test.resultCount)
			require.Equal(t, "the retained index of a search with "+name, page.RetainedFromIndex, test.retainedFromIndex)
		}
	})
}

func TestDecisionOfADeletedPendingEntryFailsNoSearch(t *testing.T) {
	var pending *client.Result
	runWithDeletedStart(t, func(t *testing.T, f *fixture) {
		pending = apitest.Submit(t, f.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	}, func(t *testing.T, f *fixture) {
		f.approveRequest(pending, "eng-0001", "eng-0002")
		for principal, isOwner := range map[string]bool{"eng-0000": true, "admin-0": false} {
			page, err := f.client.Search(apitest.NewContext(t), apitest.NewSigner(principal), []string{"firmware"}, 0)
			require.NoError(t, err)
			hasDecision := slices.ContainsFunc(page.Results, func(result *client.Result) bool { return result.Entry.Kind == certificate.EntryDecision })
			require.Equal(t, "whether "+principal+" finds the decision", hasDecision, isOwner)
		}
	})
}

func TestHistoryOfADecisionOutlastsItsPendingEntry(t *testing.T) {
	var approved, denied *client.Result
	runWithDeletedStart(t, func(t *testing.T, f *fixture) {
		approved = apitest.Submit(t, f.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		denied = apitest.Submit(t, f.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	}, func(t *testing.T, f *fixture) {
		ctx, auditor := apitest.NewContext(t), apitest.NewSigner("auditor-0")
		f.approveRequest(approved, "eng-0001", "eng-0002")
		apitest.Submit(t, f.client, "eng-0001", certificate.Request{Kind: certificate.RequestReview, Target: denied.Entry.Request.AsTarget()}, certificate.OutcomeAccepted)
		page := require.Value(f.client.Search(ctx, auditor, []string{"firmware"}, 0))
		decisions := slices.DeleteFunc(page.Results, func(result *client.Result) bool { return result.Entry.Kind != certificate.EntryDecision })
		histories, err := f.client.GetHistories(ctx, auditor, decisions)
		require.NoError(t, err)
		reviewCounts := map[certificate.Outcome]int{}
		for _, history := range histories {
			reviewCounts[history.Current.Entry.Decision.Outcome] = len(history.ListCitations(certificate.RequestReview))
		}
		require.Equal(t, "the reviews of the approval", reviewCounts[certificate.OutcomeApproved], 2)
		require.Equal(t, "the reviews of the denial", reviewCounts[certificate.OutcomeDenied], 1)
	})
}
