package logstore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// newCitedLog returns a log of several segments, a request in it and the indexes of its citations.
func newCitedLog(t *testing.T) (f *fixture, cited *certificate.Request, expected []uint64) {
	f = newFixture(t, smallLayout, 1).grow(100, 3)
	cited, other := f.newRequest(), f.newRequest()
	newReview := func(target *certificate.Request, outcome certificate.Outcome) []byte {
		review := &certificate.Request{Kind: certificate.RequestReview, ID: f.newRequest().ID, Principal: "ada", Justification: "checked", Target: target.AsTarget()}
		return f.newEntry(review, certificate.EntryRequest, outcome)
	}
	f.addBlock(time.Second, f.newEntry(cited, certificate.EntryRequest, certificate.OutcomePending))
	for _, logSize := range []int{110, 120, 500, 900, 1100} {
		expected = append(expected, f.grow(logSize, 3).Tip.LogSize+2)
		f.addBlock(time.Second, newReview(other, certificate.OutcomeAccepted), newReview(cited, certificate.OutcomeDenied), newReview(cited, certificate.OutcomeAccepted))
	}
	f.certify(false)
	return f, cited, expected
}

func listCitations(t *testing.T, store *Store, request *certificate.Request, startIndex uint64) (indexes []uint64, stepCount int) {
	for ; ; stepCount++ {
		found, end, err := store.FindCitations(t.Context(), request.Key(), startIndex)
		if errors.Is(err, ErrOutOfRange) {
			return indexes, stepCount
		}
		require.NoError(t, err)
		indexes, startIndex = append(indexes, found...), end.LogSize
	}
}

func TestFindCitationsReturnsAcceptedOnes(t *testing.T) {
	f, cited, expected := newCitedLog(t)
	forEachState(t, f, func(t *testing.T, store *Store) {
		for skippedCount, startIndex := range []uint64{0, expected[0] + 1} {
			if indexes, _ := listCitations(t, store, cited, startIndex); !slices.Equal(indexes, expected[skippedCount:]) {
				t.Errorf("the citations from index %d are %v, expected %v", startIndex, indexes, expected[skippedCount:])
			}
		}
	})
}

func TestFindCitationsScansSegmentsOfTheFirstRelease(t *testing.T) {
	f, cited, expected := newCitedLog(t)
	fileSystem := f.newFilledDisk()
	store := f.open(fileSystem)
	_, indexedStepCount := listCitations(t, store, cited, 0)
	for _, sealedSegment := range store.ListSealed() {
		var index segment.MemoryIndex
		var file []byte
		for data, err := range store.ReadFrames(t.Context(), sealedSegment.Start.BlockCount, sealedSegment.End.BlockCount-1) {
			require.NoError(t, err)
			index.Add(require.Value(store.parseOwnFrame(data)), len(data))
			file = append(file, data...)
		}
		file = append(file, index.EncodeWithRecords(nil)...)
		require.NoError(t, disk.WriteFileAtomically(fileSystem, store.getPath(segmentsDirectory, sealedSegment.getLocalName()), file))
	}
	if indexes, stepCount := listCitations(t, store, cited, 0); !slices.Equal(indexes, expected) || stepCount <= indexedStepCount {
		t.Errorf("found %v in %d steps, expected %v in more than the %d steps with indexes", indexes, stepCount, expected, indexedStepCount)
	}
}
