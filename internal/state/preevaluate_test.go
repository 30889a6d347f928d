package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const preevaluatedPolicy = `
@validity("1m") @freeze("start") permit (principal, action == Action::"freeze", resource);
permit (principal, action == Action::"open", resource) unless { resource.frozen };`

// The harness also executes each block without any cached result, and compares the entries.
func TestPreevaluatedResultIsUsedOnlyWhileItHolds(t *testing.T) {
	freeze := func(h *harness) { h.submit("ann", newAction("freeze", "gate"), permitted) }
	wait := func(h *harness) { h.commit(61 * time.Second) }
	for name, test := range map[string]struct {
		before, after func(*harness)
		isCached      bool
		expected      certificate.Reason
	}{
		"no change":  {after: wait, isCached: true, expected: permitted},
		"new freeze": {after: freeze, isCached: true, expected: certificate.ReasonNoPermit},
		"old freeze": {before: freeze, after: wait, expected: permitted},
		"new policy": {after: func(h *harness) { h.applyChanges(setPolicy("")) }, isCached: true, expected: certificate.ReasonNoPermit},
		"time": {before: func(h *harness) {
			deadline := h.now().Add(time.Minute).Time().UTC().Format("2006-01-02T15:04:05Z")
			h.applyChanges(setPolicy(`permit (principal, action, resource) when { {r: Request::"current"}.r["time"] < datetime("` + deadline + `") };`))
		}, after: wait, expected: certificate.ReasonNoPermit},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, setPolicy(preevaluatedPolicy))
			if test.before != nil {
				test.before(h)
			}
			input := h.sign("ann", newAction("open", "gate/1"))
			h.leader.Verify(&Verification{Groups: [][]*Input{{input}}})
			if isCached := h.leader.Directory().findPreevaluated(input) != nil; isCached != test.isCached {
				t.Errorf("isCached = %t, expected %t", isCached, test.isCached)
			}
			test.after(h)
			h.submitInput(input, test.expected)
		})
	}
}
