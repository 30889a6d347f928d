package state

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// generator draws inputs that often cite earlier entries.
type generator struct {
	*harness
	t       *rapid.T
	inputs  []*Input
	results []*result
}

func drawItem[T any](g *generator, items ...T) T { return rapid.SampledFrom(items).Draw(g.t, "item") }

// drawResult returns one of the last few entries that match, or nil.
func (g *generator) drawResult(matches func(*result) bool) *result {
	candidates := slices.DeleteFunc(slices.Clone(g.results), func(r *result) bool { return !matches(r) })
	if len(candidates) == 0 {
		return nil
	}
	return drawItem(g, candidates[max(0, len(candidates)-3):]...)
}

func (g *generator) drawAction() *Input {
	request := drawItem(g, openGate, pushFirmware, newAction("spillway.open", "spillway/upper/1"), newAction("key.rotate", "hsm/central/1"),
		newAction("lease.acquire", gate), newAction("lease.release", gate), newAction("freeze.start", "rtu"), newAction("freeze.end", "rtu"))
	request.ID = g.newID(drawItem(g, 0, 0, 4*time.Minute, -4*time.Minute))
	return g.sign(drawItem(g, "ann", "bob", "lead"), request)
}

func (g *generator) drawChangeSet() *Input {
	name := drawItem(g, "ann", "bob", "cy", "admin-2")
	return g.sign("admin-0", newGovernanceRequest(drawItem(g,
		changeKeys(certificate.ChangeSuspend, name), changeKeys(certificate.ChangeResume, name), changeKeys(certificate.ChangeRevoke, name),
		changeKeys(certificate.ChangeSuspend, name, name), changeKeys(certificate.ChangeResume, name, name), changeKeys(certificate.ChangeRevoke, name, name),
		setPolicy(examplepolicy.Text), setPolicy(strings.ReplaceAll(examplepolicy.Text, "2 engineer", "1 engineer")), g.newMembershipChange())))
}

func (g *generator) drawInput() *Input {
	isPending := func(r *result) bool { return r.Decision.Outcome == certificate.OutcomePending }
	switch drawItem(g, "review", "action", "use", "review", "proposal", "action", "retry", "cancel", "rejoin", "evidence") {
	case "review":
		if target := g.drawResult(isPending); target != nil && target.Request.Kind == certificate.RequestGovernance {
			return g.sign("admin-1", newReview(target, true))
		} else if target != nil {
			return g.sign(drawItem(g, "cy", "lead", "bob", "ann"), newReview(target, drawItem(g, true, true, true, false)))
		}
	case "cancel":
		if target := g.drawResult(isPending); target != nil {
			return g.sign(target.Request.Principal, certificate.Request{Kind: certificate.RequestCancel, Target: target.Request.AsTarget()})
		}
	case "use":
		if approval := g.drawResult((*result).IsApproval); approval != nil && drawItem(g, true, true, false) {
			return g.sign("device", g.newUse(certificate.RequestRedeem, approval))
		} else if approval != nil {
			return g.sign("boss", g.newUse(certificate.RequestRevoke, approval))
		}
	case "retry":
		if len(g.inputs) > 0 {
			return drawItem(g, g.inputs...)
		}
	case "proposal":
		return g.drawChangeSet()
	case "rejoin":
		return g.newRejoin(drawItem[certificate.MemberID](g, 0, 1), 1)
	case "evidence":
		return NewEvidenceInput(g.newEvidence(drawItem[certificate.MemberID](g, 2, 3), 1))
	}
	return g.drawAction()
}

