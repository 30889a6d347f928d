package member

import (
	"context"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
)

// heldFetchPassCount passes of a storage task separate two searches for held segments under one deletion limit.
const heldFetchPassCount = 30

// heldFetcher brings back the deleted segments that a legal hold, a notice or a raised retention covers.
type heldFetcher struct {
	member *member
	// remainingPassCount passes are skipped unless the deletion limit falls below previousLimit.
	remainingPassCount int
	previousLimit      certificate.Timestamp
	// isPostponed means that the last search had to wait for a repair or for disk space.
	isPostponed bool
}

func (f *heldFetcher) runPass() error {
	m := f.member
	if !m.ledger.HasState() || !m.isCurrent() {
		return nil
	}
	limit := m.ledger.GetDeletionLimit()
	f.remainingPassCount--
	if limit < f.previousLimit {
		f.remainingPassCount = 0
	}
	f.previousLimit = limit
	if f.remainingPassCount > 0 {
		return nil
	}
	err := m.fetchHeldSegments(m.ctx)
	if logstore.IsMissing(err) {
		if !f.isPostponed {
			m.logger.Warn("cannot fetch the held segments yet, and so states no verification of a membership", "error", err)
		}
		f.isPostponed = true
		return nil // the next pass continues
	}
	f.isPostponed = false
	f.remainingPassCount = heldFetchPassCount
	return err
}

func (m *member) fetchHeldSegments(ctx context.Context) error {
	config := m.newSyncConfig(statesync.ComputeBackfillRate(0))
	if m.archiver != nil {
		config.ReadArchivedSnapshot = m.archiver.ReadLastSnapshot
		config.ListArchivedSegments, config.ReadArchivedSummary, config.BuildSummary = m.archiver.ListSegments, m.archiver.ReadSummary, searchindex.BuildSummary
	}
	return statesync.NewClient(config).FetchHeld(ctx)
}

// uploadSummaries gives the archive the summaries by which members can restore each of its objects under a hold.
func (m *member) uploadSummaries() error {
	if !m.ledger.HasState() {
		return nil
	}
	certified := m.ledger.Machine.Directory().ListSearchRoots()
	return m.archiver.UploadSummaries(m.ctx, func(height uint64) ([]byte, error) { return m.indexer.GetDirectory().ReadSummary(certified, height) })
}
