//go:build unix

package approvals

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
)

const (
	workerCount = 12
	// quotaLimit is the example policy's limit for one dam in an hour, which no run reaches the end of.
	quotaLimit = 3
	// operationsPerDam moves the workers to a new dam often, so that each fault meets a quota that is partly used.
	operationsPerDam = 16
)

// operation is a request on one object: a dam with a quota, or a gate with a lease.
type operation struct{ principal, action, object string }

type objectState struct {
	openedCount int
	leaseHolder string
}

// sequentialModel states the example policy's quota and lease rules. Its output is the reason.
var sequentialModel = porcupine.Model{
	Init: func() any { return objectState{} },
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byObject := map[string][]porcupine.Operation{}
		for _, recorded := range history {
			object := recorded.Input.(operation).object
			byObject[object] = append(byObject[object], recorded)
		}
		return slices.Collect(maps.Values(byObject))
	},
	Step: func(before, input, output any) (bool, any) {
		state, request, expected := before.(objectState), input.(operation), certificate.ReasonPermitted
		switch {
		case request.action == "spillway.open" && state.openedCount == quotaLimit:
			expected = certificate.ReasonQuotaExhausted
		case request.action == "spillway.open":
			state.openedCount++
		case state.leaseHolder != "" && state.leaseHolder != request.principal:
			expected = certificate.ReasonLeaseHeld
		case request.action == "lease.acquire":
			state.leaseHolder = request.principal
		case request.action == "lease.release":
			state.leaseHolder = ""
		}
		return output == expected, state
	},
}

// recorder runs workers and records their operations. A worker retries a request
// with one ID until it has a certificate, so no outcome in the history is unknown.
type recorder struct {
	start      time.Time
	isStopping atomic.Bool
	workers    sync.WaitGroup

	mutex   sync.Mutex
	history []porcupine.Operation
}

func (r *recorder) countOperations() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.history)
}

func (r *recorder) stop() {
	r.isStopping.Store(true)
	r.workers.Wait()
}

func (r *recorder) runWorker(t *testing.T, worker int, councilClient *client.Client, signer client.Signer) {
	for !r.isStopping.Load() {
		next := operation{signer.Principal(), "spillway.open", fmt.Sprintf("spillway/dam-%d", r.countOperations()/operationsPerDam)}
		resource := fmt.Sprintf("%s/%d", next.object, worker)
		if rand.IntN(2) == 0 {
			next.action = []string{"lease.acquire", "lease.release", "floodgate.close"}[rand.IntN(3)]
			next.object = fmt.Sprintf("floodgate/north/%d", rand.IntN(3))
			resource = next.object
		}
		callTime := time.Since(r.start)
		result, err := councilClient.Submit(counciltest.NewContext(t), signer, newAction(next.action, resource))
		if err != nil {
			t.Errorf("%+v: %v", next, err)
			return
		}
		recorded := porcupine.Operation{ClientId: worker, Input: next, Call: int64(callTime), Output: result.Entry.Decision.Reason, Return: int64(time.Since(r.start))}
		r.mutex.Lock()
		r.history = append(r.history, recorded)
		r.mutex.Unlock()
	}
}

func TestQuotasAndLeasesAreLinearizableUnderFaults(t *testing.T) {
	c := startCouncil(t)
	r := &recorder{start: time.Now()}
	defer r.stop()
	for worker := range workerCount {
		councilClient, signer := c.Connect(fmt.Sprintf("eng-%04d", worker%3))
		r.workers.Go(func() { r.runWorker(t, worker, councilClient, signer) })
	}
	waitForProgress := func(phase string) {
		target := r.countOperations() + 10*workerCount
		c.WaitUntil("requests are decided "+phase, func() bool { return r.countOperations() >= target })
	}
	for _, next := range slices.Repeat([]fault{killLeader, pauseLeader, killAll, wipeDisks}, *faultRoundCount) {
		waitForProgress("before the fault: " + next.name)
		repair := next.inject(c, c.FindLeader())
		if next.keepsQuorum {
			waitForProgress("during the fault: " + next.name)
		}
		repair()
	}
	waitForProgress("after the last fault")
	r.stop()

	reasonCounts := map[any]int{}
	for _, recorded := range r.history {
		reasonCounts[recorded.Output]++
	}
	t.Logf("%d operations: %v", len(r.history), reasonCounts)
	if result := porcupine.CheckOperationsTimeout(sequentialModel, r.history, counciltest.Timeout); result != porcupine.Ok {
		t.Fatalf("the linearizability check returned %s", result)
	}
	// The check has no value unless it notices one wrong answer.
	exhausted := slices.IndexFunc(r.history, func(recorded porcupine.Operation) bool { return recorded.Output == certificate.ReasonQuotaExhausted })
	if exhausted < 0 || reasonCounts[certificate.ReasonLeaseHeld] == 0 {
		t.Fatal("the workload never met a quota or a lease")
	}
	r.history[exhausted].Output = certificate.ReasonPermitted
	if porcupine.CheckOperations(sequentialModel, r.history) {
		t.Error("the check accepts a history with one approval beyond a quota")
	}
}