// TestMachinesAgreeOnRandomHistories also replaces the voter by a restored
// machine at random, and builds blocks that are never committed.
func TestMachinesAgreeOnRandomHistories(t *testing.T) {
	reasonCounts := map[certificate.Reason]int{}
	rapid.Check(t, func(rt *rapid.T) {
		g := &generator{harness: newHarness(t), t: rt}
		g.harness.t = rt
		for range 40 {
			inputs := make([]*Input, rapid.IntRange(0, 5).Draw(rt, "input count"))
			for i := range inputs {
				inputs[i] = g.drawInput()
			}
			g.inputs = append(g.inputs, inputs...)
			interval := drawItem(g, blockInterval, time.Microsecond, time.Second, snapshotPeriod, blockInterval, 2*time.Minute, time.Second, 5*time.Hour)
			if interval > certificate.RequestWindow && drawItem(g, true, true, false) {
				interval = time.Minute
			}
			g.leader.Build(nil, g.getNextContext(interval), []*Input{g.drawInput(), g.drawInput()})
			g.results = append(g.results, g.commit(interval, inputs...)...)
			if drawItem(g, false, false, false, false, true) {
				g.replaceVoter()
			}
		}
		if err := g.newMachine().Directory().Reexecute(g.blocks...); err != nil {
			rt.Fatalf("Reexecute of the whole log: %v", err)
		}
		if err := checkPromises(g.results); err != nil {
			rt.Fatal(err)
		}
		for _, r := range g.results {
			reasonCounts[r.Decision.Reason]++
		}
	})
	for _, reason := range slices.Sorted(maps.Keys(reasonCounts)) {
		t.Logf("%s: %d entries", reason, reasonCounts[reason])
	}
}

func (g *generator) replaceVoter() {
	restored := g.restore()
	if restored == nil {
		return
	}
	for _, input := range g.inputs {
		if request := input.Request(); request != nil && request.ID.CheckTime(g.now()) == nil {
			_, expected := g.leader.Check(input, g.now())
			if _, actual := restored.Check(input, g.now()); fmt.Sprint(actual) != fmt.Sprint(expected) {
				g.t.Fatalf("after Restore, Check returns %v, expected %v", actual, expected)
			}
		}
	}
	g.voter = restored
}

// checkPromises checks a log of the example policy without the state machine's code.
func checkPromises(results []*result) error {
	ordered, decided, used := map[certificate.RequestKey]bool{}, map[certificate.RequestKey]bool{}, map[certificate.RequestKey]bool{}
	// Each principal signs only with the key of its own name.
	isPrincipalInactive, isKeyInactive := map[string]bool{}, map[string]bool{}
	isInactive := func(name string) bool { return isPrincipalInactive[name] || isKeyInactive[name] }
	reviewers := map[certificate.RequestKey][]string{}
	var spillwayTimes []certificate.Timestamp
	for _, r := range results {
		if !r.Kind.HasRequest() {
			continue
		}
		key, outcome := r.Request.Key(), r.Decision.Outcome
		if decided[key] || ordered[key] != (r.Kind == certificate.EntryDecision) {
			return fmt.Errorf("entry %d repeats or lacks an earlier entry of its request", r.index)
		}
		ordered[key], decided[key] = true, outcome != certificate.OutcomePending
		reviewers[key] = r.Decision.Reviewers
		switch {
		case outcome == certificate.OutcomeAccepted && r.Request.Kind == certificate.RequestRedeem && slices.ContainsFunc(reviewers[r.Request.Target.Key()], isInactive):
			return fmt.Errorf("entry %d redeems the approval of an inactive reviewer", r.index)
		case r.IsApproval() && (isInactive(r.Request.Principal) || slices.Contains(r.Decision.Reviewers, r.Request.Principal)):
			return fmt.Errorf("entry %d approves an inactive principal or counts a self-review", r.index)
		case r.IsApproval() && r.Request.Action == "spillway.open":
			if spillwayTimes = append(spillwayTimes, r.Time); len(spillwayTimes) > 3 && r.Time.Sub(spillwayTimes[len(spillwayTimes)-4]) < time.Hour {
				return fmt.Errorf("entry %d exceeds the quota", r.index)
			}
		case outcome == certificate.OutcomeAccepted && r.Request.Kind.HasCertificate():
			if used[r.Request.Target.Key()] {
				return fmt.Errorf("entry %d uses an approval again", r.index)
			}
			used[r.Request.Target.Key()] = true
		case outcome == certificate.OutcomeAccepted && r.Request.Kind == certificate.RequestGovernance:
			change := require.Value(certificate.ParseChangeSet(r.Request.Payload))[0]
			if len(change.Keys) > 0 {
				isKeyInactive[change.Name] = change.Kind != certificate.ChangeResume
			} else {
				isPrincipalInactive[change.Name] = change.Kind != certificate.ChangeResume
			}
		}
	}
	return nil
}
