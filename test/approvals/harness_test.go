//go:build unix

package approvals

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var (
	memberCount     = flag.Int("members", 7, "number of member processes")
	faultRoundCount = flag.Int("fault-rounds", 1, "number of times that each fault is injected")
)

func TestMain(m *testing.M) { counciltest.Main(m) }

type council struct {
	*counciltest.Council
	t *testing.T
}

func startCouncil(t *testing.T) *council {
	return &council{counciltest.Start(t, provision.Options{MemberCount: *memberCount}), t}
}

// connectToEachMember returns one client for each member, which uses no other.
func (c *council) connectToEachMember() (clients []*client.Client) {
	for _, id := range c.ListRunning() {
		memberClient := client.New(c.Pinned, client.Options{Members: []certificate.MemberID{id}})
		c.t.Cleanup(memberClient.Close)
		require.NoError(c.t, memberClient.CheckClock(counciltest.NewContext(c.t)))
		clients = append(clients, memberClient)
	}
	return clients
}

// fault breaks the council, and returns the function that repairs it.
type fault struct {
	name   string
	inject func(c *council, leader certificate.MemberID) (repair func())
	// keepsQuorum is true if requests are decided before the repair.
	keepsQuorum bool
}

var (
	killLeader = fault{"kill the leader", func(c *council, leader certificate.MemberID) func() {
		c.Kill(leader)
		return func() { c.Restart(leader) }
	}, true}

	pauseLeader = fault{"pause the leader", func(c *council, leader certificate.MemberID) func() {
		require.NoError(c.t, c.Signal(leader, syscall.SIGSTOP))
		return func() {
			require.NoError(c.t, c.Signal(leader, syscall.SIGCONT))
			c.WaitUntilReady()
		}
	}, true}

	wipeDisks = fault{"wipe the disks of f members, with the leader", func(c *council, leader certificate.MemberID) func() {
		others := slices.DeleteFunc(c.ListRunning(), func(id certificate.MemberID) bool { return id == leader })
		wiped := append(others[:c.Pinned.Membership().FaultLimit()-1], leader)
		c.Kill(wiped...)
		for _, id := range wiped {
			require.NoError(c.t, os.RemoveAll(filepath.Join(provision.GetMemberPath(c.Directory, id), "data")))
		}
		return func() { c.Restart(wiped...) }
	}, true}

	killAll = fault{"kill every member", func(c *council, _ certificate.MemberID) func() {
		ids := c.ListRunning()
		c.Kill()
		return func() { c.Restart(ids...) }
	}, false}
)

func newAction(action, resource string) certificate.Request {
	return certificate.Request{Kind: certificate.RequestAction, Action: action, Resource: resource}
}
