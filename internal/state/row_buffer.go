package state

import "sync/atomic"

// rowBufferLength is the capacity of a rowBuffer. Snapshots depend on it.
const rowBufferLength = 256

// rowBuffer is an append-only list whose copies are independent, and safe for concurrent use with each other.
// The first copy that appends keeps the storage, so a chain of blocks copies no row. The zero value is empty.
type rowBuffer[R any] struct {
	storage *rowStorage[R]
	length  int
}

type rowStorage[R any] struct {
	// claimedCount is the length of the longest rowBuffer on this storage.
	claimedCount atomic.Int64
	rows         [rowBufferLength]R
}

// listRows returns a slice that the caller must not modify.
func (b *rowBuffer[R]) listRows() []R {
	if b.storage == nil {
		return nil
	}
	return b.storage.rows[:b.length:b.length]
}

// add returns the rows if row fills the buffer, which is then empty again.
func (b *rowBuffer[R]) add(row R) (full []R) {
	if b.storage == nil || !b.storage.claimedCount.CompareAndSwap(int64(b.length), int64(b.length)+1) {
		storage := new(rowStorage[R])
		storage.claimedCount.Store(int64(copy(storage.rows[:], b.listRows())) + 1)
		b.storage = storage
	}
	b.storage.rows[b.length] = row
	b.length++
	if b.length == rowBufferLength {
		full, *b = b.listRows(), rowBuffer[R]{}
	}
	return full
}
