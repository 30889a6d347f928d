//go:build unix

package upgrade

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"net"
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

const (
	storedCouncilPath = "testdata/release-1-council.zip"
	// storedBasePort is in the stored council's genesis. provision.FindFreeBasePort never returns it.
	storedBasePort = 9400
)

var shouldWriteCouncil = flag.Bool("write-council", false, "have the first release rewrite "+storedCouncilPath)

func TestMain(m *testing.M) { counciltest.Main(m) }

func waitUntilSwitched(current commandLine) {
	current.t.Helper()
	waitUntil(current.t, "the latest rules version is in force", func() bool {
		return current.runAs("auditor-0", exitSuccess, "status").Rules == int(certificate.LatestRules)
	})
}

// checkReleasedCommands requests, verifies and redeems with the first release.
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
	listPath, path := current.getPath("fleet.txt"), current.getPath("fleet.cert")
	require.NoError(released.t, os.WriteFile(listPath, []byte("rtu/north/0001"), 0o600))
	current.runAs("eng-0000", exitPending, "request", "--action", "firmware.push", "--resources-file", listPath)
	released.runAs("eng-0001", exitSuccess, "pending")
	require.NoError(released.t, os.WriteFile(listPath, []byte(resource), 0o600))
	current.runAs("eng-0000", exitSuccess, "request", "--action", "pump.start", "--resources-file", listPath, "--out", path)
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

func TestReleasedCouncilSwitchesRulesAndKeepsItsState(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "council")
	released, current := commandLine{t, buildRelease(t), directory}, commandLine{t, counciltest.BuildBinary(t), directory}
	pending := writeCouncil(released, require.Value(provision.FindFreeBasePort(memberCount)))

	council := counciltest.Open(t, directory, current.executable, 0, 1, 2)
	var status report
	waitUntil(t, "only member 3 is not ready", func() bool {
		status = current.runAs("auditor-0", exitSuccess, "status")
		return strings.Contains(status.RulesNote, "members [3]")
	})
	if status.Rules != 1 || status.Members[0].ProgramVersion == "" {
		t.Fatalf("expected rules version 1 and a program version while a member is not upgraded:\n%s", status.output)
	}
	current.openGate("eng-0000", exitSuccess, "floodgate/north//0001 ", "ambiguous.cert")
	council.Restart(3)
	waitUntilSwitched(current)

	checkReleasedCommands(released)
	checkReleaseRefusesFleets(released, current)
	released.requireReason(released.runAs("device-0", exitDenied, "redeem", released.getPath("used.cert")), certificate.ReasonAlreadyRedeemed)
	released.runAs("device-0", exitSuccess, "redeem", released.getPath("unused.cert"))
	checkRedemptionWithoutRefresh(t, council, released.getPath("retired.cert"))
	released.requireReason(released.openGate("eng-0000", exitDenied, leasedResource, "leased.cert"), certificate.ReasonLeaseHeld)
	released.approveRequest("eng-0002", "eng-0000", pending.Firmware)
	released.requireReason(released.runAs("eng-0000", exitSuccess, "get", "--id", pending.Firmware), certificate.ReasonReviewed)
	current.approveGovernance(pending.Creation, exitSuccess)
	current.requireReason(current.approveGovernance(pending.Overwrite, exitDenied), certificate.ReasonStaleProposal)
	released.approveGovernance(released.proposeChange("delete-resource", ambiguousResource), exitSuccess)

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

func TestStoredCouncilOfAnyAgeIsSwitchedByAdministrators(t *testing.T) {
	t.Parallel()
	waitUntil(t, "no other run uses the stored council's ports", func() bool {
		lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", storedBasePort-1))
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err == nil
	})
	if *shouldWriteCouncil {
		writeStoredCouncil(t)
	}
	current := commandLine{t, counciltest.BuildBinary(t), extractArchive(t, storedCouncilPath)}
	council := counciltest.Open(t, current.directory, current.executable, 0, 1, 2)
	for rules := certificate.Rules2; rules <= certificate.LatestRules; rules++ {
		waitUntil(t, "a quorum is ready", func() bool {
			return strings.Contains(current.runAs("auditor-0", exitSuccess, "status").RulesNote, fmt.Sprintf("version %d waits for the members [3]", rules))
		})
		current.approveGovernance(current.proposeChange("set-rules", fmt.Sprint(rules)), exitSuccess)
	}
	waitUntilSwitched(current)
	council.Restart(3)
	council.Kill(0)
	checkFullReplay(current)
}

func writeStoredCouncil(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "council")
	writeCouncil(commandLine{t, buildRelease(t), directory}, storedBasePort)
	file := require.Value(os.Create(storedCouncilPath))
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}
