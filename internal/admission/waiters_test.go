package admission

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

var testTime = time.Unix(1e9, 0)

type testCall struct {
	Call
	isClosed bool
}

type testTicket struct {
	call       *testCall
	receivedAt time.Time
}

func (t testTicket) GetCall() *Call            { return &t.call.Call }
func (t testTicket) IsAbandoned() bool         { return t.call.isClosed }
func (t testTicket) GetReceiveTime() time.Time { return t.receivedAt }

type (
	testTable  = Table[testTicket]
	testWaiter = Waiter[testTicket]
)

func makeKey(principal string, index int) certificate.RequestKey {
	request := certificate.Request{Principal: principal + strconv.Itoa(index)}
	return request.Key()
}

func addSubmission(table *testTable, call *testCall, principal string, index int) bool {
	return table.Add(makeKey(principal, index), testWaiter{Ticket: testTicket{call, testTime}})
}

// commitKey returns the number of answers to each call.
func commitKey(table *testTable, key certificate.RequestKey, now time.Time) map[*testCall]int {
	answerCounts := map[*testCall]int{}
	table.Resolve([]state.Ordered{{Key: key}}, now, func(w testWaiter, _ uint64) { answerCounts[w.Ticket.call]++ })
	return answerCounts
}

const floodKeyCount = 2600

// fillTable adds copies of floodKeyCount requests through one call, up to every shared limit.
func fillTable(t *testing.T) (*testTable, *testCall) {
	t.Helper()
	table, flood := NewTable[testTicket](), new(testCall)
	for index := range floodKeyCount {
		for range maxKeyWaiterCount + 1 {
			addSubmission(table, flood, "flood", index)
		}
	}
	if table.copyCount != maxCopyCount || len(table.byKey) != floodKeyCount {
		t.Fatalf("the table has %d copies of %d keys, expected %d of %d", table.copyCount, len(table.byKey), maxCopyCount, floodKeyCount)
	}
	return table, flood
}

func TestCopiesOfOneCallDoNotExcludeOtherCalls(t *testing.T) {
	table, _ := fillTable(t)
	gateway := new(testCall)
	for index := range 100 {
		if !addSubmission(table, gateway, "honest", index) {
			t.Fatalf("new request %d was refused", index)
		}
	}
	// The flood has copied these requests before their own client's hedge arrives.
	for index := range reservedCopyCount + 1 {
		if isAdded := addSubmission(table, gateway, "flood", index); isAdded != (index < reservedCopyCount) {
			t.Fatalf("add of copy %d returned %t, with %d reserved", index, isAdded, reservedCopyCount)
		}
	}
	key, watcher := makeKey("flood", 0), testWaiter{Ticket: testTicket{call: new(testCall)}, IsWatcher: true}
	if !table.Add(key, watcher) {
		t.Error("a watcher was refused")
	}
	if table.Add(key, watcher) {
		t.Error("a call used its reserve twice for one key")
	}
	answerCounts := commitKey(table, key, testTime)
	if answerCounts[gateway] != 1 || answerCounts[watcher.Ticket.call] != 1 || !addSubmission(table, gateway, "flood", reservedCopyCount) {
		t.Error("the commit did not answer both calls and free the reserve")
	}
}

func TestClosedCallKeepsOneWaiterForEachKey(t *testing.T) {
	table, flood := fillTable(t)
	flood.isClosed = true
	reconnected := new(testCall)
	for index := range floodKeyCount / 2 {
		if !addSubmission(table, reconnected, "flood", index) {
			t.Fatalf("retry %d was refused after its first call had ended", index)
		}
	}
	reconnected.isClosed = true
	table.Expire(testTime)
	for index := range floodKeyCount {
		if key := makeKey("flood", index); len(table.byKey[key]) != 1 || !table.HasSubmission(key) || table.copyCount != 0 {
			t.Fatalf("key %d has %d waiters and the table %d copies, expected 1 and 0", index, len(table.byKey[key]), table.copyCount)
		}
	}
	table.Expire(testTime.Add(2 * WaitTimeout))
	if len(table.byKey) != 0 {
		t.Errorf("%d keys remain after WaitTimeout, expected 0", len(table.byKey))
	}
}

func TestExpiredWaitersAreReturnedOldestFirst(t *testing.T) {
	const count = 100
	table := NewTable[testTicket]()
	for i := range count {
		table.Add(makeKey("a", i), testWaiter{Ticket: testTicket{call: new(testCall), receivedAt: testTime.Add(time.Duration(i))}})
	}
	expired := table.Expire(testTime.Add(2 * WaitTimeout))
	if len(expired) != count || !slices.IsSortedFunc(expired, func(a, b testTicket) int { return a.receivedAt.Compare(b.receivedAt) }) {
		t.Errorf("Expire returned %v, expected %d tickets in the order of their receipt", expired, count)
	}
}
