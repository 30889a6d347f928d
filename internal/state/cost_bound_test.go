package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Leases below the resource raise a cached action's work in steps of scanWork, past the end of one unit.
func TestCostFromABoundEqualsTheCostFromTheEstimate(t *testing.T) {
	h := newHarness(t, setPolicy(strings.Repeat(`permit (principal, action, resource) when { context.ticket like "CHG-*" };`, 4)))
	request := newAction("open", "gate")
	request.Context = require.Value(certificate.NewContext(map[string]any{"ticket": "CHG-1"}))
	cached, d := h.sign("ann", request), h.leader.Directory().fork(h.now()+1)
	principal, _ := d.FindPrincipal("ann")
	estimate := d.estimateEvaluation(d.newActionRequest(principal, &cached.request))
	if d.computeCost(cached); cached.cost.Load().work <= estimate {
		t.Fatalf("the cached work is %s, expected a bound above the estimate %s", cached.cost.Load().work, estimate)
	}
	for count := range int(unitWork / scanWork) {
		d.leases.put(fmt.Sprint("gate/", count), lease{}, h.now().Add(time.Hour))
		expected := divideUp(cached.estimateEntry()+estimate+d.estimateLeaseSearch("gate"), unitWork)
		fresh := require.Value(NewRequestInput(cached.Bytes()))
		if d.computeCost(cached) != expected || d.computeCost(fresh) != expected {
			t.Fatalf("with %d leases the costs are %d and %d, expected %d", count+1, d.computeCost(cached), d.computeCost(fresh), expected)
		}
	}
}
