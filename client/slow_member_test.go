package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

func TestNoCallWaitsForAMemberThatReportsALag(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		preferred.SetFault(memberFaults["slightly slow"])
		preferred.Server.Submissions.ObserveLag(5 * time.Millisecond)
		time.Sleep(time.Second)
		checkLatencies(t, "beside a slow member", offerLoad(t, c, 500*time.Millisecond, 20*time.Second), homeLatency)
	})
}

// A report only ranks the members, so the honest one of the pool gets a withheld call as soon as without it.
func TestWithheldCallReachesAMemberThatReportsALag(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, a := connectToAdversary(t, council, apitest.HomeSite)
		offerLoad(t, c, 500*time.Millisecond, 2*time.Second)
		a.honest.Server.Submissions.ObserveLag(time.Second)
		a.setFault(memberFaults["drops requests"])
		checkLatencies(t, "attack", offerLoad(t, c, 500*time.Millisecond, 20*time.Second), warmBound+answerTime)
	})
}
