package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Members of the first release report only the number of their live peers.
func TestBrokenLinkCountsWithoutPeerList(t *testing.T) {
	t.Parallel()
	council := apitest.Start(t, 4)
	c := council.Connect(client.Options{})
	fetchStatuses := func() (statuses []client.MemberStatus) {
		require.WaitUntil(t, time.Minute, "all members answer", func() bool {
			statuses = c.Status(apitest.NewContext(t), apitest.NewSigner("auditor-0"))
			return !slices.ContainsFunc(statuses, func(status client.MemberStatus) bool { return status.Err != nil })
		})
		return statuses
	}
	require.Equal(t, "connected members", client.CountConnectedMembers(fetchStatuses()), 4)

	for _, member := range council.Members[:2] {
		member.SetFault(apitest.Fault{BrokenLinkCount: 1})
	}
	statuses := fetchStatuses()
	require.Equal(t, "connected members beside a broken link", client.CountConnectedMembers(statuses), 3)
	require.Equal(t, "connected members without member 3", client.CountConnectedMembers(statuses[:3]), 2)
}
