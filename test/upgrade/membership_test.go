//go:build unix

package upgrade

import (
	"path/filepath"
	"strconv"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// startRelease starts a new council of source.
func startRelease(t *testing.T, source release) (council *counciltest.Council, released, current commandLine) {
	directory := filepath.Join(t.TempDir(), "council")
	released, current = commandLine{t, buildRelease(t, source), directory}, commandLine{t, counciltest.BuildBinary(t), directory}
	released.runOffline(exitSuccess, "init", "--dir", directory, "--members", strconv.Itoa(memberCount), "--base-port", strconv.Itoa(require.Value(provision.FindFreeBasePort(memberCount))))
	return counciltest.Open(t, directory, released.executable), released, current
}

func TestCurrentCommandsRotateTheKeysOfReleasedMembers(t *testing.T) {
	for _, source := range []release{4, 5} {
		t.Run(source.String(), func(t *testing.T) { checkRotationOfReleasedMembers(t, source) })
	}
}

func checkRotationOfReleasedMembers(t *testing.T, source release) {
	_, released, current := startRelease(t, source)
	rotation, replacement := []string{"put-members"}, []string{"governance", "put-members"}
	for _, member := range require.Value(certificate.LoadCouncil(provision.GetCouncilPath(current.directory))).Membership().Members()[:2] {
		memberDirectory, newDirectory := provision.GetMemberPath(released.directory, member.ID), t.TempDir()
		counciltest.RunCommand(t, released.executable, exitSuccess, "member", "rotate", "--dir", memberDirectory)
		counciltest.RunCommand(t, current.executable, exitSuccess, "member", "keygen", "--dir", newDirectory, "--id", strconv.Itoa(int(member.ID)), "--site", member.Site,
			"--peer-address", member.PeerAddress, "--api-address", member.APIAddress)
		rotation = append(rotation, filepath.Join(memberDirectory, provision.DescriptorFile))
		replacement = append(replacement, filepath.Join(newDirectory, provision.DescriptorFile))
	}
	current.runAs("admin-0", exitError, replacement...) // new machines at the same addresses are still no voters
	current.approveGovernance(current.proposeChange(rotation...), exitSuccess)
}

func TestSetRulesWaitsForTheReadinessOfUpgradedMembers(t *testing.T) {
	outgoing, _, current := startRelease(t, 5)
	outgoing.Stop(outgoing.ListRunning()...)
	upgraded := localcouncil.New(localcouncil.Options{Directory: current.directory, Command: localcouncil.NewMemberCommand(current.executable)})
	defer upgraded.Close()
	require.NoError(t, upgraded.StartMembers(0, 1, 2))
	current.approveGovernance(current.proposeChange("set-rules", "6"), exitSuccess)
}
