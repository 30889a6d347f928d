package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// minIndexedSegmentCount segments take about as long to scan as the snapshot with their roots takes to fetch.
const minIndexedSegmentCount = 2

// newIndexQuery returns the query that selects every match of f, or nil if there is none.
func newIndexQuery(f *logrecord.Filter) searchindex.Query {
	if f.Principal != "" {
		return searchindex.NewPrincipalQuery(f.Principal)
	}
	resource := f.Resource
	if wildcard := strings.IndexAny(resource, `*?[\`); wildcard >= 0 { // every match is a descendant of the components before it, or their ancestor
		resource = resource[:max(strings.LastIndexByte(resource[:wildcard], '/'), 0)]
	}
	if resource == "" {
		return nil
	}
	return searchindex.NewResourceQuery(resource)
}

// newReadMode selects the entries that a linker needs for the matches of f.
func newReadMode(f *logrecord.Filter) readMode {
	return readMode{selectEntry: f.NewSelector(), query: newIndexQuery(f)}
}

// indexedSegment is a segment whose search index the log has certified.
type indexedSegment struct {
	startHeight, endHeight, entryCount uint64
	root                               certificate.Hash
}

// listIndexedSegments returns those between two positions. Without a recent snapshot, it returns fewer or none.
func (r *Reader) listIndexedSegments(ctx context.Context, tip *certificate.Header, start, end position) ([]indexedSegment, error) {
	// A held run may have no snapshot.
	if _, isHeld := r.findHeldStart(tip); isHeld || end.LogSize-start.LogSize < minIndexedSegmentCount<<r.layout.SegmentBits {
		return nil, nil
	}
	segments, err := r.listCertifiedSegments(ctx, tip)
	return slices.DeleteFunc(segments, func(indexed indexedSegment) bool {
		return indexed.startHeight < start.Height || indexed.endHeight > end.Height
	}), err
}

// listCertifiedSegments returns every segment that has a root in a recent snapshot, also the deleted ones.
func (r *Reader) listCertifiedSegments(ctx context.Context, tip *certificate.Header) (segments []indexedSegment, _ error) {
	if r.config.Source != nil && !r.config.Source.hasSearchIndex() {
		return nil, nil
	}
	snapshot, err := r.findSnapshotBefore(ctx, tip, tip.LogSize)
	if err != nil || snapshot == nil {
		return nil, err
	}
	machine, err := state.Restore(r.config.Council(), snapshot.data, state.Options{SkipsDeduplication: true})
	if err != nil {
		return nil, err
	}
	r.snapshotDiscontinuityIndex.Store(machine.Directory().GetDiscontinuityIndex())
	var height, index uint64
	for _, certified := range machine.Directory().ListSearchRoots() {
		if certified.Root != (certificate.Hash{}) {
			segments = append(segments, indexedSegment{height, certified.EndHeight, certified.EndIndex - index, certified.Root})
		}
		height, index = certified.EndHeight, certified.EndIndex
	}
	return segments, nil
}

// readIndexedChunks yields, in log order, a chunk for each segment between two positions whose index some source has used to answer
// mode.query. The caller scans the other blocks.
func (r *Reader) readIndexedChunks(ctx context.Context, tip *certificate.Header, start, end position, mode readMode) iter.Seq[*chunk] {
	return func(yield func(*chunk) bool) {
		if mode.query == nil {
			return
		}
		segments, err := r.listIndexedSegments(ctx, tip, start, end)
		if err != nil && ctx.Err() == nil {
			r.config.OnWarning(fmt.Errorf("the roots of the search index are unknown, so every entry is read: %w", err))
		}
		var group sync.WaitGroup
		defer group.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var results []chan *chunk
		for len(segments)+len(results) > 0 {
			for ; len(segments) > 0 && len(results) < r.config.WorkerCount; segments = segments[1:] {
				segment, result := segments[0], make(chan *chunk, 1)
				results = append(results, result)
				group.Go(func() { result <- r.readIndexedChunk(ctx, segment, mode) })
			}
			if next := <-results[0]; ctx.Err() != nil || next != nil && !yield(next) {
				return
			}
			results = results[1:]
		}
	}
}

// readIndexedChunk returns nil if the query is dense, or no source answers it correctly.
func (r *Reader) readIndexedChunk(ctx context.Context, segment indexedSegment, mode readMode) *chunk {
	result, _ := retryUntilTimeout(ctx, r, r.config.Timeout, func() (*chunk, []error) { // the scan reports an outage
		result, failures := readHedged(ctx, r, optionalRead, r.listBlockSources(), func(ctx context.Context, source logSource) (*chunk, error) {
			return r.readIndexedChunkFrom(ctx, source, segment, mode)
		})
		// A scan would add to the load of members that are only busy.
		if 2*len(slices.DeleteFunc(slices.Clone(failures), logstore.IsMissing)) <= len(failures) {
			return result, nil
		}
		return nil, failures
	})
	return result
}

func (r *Reader) readIndexedChunkFrom(ctx context.Context, source logSource, indexed indexedSegment, mode readMode) (*chunk, error) {
	answer, err := source.fetchAnswer(ctx, indexed.startHeight, mode.query)
	var verified *searchindex.Result
	if err == nil {
		verified, err = searchindex.VerifyAnswer(answer, indexed.root, mode.query)
	}
	switch {
	case errors.Is(err, searchindex.ErrDense):
		return nil, nil
	case errors.Is(err, segment.ErrDamaged):
		r.config.OnWarning(fmt.Errorf("%s gave a wrong answer to a query for the segment at height %d, which is not used: %w", source, indexed.startHeight, err))
		return nil, err
	case err != nil:
		return nil, err
	}
	result := &chunk{start: getPositionAfterCopy(&verified.Parent), last: verified.Last, source: source.String()}
	for _, entry := range verified.Entries {
		if mode.selectEntry(entry.Data) {
			result.entries = append(result.entries, indexedEntry{entry.Index, entry.Data})
		}
	}
	return result, nil
}

// fetchAnswer implements logSource.
func (m memberSource) fetchAnswer(ctx context.Context, height uint64, query searchindex.Query) ([]byte, error) {
	// A longer answer fails its verification.
	return m.fetchStream(ctx, fmt.Sprintf("search?height=%d&buckets=%s", height, query), searchindex.MaxAnswerSize)
}

func (s *Source) getSearchDirectory() *searchindex.Directory {
	return searchindex.NewDirectory(disk.OS{}, s.path)
}

func (s *Source) hasSearchIndex() bool {
	stored, _ := s.getSearchDirectory().List() // without it, the log is scanned
	return len(stored) > 0
}

// fetchAnswer implements logSource.
func (s *Source) fetchAnswer(ctx context.Context, height uint64, query searchindex.Query) ([]byte, error) {
	return s.getSearchDirectory().BuildAnswer(ctx, height, s, query, searchindex.Unthrottled)
}

// KeepSearchIndex makes each Update build the missing search index files.
func (m *Mirror) KeepSearchIndex() { m.keepsSearchIndex = true }

// listUnindexedSegments removes the damaged files if all files are being checked.
func (m *Mirror) listUnindexedSegments(directory *searchindex.Directory) ([]segment.SegmentRange, error) {
	stored, listErr := directory.List()
	segments, err := logstore.ListSegmentFiles(logstore.GetSegmentsPath(m.directory))
	return slices.DeleteFunc(segments, func(segment segment.SegmentRange) bool {
		height := segment.Start.BlockCount
		if !stored[height] || !m.checksAllFiles {
			return stored[height] || m.unindexable[height]
		}
		_, _, err := directory.Check(height)
		return err == nil
	}), cmp.Or(listErr, err)
}

func (m *Mirror) updateSearchIndex(ctx context.Context) error {
	if !m.keepsSearchIndex {
		return nil
	}
	directory := searchindex.NewDirectory(disk.OS{}, m.directory)
	segments, err := m.listUnindexedSegments(directory)
	if err != nil || len(segments) == 0 {
		return err
	}
	return m.readOwnFiles(ctx, func(reader *Reader, tip *certificate.Header) error {
		failures := make([]error, len(segments))
		var group errgroup.Group
		group.SetLimit(reader.config.WorkerCount)
		for i, segment := range segments {
			group.Go(func() error {
				file, err := searchindex.Build(ctx, segment, reader.config.Source, func(index uint64) ([]byte, error) { return reader.readEntry(ctx, tip, index) }, searchindex.Unthrottled)
				if err != nil {
					failures[i] = err
					return nil
				}
				return directory.Put(segment.Start.BlockCount, file)
			})
		}
		failure := group.Wait()
		for i, err := range failures {
			if errors.Is(err, ErrDeleted) {
				m.unindexable[segments[i].Start.BlockCount] = true
			} else {
				failure = cmp.Or(failure, err)
			}
		}
		return failure
	})
}
