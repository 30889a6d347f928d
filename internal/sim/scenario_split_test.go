package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// checkBacklogOfASplit returns an error if the backlog replaces a leader. The first view may end because its proposal has expired.
func checkBacklogOfASplit(t *testing.T, seed uint64, memberCount int) error {
	t.Helper()
	const backlogCount = 3000
	r := startLivenessRun(t, &Strategy{
		Seed: seed, MemberCount: memberCount, RequestRate: 50, LinkMegabits: 1000, DurationMs: 10_000, Stress: &Stress{CPUPercent: maxCPUPercent},
	})
	heal := r.partition(r.nodes[memberCount*2/3:])
	for i := range backlogCount {
		r.getPort(r.nodes[i%memberCount].process).receiveSubmission("gateway", makeInput(r.drawHonestRequest()))
		r.runFor(time.Millisecond)
	}
	heal()
	if r.runFor(3 * time.Second); r.status.View > 1 {
		return fmt.Errorf("seed %d: %d correct leaders were replaced, expected at most 1", seed, r.status.View)
	}
	return nil
}

func TestBacklogOfASplitReplacesNoLeaderOnSlowHosts(t *testing.T) {
	t.Parallel()
	for memberCount, seedCount := range map[int]uint64{13: 4, 31: 1} {
		for seed := *stressSeed; seed < *stressSeed+seedCount; seed++ {
			t.Run(fmt.Sprintf("%d members/seed %d", memberCount, seed), func(t *testing.T) {
				t.Parallel()
				require.NoError(t, checkBacklogOfASplit(t, seed, memberCount))
			})
		}
	}
}
