package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// These tests show known issues of README.md on the slowest hosts, where a small load is an overload.

// runSlowOverload offers four members several times their capacity, and returns when every call of the next 3 s has ended.
func runSlowOverload(t *testing.T, isLight bool, urgentRate int) stressCase {
	c := newStressCase(t, Strategy{
		MemberCount: 4, RequestRate: 100, LightClients: isLight, DurationMs: 3000,
		Stress: &Stress{CPUPercent: maxCPUPercent, PeakRates: []int{7500}, UrgentRate: urgentRate},
	}, *stressSeed)
	c.runFor(c.loadEndsAt + recoveryBound + c.getCallTimeout() - c.now)
	if c.result.Violation != nil {
		t.Fatal(c.result.Violation)
	}
	return c
}

func TestUrgentRequestsMeetTheirBoundInAnOverloadOfSlowMembers(t *testing.T) {
	t.Parallel()
	c := runSlowOverload(t, false, 20)
	require.ExpectFailure(t, "the longest wait is", checkAtMost("the longest wait", c.summarizeWaits("urgent", c.urgentCalls).longest, oneLeaderBound))
}

func TestOverloadByLightClients(t *testing.T) {
	t.Parallel()
	gatewayGoodput, light := runSlowOverload(t, false, 0).measureGoodput(), runSlowOverload(t, true, 0)
	t.Run("goodput", func(t *testing.T) {
		require.ExpectFailure(t, "0.7 of the gateways' goodput is", checkAtMost("0.7 of the gateways' goodput", gatewayGoodput*7/10, light.measureGoodput()))
	})
	t.Run("recovery", func(t *testing.T) {
		calls := filter(light.load.calls, func(sent *call) bool {
			return sent.sentAt >= light.loadEndsAt && sent.sentAt < light.loadEndsAt+recoveryBound
		})
		require.ExpectFailure(t, "the number of failed calls is", checkAtMost("the number of failed calls", light.summarizeWaits("after the load", calls).failedCount, 0))
	})
}

// The least shares of the ten floods together exceed what these members can commit.
func TestFloodsOnSlowMembersDelayNoRequestBeyondTheBound(t *testing.T) {
	c := startStressCase(t, Strategy{RequestRate: 100, DurationMs: 2000, Stress: &Stress{CPUPercent: maxCPUPercent}, Tactics: makeFlood(1000, 0, 1)})
	c.runFor(c.loadEndsAt + 1500*time.Millisecond - c.now)
	longest := c.summarizeWaits("during the floods", filter(c.load.calls, func(sent *call) bool { return c.isDuringLoad(sent.sentAt) })).longest
	require.ExpectFailure(t, "the longest wait is", checkAtMost("the longest wait", longest, oneLeaderBound))
}
