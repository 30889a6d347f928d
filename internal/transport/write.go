package transport

import "sync"

const (
	// maxDirectSize is the largest frame that the sender's goroutine encrypts and
	// writes itself. Larger ones are worth the wake-up of the writers, which run in parallel.
	maxDirectSize = 32 << 10
	// writeChunkSize bounds the plaintext of one write.
	writeChunkSize = 256 << 10
)

// plaintextPool shares buffers between connections, since few write at a time.
var plaintextPool = sync.Pool{New: func() any { return new([]byte) }}

// tryWriteFrame writes frame on the caller's goroutine and without waiting, unless it is large or
// something precedes it. The writer goroutine takes over any part for which the socket has no room.
func (c *connection) tryWriteFrame(frame []byte) bool {
	if len(frame) > maxDirectSize || !c.writeMutex.TryLock() {
		return false
	}
	defer c.writeMutex.Unlock()
	if !c.queue.isEmpty() || c.socket.HasOutput() {
		return false
	}
	plaintext := plaintextPool.Get().(*[]byte)
	defer plaintextPool.Put(plaintext)
	*plaintext = appendDataFrame(c.appendDeferredFrame((*plaintext)[:0]), frame)
	if err := c.writePlaintext(plaintext, false); err != nil {
		c.abort(err)
	}
	return true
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
