package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// defaultChunkEntryCount keeps the partly used frames at the two ends of a
	// chunk, and its QC, to a few percent of the work.
	defaultChunkEntryCount = 32 << 10
	maxChunkBlockCount     = 64 << 10
	// maxParsedEntryCount is the number of parsed entries, of about 1 kB each, that the workers of a scan hold together.
	maxParsedEntryCount = 256 << 10
)

// ErrFork means that a quorum signed two incompatible logs, so more than f
// members are faulty.
var ErrFork = errors.New("the log has forked")

// errRetiredForgery is no proof of a fork: retired keys may have leaked.
var errRetiredForgery = errors.New("a source served headers that retired keys certified and that are not in the log; use another source")

// position is a boundary between blocks from which a scan can resume.
type position struct {
	// Height is that of the next block, and LogSize the index of its first entry.
	Height  uint64 `json:"height"`
	LogSize uint64 `json:"log_size"`
	// Parent is the hash of the previous header. It is unused at height 0.
	Parent certificate.Hash `json:"parent"`
}

func getPositionBefore(block *certificate.Block) position {
	return position{block.Height, block.FirstIndex(), block.Parent}
}

func getPositionAfter(header *certificate.Header) position {
	return position{header.Height + 1, header.LogSize, header.Hash()}
}

// hasBlocksBetween does not rely on the heights alone, which retired keys can forge.
func hasBlocksBetween(start, end position) bool {
	return start.Height < end.Height || start.LogSize < end.LogSize
}

// isUnderRetiredKeys reports whether leaked keys could have forged the header at height.
// Only its log size and root are authenticated then.
func (r *Reader) isUnderRetiredKeys(height uint64) bool {
	transitions := r.config.Council().Transitions()
	return len(transitions) > 0 && height < transitions[len(transitions)-1].Header.Height
}

// chunkHandler is called for several chunks at once. The function that it
// returns is then called for one chunk at a time, in log order.
type chunkHandler func(context.Context, *chunk) (finish func() error)

// scanBlocks reads the blocks between two positions of tip's log in parallel, and
// checks that they form one chain from start to end.
func (r *Reader) scanBlocks(ctx context.Context, tip *certificate.Header, start, end position, mode readMode, handle chunkHandler) error {
	s := &scanner{reader: r, tip: tip, mode: mode, handle: handle, next: start, indexedEntries: semaphore.NewWeighted(maxParsedEntryCount)}
	if !hasBlocksBetween(start, end) {
		return nil
	}
	if start.Height >= end.Height {
		return s.newLinkError(end)
	}
	entryCount := end.LogSize - start.LogSize
	s.adjustChunkSize(end.Height-start.Height, entryCount, entryCount)
	group, ctx := errgroup.WithContext(ctx)
	tasks := make(chan *scanTask, s.getWorkerCount())
	group.Go(func() error {
		defer close(tasks)
		return s.startTasks(ctx, group, tasks, start, end)
	})
	group.Go(func() error {
		for task := range tasks {
			if err := s.finishTask(ctx, task); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if s.next != end {
		return s.newLinkError(end)
	}
	return nil
}

type scanner struct {
	reader          *Reader
	tip             *certificate.Header
	mode            readMode
	handle          chunkHandler
	chunkBlockCount atomic.Uint64
	next            position
	// indexedEntries bounds the entries of the unfinished chunks from the search index.
	indexedEntries *semaphore.Weighted
	// lastSource served the chunk before next.
	lastSource string
}

// scanTask reads the heights [start, end). Its results are set when done is closed.
type scanTask struct {
	start, end uint64
	done       chan struct{}
	// weight is the task's share of scanner.indexedEntries.
	weight int64

	chunk  *chunk
	finish func() error
	err    error
}

// startTasks starts the tasks that cover the blocks between two positions, and sends them to tasks in log order.
func (s *scanner) startTasks(ctx context.Context, group *errgroup.Group, tasks chan<- *scanTask, start, end position) error {
	height := start.Height
	startTask := func(task *scanTask) error {
		task.start, task.done, height = height, make(chan struct{}), task.end
		select {
		case tasks <- task:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		group.Go(func() error {
			defer close(task.done)
			if task.chunk != nil {
				task.finish = s.handle(ctx, task.chunk)
			} else {
				task.chunk, task.finish, task.err = s.prepareChunk(ctx, task.start, task.end)
			}
			return nil
		})
		return nil
	}
	scanUpTo := func(endHeight uint64) (err error) {
		for err == nil && height < endHeight {
			err = startTask(&scanTask{end: min(height+s.chunkBlockCount.Load(), endHeight)})
		}
		return err
	}
	for indexed := range s.reader.readIndexedChunks(ctx, s.tip, start, end, s.mode) {
		task := &scanTask{end: indexed.last.Height + 1, chunk: indexed, weight: min(int64(len(indexed.entries)), maxParsedEntryCount)}
		if err := scanUpTo(indexed.start.Height); err != nil {
			return err
		}
		if err := s.indexedEntries.Acquire(ctx, task.weight); err != nil {
			return context.Cause(ctx)
		}
		if err := startTask(task); err != nil {
			return err
		}
	}
	return scanUpTo(end.Height)
}

// newLinkError reports that other differs from the position that the scan has reached.
func (s *scanner) newLinkError(other position) error {
	s.reader.countFailure(s.lastSource)
	cause := ErrFork
	if transitions := s.reader.config.Council().Transitions(); len(transitions) > 0 && other.Height <= transitions[len(transitions)-1].Header.Height+1 {
		cause = errRetiredForgery
	}
	return fmt.Errorf("%w: two certified headers at height %d (index %d), %s and %s", cause, other.Height-1, other.LogSize, s.next.Parent, other.Parent)
}

func (s *scanner) getWorkerCount() int {
	return cmp.Or(s.mode.workerCount, s.reader.config.WorkerCount)
}

// adjustChunkSize sizes later chunks for blocks like those of a sample, which has entryCount entries, selectedCount of them selected.
func (s *scanner) adjustChunkSize(blockCount, entryCount, selectedCount uint64) {
	estimate := s.reader.chunkEntryCount * float64(blockCount) / float64(entryCount+1)
	if s.mode.parsesEntries {
		workerShare := maxParsedEntryCount / float64(s.getWorkerCount())
		estimate = min(estimate, workerShare*float64(blockCount)/float64(selectedCount+1))
	}
	s.chunkBlockCount.Store(uint64(min(math.Ceil(estimate), maxChunkBlockCount)))
}

func (s *scanner) prepareChunk(ctx context.Context, start, end uint64) (*chunk, func() error, error) {
	next, err := s.reader.readChunk(ctx, s.tip, start, end, s.mode)
	if err != nil {
		return nil, nil, err
	}
	s.adjustChunkSize(next.last.Height+1-start, next.countEntries(), uint64(len(next.entries)))
	return next, s.handle(ctx, next), nil
}

// finishTask waits for task, and also reads what its chunk left out.
func (s *scanner) finishTask(ctx context.Context, task *scanTask) error {
	defer s.indexedEntries.Release(task.weight)
	<-task.done
	for task.err == nil {
		if first := task.chunk.start; first.Height > 0 && first != s.next {
			s.reader.countFailure(task.chunk.source) // it or the previous source is faulty
			return s.newLinkError(first)
		}
		s.lastSource = task.chunk.source
		if err := task.finish(); err != nil {
			return err
		}
		s.next = getPositionAfter(&task.chunk.last)
		if s.next.Height == task.end {
			return nil
		}
		task.chunk, task.finish, task.err = s.prepareChunk(ctx, s.next.Height, task.end)
	}
	return task.err
}
