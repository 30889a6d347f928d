package logserver

import "sync"

// sharedStreamCount bounds the frame streams of one member, and so their buffers, beyond the first of each auditor.
const sharedStreamCount = 128

// streamTable counts the open frame streams.
type streamTable struct {
	mutex sync.Mutex
	// counts is indexed by auditor.
	counts     map[string]int
	totalCount int
}

// tryAcquire admits an auditor that has no stream, or fewer than remain free.
func (t *streamTable) tryAcquire(auditor string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := t.counts[auditor]; count > 0 && count >= sharedStreamCount-t.totalCount {
		return false
	}
	t.counts[auditor]++
	t.totalCount++
	return true
}

func (t *streamTable) release(auditor string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.totalCount--
	t.counts[auditor]--
	if t.counts[auditor] == 0 {
		delete(t.counts, auditor)
	}
}
