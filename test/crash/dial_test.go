package crash

import (
	"context"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// refuseDials fails the new connections of member id, as an egress rule does. Its peers still dial it.
func (c *council) refuseDials(id certificate.MemberID) {
	c.route.Store(new(routeFunc(func(ctx context.Context, from certificate.MemberID, to certificate.Member) (net.Conn, error) {
		if from == id {
			return nil, os.ErrPermission
		}
		return c.network.dial(ctx, to.PeerAddress)
	})))
}

func TestMemberThatCannotDialIsNotCountedInTheFaultMargin(t *testing.T) {
	t.Parallel()
	c := startCouncil(t, newTemplate(t), 0)
	waitForConnectedCount := func(expectedCount, livePeerCount int) {
		t.Helper()
		require.WaitUntil(t, counciltest.Timeout, "all members are ready, and the count of connected ones has changed", func() bool {
			voters := client.ListVoters(c.council.Membership(), c.client.Status(c.ctx, c.signers[provision.AuditorName]))
			return len(voters) == len(allIDs) && voters[victimID].LivePeerCount == livePeerCount && client.CountConnectedMembers(voters) == expectedCount
		})
	}
	waitForConnectedCount(4, 3)
	c.refuseDials(victimID)
	waitForConnectedCount(3, 0)
	require.NoError(t, c.submitActions(1))
	c.route.Store(nil)
	waitForConnectedCount(4, 3)
}

func TestMemberThatCannotDialIsNotVotingAfterAStall(t *testing.T) {
	t.Parallel()
	c := startCouncil(t, newTemplate(t), 0)
	waitForStatus := func(description string, isExpected func(client.MemberStatus) bool) {
		t.Helper()
		require.WaitUntil(t, counciltest.Timeout, description, func() bool {
			return slices.ContainsFunc(c.client.Status(c.ctx, c.signers[provision.AuditorName]), func(status client.MemberStatus) bool {
				return status.Member.ID == victimID && isExpected(status)
			})
		})
	}
	c.refuseDials(victimID)
	c.stopMembers(0, 1)
	waitForStatus("the member has seen no block for the lifetime of its confirmation", func(status client.MemberStatus) bool {
		return status.State == client.StateVoting && status.BlockAge.Seconds() > 6
	})
	c.startMembers(0)
	waitForStatus("the member reports that it cannot confirm the membership", func(status client.MemberStatus) bool {
		return status.State == client.StateSyncing && strings.Contains(status.Reason, "cannot confirm the membership") && strings.Contains(status.Reason, "cannot dial the members [0 3]")
	})
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err := c.client.Submit(ctx, c.signers["eng-0000"], certificate.Request{Kind: certificate.RequestAction, Action: "pump.start", Resource: "pump/east/0001"})
	require.ExpectFailure(t, "no certificate in time", err)
	c.route.Store(nil)
	require.NoError(t, c.waitUntilVoting(0, victimID, 3))
	require.NoError(t, c.submitActions(1))
}
