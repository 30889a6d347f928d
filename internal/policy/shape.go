package policy

import "time"

// Upper bounds of the time that cedar-go's steps take on one core. They decide
// which blocks are valid, so a change to one needs a new rules version.
// BenchmarkCost in internal/state compares them with measured times.
const (
	byteWork  = 2 * time.Nanosecond   // hashing, copying or scanning one byte
	probeWork = 30 * time.Nanosecond  // one probe of a set, with its comparison
	nodeWork  = 60 * time.Nanosecond  // one node of an expression
	itemWork  = 200 * time.Nanosecond // decoding one value and storing it in a set
	fieldWork = 900 * time.Nanosecond // storing one field in a record, which sorts and hashes it

	// These saturate the arithmetic, far above every limit.
	maxShapeCount = 1 << 24
	maxStepWork   = time.Minute
)

// shape bounds the size of a value.
type shape struct {
	// itemCount counts the values at all levels, a set or a record as containerItemCount.
	itemCount int64
	setCount  int64
	byteCount int64 // of strings and field names
}

// containerItemCount reflects that comparing two sets or records starts a map iteration.
const containerItemCount = 2

func newScalarShape(byteCount int) shape { return shape{itemCount: 1, byteCount: int64(byteCount)} }

func (s shape) add(other shape) shape {
	return shape{
		min(s.itemCount+other.itemCount, maxShapeCount), min(s.setCount+other.setCount, maxShapeCount), min(s.byteCount+other.byteCount, maxShapeCount),
	}
}

func (s shape) widen(other shape) shape {
	return shape{max(s.itemCount, other.itemCount), max(s.setCount, other.setCount), max(s.byteCount, other.byteCount)}
}

// estimateComparison bounds ==, contains, containsAll and containsAny. A set of
// cedar-go probes linearly under a hash that a requester can make collide, so
// every item of a can meet every item of b, and is hashed again for each set.
func estimateComparison(a, b shape) time.Duration {
	const bytesPerStep = 16 // of a comparison of two strings
	hashedCount := a.byteCount*b.setCount + b.byteCount*a.setCount
	comparedCount := min(a.byteCount*b.itemCount, b.byteCount*a.itemCount) / bytesPerStep
	return min(time.Duration(a.itemCount*b.itemCount)*probeWork+time.Duration(hashedCount+comparedCount)*byteWork, maxStepWork)
}

// estimate bounds a value and the work of computing it.
type estimate struct {
	shape
	work time.Duration
	// collisionWork is the additional work if the items of each new set collide.
	collisionWork time.Duration
}

var (
	emptySet    = estimate{shape: shape{itemCount: containerItemCount, setCount: 1}, work: 2 * itemWork}
	emptyRecord = estimate{shape: shape{itemCount: containerItemCount}, work: fieldWork}
)

func (e *estimate) addWork(other estimate) {
	e.work, e.collisionWork = e.work+other.work, e.collisionWork+other.collisionWork
}

// addItem extends the estimate of a set, which starts as emptySet.
func (e *estimate) addItem(item estimate) {
	earlierItems := shape{e.itemCount - emptySet.itemCount, e.setCount - emptySet.setCount, e.byteCount}
	e.addWork(item)
	e.addWork(estimate{work: itemWork + 2*time.Duration(item.byteCount)*byteWork, collisionWork: estimateComparison(earlierItems, item.shape)})
	e.shape = e.add(item.shape)
}

// addField extends the estimate of a record, which starts as emptyRecord.
func (e *estimate) addField(name string, value estimate) {
	value.byteCount += int64(len(name))
	e.addWork(value)
	e.work += fieldWork + time.Duration(value.byteCount)*byteWork
	e.shape = e.add(value.shape)
}

// measureValue bounds the result and the work of convertValue.
func measureValue(value any) (measured estimate) {
	switch value := value.(type) {
	case string:
		measured.shape = newScalarShape(len(value))
	case []any:
		measured = emptySet
		for _, item := range value {
			measured.addItem(measureValue(item))
		}
	case map[string]any:
		measured = emptyRecord
		for name, field := range value {
			measured.addField(name, measureValue(field))
		}
	default:
		measured.shape = newScalarShape(0)
	}
	return measured
}
