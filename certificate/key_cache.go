package certificate

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// expandedKeyCapacity bounds the cache of decompressed keys, about 1.6 KiB each.
const expandedKeyCapacity = 8192

// keyCache is a cache.Cache that evicts at random. The library's LRU cache
// writes to a linked list on every hit, which costs 1 µs a signature.
type keyCache struct {
	mutex sync.RWMutex
	keys  map[curve.CompressedEdwardsY]*voi.ExpandedPublicKey
}

func (c *keyCache) Get(key *curve.CompressedEdwardsY) *voi.ExpandedPublicKey {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.keys[*key]
}

func (c *keyCache) Put(key *curve.CompressedEdwardsY, expanded *voi.ExpandedPublicKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.keys) == expandedKeyCapacity {
		for evicted := range c.keys {
			delete(c.keys, evicted)
			break
		}
	}
	c.keys[*key] = expanded
}
