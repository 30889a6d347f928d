package state

import (
	"fmt"
	"strings"
	"testing"
)

func TestPolicyCostProblemPredictsTheDenialOfRequests(t *testing.T) {
	const (
		conditional = `permit (principal, action == Action::"pump.start", resource) when { principal.name == "eng-%d" && resource.path like "pump/*/1*" };`
		scoped      = `permit (principal == Principal::"eng-%d", action == Action::"pump.start", resource) when { resource.path like "pump/*/1*" };`
	)
	for _, test := range []struct {
		format      string
		permitCount int
		isTooCostly bool
	}{{conditional, 200, false}, {conditional, 2200, true}, {scoped, 2200, false}} {
		h := newHarness(t, setPolicy(strings.Join(listNumbered(test.permitCount, func(i int) string { return fmt.Sprintf(test.format, i) }), "\n")))
		isTooCostly := h.isTooCostly(h.sign("ann", newAction("pump.start", "pump/east/0001")))
		if problems := FindPolicyCostProblems(h.leader.Directory().Policy()); isTooCostly != test.isTooCostly || len(problems) > 0 != test.isTooCostly {
			t.Errorf("with %d permits, the request is too costly: %t, and the problems are %q, expected both: %t", test.permitCount, isTooCostly, problems, test.isTooCostly)
		}
	}
}
