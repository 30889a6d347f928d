package state

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// advanceToRefusalTime requires input to fail CheckKeys with expected, and commits the first block after which that is final.
func (h *harness) advanceToRefusalTime(input *Input, expected error) {
	h.t.Helper()
	h.commit(h.leader.Directory().GetRefusalTime(input.Request()).Sub(h.now()))
	if err := h.leader.Directory().CheckKeys(input); !errors.Is(err, expected) {
		h.t.Fatalf("CheckKeys returned %v, expected %v", err, expected)
	}
}

func TestActivationMakesNoRefusedRequestValid(t *testing.T) {
	for name, test := range map[string]struct {
		prepare    []certificate.Change
		activation certificate.Change
		refusal    error
	}{
		"added":   {nil, changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"), ErrUnknownPrincipal},
		"resumed": {[]certificate.Change{changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"), changeKeys(certificate.ChangeSuspend, "bob", "bob-2")}, changeKeys(certificate.ChangeResume, "bob", "bob-2"), ErrInactiveKey},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, test.prepare...)
			proposal := h.submit("admin-0", newGovernanceRequest(test.activation), reviewRequired)
			refused, otherKey := h.signWith(deriveSigner("bob-2"), "bob", openGate), h.sign("bob", openGate)
			later := openGate
			later.ID = h.newID(time.Millisecond)
			h.advanceToRefusalTime(refused, test.refusal)
			// The activation and the kept request are in the very next block.
			results := h.commit(time.Microsecond, h.sign("admin-1", newReview(proposal, true)), refused)
			require.Equal(t, "the number of entries", len(results), 2)

			h.restoreCurrent()
			h.requireRefusal(refused, ErrIDBeforeActivation)
			require.Equal(t, "IsNewRequest", h.leader.IsNewRequest(refused, h.now()), false)
			h.submitInput(h.signWith(deriveSigner("bob-2"), "bob", later), permitted)
			h.submitInput(otherKey, permitted)
			h.commit(refused.Request().ID.Time().Add(certificate.RequestWindow - blockInterval).Sub(h.now()))
			h.requireRefusal(refused, ErrIDBeforeActivation)
		})
	}
}

func TestOnlyTheActivationOfItsKeyEndsAnEarlierID(t *testing.T) {
	h := newHarness(t)
	logged, waiting := h.sign("ann", openGate), h.sign("bob", openGate)
	approval := h.submitInput(logged, permitted)
	h.commit(time.Minute)
	h.suspend("ann", "ann")
	h.suspend("bob") // his requests are denied meanwhile, and not refused
	h.applyChanges(changeKeys(certificate.ChangeResume, "ann", "ann"), changeKeys(certificate.ChangeResume, "bob"), changeKeys(certificate.ChangeAddKeys, "bob", "bob", "bob-2"))
	h.submitInput(waiting, permitted)
	_, err := h.leader.Check(logged, h.now())
	if ordered, ok := errors.AsType[*OrderedError](err); !ok || ordered.Index != approval.index {
		t.Errorf("the retry of a logged request returned %v, expected its index %d", err, approval.index)
	}
}

func TestKeyIsValidForEarlierIDsUnderRules4(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4)
	input := h.signWith(deriveSigner("bob-2"), "bob", openGate)
	h.commit(time.Minute)
	h.applyChanges(changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"))
	h.submitInput(input, permitted)
}

func TestMembershipChangeMakesNoRefusedEvidenceValid(t *testing.T) {
	h := newHarness(t)
	// The future members' keys are derived, so another council of the same genesis can sign with them first.
	future := newHarness(t)
	future.applyChanges(future.newMembershipChange())
	evidence := certificate.Request{Kind: certificate.RequestEvidence, Payload: future.newEvidence(0, 1).Encode()}
	refused := h.sign("ann", evidence)
	h.advanceToRefusalTime(refused, ErrUnknownMemberKey)
	h.applyChanges(h.newMembershipChange())
	h.requireRefusal(refused, ErrIDBeforeActivation)
	h.submit("ann", evidence, permitted)
}

func TestCostlyRequestIsDeniedAndStaysSo(t *testing.T) {
	fleetPolicy := setPolicy(strings.Repeat(`permit (principal, action, resource) when { resource.path != principal.name };`, 20))
	for name, test := range map[string]struct {
		policy  []certificate.Change
		request certificate.Request
		limit   int
	}{
		"action": {nil, newListAction(listIntegers(2500)), MaxActionCost},
		"fleet":  {[]certificate.Change{fleetPolicy}, newFleet("x", listUnits(certificate.MaxFleetSize)...), MaxInputCost},
	} {
		t.Run(name, func(t *testing.T) {
			old := newHarnessWithRules(t, certificate.Rules4, test.policy...)
			old.requireRefusal(old.sign("ann", test.request), ErrTooCostly)

			h := newHarness(t, test.policy...)
			input := h.sign("ann", test.request)
			explanation := require.Value(h.leader.Directory().Explain(input.Request(), h.now()))
			if explanation.Decision.Reason != certificate.ReasonPolicyError || !strings.Contains(strings.Join(explanation.Details, ""), "too costly") {
				t.Errorf("the dry run returned %+v, expected policy_error with the cost in its details", explanation)
			}
			if cost := h.leader.GetCost(input); cost > test.limit || cost < test.limit-8 {
				t.Errorf("the request costs %d units, expected about its limit of %d", cost, test.limit)
			}
			h.submitInput(input, certificate.ReasonPolicyError)
			h.applyChanges(setPolicy(`permit (principal, action, resource);`))
			require.Equal(t, "the number of entries of the repeated request", len(h.commit(blockInterval, input)), 0)
			h.submit("ann", test.request, permitted)
		})
	}
}

func BenchmarkRecordActivations(b *testing.B) {
	h := newHarness(b)
	changes := certificate.ChangeSet(listNumbered(4000, func(i int) certificate.Change { return putPrincipal(fmt.Sprint("engineer-", i*7919%4000), "engineer") }))
	directory := h.leader.Directory()
	result := require.Value(directory.tryChanges(changes))
	for b.Loop() {
		e := newExecutor(directory, h.getNextContext(blockInterval), nil)
		e.registry = result.registry
		e.recordActivations(directory.registry, result)
	}
}
