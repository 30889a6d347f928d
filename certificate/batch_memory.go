package certificate

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// batchMemory is the working memory of one VerifyAll, which later calls reuse.
type batchMemory struct {
	keyTerms                      []*curve.ExpandedEdwardsPoint
	termIndexes                   map[PublicKey]int
	keyCoefficients, coefficients pointerList[scalar.Scalar]
	commitments                   pointerList[curve.EdwardsPoint]
	random                        []byte
}

// pointerList has a pointer to each of its values, which is the form that the library takes.
type pointerList[T any] struct {
	values   []T
	pointers []*T
}

// reset gives l count zero values.
func (l *pointerList[T]) reset(count int) {
	if count > cap(l.values) {
		l.values, l.pointers = make([]T, 2*count), make([]*T, 2*count)
		for i := range l.values {
			l.pointers[i] = &l.values[i]
		}
	}
	l.values, l.pointers = l.values[:count], l.pointers[:count]
	clear(l.values)
}

var batchMemoryPool = sync.Pool{New: func() any { return &batchMemory{termIndexes: map[PublicKey]int{}} }}

// acquireBatchMemory returns memory for checkCount signatures, with zero coefficients and no term index.
func acquireBatchMemory(checkCount int) *batchMemory {
	memory, _ := batchMemoryPool.Get().(*batchMemory)
	if 1+checkCount > cap(memory.keyTerms) {
		memory.keyTerms, memory.random = make([]*curve.ExpandedEdwardsPoint, 1+2*checkCount), make([]byte, coefficientSize*2*checkCount)
	}
	memory.random = memory.random[:coefficientSize*checkCount]
	memory.keyCoefficients.reset(1 + checkCount)
	memory.coefficients.reset(checkCount)
	memory.commitments.reset(checkCount)
	clear(memory.termIndexes)
	return memory
}

func (m *batchMemory) release() { batchMemoryPool.Put(m) }
