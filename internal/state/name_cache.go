package state

import (
	"hash/maphash"
	"sync/atomic"
)

// nameCacheSize is the number of slots, which take 8 bytes each.
const nameCacheSize = 1 << 13

var nameCacheSeed = maphash.MakeSeed()

// nameCache is a direct-mapped cache of a sortedMap whose values hold their keys. Each request
// looks up its principal and its resource several times, and a search of the tree misses the
// processor's cache at every comparison. It is safe for concurrent use, and its zero value is empty.
type nameCache[V any] struct {
	slots atomic.Pointer[[nameCacheSize]atomic.Pointer[V]]
}

// find returns values.Get(name).
func (c *nameCache[V]) find(values *sortedMap[string, *V], name string, getName func(*V) string) (*V, bool) {
	slots := c.slots.Load()
	if slots == nil {
		slots = new([nameCacheSize]atomic.Pointer[V])
		c.slots.Store(slots)
	}
	slot := &slots[maphash.String(nameCacheSeed, name)%nameCacheSize]
	if value := slot.Load(); value != nil && getName(value) == name {
		return value, true
	}
	value, found := values.Get(name)
	if found {
		slot.Store(value)
	}
	return value, found
}

// forget must be called when the value of name is replaced or deleted.
func (c *nameCache[V]) forget(name string) {
	if slots := c.slots.Load(); slots != nil {
		slots[maphash.String(nameCacheSeed, name)%nameCacheSize].Store(nil)
	}
}
