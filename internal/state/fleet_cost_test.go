package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// costlyReviewPolicy needs one evaluation for each resource and reviewer.
const costlyReviewPolicy = `@reviewers("2 engineer, 1 manager") permit (principal, action == Action::"push", resource);
@lease("acquire") permit (principal, action == Action::"lease", resource);
@lease("release") permit (principal, action == Action::"release", resource);
forbid (principal, action == Action::"approval.review", resource) when { principal has own_device && principal.own_device == resource.path };`

// isTooCostly reports whether input would be refused or denied for its cost.
func (h *harness) isTooCostly(input *Input) bool {
	metering, err := h.leader.Directory().meterInput(input)
	return errors.Is(cmp.Or(err, metering.denialCause), ErrTooCostly)
}

// findLargestFleet returns the fleet request of ann with the most resources that is not too costly.
func (h *harness) findLargestFleet() certificate.Request {
	size := sort.Search(certificate.MaxFleetSize, func(size int) bool {
		return h.isTooCostly(h.sign("ann", newFleet("push", listUnits(size+1)...)))
	})
	if size < 100 || size == certificate.MaxFleetSize {
		h.t.Fatalf("the largest fleet has %d resources, expected a limit from its cost", size)
	}
	return newFleet("push", listUnits(size)...)
}

// requireCheckMatchesBuild returns whether Check accepts input, and requires that a leader who has just received it agrees.
func (h *harness) requireCheckMatchesBuild(input *Input) (isOrderable bool) {
	h.t.Helper()
	_, err := h.voter.Check(input, h.now())
	layer, _ := h.leader.Build(nil, h.getNextContext(blockInterval), []*Input{require.Value(ParseInput(input.Bytes()))})
	if isOrdered := len(layer.Ordered()) > 0; isOrdered != (err == nil) {
		h.t.Fatalf("Check returned %v, but Build orders the input: %t", err, isOrdered)
	}
	return err == nil
}

func TestCheckAcceptsExactlyWhatBuildOrders(t *testing.T) {
	for rules := certificate.Rules2; rules <= certificate.LatestRules; rules++ {
		t.Run(fmt.Sprint("leases under rules ", rules), func(t *testing.T) {
			h := newHarnessWithRules(t, rules, setPolicy(costlyReviewPolicy))
			input := h.sign("ann", h.findLargestFleet())
			for _, action := range []string{"release", "lease", "release"} {
				h.submit("bob", newAction(action, gate), permitted)
				if expected := action == "release" || rules >= certificate.Rules4; h.requireCheckMatchesBuild(input) != expected {
					t.Errorf("after a %s, expected the fleet to be orderable: %t", action, expected)
				}
			}
		})
		t.Run(fmt.Sprint("reviews under rules ", rules), func(t *testing.T) {
			h := newHarnessWithRules(t, rules, setPolicy(costlyReviewPolicy))
			fleet := h.sign("ann", h.findLargestFleet())
			input := h.sign("boss", certificate.Request{Kind: certificate.RequestReview, Target: fleet.Request().AsTarget(), Approve: true})
			h.requireCheckMatchesBuild(input)
			pending := h.submitInput(fleet, reviewRequired)
			for _, reviewer := range []string{"bob", "cy"} {
				h.requireCheckMatchesBuild(input)
				h.commit(blockInterval, h.sign(reviewer, newReview(pending, true)))
			}
			h.requireCheckMatchesBuild(input)
		})
		t.Run(fmt.Sprint("uploads under rules ", rules), func(t *testing.T) {
			h := newHarnessWithRules(t, rules)
			costly := setPolicy(strings.Repeat("permit (principal, action, resource) when { ["+strings.Repeat("1234567, ", 1000)+"1].contains(context.percent) };\n", 8))
			requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{costly}, ""))
			input := h.sign("admin-0", *requests[len(requests)-1])
			for _, upload := range requests[:len(requests)-1] {
				h.requireCheckMatchesBuild(input)
				h.submit("admin-0", *upload, permitted)
			}
			if h.requireCheckMatchesBuild(input) {
				t.Error("the complete proposal is orderable, expected it to be too costly")
			}
		})
	}
}

func TestLargestFleetGetsAllItsReviews(t *testing.T) {
	for approve, expected := range map[bool]certificate.Reason{true: reviewed, false: certificate.ReasonReviewerDenied} {
		h := newHarness(t, setPolicy(costlyReviewPolicy))
		pending := h.submit("ann", h.findLargestFleet(), reviewRequired)
		h.submit("bob", newAction("lease", gate), permitted)
		for _, reviewer := range []string{"bob", "cy", "dee"} {
			h.review(reviewer, pending, true, 0)
		}
		h.review("boss", pending, approve, expected)
	}
}

func TestSurplusApprovalsExcludeNoReviewer(t *testing.T) {
	engineers := listNumbered(colluderCount+2, func(i int) certificate.Change { return putPrincipal(fmt.Sprint("engineer-", i), "engineer") })
	h := newHarness(t, slices.Concat([]certificate.Change{setPolicy(`@reviewers("1 engineer, 1 manager") permit (principal, action, resource);
forbid (principal, action == Action::"approval.review", resource) when { context.items.contains(-1) };`)}, engineers)...)
	request := newAction("push", gate)
	request.Context = require.Value(certificate.NewContext(map[string]any{"items": listIntegers(400)}))
	pending := h.submit("ann", request, reviewRequired)
	for _, engineer := range engineers {
		h.review(engineer.Name, pending, true, 0)
	}
	h.review("boss", pending, true, reviewed)
}

func TestFleetConflictsWithALeaseBesideAClearedPrefix(t *testing.T) {
	h := newHarness(t, setPolicy(reservationPolicy))
	h.submit("bob", newAction("lease", "a-b/1"), permitted)
	h.submit("ann", newFleet("x", "a", "a-b", "a/1"), certificate.ReasonLeaseHeld)
	h.submit("ann", newFleet("x", "a", "a-b/2", "a/1"), permitted)
}

func TestSmallFleetCostsItsEstimateFromRules6(t *testing.T) {
	h := newSelectionHarness(t, 1)
	getCost := func(size int) int {
		return h.leader.GetCost(h.sign(getUserName(0), newFleet("push", listUnits(size)...)))
	}
	if cost := getCost(20); cost < int(fleetWork/unitWork) || cost > baseCharge {
		t.Errorf("a fleet of 20 resources costs %d units, expected %d to %d", cost, fleetWork/unitWork, baseCharge)
	}
	require.Equal(t, "the cost of 100 resources", getCost(100), 1+fleetBaseCost+100*fleetResourceCost)
}
