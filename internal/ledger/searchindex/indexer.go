package searchindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// maxUnreadableCount calls take a member an hour, in which it repairs a segment that any peer has.
const maxUnreadableCount = 180

// An Indexer keeps the index files of a member's log. Only Answer and GetDirectory are safe for concurrent use.
type Indexer struct {
	store     *logstore.Store
	directory *Directory
	throttle  logstore.Throttle
	// stored has the first heights of the segments with a file. It is nil until the directory has been listed.
	stored map[uint64]bool
	// unbuildable holds the segments that refer to a deleted entry.
	unbuildable map[uint64]bool
	// unreadableCount calls of ComputeNext could not read the blocks before unreadableEnd.
	unreadableEnd   segment.Position
	unreadableCount int
}

// NewIndexer returns the Indexer of store, whose files are in directory. throttle paces Build. It does no I/O.
func NewIndexer(store *logstore.Store, directory *Directory, throttle logstore.Throttle) *Indexer {
	return &Indexer{store: store, directory: directory, throttle: throttle, unbuildable: make(map[uint64]bool)}
}

// GetDirectory returns the directory of the index files.
func (x *Indexer) GetDirectory() *Directory { return x.directory }

// GetEndHeight returns the height of the first block that no root of certified covers.
func GetEndHeight(certified []state.SearchRoot) uint64 {
	if len(certified) == 0 {
		return 0
	}
	return certified[len(certified)-1].EndHeight
}

// ComputeNext returns the root of the index that follows those which the log has certified. found is false unless the next segment is sealed and
// stored. The root is zero, so that the later ones can be certified, if the segment or an entry to which it refers is deleted, or has been unreadable
// in maxUnreadableCount consecutive calls.
func (x *Indexer) ComputeNext(ctx context.Context, certified []state.SearchRoot) (next state.SearchRoot, found bool, err error) {
	height := GetEndHeight(certified)
	if start := x.store.GetStart(); height < start.BlockCount {
		return state.SearchRoot{EndHeight: start.BlockCount, EndIndex: start.LogSize}, true, nil
	}
	sealed := x.store.ListSealed()
	i := sort.Search(len(sealed), func(i int) bool { return sealed[i].Start.BlockCount >= height })
	if i == len(sealed) {
		return next, false, nil
	}
	segment := sealed[i].SegmentRange
	if segment.Start.BlockCount > height { // a gap
		return state.SearchRoot{EndHeight: segment.Start.BlockCount, EndIndex: segment.Start.LogSize}, x.countUnreadable(segment.Start), nil
	}
	next = state.SearchRoot{EndHeight: segment.End.BlockCount, EndIndex: segment.End.LogSize}
	if x.unbuildable[height] {
		return next, true, nil
	}
	next.Root, _, err = x.directory.Check(height)
	if logstore.IsMissing(err) {
		next.Root, err = x.buildFile(ctx, segment)
	}
	// An outage of the archive loses no segment.
	if logstore.IsMissing(err) && !errors.Is(err, logstore.ErrArchiveFailed) && x.countUnreadable(segment.End) {
		return next, true, nil
	}
	return next, err == nil, err
}

// countUnreadable records a failure to read the blocks before end, and reports whether they count as lost. A backfill that advances starts the count again.
func (x *Indexer) countUnreadable(end segment.Position) (isLost bool) {
	if end != x.unreadableEnd {
		x.unreadableEnd, x.unreadableCount = end, 0
	}
	x.unreadableCount++
	return x.unreadableCount >= maxUnreadableCount
}

// findSegment returns the sealed segment that starts at height.
func (x *Indexer) findSegment(height uint64) (logstore.SealedSegment, bool) {
	sealed := x.store.ListSealed()
	i, found := slices.BinarySearchFunc(sealed, height, func(segment logstore.SealedSegment, height uint64) int {
		return cmp.Compare(segment.Start.BlockCount, height)
	})
	if !found {
		return logstore.SealedSegment{}, false
	}
	return sealed[i], true
}

// buildFile returns a zero root for a segment that refers to a deleted entry.
func (x *Indexer) buildFile(ctx context.Context, segment segment.SegmentRange) (certificate.Hash, error) {
	reader := x.store.NewReader(ctx, nil)
	file, err := Build(ctx, segment, x.store, func(index uint64) ([]byte, error) {
		entries, err := reader.ReadEntries(index, index+1)
		if err != nil {
			return nil, err
		}
		return entries[0], nil
	}, x.throttle)
	if errors.Is(err, logstore.ErrDeleted) {
		x.unbuildable[segment.Start.BlockCount] = true
		return certificate.Hash{}, nil
	}
	if err == nil {
		err = x.directory.Put(segment.Start.BlockCount, file)
	}
	if err != nil {
		return certificate.Hash{}, fmt.Errorf("build the search index of %s: %w", segment.FileName(), err)
	}
	if x.stored != nil {
		x.stored[segment.Start.BlockCount] = true
	}
	return ReadRoot(file)
}

// Maintain removes the files of deleted and evicted segments, checks a random file, and builds the newest that is missing
// below endHeight. hasBuilt means that another may be missing.
func (x *Indexer) Maintain(ctx context.Context, endHeight uint64) (hasBuilt bool, err error) {
	if x.stored == nil {
		x.stored, err = x.directory.List()
		if err != nil {
			return false, err
		}
	}
	sealed := x.store.ListSealed()
	if err := x.removeUnused(sealed, endHeight); err != nil || len(sealed) == 0 {
		return false, err
	}
	if height := sealed[rand.IntN(len(sealed))].Start.BlockCount; x.stored[height] {
		if _, _, err := x.directory.Check(height); logstore.IsMissing(err) {
			delete(x.stored, height)
		}
	}
	var failure error
	for _, segment := range slices.Backward(sealed) {
		if segment.IsEvicted || segment.End.BlockCount > endHeight || x.stored[segment.Start.BlockCount] || x.unbuildable[segment.Start.BlockCount] {
			continue
		}
		// A segment that awaits a repair, or the backfill of an entry to which it refers, must not hold up the others for long.
		_, err := x.buildFile(ctx, segment.SegmentRange)
		if !logstore.IsMissing(err) || failure != nil {
			return err == nil, err
		}
		failure = err
	}
	return false, failure
}

func (x *Indexer) removeUnused(sealed []logstore.SealedSegment, endHeight uint64) error {
	var unused []uint64
	for _, segment := range sealed {
		if segment.IsEvicted && segment.End.BlockCount <= endHeight && x.stored[segment.Start.BlockCount] {
			unused = append(unused, segment.Start.BlockCount)
		}
	}
	start := x.store.GetStart()
	for height := range x.stored {
		// A peer needs the summary of a segment that a hold has kept before the start.
		if _, isKept := x.findSegment(height); height < start.BlockCount && !isKept {
			unused = append(unused, height)
		}
	}
	for _, height := range unused {
		if err := x.directory.Remove(height); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		delete(x.stored, height)
	}
	return nil
}

// Answer answers query for the segment that starts at height. It refuses an evicted one, which its holders serve faster.
func (x *Indexer) Answer(ctx context.Context, height uint64, query Query, throttle logstore.Throttle) ([]byte, error) {
	if sealedSegment, found := x.findSegment(height); !found || sealedSegment.IsEvicted {
		return nil, fmt.Errorf("no local segment starts at height %d: %w", height, segment.ErrUnavailable)
	}
	return x.directory.BuildAnswer(ctx, height, x.store, query, throttle)
}
