package state

import "github.com/bulwark-council/bulwark/certificate"

const (
	bucketShift = 20   // a bucket spans 2^20 µs, about a second, of ID times
	bucketCount = 1024 // the ring spans more than twice certificate.RequestWindow
)

// window maps the committed request IDs that have not expired to their indexes.
// It groups them by the time in the ID, so expiry drops whole buckets, and no
// item holds a pointer for the garbage collector to trace.
type window struct {
	buckets [bucketCount]bucket
	// firstNumber is the number of the oldest bucket that has not expired.
	firstNumber int64
}

type bucket struct {
	baseIndex uint64
	// offsets are relative to baseIndex. A bucket takes items for ten minutes, in
	// which a log grows by far fewer than 2^32 entries.
	offsets map[certificate.RequestKey]uint32
}

func getBucketNumber(idTime certificate.Timestamp) int64 { return int64(idTime) >> bucketShift }

// findIndex answers for an uncommitted block as the window will once the block is committed: it
// compares the key and the bucket. Otherwise colliding keys would make a child's validity depend on the committed height.
func (l *Layer) findIndex(key certificate.RequestKey, idTime certificate.Timestamp) (uint64, bool) {
	offset, ok := l.requestOffsets[key]
	if !ok || getBucketNumber(l.requests[offset].idTime) != getBucketNumber(idTime) {
		return 0, false
	}
	return l.requests[offset].index, true
}

// findBucket returns nil if idTime is outside the ring.
func (w *window) findBucket(idTime certificate.Timestamp) *bucket {
	number := getBucketNumber(idTime)
	if number < w.firstNumber || number >= w.firstNumber+bucketCount {
		return nil
	}
	return &w.buckets[number%bucketCount]
}

func (w *window) findIndex(key certificate.RequestKey, idTime certificate.Timestamp) (uint64, bool) {
	b := w.findBucket(idTime)
	if b == nil {
		return 0, false
	}
	offset, ok := b.offsets[key]
	return b.baseIndex + uint64(offset), ok
}

// add reports false if key was already present. Indexes must increase, and
// expire must have been called with a time not before the entry's.
func (w *window) add(key certificate.RequestKey, idTime certificate.Timestamp, index uint64) bool {
	b := w.findBucket(idTime)
	if b == nil {
		return true // already expired
	}
	if b.offsets == nil {
		previous := &w.buckets[(getBucketNumber(idTime)+bucketCount-1)%bucketCount] // it is nearly complete, so the new map seldom grows
		*b = bucket{baseIndex: index, offsets: make(map[certificate.RequestKey]uint32, len(previous.offsets))}
	}
	count := len(b.offsets)
	b.offsets[key] = uint32(index - b.baseIndex)
	return len(b.offsets) > count
}

// expire drops the buckets whose IDs cannot be ordered at now or later.
func (w *window) expire(now certificate.Timestamp) {
	firstNumber := getBucketNumber(now.Add(-certificate.RequestWindow))
	for number := w.firstNumber; number < min(firstNumber, w.firstNumber+bucketCount); number++ {
		w.buckets[number%bucketCount] = bucket{}
	}
	w.firstNumber = max(w.firstNumber, firstNumber)
}

// markShift rounds the expiry times of window marks up to about 17 s.
const markShift = 24

// windowMark says that no request before index has an ID that expires at or
// after the expiry of the previous mark. The first mark that has not expired is
// where a restored member starts to refill its window.
type windowMark struct {
	expiry certificate.Timestamp
	index  uint64
}

// markRequest records that the next entry orders an ID with the time idTime.
func (d *Directory) markRequest(idTime certificate.Timestamp) {
	expiry := (idTime.Add(certificate.RequestWindow)>>markShift + 1) << markShift
	if count := len(d.marks); count == 0 || expiry > d.marks[count-1].expiry {
		d.marks = append(d.marks[:count:count], windowMark{expiry, d.logSize})
	}
}

func (d *Directory) expireMarks() {
	for len(d.marks) > 0 && d.marks[0].expiry <= d.time {
		d.marks = d.marks[1:]
	}
}

// getWindowStart returns an index before which every request ID has expired.
func (d *Directory) getWindowStart() uint64 {
	if len(d.marks) == 0 {
		return d.logSize
	}
	return d.marks[0].index
}
