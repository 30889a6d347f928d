package state

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	// nameCacheSize bounds the number of sets, which take one cache line each.
	nameCacheSize = 1 << 12
	nameSetSize   = 4
	// setsPerLookup is the number of sets whose allocation takes as long as one search of the tree.
	setsPerLookup = 16
)

var nameCacheSeed = maphash.MakeSeed()

// nameCache is a set-associative cache of a sortedMap whose values hold their keys. Each request
// looks up its principal and its resource several times, and a search of the tree misses the
// processor's cache at every comparison. It is safe for concurrent use, and its zero value is empty.
type nameCache[V any] struct {
	sets atomic.Pointer[[]nameSet[V]]
	// uncachedCount counts the lookups before the allocation, which a registry that only checks a change set never reaches.
	uncachedCount atomic.Int64
}

type nameSet[V any] [nameSetSize]nameSlot[V]

type nameSlot[V any] struct {
	// hash only spares a lookup the names of the other values. A concurrent write can pair it with any of them.
	hash  atomic.Uint64
	value atomic.Pointer[V]
}

// find returns values.Get(name).
func (c *nameCache[V]) find(values *sortedMap[string, *V], name string, getName func(*V) string) (*V, bool) {
	sets := c.sets.Load()
	if setCount := min(values.Len()/2+1, nameCacheSize); sets == nil || 2*len(*sets) < setCount { // a change set can grow values
		if c.uncachedCount.Add(1) < int64(setCount/setsPerLookup) {
			return values.Get(name)
		}
		sets = new(make([]nameSet[V], setCount))
		c.sets.Store(sets)
	}
	set, hash := findNameSet(*sets, name)
	for i := range set {
		if set[i].hash.Load() != hash {
			continue
		}
		if value := set[i].value.Load(); value != nil && getName(value) == name {
			return value, true
		}
	}
	value, found := values.Get(name)
	if found {
		slot := &set[hash%nameSetSize]
		for i := range set {
			if set[i].value.Load() == nil {
				slot = &set[i]
			}
		}
		slot.value.Store(value)
		slot.hash.Store(hash)
	}
	return value, found
}

func findNameSet[V any](sets []nameSet[V], name string) (set *nameSet[V], hash uint64) {
	hash = maphash.String(nameCacheSeed, name)
	return &sets[hash>>32*uint64(len(sets))>>32], hash
}

// forget must be called when the value of name is replaced or deleted.
func (c *nameCache[V]) forget(name string) {
	if sets := c.sets.Load(); sets != nil {
		set, _ := findNameSet(*sets, name)
		for i := range set {
			set[i].value.Store(nil)
		}
	}
}
