package logstore

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// archiveTimeout bounds the wait for one frame from the archive.
const archiveTimeout = 30 * time.Second

var errArchiveTimeout = fmt.Errorf("the archive sent no frame for %s: %w", archiveTimeout, context.DeadlineExceeded)

// timeoutSource fails a read that takes archiveTimeout without yielding a frame.
type timeoutSource struct{ Source }

func (s timeoutSource) FindSegment(ctx context.Context, height uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return s.Source.FindSegment(ctx, height)
}

func (s timeoutSource) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(archiveTimeout, func() { cancel(errArchiveTimeout) })
		defer timer.Stop()
		for data, err := range s.Source.ReadFrames(ctx, firstHeight, lastHeight) {
			if timer.Stop(); err != nil && ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			if !yield(data, err) {
				return
			}
			timer.Reset(archiveTimeout)
		}
	}
}

// frameStream reads frames from a Source, with one request for a run of consecutive ones.
type frameStream struct {
	next func() ([]byte, error, bool)
	stop func()
	// NextHeight follows the last frame that the caller has verified, or is 0.
	nextHeight uint64
	// lastHeight is that of the open request.
	lastHeight uint64
}

// readFrame returns the frame that source gives for height. If height is NextHeight, it
// requests all frames up to lastHeight. The caller sets NextHeight once it has verified the frame.
func (s *frameStream) readFrame(ctx context.Context, source Source, height, lastHeight uint64) ([]byte, error) {
	isConsecutive := height > 0 && height == s.nextHeight
	s.nextHeight = 0
	if !isConsecutive {
		lastHeight = height
	} else if s.next != nil && height <= s.lastHeight {
		if data, err, ok := s.next(); ok && (err == nil || IsMissing(err)) {
			return data, err
		}
		// A server may close a response that the caller reads slowly.
	}
	s.close()
	s.next, s.stop = iter.Pull2(source.ReadFrames(ctx, height, lastHeight))
	s.lastHeight = lastHeight
	if data, err, ok := s.next(); ok {
		return data, err
	}
	return nil, fmt.Errorf("the source has no frame for height %d: %w", height, segment.ErrUnavailable)
}

func (s *frameStream) close() {
	if s.stop != nil {
		s.stop()
	}
	s.next, s.stop = nil, nil
}
