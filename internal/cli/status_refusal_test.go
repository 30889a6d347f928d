package cli

import (
	"testing"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestOnlyAnAgreedRefusalOfThePrincipalReplacesTheStatuses(t *testing.T) {
	newRefusal := func(reason bulwarkv1.Reason) client.MemberStatus {
		return client.MemberStatus{State: client.StateRefusing, Err: &client.RefusalError{Reason: reason}}
	}
	voting, down := client.MemberStatus{State: client.StateVoting}, client.MemberStatus{State: client.StateUnreachable, Err: client.ErrUnknownOutcome}
	expired, unknown, revoked := newRefusal(bulwarkv1.Reason_REASON_EXPIRED), newRefusal(bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL), newRefusal(bulwarkv1.Reason_REASON_REVOKED)
	for name, test := range map[string]struct {
		statuses  []client.MemberStatus
		isRefused bool
	}{
		"single survivor with a wrong clock":  {[]client.MemberStatus{expired, down, down, down}, false},
		"survivors with different clocks":     {[]client.MemberStatus{expired, expired, down, down}, false},
		"single survivor with an older state": {[]client.MemberStatus{unknown, down, down, down}, false},
		"two members with an older state":     {[]client.MemberStatus{unknown, unknown, voting, down}, false},
		"unknown key":                         {[]client.MemberStatus{unknown, unknown, expired, down}, true},
		"revoked key":                         {[]client.MemberStatus{revoked, revoked, revoked, revoked}, true},
	} {
		require.Equal(t, "refusal for "+name, findPrincipalRefusal(test.statuses, 1) != nil, test.isRefused)
	}
}
