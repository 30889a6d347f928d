package transport

import (
	"context"
	"sync"
)

const (
	// maxDirectSize is the most that flushQueue encrypts and
	// writes itself. More is worth the wake-up of the writers, which run in parallel.
	maxDirectSize = 32 << 10
	// writeChunkSize bounds the plaintext of one write.
	writeChunkSize = 256 << 10
)

// plaintextPool shares buffers between connections, since few write at a time.
var plaintextPool = sync.Pool{New: func() any { return new([]byte) }}

// flushQueue writes the queued frames on the caller's goroutine and without waiting. The writer goroutine
// takes over if they are large, if it is writing already, or for any part for which the socket has no room.
func (c *connection) flushQueue() {
	if !c.writeMutex.TryLock() {
		c.queue.ready.Notify()
		return
	}
	defer c.writeMutex.Unlock()
	var buffer [4][]byte
	batch, isSmall := buffer[:0], false
	if !c.socket.HasOutput() {
		batch, isSmall = c.queue.popSmallBatch(batch)
	}
	if !isSmall {
		c.queue.ready.Notify()
	}
	if len(batch) == 0 {
		return
	}
	plaintext := plaintextPool.Get().(*[]byte)
	defer plaintextPool.Put(plaintext)
	*plaintext = c.appendDeferredFrame((*plaintext)[:0])
	for _, frame := range batch {
		*plaintext = appendDataFrame(*plaintext, frame)
	}
	if err := c.writePlaintext(plaintext, false); err != nil {
		c.abort(err)
	}
}

// flushQueues writes the frames of Enqueue until ctx ends.
func (t *Transport) flushQueues(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.flushDue:
		}
		for p := range t.iteratePeers {
			if c := p.current.Load(); c != nil && c.isFlushDue.Swap(false) {
				c.flushQueue()
			}
		}
	}
}

func appendDataFrame(plaintext, frame []byte) []byte {
	return append(appendFrameHeader(plaintext, kindData, len(frame)), frame...)
}

func (c *connection) appendDeferredFrame(plaintext []byte) []byte {
	if frame := c.deferredFrame.Swap(nil); frame != nil {
		return appendDataFrame(plaintext, *frame)
	}
	return plaintext
}

// writeFrames writes batches from the queue until the connection fails.
func (c *connection) writeFrames() error {
	var batch [][]byte
	for range c.queue.ready { // A plain receive is cheaper than a select; closing also sets the signal.
		if c.ctx.Err() != nil {
			break
		}
		c.writeMutex.Lock()
		batch = c.queue.popBatch(batch[:0])
		err := c.writeBatch(batch)
		c.writeMutex.Unlock()
		if err != nil {
			return err
		}
		clear(batch)
	}
	return nil
}

func (c *connection) writeBatch(batch [][]byte) (err error) {
	plaintext := plaintextPool.Get().(*[]byte)
	defer plaintextPool.Put(plaintext)
	*plaintext = c.appendDeferredFrame((*plaintext)[:0])
	if c.isKeyCheckDue.Swap(false) {
		*plaintext, err = c.appendKeyProof(*plaintext)
		if err != nil {
			return err
		}
	}
	if c.isKeepaliveDue.Swap(false) {
		*plaintext = appendFrameHeader(*plaintext, kindKeepalive, 0)
	}
	for _, frame := range batch {
		*plaintext = appendFrameHeader(*plaintext, kindData, len(frame))
		for len(*plaintext)+len(frame) > writeChunkSize {
			count := max(0, writeChunkSize-len(*plaintext))
			*plaintext, frame = append(*plaintext, frame[:count]...), frame[count:]
			if err := c.writePlaintext(plaintext, true); err != nil {
				return err
			}
		}
		*plaintext = append(*plaintext, frame...)
	}
	return c.writePlaintext(plaintext, true)
}

// writePlaintext encrypts and empties plaintext, and flushes the socket. The caller holds writeMutex.
func (c *connection) writePlaintext(plaintext *[]byte, mayWait bool) error {
	if size := len(*plaintext); size > 0 {
		c.hasWritten.Store(true)
		c.peer.transport.counters.writeCount.Add(1)
		c.peer.transport.counters.sentByteCount.Add(uint64(size))
		if _, err := c.tls.Write(*plaintext); err != nil {
			return err
		}
		*plaintext = (*plaintext)[:0]
	}
	isComplete, err := c.socket.Flush(mayWait)
	if !isComplete {
		c.queue.ready.Notify()
	}
	return err
}
