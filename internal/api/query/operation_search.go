package query

import (
	"context"
	"maps"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	maxEndSearchCount = 1 << 10
	// endSearchStepLength is the number of entries that one search reads before the next has its turn.
	endSearchStepLength = 1 << 12
	// endSearchTimeout bounds the time for which one call waits for searches. They continue after it.
	endSearchTimeout = time.Second
)

// endSearch looks for the entries that ended the lease or the freeze of one approval.
// Before Rules5 the state cannot tell an end and a new start from a renewal, but the log can.
type endSearch struct {
	kind certificate.EffectKind
	// isEnded has the approval's resources, and is true for those with an end before nextIndex.
	isEnded             map[string]bool
	nextIndex, endIndex uint64
	// finished is closed when the search reaches endIndex or fails, and is nil while it is not queued.
	finished chan struct{}
}

// endSearcher runs the searches on one goroutine, and keeps their results by the approval's index.
type endSearcher struct {
	// mutex guards queue and the mutable fields of each search.
	mutex    sync.Mutex
	searches *lru.Cache[uint64, *endSearch]
	queue    []*endSearch
	wakeUp   wait.Signal
}

func newEndSearcher() *endSearcher {
	searches, _ := lru.New[uint64, *endSearch](maxEndSearchCount) // the size is positive
	return &endSearcher{searches: searches, wakeUp: wait.NewSignal()}
}

// findEnds returns, by resource, whether an entry before endIndex has ended the operation of the approval
// at index. It returns nil if the search is incomplete at deadline, or if a part of the log is unreadable.
func (s *endSearcher) findEnds(ctx context.Context, approval *certificate.Entry, index, endIndex uint64, deadline time.Time) map[string]bool {
	search, finished := s.startSearch(approval, index, endIndex)
	if finished != nil {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if search.nextIndex < endIndex {
		return nil
	}
	return maps.Clone(search.isEnded)
}

func (s *endSearcher) startSearch(approval *certificate.Entry, index, endIndex uint64) (_ *endSearch, finished <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	search, isKnown := s.searches.Get(index)
	if !isKnown {
		search = &endSearch{kind: describe.NewOperation(approval).Kind, isEnded: map[string]bool{}, nextIndex: index + 1}
		for resource := range approval.Request.AllResources() {
			search.isEnded[resource] = false
		}
		s.searches.Add(index, search)
	}
	search.endIndex = max(search.endIndex, endIndex)
	if search.nextIndex < search.endIndex && search.finished == nil && len(s.queue) < maxEndSearchCount {
		search.finished = make(chan struct{})
		s.queue = append(s.queue, search)
		s.wakeUp.Notify()
	}
	return search, search.finished
}

// run advances the queued searches in turn, until ctx ends.
func (s *endSearcher) run(ctx context.Context, store *logstore.Store) {
	for ctx.Err() == nil {
		if !s.advanceFirstSearch(store.NewReader(ctx, nil)) {
			select {
			case <-s.wakeUp:
			case <-ctx.Done():
			}
		}
	}
}

// advanceFirstSearch reports whether a search was queued.
func (s *endSearcher) advanceFirstSearch(reader logstore.Reader) bool {
	s.mutex.Lock()
	if len(s.queue) == 0 {
		s.mutex.Unlock()
		return false
	}
	search := s.queue[0]
	start, end := search.nextIndex, min(search.nextIndex+endSearchStepLength, search.endIndex)
	s.mutex.Unlock()
	ends, err := readEnds(reader, search.kind, start, end)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range ends {
		for resource := range request.AllResources() {
			if _, isTracked := search.isEnded[resource]; isTracked {
				search.isEnded[resource] = true
			}
		}
	}
	s.queue = s.queue[1:]
	if err == nil {
		search.nextIndex = end
	}
	if err == nil && end < search.endIndex {
		s.queue = append(s.queue, search)
		return true
	}
	close(search.finished) // after an error, the next call repeats the read
	search.finished = nil
	return true
}

// readEnds returns the requests of the entries in [start, end) that ended an operation of kind.
func readEnds(reader logstore.Reader, kind certificate.EffectKind, start, end uint64) (requests []*certificate.Request, _ error) {
	entries, err := reader.ReadEntries(start, end)
	if err != nil {
		return nil, err
	}
	for _, encoded := range entries {
		summary, err := certificate.PeekEntry(encoded)
		if err == nil && !summary.HasEffects {
			continue
		}
		entry, err := certificate.ParseEntry(encoded)
		if err != nil {
			return nil, err
		}
		if describe.EndsOperation(entry, kind) {
			requests = append(requests, entry.Request)
		}
	}
	return requests, nil
}

// countActiveResources returns the number of resources on which the lease or the freeze that the
// approval at index started is in force. It returns nil if approval started none, or if the number is not known yet.
func (s *Service) countActiveResources(ctx context.Context, caller reader, approval *certificate.Entry, index uint64, deadline time.Time) *uint32 {
	operation := describe.NewOperation(approval)
	if !operation.IsLasting() {
		return nil
	}
	resources, searchEndIndex := caller.directory.ListActiveResources(approval, index, operation.Kind)
	var isEnded map[string]bool
	if searchEndIndex > index+1 {
		isEnded = s.endSearcher.findEnds(ctx, approval, index, searchEndIndex, deadline)
		if isEnded == nil {
			return nil
		}
	}
	var count uint32
	for _, resource := range resources {
		if !isEnded[resource] {
			count++
		}
	}
	return &count
}
