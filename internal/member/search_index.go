package member

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
)

const (
	// indexBytesPerSecond is about 40,000 entries a second, and takes two thirds of a core.
	indexBytesPerSecond = 16 << 20
	// newestIndexBytesPerSecond applies to the segment that was sealed last. All members index that at the same time, under the load that filled it.
	newestIndexBytesPerSecond = indexBytesPerSecond / 4
)

// newIndexThrottle returns a throttle that calls slow while listSealed ends with the only segment from getEndHeight on, and otherwise fast.
func newIndexThrottle(slow, fast logstore.Throttle, listSealed func() []logstore.SealedSegment, getEndHeight func() uint64) logstore.Throttle {
	return func(ctx context.Context, byteCount int) error {
		if sealed := listSealed(); len(sealed) > 0 && sealed[len(sealed)-1].Start.BlockCount == getEndHeight() {
			return slow(ctx, byteCount)
		}
		return fast(ctx, byteCount)
	}
}

func (m *member) newIndexer() *searchindex.Indexer {
	directory := searchindex.NewDirectory(m.options.FS, filepath.Join(m.directory.DataPath, ledger.LogDirectory))
	throttle := newIndexThrottle(newThrottle(newestIndexBytesPerSecond), newThrottle(indexBytesPerSecond), m.ledger.Store.ListSealed, func() uint64 {
		return searchindex.GetEndHeight(m.ledger.Machine.Directory().ListSearchRoots())
	})
	return searchindex.NewIndexer(m.ledger.Store, directory, throttle)
}

// updateSearchIndex states the root of the next segment's search index, and builds one missing file of an earlier segment.
func (m *member) updateSearchIndex() error {
	if !m.ledger.HasState() || m.ledger.Machine.Directory().Rules() < certificate.Rules5 {
		return nil
	}
	certified := m.ledger.Machine.Directory().ListSearchRoots()
	next, found, err := m.indexer.ComputeNext(m.ctx, certified)
	if directory := m.ledger.Machine.Directory(); found && len(directory.ListSearchRoots()) == len(certified) {
		if statement, isDue := directory.FindDueSearchRoot(m.self, next); isDue {
			m.SubmitStatement(directory, statement)
		}
	}
	_, maintenanceErr := m.indexer.Maintain(m.ctx, searchindex.GetEndHeight(certified))
	// A missing segment is reported as a gap.
	return errors.Join(slices.DeleteFunc([]error{err, maintenanceErr}, logstore.IsMissing)...)
}
