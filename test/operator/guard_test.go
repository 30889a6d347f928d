package operator

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// findOldSegment returns the path of the segment that follows the genesis.
func (c *council) findOldSegment(id certificate.MemberID) string {
	var paths []string
	require.WaitUntil(c.t, counciltest.Timeout, "two segments are sealed", func() bool {
		paths = require.Value(filepath.Glob(c.getMemberPath(id, "data", "log", "segments", "*.segment")))
		return len(paths) > 1
	})
	return paths[1]
}

// damageSegment overwrites the first frame of an old segment, and waits until the member has found it.
func (c *council) damageSegment(id certificate.MemberID) {
	c.t.Helper()
	file := require.Value(os.OpenFile(c.findOldSegment(id), os.O_WRONLY, 0))
	require.Value(file.WriteAt(make([]byte, 200), 100))
	require.NoError(c.t, file.Close())
	councilClient, auditor, err := provision.Connect(c.directory, provision.AuditorName)
	require.NoError(c.t, err)
	councilClient.Close()
	memberClient := client.New(c.pinned, client.Options{Members: []certificate.MemberID{id}})
	defer memberClient.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	_, _ = memberClient.Prove(ctx, auditor, c.pinned.Genesis().LogSize) // finds it sooner than the scrub
	c.waitForOutput(fmt.Sprintf("member %d: its log has 1 damaged", id), "doctor")
}

func TestMembershipChangeKeepsCopiesOfTheLog(t *testing.T) {
	t.Parallel()
	c := startCouncilWithLayout(t, segment.Layout{FrameBits: 2, SegmentBits: 4})
	c.submitRequests(40)
	setBackfillRefusal := func(isRefused bool) {
		for i := range c.faults {
			c.faults[i].refusesBackfill.Store(isRefused)
		}
	}
	setBackfillRefusal(true)
	c.damageSegment(0)
	c.damageSegment(1)

	c.waitForOutput(`(?s)voting[^\n]*its log has 1 damaged segments.*so 1 more can stop\n2 members have the whole log`, "status")
	c.waitForResponse(0, "/readyz", `^200 ready\nits log has 1 damaged segments`)
	c.checkMatch(`failure +log +only 2 members have the whole log`, c.runAs("admin-0", exitFailure, "doctor"))
	replacement := c.createReplacement(2)
	c.checkMatch("only 1 of the members that stay have the whole log", c.runAs("admin-0", exitFailure, "governance", "put-members", replacement))
	c.proposeChange("put-members", c.createReplacement(0))

	c.stopMembers(0)
	require.NoError(t, os.Remove(c.findOldSegment(0)))
	c.startMembers(0)
	c.waitForOutput(`its log lacks \d+ entries`, "status")

	setBackfillRefusal(false)
	c.waitForOutput("so 1 more can stop", "status")
	c.waitForOutput(`ok +log +no member reports a gap`, "doctor")
	c.proposeChange("put-members", replacement)
}

func TestReplacementIsRefusedFromTheStartOfAStall(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{signer.WALDirectory, ledger.LogDirectory} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			c := startCouncil(t)
			id := c.proposeChange("put-members", c.createReplacement(2))
			c.faults[3].stalledDirectory.Store(&directory)
			// The check is repeated, so its last error depends on whether member 3 has ceased to vote by then.
			c.checkMatch(`no review was signed: (only 2 of the 4 new members are voting|the members \[3\] have waited for their disks)`, c.approveProposal(id, exitFailure))
			c.faults[3].stalledDirectory.Store(nil)
			c.waitForOutput("so 1 more can stop", "status")
			c.approveProposal(id, exitSuccess)
		})
	}
}

func TestReplacementAtTheSameAddressIsNotAVoter(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	arguments := []string{"governance", "put-members", c.createReplacement(2), c.createReplacement(3)}
	c.checkMatch(`only 2 of the 4 new members are voting now`, c.runAs("admin-0", exitFailure, arguments...))
	c.runAs("admin-0", exitPending, append(arguments, "--force")...)
	c.approveProposal(c.proposeChange("put-members", c.rotateKeys(2), c.rotateKeys(3)), exitSuccess)
	c.submitRequests(1)
}

func TestMembershipChangeRefusesAddressOfAnotherMember(t *testing.T) {
	t.Parallel()
	c, directory := startCouncil(t), t.TempDir()
	other := c.pinned.Membership().Members()[1]
	c.runCommand(exitSuccess, "member", "keygen", "--dir", directory, "--id", "3", "--site", other.Site, "--peer-address", other.PeerAddress, "--api-address", other.APIAddress)
	descriptor := filepath.Join(directory, provision.DescriptorFile)
	const expected = `appears 2 times, for the members \[1 3\]`
	c.checkMatch(expected, c.runAs("admin-0", exitFailure, "governance", "put-members", descriptor))
	c.checkMatch(expected, c.approveProposal(c.proposeChange("put-members", descriptor, "--force"), exitFailure))
}

func TestForceDoesNotOverrideTheLimitOnLeavingMachines(t *testing.T) {
	t.Parallel()
	c, arguments := startCouncil(t), []string{"governance", "put-members", "--force"}
	for _, id := range []string{"2", "3"} {
		directory := t.TempDir()
		c.runCommand(exitSuccess, "member", "keygen", "--dir", directory, "--id", id, "--site", "north", "--peer-address", "127.0.0.1:1"+id, "--api-address", "127.0.0.1:2"+id)
		arguments = append(arguments, filepath.Join(directory, provision.DescriptorFile))
	}
	c.checkMatch("2 machines would leave at once, and with more than 1 .* change fewer at once\n", c.runAs("admin-0", exitFailure, arguments...))
}
