package state

import (
	"fmt"
	"slices"
	"testing"
	"unique"
)

// scan compares the first keys with the prefix, and counts the others.
func TestScanVisitsExactlyTheKeysWithThePrefix(t *testing.T) {
	for _, count := range []int{0, 1, comparedKeyCount - 2, comparedKeyCount - 1, comparedKeyCount, comparedKeyCount + 1, 1000} {
		for _, neighbours := range [][]string{nil, {"a", "b", "b.", "b0", "b0/0", "c"}} {
			var rows table[struct{}]
			expected := listNumbered(count, func(i int) string { return fmt.Sprintf("b/%04d", i) })
			for _, key := range slices.Concat(expected, neighbours) {
				rows.put(key, struct{}{}, 1)
			}
			var visited []string
			for key := range rows.scan("b/") {
				visited = append(visited, key)
			}
			if !slices.Equal(visited, expected) {
				t.Errorf("scan of %d rows among %q visited %q", count, neighbours, visited)
			}
		}
	}
}

func TestLeaseConflictIsTheFirstUnexpiredDescendantOfAnotherHolder(t *testing.T) {
	const now, leaseCount = 10, 1000
	d := &Directory{time: now}
	putLease := func(resource, holder string, index uint64) {
		d.leases.put(resource, lease{holder: unique.Make(holder), index: index}, now+1)
	}
	expectConflict := func(principal string, expected uint64) {
		t.Helper()
		if index, ok := d.findLeaseConflict(principal, "pump", 0); index != expected || ok != (expected != 0) {
			t.Errorf("findLeaseConflict(%q) returned %d and %t, expected the index %d", principal, index, ok, expected)
		}
	}
	for i := range uint64(leaseCount) {
		putLease(fmt.Sprintf("pump/%04d", i), "ann", 1+i)
	}
	putLease("pump0", "bob", 2000)
	d.leases.put("pump/0500", lease{holder: unique.Make("bob"), index: 2001}, now) // expired, and not yet pruned
	expectConflict("ann", 0)
	expectConflict("bob", 1)
	putLease("pump/0999", "bob", 2002)
	expectConflict("ann", 2002)
	putLease("pump/0700/motor", "cy", 2003)
	expectConflict("ann", 2003)
}
