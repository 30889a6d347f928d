package state

import (
	"encoding/binary"
	"iter"
	"sort"
	"strings"

	"github.com/tidwall/btree"

	"github.com/bulwark-council/bulwark/certificate"
)

// getPruneLimit bounds the expired rows that a block removes from one table.
// No input pays for this work, so rules 2 spread a burst over several blocks.
func getPruneLimit(rules certificate.RulesVersion) int {
	if rules == certificate.Rules1 {
		return 8 * certificate.MaxBlockEntryCount
	}
	return MaxBlockCost / 2 // a use costs at least 2, and the other tables have a smaller capacity
}

// table is a sorted, copy-on-write map whose rows expire. The zero table is
// empty. A copy of a table must call share before it is modified.
type table[V any] struct {
	trees *trees[V]
	// isOwned is true if no other table points to trees.
	isOwned bool
	// minExpiry is at most the earliest expiry of a row, so that most blocks need not search for it.
	minExpiry certificate.Timestamp
}

type trees[V any] struct {
	byKey    btree.Map[string, row[V]]
	byExpiry btree.Map[string, struct{}] // keyed by the big-endian expiry and the row's key

	// owners maps the key of each reserved row to its principal, and
	// reservedCounts each of those principals to their number of rows.
	owners         btree.Map[string, string]
	reservedCounts btree.Map[string, int]
	// writeCount counts the calls of put and remove in this process. It is no part of the state.
	writeCount int
}

type row[V any] struct {
	value  V
	expiry certificate.Timestamp
}

const (
	expirySize = 8
	// tableDegree keeps the nodes small, because each block copies the path to every row that it writes.
	tableDegree = 8
)

func makeExpiryKey(expiry certificate.Timestamp, key string) string {
	return string(binary.BigEndian.AppendUint64(make([]byte, 0, expirySize), uint64(expiry))) + key
}

func parseExpiry(expiryKey string) certificate.Timestamp {
	return certificate.Timestamp(binary.BigEndian.Uint64([]byte(expiryKey[:expirySize])))
}

func (t *table[V]) share() { t.isOwned = false }

func (t *table[V]) ensureOwned() *trees[V] {
	if !t.isOwned {
		// Map.Copy writes to its receiver, so it must not run on the shared value.
		owned := new(trees[V])
		if t.trees != nil {
			*owned = *t.trees
		} else {
			owned.byKey, owned.byExpiry = *btree.NewMap[string, row[V]](tableDegree), *btree.NewMap[string, struct{}](tableDegree)
		}
		owned.byKey, owned.byExpiry = *owned.byKey.Copy(), *owned.byExpiry.Copy()
		owned.owners, owned.reservedCounts = *owned.owners.Copy(), *owned.reservedCounts.Copy()
		t.trees, t.isOwned = owned, true
	}
	return t.trees
}

func (t *table[V]) countRows() int {
	if t.trees == nil {
		return 0
	}
	return t.trees.byKey.Len()
}

func (t *table[V]) countWrites() int {
	if t.trees == nil {
		return 0
	}
	return t.trees.writeCount
}

// get returns the row of key unless it has expired at now.
func (t *table[V]) get(key string, now certificate.Timestamp) (row[V], bool) {
	if t.trees != nil {
		if found, ok := t.trees.byKey.Get(key); ok && now < found.expiry {
			return found, true
		}
	}
	return row[V]{}, false
}

func (t *table[V]) put(key string, value V, expiry certificate.Timestamp) {
	if t.countRows() == 0 || expiry < t.minExpiry {
		t.minExpiry = expiry
	}
	trees, expiryKey := t.ensureOwned(), makeExpiryKey(expiry, key)
	trees.writeCount++
	if previous, ok := trees.byKey.Set(expiryKey[expirySize:], row[V]{value, expiry}); ok {
		trees.byExpiry.Delete(makeExpiryKey(previous.expiry, key))
	}
	trees.byExpiry.Set(expiryKey, struct{}{})
}

func (t *table[V]) remove(key string) {
	trees := t.ensureOwned()
	trees.writeCount++
	if previous, ok := trees.byKey.Delete(key); ok {
		trees.releaseRow(key)
		trees.byExpiry.Delete(makeExpiryKey(previous.expiry, key))
	}
	if expiryKey, _, ok := trees.byExpiry.Min(); ok {
		t.minExpiry = parseExpiry(expiryKey)
	}
}

// comparedKeyCount is the number of keys after which scan counts the rest of its range. Reading
// a key is a cache miss of several times scanWork, and counting takes about as many as this.
const comparedKeyCount = 32

// scan iterates in key order over the rows whose key has prefix, expired or not.
func (t *table[V]) scan(prefix string) iter.Seq2[string, row[V]] {
	return func(yield func(string, row[V]) bool) {
		if t.trees == nil {
			return
		}
		visitedCount, matchCount := 0, 0
		t.trees.byKey.Ascend(prefix, func(key string, found row[V]) bool {
			if visitedCount++; visitedCount == comparedKeyCount {
				matchCount = t.countPrefix(prefix)
			}
			return (visitedCount <= matchCount || strings.HasPrefix(key, prefix)) && yield(key, found)
		})
	}
}

// countPrefix returns the number of rows that scan(prefix) visits, in logarithmic time.
func (t *table[V]) countPrefix(prefix string) int {
	for range t.scan(prefix) {
		findIndex := func(isAfter func(key string) bool) int {
			return sort.Search(t.countRows(), func(index int) bool {
				key, _, _ := t.trees.byKey.GetAt(index)
				return key >= prefix && isAfter(key)
			})
		}
		return findIndex(func(key string) bool { return !strings.HasPrefix(key, prefix) }) - findIndex(func(string) bool { return true })
	}
	return 0
}

// findExpired returns the row that expired first, if one has expired at now.
func (t *table[V]) findExpired(now certificate.Timestamp) (key string, value V, ok bool) {
	if now < t.minExpiry || t.countRows() == 0 {
		return key, value, false
	}
	expiryKey, _, _ := t.trees.byExpiry.Min()
	if parseExpiry(expiryKey) > now {
		return key, value, false
	}
	found, _ := t.trees.byKey.Get(expiryKey[expirySize:])
	return expiryKey[expirySize:], found.value, true
}

func (t *table[V]) prune(now certificate.Timestamp, maxCount int) {
	for range maxCount {
		key, _, ok := t.findExpired(now)
		if !ok {
			return
		}
		t.remove(key)
	}
}
