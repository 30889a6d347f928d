package membership

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	exitSuccess = 0
	exitError   = 1
	exitUnknown = 4
	exitPending = 5
)

// A council is the founders' processes, and those of members that joined later.
type council struct {
	*counciltest.Council
	t               *testing.T
	joiners         *localcouncil.Council
	joinerDirectory string
	client          *client.Client
	signer          client.Signer
}

// newMemberCommand returns a localcouncil.Options.Command whose members run under the system call filter of the systemd unit.
func newMemberCommand(t *testing.T) func(certificate.MemberID, string) *exec.Cmd {
	newCommand := localcouncil.NewMemberCommand(counciltest.BuildBinary(t))
	return func(id certificate.MemberID, directory string) *exec.Cmd {
		return applyUnitFilter(newCommand(id, directory))
	}
}

// startFounders is counciltest.Start with newMemberCommand.
func startFounders(t *testing.T, options provision.Options) *counciltest.Council {
	options.Directory = t.TempDir()
	memberCommand := newMemberCommand(t)
	require.Value(provision.Init(options))
	founders := counciltest.Launch(t, localcouncil.Options{Directory: options.Directory, Command: memberCommand})
	founders.WaitUntilReady()
	return founders
}

func startCouncil(t *testing.T, memberCount int) *council {
	c := &council{Council: startFounders(t, provision.Options{MemberCount: memberCount}), t: t, joinerDirectory: t.TempDir()}
	c.client, c.signer = c.Connect("eng-0000")
	c.joiners = localcouncil.New(localcouncil.Options{
		Directory: c.joinerDirectory, Command: newMemberCommand(t),
		OnExit: func(id certificate.MemberID, err error) { t.Errorf("new member %d exited: %v", id, err) },
	})
	t.Cleanup(c.joiners.Close)
	return c
}

// runCommand runs bulwark, and returns its standard output followed by its standard error.
func (c *council) runCommand(expectedExitCode int, arguments ...string) []byte {
	c.t.Helper()
	return counciltest.RunCommand(c.t, counciltest.BuildBinary(c.t), expectedExitCode, arguments...)
}

// runAs is runCommand with a principal's key and the council file of genesis.
func (c *council) runAs(principal string, expectedExitCode int, arguments ...string) []byte {
	c.t.Helper()
	return c.runCommand(expectedExitCode, append(arguments,
		"--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, principal), "--json")...)
}

// changeMembership proposes a governance command and approves it as a second administrator.
func (c *council) changeMembership(arguments ...string) {
	c.t.Helper()
	c.approveProposal(c.proposeChange(arguments...))
}

// proposeChange returns the ID of a pending governance request of admin-0.
func (c *council) proposeChange(arguments ...string) string {
	c.t.Helper()
	var proposal struct{ ID string }
	output := c.runAs("admin-0", exitPending, append([]string{"governance", "--timeout", "1m"}, arguments...)...)
	require.NoError(c.t, json.NewDecoder(bytes.NewReader(output)).Decode(&proposal))
	return proposal.ID
}

func (c *council) approveProposal(id string, flags ...string) {
	c.t.Helper()
	c.runAs("admin-1", exitSuccess, append([]string{"review", "--principal", "admin-0", "--id", id, "--approve", "--yes", "--timeout", "1m"}, flags...)...)
	c.runAs("admin-0", exitSuccess, "get", "--principal", "admin-0", "--id", id, "--timeout", "1m")
}

// startJoiner creates and starts a member with new keys and ports, and returns its descriptor's path.
func (c *council) startJoiner(id certificate.MemberID, site string) string {
	c.t.Helper()
	port, err := provision.FindFreeBasePort(certificate.MinMemberCount)
	require.NoError(c.t, err)
	return c.startJoinerAt(id, site, port)
}

// startJoinerAt is startJoiner with the three ports from port on.
func (c *council) startJoinerAt(id certificate.MemberID, site string, port int) string {
	c.t.Helper()
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", port+offset) }
	directory := provision.GetMemberPath(c.joinerDirectory, id)
	c.runCommand(exitSuccess, "member", "keygen", "--dir", directory, "--id", strconv.Itoa(int(id)), "--site", site,
		"--peer-address", formatAddress(0), "--peer-listen", formatAddress(0),
		"--api-address", formatAddress(1), "--api-listen", formatAddress(1), "--metrics-listen", formatAddress(2))
	c.runCommand(exitSuccess, "member", "init", "--dir", directory,
		"--genesis", provision.GetMemberPath(c.Directory, 0), "--council-id", c.Pinned.ID().String())
	require.NoError(c.t, c.joiners.StartMembers(id))
	return filepath.Join(directory, provision.DescriptorFile)
}

// waitUntilVoting waits until every member of the latest membership votes, apart from the excluded ones.
func (c *council) waitUntilVoting(excluded ...certificate.MemberID) {
	c.t.Helper()
	for ctx := counciltest.NewContext(c.t); ; time.Sleep(100 * time.Millisecond) {
		header, err := c.client.GetLatestHeader(ctx)
		require.NoError(c.t, err)
		lagging := slices.DeleteFunc(c.client.Status(ctx, c.signer), func(status client.MemberStatus) bool {
			return slices.Contains(excluded, status.Member.ID) || status.State == "voting" && status.Height >= header.Header.Height
		})
		if len(lagging) == 0 {
			return
		}
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < counciltest.Timeout/2 {
			c.t.Fatalf("%d members are not voting, among them %+v", len(lagging), lagging[0])
		}
	}
}

// checkQuorumWith kills as many founders as the council tolerates, so that a decision needs the votes of all others.
func (c *council) checkQuorumWith(required ...certificate.MemberID) {
	c.t.Helper()
	candidates := slices.DeleteFunc(c.ListRunning(), func(id certificate.MemberID) bool { return slices.Contains(required, id) })
	c.Kill(candidates[:c.client.Council().Membership().FaultLimit()]...)
	_, err := c.client.Submit(counciltest.NewContext(c.t), c.signer, newActionRequest())
	require.NoError(c.t, err)
}
