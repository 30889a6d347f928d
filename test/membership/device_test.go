package membership

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

func TestDeviceFollowsTheReplacementOfEveryMember(t *testing.T) {
	c, directory := startCouncil(t, 4), t.TempDir()
	pinPath, approvalPath := filepath.Join(directory, "council.json"), filepath.Join(directory, "approval")
	genesisPath := filepath.Join(directory, "genesis.json")
	require.NoError(t, provision.WriteCouncil(pinPath, c.Pinned))
	requestApproval := func() *certificate.Certificate {
		return require.Value(c.client.Submit(counciltest.NewContext(t), c.signer, newActionRequest())).Certificate
	}
	checkExec := func(expectedExitCode int, approval *certificate.Certificate) {
		t.Helper()
		request := require.Value(certificate.ParseEntry(approval.Entry)).Request
		require.NoError(t, os.WriteFile(approvalPath, approval.Encode(), 0o600))
		output := c.runCommand(expectedExitCode, "exec", "--council", pinPath, "--key", provision.GetKeyPath(c.Directory, "device-0"), "--timeout", "1m",
			"--action", request.Action, "--resource", request.Resource, approvalPath, "--", "echo", "RAN")
		if bytes.Contains(output, []byte("RAN")) != (expectedExitCode == exitSuccess) {
			t.Errorf("exec exited with %d and printed %q", expectedExitCode, output)
		}
	}
	first := requestApproval()
	forged := c.forgeCertificate(first)
	for i, founder := range c.Pinned.Membership().Members() {
		c.changeMembership("put-members", c.startJoiner(founder.ID, founder.Site))
		c.waitUntilVoting()
		c.runCommand(exitSuccess, "council", "update", "--council", provision.GetCouncilPath(c.Directory)) // the administrators' file
		// A joiner that knows only the founders' addresses has no other source.
		proven := c.Pinned
		require.WaitUntil(t, counciltest.Timeout, "the replaced member proves every change from the genesis", func() bool {
			for proven.Membership().Sequence() <= uint64(i) {
				next := require.Value(trustroot.QueryMember(counciltest.NewContext(t), proven, founder, dialOnly(founder))).Next
				if next == nil {
					return false
				}
				proven = next
			}
			return true
		})
		c.Stop(founder.ID)
		if i == 2 { // one founder is left, who alone could forge a change with the retired keys
			require.NoError(t, provision.WriteCouncil(genesisPath, c.Pinned))
			c.runCommand(exitUnknown, "council", "update", "--council", genesisPath, "--timeout", "1s")
			c.runCommand(exitSuccess, "council", "update", "--council", genesisPath, "--timeout", "1m", "--trust-one-member")
		}
		if i == 0 {
			checkExec(exitError, forged) // while the file still has the keys that signed it
		} else if i != 1 { // the device misses one change
			checkExec(exitSuccess, requestApproval())
		}
	}
	if sequence := require.Value(certificate.LoadCouncil(pinPath)).Membership().Sequence(); sequence != 4 {
		t.Errorf("the device's file has membership %d, expected 4", sequence)
	}
	checkExec(exitError, forged)
	checkExec(exitSuccess, first)
}

// dialOnly returns a dial function that reaches one member's API, whichever member is asked for.
func dialOnly(member certificate.Member) trustroot.DialFunc {
	return func(ctx context.Context, _ certificate.Member) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", member.APIAddress)
	}
}
