package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

func TestInvalidNewPolicyIsNotInstalledAndBlocksNoSwitch(t *testing.T) {
	for text, lastAcceptingRules := range map[string]certificate.RulesVersion{
		`@reviewesr("2 engineer") permit (principal, action, resource);`:                                        certificate.Rules3,
		`@needs_signoff("2 engineer") permit (principal, action, resource);`:                                    certificate.Rules4,
		`forbid (principal, action, resource) when { Request::"current".time < datetime("2027-01-03T00:00") };`: certificate.Rules4,
	} {
		checkPolicyIsRefusedAfter(t, lastAcceptingRules, text)
	}
}

func checkPolicyIsRefusedAfter(t *testing.T, rules certificate.RulesVersion, text string) {
	h := newHarnessWithRules(t, rules)
	h.applyChanges(setPolicy(text))
	earlier := h.propose(setPolicy(text + "\n"))
	h.switchToLatestRules()
	h.review("admin-1", earlier, true, certificate.ReasonInvalidChange)
	h.submit("admin-0", newGovernanceRequest(setPolicy(text+"\n")), certificate.ReasonInvalidChange)
	h.applyChanges(putPrincipal("eve"))

	h.startSuccessor(t)
	if _, err := BuildGenesisEntries(GenesisSpec{Time: chaintest.GenesisTime, Changes: certificate.ChangeSet{setPolicy(text)}}); err == nil {
		t.Errorf("a new genesis installs %s", text)
	}
}
