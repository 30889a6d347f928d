package certificate

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// expandedKeyCapacity bounds a cache of decompressed keys, about 1.6 KiB each.
const expandedKeyCapacity = 8192

// keyCache is a cache.Cache that evicts at random. The library's LRU cache
// writes to a linked list on every hit, which costs 1 µs a signature.
type keyCache[V any] struct {
	mutex sync.RWMutex
	keys  map[curve.CompressedEdwardsY]*V
}

func (c *keyCache[V]) Get(key *curve.CompressedEdwardsY) *V {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.keys[*key]
}

func (c *keyCache[V]) Put(key *curve.CompressedEdwardsY, expanded *V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil {
		c.keys = map[curve.CompressedEdwardsY]*V{}
	}
	if len(c.keys) == expandedKeyCapacity {
		for evicted := range c.keys {
			delete(c.keys, evicted)
			break
		}
	}
	c.keys[*key] = expanded
}
