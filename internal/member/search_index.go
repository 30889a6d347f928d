package member

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
)

// indexBytesPerSecond is about 50,000 entries a second.
const indexBytesPerSecond = 16 << 20

func (m *member) newIndexer() *searchindex.Indexer {
	directory := searchindex.NewDirectory(m.options.FS, filepath.Join(m.directory.DataPath, ledger.LogDirectory))
	return searchindex.NewIndexer(m.ledger.Store, directory, newThrottle(indexBytesPerSecond))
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
