//go:build unix

package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMain(m *testing.M) { counciltest.Main(m) }

func waitUntilSwitched(current commandLine) {
	current.t.Helper()
	waitUntil(current.t, "the latest rules version is in force", func() bool {
		return current.runAs("auditor-0", exitSuccess, "status").Rules == int(certificate.LatestRules)
	})
}

// checkReleasedCommands requests, verifies and redeems with a released program.
func checkReleasedCommands(released commandLine) {
	released.t.Helper()
	released.openGate("eng-0000", exitSuccess, "floodgate/north/0001", "new.cert")
	path := released.getPath("new.cert")
	released.runOffline(exitSuccess, "verify", "--council", provision.GetCouncilPath(released.directory), "--action", "floodgate.open", path)
	released.runAs("device-0", exitSuccess, "redeem", path)
	released.requireReason(released.runAs("device-0", exitDenied, "redeem", path), certificate.ReasonAlreadyRedeemed)
	if refusal := released.openGate("eng-0000", exitError, "floodgate/north//0001 ", "refused.cert"); !strings.Contains(refusal.output, "empty segment") {
		released.t.Errorf("the refusal of an ambiguous name does not name the cause:\n%s", refusal.output)
	}
}

// checkRedemptionWithoutRefresh redeems a certificate of the retired membership
// as a JSON client does, through a member that must forward it.
func checkRedemptionWithoutRefresh(t *testing.T, council *counciltest.Council, path string) {
	approval := require.Value(certificate.ParseCertificate(require.Value(os.ReadFile(path))))
	follower := client.New(council.Pinned, client.Options{Members: []certificate.MemberID{(council.FindLeader() + 1) % memberCount}})
	defer follower.Close()
	_, signer := council.Connect("device-0")
	result, err := follower.Submit(counciltest.NewContext(t), signer, *require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, approval)))
	require.NoError(t, err)
	if decision := result.Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
		t.Errorf("the redemption is %s (%s), expected accepted", decision.Outcome, decision.Reason)
	}
}

// checkReleaseRefusesFleets requires that the first release accepts no fleet approval, and still lists other requests.
func checkReleaseRefusesFleets(released, current commandLine) {
	released.t.Helper()
	const resource = "pump/north/0001"
	path := current.getPath("fleet.cert")
	current.requestFleet(exitPending, "firmware.push", "fleet.cert", "rtu/north/0001")
	released.runAs("eng-0001", exitSuccess, "pending")
	current.requestFleet(exitSuccess, "pump.start", "fleet.cert", resource)
	if refusal := released.runOffline(exitError, "verify", "--council", provision.GetCouncilPath(released.directory), path); !strings.Contains(refusal.output, "request version 2") {
		released.t.Errorf("the refusal of a fleet approval does not name the cause:\n%s", refusal.output)
	}
	released.runAs("device-0", exitError, "redeem", path)
	current.runAs("device-0", exitSuccess, "redeem", "--resource", resource, path)
}

// checkFullReplay requires the replay to cover an entry that is logged now.
func checkFullReplay(current commandLine) {
	current.t.Helper()
	current.openGate("eng-0000", exitSuccess, "floodgate/north/0001", "last.cert")
	last := require.Value(certificate.ParseCertificate(require.Value(os.ReadFile(current.getPath("last.cert")))))
	waitUntil(current.t, "a full replay covers the last entry", func() bool {
		return current.runAs("auditor-0", exitSuccess, "audit", "replay", "--full").EntryCount > last.Index
	})
}

// checkReleasedFleet requires that a fleet approval of a release keeps its uses.
func checkReleasedFleet(released commandLine) {
	released.t.Helper()
	path := released.getPath("units.cert")
	released.requireReason(released.runAs("device-0", exitDenied, "redeem", "--resource", firstUnit, path), certificate.ReasonAlreadyRedeemed)
	released.runAs("device-0", exitSuccess, "redeem", "--resource", secondUnit, path)
}

// checkInactiveReviewer requires that a released program understands the denial that rules version 3 adds.
func checkInactiveReviewer(released, current commandLine, approvalID string) {
	released.t.Helper()
	path := released.getPath("firmware.cert")
	released.requireReason(released.runAs("eng-0000", exitSuccess, "get", "--id", approvalID, "--out", path), certificate.ReasonReviewed)
	current.runAs("admin-0", exitSuccess, "governance", "suspend", "eng-0002")
	released.requireReason(released.runAs("device-0", exitDenied, "redeem", path), certificate.ReasonRequesterInactive)
}

func TestReleasedCouncilSwitchesRulesAndKeepsItsState(t *testing.T) {
	runForEachRelease(t, checkReleasedCouncil)
}

func checkReleasedCouncil(t *testing.T, source release) {
	directory := filepath.Join(t.TempDir(), "council")
	released, current := commandLine{t, buildRelease(t, source), directory}, commandLine{t, counciltest.BuildBinary(t), directory}
	outgoing, pending := writeCouncil(source, released, require.Value(provision.FindFreeBasePort(memberCount)))
	council := upgradeUnderLoad(source, outgoing, released, current)

	checkReleasedCommands(released)
	if source == 1 {
		checkReleaseRefusesFleets(released, current)
		released.approveGovernance(released.proposeChange("delete-resource", ambiguousResource), exitSuccess)
	} else {
		checkReleasedFleet(released)
	}
	released.requireReason(released.runAs("device-0", exitDenied, "redeem", released.getPath("used.cert")), certificate.ReasonAlreadyRedeemed)
	released.runAs("device-0", exitSuccess, "redeem", released.getPath("unused.cert"))
	checkRedemptionWithoutRefresh(t, council, released.getPath("retired.cert"))
	released.requireReason(released.openGate("eng-0000", exitDenied, leasedResource, "leased.cert"), certificate.ReasonLeaseHeld)
	released.approveRequest("eng-0002", "eng-0000", pending.Firmware)
	checkInactiveReviewer(released, current, pending.Firmware)
	if source > 1 {
		released.requireReason(released.runAs("device-0", exitDenied, "redeem", "--resource", thirdUnit, released.getPath("units.cert")), certificate.ReasonRequesterInactive)
	}
	if source == 3 {
		checkRules4Decisions(released)
	}
	if source == 5 {
		checkRules6Decisions(released)
	}
	current.approveGovernance(pending.Creation, exitSuccess)
	current.requireReason(current.approveGovernance(pending.Overwrite, exitDenied), certificate.ReasonStaleProposal)

	council.Kill(3)
	require.NoError(t, os.RemoveAll(filepath.Join(provision.GetMemberPath(directory, 3), "data")))
	council.Restart(3)
	council.Kill(0)
	checkFullReplay(current)

	mirror := current.getPath("mirror")
	entryCount := current.runAs("auditor-0", exitSuccess, "audit", "mirror", "--out", mirror).EntryCount
	council.Stop(council.ListRunning()...)
	replay := current.runOffline(exitSuccess, "audit", "replay", "--full", "--source", mirror, "--council", provision.GetCouncilPath(directory))
	if entryCount == 0 || replay.EntryCount != entryCount {
		t.Errorf("the full replay of the mirror covers %d entries, expected %d", replay.EntryCount, entryCount)
	}
}
