package api

import (
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

func makeWaiter(box *outbox, principal string, index int) waiter {
	request := certificate.Request{Principal: principal + strconv.Itoa(index)}
	return waiter{ticket: ticket{outbox: box, key: request.Key(), receivedAt: time.Now()}}
}

const floodKeyCount = 2600

// fillTable adds copies of floodKeyCount requests through one call, up to every shared limit.
func fillTable(t *testing.T) (*waiterTable, *outbox) {
	t.Helper()
	table, flood := newWaiterTable(), newOutbox()
	for index := range floodKeyCount {
		copied := makeWaiter(flood, "flood", index)
		for range maxKeyWaiterCount + 1 {
			table.add(copied)
		}
	}
	if table.copyCount != maxCopyCount || len(table.byKey) != floodKeyCount {
		t.Fatalf("the table has %d copies of %d keys, expected %d of %d", table.copyCount, len(table.byKey), maxCopyCount, floodKeyCount)
	}
	return table, flood
}

func TestCopiesOfOneCallDoNotExcludeOtherCalls(t *testing.T) {
	table, _ := fillTable(t)
	gateway := newOutbox()
	for index := range 100 {
		if !table.add(makeWaiter(gateway, "honest", index)) {
			t.Fatalf("new request %d was refused", index)
		}
	}
	// The flood has copied these requests before their own client's hedge arrives.
	for index := range reservedCopyCount + 1 {
		if isAdded := table.add(makeWaiter(gateway, "flood", index)); isAdded != (index < reservedCopyCount) {
			t.Fatalf("add of copy %d returned %t, with %d reserved", index, isAdded, reservedCopyCount)
		}
	}
	watcher := makeWaiter(newOutbox(), "flood", 0)
	if watcher.isWatcher = true; !table.add(watcher) {
		t.Error("a watcher was refused")
	}
	if table.add(watcher) {
		t.Error("a call used its reserve twice for one key")
	}
	table.resolve([]state.Ordered{{Key: watcher.key}})
	if len(gateway.take()) != 1 || len(watcher.outbox.take()) != 1 || !table.add(makeWaiter(gateway, "flood", reservedCopyCount)) {
		t.Error("the commit did not answer both calls and free the reserve")
	}
}

func TestClosedCallKeepsOneWaiterForEachKey(t *testing.T) {
	table, flood := fillTable(t)
	flood.close()
	reconnected := newOutbox()
	for index := range floodKeyCount / 2 {
		if !table.add(makeWaiter(reconnected, "flood", index)) {
			t.Fatalf("retry %d was refused after its first call had ended", index)
		}
	}
	reconnected.close()
	table.expireWaiters(time.Now())
	for index := range floodKeyCount {
		if key := makeWaiter(nil, "flood", index).key; len(table.byKey[key]) != 1 || !table.hasSubmission(key) || table.copyCount != 0 {
			t.Fatalf("key %d has %d waiters and the table %d copies, expected 1 and 0", index, len(table.byKey[key]), table.copyCount)
		}
	}
	if table.expireWaiters(time.Now().Add(2 * waitTimeout)); len(table.byKey) != 0 {
		t.Errorf("%d keys remain after waitTimeout, expected 0", len(table.byKey))
	}
}
