package transport

import (
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/internal/wait"
)

// A Class selects the outbound queue of a frame. Lower classes are written first.
type Class uint8

// The traffic classes.
const (
	// Consensus carries cuts, manifests, votes and view changes.
	Consensus Class = iota
	// Blocks carries the retrieval of missed blocks.
	Blocks
	// Requests carries batches and forwarded requests.
	Requests
	classCount
)

// MaxFrameSize is the largest payload of a frame, in bytes.
const MaxFrameSize = 4 << 20

const (
	// queuedFrameOverhead is charged for each queued frame, which bounds the number of small ones.
	queuedFrameOverhead = 128
	// consensusBatchSize and backgroundBatchSize are the bytes of one class
	// that end a batch. The second bounds how long a vote waits behind other classes.
	consensusBatchSize  = 256 << 10
	backgroundBatchSize = 64 << 10
)

// queueCapacities are in bytes for each peer. Peers share the memory of a broadcast frame.
var queueCapacities = [classCount]int{
	Consensus: 4 * MaxFrameSize,
	Blocks:    2 * MaxFrameSize,
	Requests:  MaxFrameSize + queuedFrameOverhead,
}

// A sendQueue holds the frames that a connection has yet to write.
type sendQueue struct {
	// ready is set when the writer has work or must exit.
	ready wait.Signal

	mutex  sync.Mutex
	frames [classCount][][]byte
	sizes  [classCount]int
}

// push appends frame, or reports that the queue of class is full. The caller must cause a write.
func (q *sendQueue) push(class Class, frame []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size := q.sizes[class] + len(frame) + queuedFrameOverhead
	if size > queueCapacities[class] {
		return false
	}
	q.sizes[class] = size
	q.frames[class] = append(q.frames[class], frame)
	return true
}

// popSmallBatch appends all frames to batch, or none if they exceed maxDirectSize.
func (q *sendQueue) popSmallBatch(batch [][]byte) (_ [][]byte, isSmall bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	totalSize := 0
	for _, size := range q.sizes {
		totalSize += size
	}
	if totalSize > maxDirectSize {
		return batch, false
	}
	return q.popLocked(batch), true
}

// popBatch appends the next frames to batch. Every class that has frames
// contributes at least one, so none starves.
func (q *sendQueue) popBatch(batch [][]byte) [][]byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.popLocked(batch)
}

func (q *sendQueue) popLocked(batch [][]byte) [][]byte {
	limit := consensusBatchSize
	for class, frames := range q.frames {
		count, size := 0, 0
		for ; count < len(frames) && size < limit; count++ {
			size += len(frames[count]) + queuedFrameOverhead
		}
		batch = append(batch, frames[:count]...)
		q.frames[class] = slices.Delete(frames, 0, count)
		q.sizes[class] -= size
		if count < len(frames) {
			q.ready.Notify()
		}
		limit = backgroundBatchSize
	}
	return batch
}
