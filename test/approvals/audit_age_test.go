//go:build unix

package approvals

import (
	"bytes"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
)

// The genesis is an hour old in the council's time, and new by the auditor's clock.
func TestAgeFlagsCountFromTheCouncilTime(t *testing.T) {
	t.Parallel()
	c, _ := startWithFastClocks(t)
	requestID := []byte(c.requestApproval().ID.String())
	runAudit := func(arguments ...string) []byte {
		arguments = append(arguments, "--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, "auditor-0"), "--timeout", "1m", "--json")
		return counciltest.RunCommand(t, counciltest.BuildBinary(t), 0, arguments...)
	}
	genesisIndex := []byte(`"index":0,`)
	if output := runAudit("audit", "search", "--since", "30m"); bytes.Contains(output, genesisIndex) || !bytes.Contains(output, requestID) {
		t.Errorf("audit search --since 30m = %s, expected the request without the genesis", output)
	}
	if output := runAudit("audit", "search", "--until", "30m"); !bytes.Contains(output, genesisIndex) || bytes.Contains(output, requestID) {
		t.Errorf("audit search --until 30m = %s, expected the genesis without the request", output)
	}
	runAudit("policy", "show", "--at", "30m") // a time before the genesis would fail
}
