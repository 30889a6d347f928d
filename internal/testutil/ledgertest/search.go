package ledgertest

import (
	"path/filepath"

	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// NewIndexer returns an indexer of Source.
func (h *History) NewIndexer() *searchindex.Indexer {
	directory := searchindex.NewDirectory(h.SourceDisk, filepath.Join(DataDirectory, ledger.LogDirectory))
	return searchindex.NewIndexer(h.Source.Store, directory, searchindex.Unthrottled)
}

// CertifySearchIndex has a quorum state the root of each sealed segment, and then keeps a snapshot with those roots.
func (h *History) CertifySearchIndex() *History {
	indexer := h.Grow(0).NewIndexer()
	for {
		directory := h.Builder.Directory()
		next, found, err := indexer.ComputeNext(h.test.Context(), directory.ListSearchRoots())
		require.NoError(h.test, err)
		if !found {
			return h.GrowKept(200)
		}
		var votes []*state.Input
		for _, member := range directory.Membership().Members()[:directory.Membership().QuorumSize()] {
			statement, _ := directory.FindDueSearchRoot(member.ID, next)
			votes = append(votes, state.NewStatementInput(h.Chain.Sign(member.ID, statement)))
		}
		h.commitInputs(BlockInterval, votes)
	}
}
