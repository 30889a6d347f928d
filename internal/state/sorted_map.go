package state

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"
)

// sortedMap is a copy-on-write map. The zero value is empty.
type sortedMap[K cmp.Ordered, V any] struct{ btree.Map[K, V] }

// clone takes constant time, and is safe for concurrent use with reads. The
// original must not be modified afterwards.
func (m sortedMap[K, V]) clone() sortedMap[K, V] {
	return sortedMap[K, V]{*m.Copy()} // Copy writes to its receiver, which is why m is passed by value
}

// iterateFrom iterates in key order over the values whose key is at least start.
func (m *sortedMap[K, V]) iterateFrom(start K) iter.Seq[V] {
	return func(yield func(V) bool) { m.Ascend(start, func(_ K, value V) bool { return yield(value) }) }
}
