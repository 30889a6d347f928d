//go:build unix

package upgrade

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const approverPolicy = `@validity("1h") permit (principal, action, resource);
@freeze("start") permit (principal, action == Action::"freeze.start", resource);
@freeze("end") permit (principal, action == Action::"freeze.end", resource);
@reviewers("1 engineer") permit (principal, action == Action::"push", resource) when { resource.frozen };
@reviewers("1 engineer, 1 manager") permit (principal, action == Action::"cut", resource);
`

// writeApprovals leaves three approvals whose approvers the state lacks. eng-0001 has reviewed frozen.cert because of a
// freeze that has ended. Nobody has reviewed unreviewed.cert, and the policy has changed since. eng-0002 is a surplus approver of surplus.cert.
func writeApprovals(released commandLine) {
	save := func(id, certificateName string) {
		released.runAs("eng-0000", exitSuccess, "get", "--id", id, "--out", released.getPath(certificateName))
	}
	released.requestFleet(exitSuccess, "push", "unreviewed.cert", firstUnit)
	appendPolicies(released, `@reviewers("1 engineer") permit (principal, action == Action::"other", resource);`)

	released.runAs("manager-0", exitSuccess, "request", "--action", "freeze.start", "--resource", "rtu")
	id := released.requestFleet(exitPending, "push", "frozen.cert", firstUnit, secondUnit).ID
	released.approveRequest("eng-0001", "eng-0000", id)
	save(id, "frozen.cert")
	released.runAs("manager-0", exitSuccess, "request", "--action", "freeze.end", "--resource", "rtu")

	id = released.runAs("eng-0000", exitPending, "request", "--action", "cut", "--resource", firstUnit).ID
	for _, reviewer := range []string{"eng-0001", "eng-0002", "manager-0"} {
		released.approveRequest(reviewer, "eng-0000", id)
	}
	save(id, "surplus.cert")
}

func countProofEntries(current commandLine) int {
	output := counciltest.RunCommand(current.t, current.executable, exitSuccess, current.addSessionFlags("auditor-0", "audit", "export", "--format", "jsonl")...)
	return strings.Count(string(output), `"kind":"proof"`)
}

func TestMembersProveTheApproversOfAReleasedCouncil(t *testing.T) {
	t.Parallel()
	directory, policyPath := filepath.Join(t.TempDir(), "council"), filepath.Join(t.TempDir(), "policy.cedar")
	released, current := commandLine{t, buildRelease(t, 2), directory}, commandLine{t, counciltest.BuildBinary(t), directory}
	require.NoError(t, os.WriteFile(policyPath, []byte(approverPolicy), 0o600))
	basePort := strconv.Itoa(require.Value(provision.FindFreeBasePort(memberCount)))
	released.runOffline(exitSuccess, "init", "--dir", directory, "--members", strconv.Itoa(memberCount), "--base-port", basePort, "--policy", policyPath)
	outgoing := counciltest.Open(t, directory, released.executable)
	writeApprovals(released)
	outgoing.Close()

	counciltest.Open(t, directory, current.executable)
	waitUntilSwitched(current)
	// No redemption has asked for these: one for each approval, and one for the surplus review.
	const proofCount = 4
	waitUntil(t, "the members have logged the proofs", func() bool { return countProofEntries(current) >= proofCount })

	redeem := func(expectedExitCode int, certificateName, resource string) report {
		t.Helper()
		return released.runAs("device-0", expectedExitCode, "redeem", "--resource", resource, released.getPath(certificateName))
	}
	current.runAs("admin-0", exitSuccess, "governance", "suspend", "eng-0002")
	released.requireReason(redeem(exitDenied, "surplus.cert", firstUnit), certificate.ReasonRequesterInactive)
	redeem(exitSuccess, "unreviewed.cert", firstUnit)
	redeem(exitSuccess, "frozen.cert", firstUnit)
	current.approveGovernance(current.proposeChange("resume", "eng-0002"), exitSuccess)
	redeem(exitSuccess, "surplus.cert", firstUnit)
	current.runAs("admin-0", exitSuccess, "governance", "suspend", "eng-0001")
	released.requireReason(redeem(exitDenied, "frozen.cert", secondUnit), certificate.ReasonRequesterInactive)

	require.Equal(t, "the number of proof entries", countProofEntries(current), proofCount)
	checkFullReplay(current)
}
