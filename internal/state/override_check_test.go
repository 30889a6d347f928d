package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newResourceChange(name, attributes string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangePutResource, Name: name, Attributes: require.Value(certificate.ParseContextJSON([]byte(attributes)))}
}

func newOverrideWaiver(attribute string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeOverrideInherited, Attribute: attribute}
}

func TestChangeThatHidesAnAttributeNeedsItsWaiver(t *testing.T) {
	t.Parallel()
	registered := []certificate.Change{
		newResourceChange("breaker", `{"critical": true}`), newResourceChange("breaker/yard", `{}`), newResourceChange("breaker/yard/1", `{}`),
		newResourceChange("pump/a/1", `{}`),
	}
	for name, change := range map[string]certificate.Change{
		"removed":        newResourceChange("breaker/clinic/1", `{"serial": "x"}`),
		"replaced":       newResourceChange("breaker/clinic/1", `{"critical": false}`),
		"new ancestor":   newResourceChange("pump", `{"critical": true}`),
		"ancestor's new": newResourceChange("breaker/yard", `{"critical": true}`),
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, registered...)
			if name == "ancestor's new" { // breaker/yard/1 lacks the value of breaker already
				h.applyChanges(newResourceChange("breaker", `{}`))
			}
			h.submit("admin-0", newGovernanceRequest(change), certificate.ReasonInvalidChange)
			h.submit("admin-0", newGovernanceRequest(change, newOverrideWaiver("serial"), certificate.Change{Kind: certificate.ChangeIgnoreProblems}), certificate.ReasonInvalidChange)
			h.applyChanges(change, newOverrideWaiver("critical"))
			newHarnessWithRules(t, certificate.Rules5, append(registered[1:4:4], newResourceChange("breaker", `{"critical": true}`))...).applyChanges(change)
		})
	}
	h := newHarness(t, registered...)
	h.applyChanges(newResourceChange("breaker/clinic/1", `{"critical": true, "serial": "x"}`), newResourceChange("breaker/yard/1", `{"serial": "y"}`))
	h.applyChanges(newResourceChange("pump", `{"zone": 1}`), newResourceChange("pump/a/1", `{"zone": 1}`))
}

func TestProposalIsDeniedIfAnAncestorGainsAnAttributeDuringItsReview(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	proposal := h.submit("admin-0", newGovernanceRequest(newResourceChange("breaker/clinic/1", `{"serial": "x"}`)), certificate.ReasonReviewRequired)
	h.applyChanges(newResourceChange("breaker/clinic", `{"critical": true}`))
	h.review("admin-1", proposal, true, certificate.ReasonInvalidChange)
}

// newLateOverride returns a directory and a change set whose only override comes after harmlessCount other resources.
func newLateOverride(t testing.TB, harmlessCount int) (*Directory, certificate.ChangeSet) {
	var changes certificate.ChangeSet
	for i := range harmlessCount {
		changes = append(changes, newResourceChange(fmt.Sprintf("breaker/clinic/%d", i), `{"critical": true}`))
	}
	return newHarness(t, newResourceChange("breaker/clinic", `{"critical": true}`)).leader.Directory(), append(changes, newResourceChange("breaker/clinic/last", `{}`))
}

func TestOverrideBeyondTheLimitOfTheRuleIsLeftToAdmission(t *testing.T) {
	t.Parallel()
	for harmlessCount, isDenied := range map[int]bool{500: true, 700: false} {
		directory, changes := newLateOverride(t, harmlessCount)
		request := newGovernanceRequest(changes...)
		request.Principal, request.KeyID = "admin-0", deriveKeys("admin-0")[0].ID()
		_, err := directory.tryChangeSet(request.Payload, directory.logSize)
		require.Equal(t, fmt.Sprint("a denial after ", harmlessCount, " resources"), errors.Is(err, ErrDisablesRestriction), isDenied)
		proposed, _ := directory.FindProposedChanges(&request)
		require.Equal(t, fmt.Sprint("a refusal after ", harmlessCount, " resources"), errors.Is(proposed.Check(), ErrDisablesRestriction), !isDenied)
	}
}

// BenchmarkCheckOverrides must stay below maxOverrideCheckWork.
func BenchmarkCheckOverrides(b *testing.B) {
	for _, attributeCount := range []int{0, 1, 20, 150} {
		values := map[string]any{}
		var changes certificate.ChangeSet
		for i := range attributeCount {
			values[fmt.Sprint("a", i)] = []any{"x", i}
			changes = append(changes, newOverrideWaiver(fmt.Sprint("a", i)))
		}
		var registered []certificate.Change
		for i := range 20000 {
			registered = append(registered, newResourceChange(fmt.Sprintf("breaker/clinic/%d", i), `{}`))
		}
		changes = append(changes, certificate.Change{Kind: certificate.ChangePutResource, Name: "breaker", Attributes: require.Value(certificate.NewContext(values))})
		directory := newHarness(b, registered...).leader.Directory()
		next := require.Value(directory.tryChanges(changes)).registry
		b.Run(fmt.Sprint(attributeCount, " attributes"), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, checkOverrides(directory.registry, next, changes))
			}
		})
	}
}
