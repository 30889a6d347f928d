package logstore

import (
	"iter"
	"sync"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// At most pipelineLength frames are verified at a time, and no further one is read while they have maxPipelineBytes.
	pipelineLength   = 4
	maxPipelineBytes = 1 << 20
)

// fetchedFrame is a frame from another machine. Its memory is reused for a later one.
type fetchedFrame struct {
	segment.Frame
	data         []byte
	err          error
	verification sync.WaitGroup
}

// verifyFetchedFrames yields the frames of encoded in order, each after VerifyFetchedFrame or with its err set. Other goroutines
// verify them while the caller's reads and writes. sourceErr is an error of encoded, and follows the frames before it.
func verifyFetchedFrames(encoded iter.Seq2[[]byte, error], verifyQC segment.VerifyQCFunc) iter.Seq2[*fetchedFrame, error] {
	return func(yield func(frame *fetchedFrame, sourceErr error) bool) {
		var slots [pipelineLength]fetchedFrame
		defer func() {
			for i := range slots {
				slots[i].verification.Wait()
			}
		}()
		var startedCount, yieldedCount, byteCount int
		yieldOldest := func() bool {
			oldest := &slots[yieldedCount%pipelineLength]
			oldest.verification.Wait()
			yieldedCount++
			byteCount -= len(oldest.data)
			return yield(oldest, nil)
		}
		var sourceErr error
		for data, err := range encoded {
			if err != nil {
				sourceErr = err
				break
			}
			next := &slots[startedCount%pipelineLength]
			next.data = append(next.data[:0], data...)
			next.verification.Go(func() { next.err = next.verify(verifyQC) })
			startedCount++
			byteCount += len(data)
			for startedCount-yieldedCount == pipelineLength || byteCount >= maxPipelineBytes {
				if !yieldOldest() {
					return
				}
			}
		}
		for yieldedCount < startedCount {
			if !yieldOldest() {
				return
			}
		}
		if sourceErr != nil {
			yield(nil, sourceErr)
		}
	}
}

func (f *fetchedFrame) verify(verifyQC segment.VerifyQCFunc) error {
	if err := f.Parse(f.data); err != nil {
		return err
	}
	if err := segment.VerifyFetchedFrame(&f.Frame, verifyQC); err != nil {
		return err
	}
	return f.BuildIndex()
}
