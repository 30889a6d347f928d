package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestStatusFollowsMembershipChangeBesideFrozenMember(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		// The frozen member keeps its keys, so the change does not close its connection.
		next := require.Value(certificate.NewMembership(1, council.Pinned.Membership().Members()))
		council.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: next})
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{ResponseDelay: time.Millisecond})
		}
		council.Members[3].SetFault(apitest.Fault{IsFrozen: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // the frozen member uses all of it
		defer cancel()
		var states []string
		for _, status := range council.Connect(client.Options{}).Status(ctx, engineer) {
			states = append(states, status.State)
		}
		if expected := []string{client.StateVoting, client.StateVoting, client.StateVoting, client.StateUnreachable}; !slices.Equal(states, expected) {
			t.Errorf("states are %v, expected %v", states, expected)
		}
	})
}
