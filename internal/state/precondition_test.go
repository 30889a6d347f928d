package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const staleChange = certificate.ReasonStaleProposal

func withPrevious(change certificate.Change, previous certificate.Previous) certificate.Change {
	change.Previous = &previous
	return change
}

func registerResource(name string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangePutResource, Name: name, Attributes: openGate.Context}
}

func TestOlderProposalCannotUndoANewerChange(t *testing.T) {
	deleteGate := certificate.Change{Kind: certificate.ChangeDeleteResource, Name: gate}
	setPeriod := func(milliseconds uint32) certificate.Change {
		return certificate.Change{Kind: certificate.ChangeSetSnapshotPeriod, Value: milliseconds}
	}
	suspend, resume := changeKeys(certificate.ChangeSuspend, "ann"), changeKeys(certificate.ChangeResume, "ann")
	suspendKey, resumeKey := changeKeys(certificate.ChangeSuspend, "ann", "ann-2"), changeKeys(certificate.ChangeResume, "ann", "ann-2")
	for name, test := range map[string]struct {
		older    certificate.Change
		newer    certificate.ChangeSet
		expected certificate.Reason
	}{
		"policy":                 {setPolicy("// older"), certificate.ChangeSet{setPolicy("// newer")}, staleChange},
		"roles":                  {putPrincipal("lead", "manager"), certificate.ChangeSet{putPrincipal("lead")}, staleChange},
		"deleted resource":       {registerResource(gate), certificate.ChangeSet{deleteGate}, staleChange},
		"rewritten resource":     {deleteGate, certificate.ChangeSet{registerResource(gate)}, staleChange},
		"created and deleted":    {registerResource("dam"), certificate.ChangeSet{registerResource("dam"), {Kind: certificate.ChangeDeleteResource, Name: "dam"}}, staleChange},
		"threshold":              {setThreshold(3), certificate.ChangeSet{setThreshold(2)}, staleChange},
		"snapshot period":        {setPeriod(5000), certificate.ChangeSet{setPeriod(6000)}, staleChange},
		"suspended again":        {resume, certificate.ChangeSet{resume, suspend}, staleChange},
		"key suspended again":    {resumeKey, certificate.ChangeSet{resumeKey, suspendKey}, staleChange},
		"another resource":       {registerResource(gate), certificate.ChangeSet{registerResource(gate + "0")}, reviewed},
		"roles and a suspension": {putPrincipal("ann", "manager"), certificate.ChangeSet{resume, suspend}, reviewed},
		"revocation":             {changeKeys(certificate.ChangeRevoke, "ann"), certificate.ChangeSet{putPrincipal("ann"), suspend}, reviewed},
	} {
		for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules1: reviewed, certificate.Rules2: test.expected, certificate.Rules3: test.expected, certificate.Rules4: test.expected} {
			t.Run(fmt.Sprintf("%s under rules %d", name, rules), func(t *testing.T) {
				h := newHarnessWithRules(t, rules, registerResource(gate))
				older := h.submit("admin-2", newGovernanceRequest(test.older), reviewRequired)
				h.applyChanges(test.newer...)
				h.restoreCurrent()
				h.review("admin-1", older, true, expected)
				h.submit("admin-2", newGovernanceRequest(setPolicy("// proposed after the change")), reviewRequired)
			})
		}
	}
}

func TestProposalMustNameTheCurrentValue(t *testing.T) {
	h, old := newHarness(t, registerResource(gate)), newHarnessWithRules(t, certificate.Rules1, registerResource(gate))
	for _, test := range []struct {
		change         certificate.Change
		current, other certificate.Previous
	}{
		{setPolicy(""), certificate.Previous{Exists: true, Policy: examplepolicy.Text}, certificate.Previous{Exists: true}},
		{putPrincipal("lead"), certificate.Previous{Exists: true, Roles: []string{"engineer", "manager"}}, certificate.Previous{Exists: true, Roles: []string{"engineer"}}},
		{putPrincipal("eve"), certificate.Previous{}, certificate.Previous{Exists: true}},
		{registerResource(gate), certificate.Previous{Exists: true, Attributes: openGate.Context}, certificate.Previous{Exists: true}},
		{setThreshold(3), certificate.Previous{Exists: true, Value: 2}, certificate.Previous{Exists: true, Value: 3}},
	} {
		old.submit("admin-0", newGovernanceRequest(withPrevious(test.change, test.current)), certificate.ReasonInvalidChange)
		h.submit("admin-0", newGovernanceRequest(withPrevious(test.change, test.other)), staleChange)
		h.applyChanges(withPrevious(test.change, test.current))
	}
}

func TestUnrelatedProposalsDoNotDenyEachOther(t *testing.T) {
	h := newHarness(t)
	var proposals []*result
	for i := range 50 {
		proposals = append(proposals, h.submit("admin-0", newGovernanceRequest(withPrevious(registerResource(fmt.Sprint("dam/", i)), certificate.Previous{})), reviewRequired))
	}
	for _, proposal := range proposals {
		h.review("admin-1", proposal, true, reviewed)
	}
}

func TestProposalsFromBeforeTheSwitchReplaceNothing(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules1)
	overwrite, creation := h.submit("admin-0", newGovernanceRequest(setPolicy("")), reviewRequired), h.submit("admin-0", newGovernanceRequest(registerResource(gate)), reviewRequired)
	revocation := h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeRevoke, "ann")), reviewRequired)
	h.switchRules()
	h.review("admin-1", overwrite, true, staleChange)
	h.review("admin-1", creation, true, reviewed)
	h.review("admin-1", revocation, true, reviewed)
	h.applyChanges(setPolicy(""))
}

func TestLargeChangeSetIsRecordedOutsideTheConsensusGoroutine(t *testing.T) {
	const resourceCount = 5000
	h := newHarness(t)
	overlapping, unrelated := h.propose(registerResource("pump/7")), h.propose(registerResource(gate))
	changes := listNumbered(resourceCount, func(i int) certificate.Change { return registerResource(fmt.Sprint("pump/", i)) })
	requests := require.Value(certificate.NewGovernanceRequests(changes, ""))
	for _, upload := range requests[:len(requests)-1] {
		h.submit("admin-2", *upload, permitted)
	}
	proposal := h.submit("admin-2", *requests[len(requests)-1], reviewRequired)

	blockContext := h.getNextContext(blockInterval)
	_, entries := h.leader.Build(nil, blockContext, []*Input{h.sign("admin-1", newReview(proposal, true))})
	body := h.voter.Preverify(entries)
	if count := testing.AllocsPerRun(3, func() { require.Value(h.voter.Execute(nil, blockContext, body)) }); count > resourceCount/2 {
		t.Errorf("Execute makes %.0f allocations for %d changes, expected none for each change", count, resourceCount)
	}

	h.review("admin-1", proposal, true, reviewed)
	h.restoreCurrent()
	h.voter = h.restore()
	h.review("admin-1", overlapping, true, staleChange)
	h.review("admin-1", unrelated, true, reviewed)
	h.applyChanges(registerResource("pump/7"))
}
