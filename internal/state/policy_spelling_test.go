package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMisspelledAnnotationIsNotInstalledAndBlocksNoSwitch(t *testing.T) {
	const text = `@reviewesr("2 engineer") permit (principal, action, resource);`
	h := newHarnessWithRules(t, certificate.Rules3)
	h.applyChanges(setPolicy(text))
	earlier := h.propose(setPolicy(text + "\n"))
	h.switchToLatestRules()
	h.review("admin-1", earlier, true, certificate.ReasonInvalidChange)
	h.submit("admin-0", newGovernanceRequest(setPolicy(text+"\n")), certificate.ReasonInvalidChange)
	h.applyChanges(putPrincipal("eve"))

	require.Value(BuildGenesisEntries(GenesisSpec{Time: chaintest.GenesisTime, Changes: h.leader.Directory().ExportGenesis()}))
	if _, err := BuildGenesisEntries(GenesisSpec{Time: chaintest.GenesisTime, Changes: certificate.ChangeSet{setPolicy(text)}}); err == nil {
		t.Error("a new genesis installs the misspelled annotation")
	}
}
