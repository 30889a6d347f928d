package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The first view may end because its proposal has expired. Like expectViolation, this tries seeds until one fails.
func TestBacklogOfASplitReplacesNoLeaderOnSlowHosts(t *testing.T) {
	t.Parallel()
	const memberCount, backlogCount, maxSeed = 13, 3000, 32
	var err error
	for seed := uint64(1); seed <= maxSeed && err == nil; seed++ {
		r := startLivenessRun(t, &Strategy{
			Seed: seed, MemberCount: memberCount, RequestRate: 50, LinkMegabits: 1000, DurationMs: 10_000, Stress: &Stress{CPUPercent: maxCPUPercent},
		})
		heal := r.partition(r.nodes[memberCount*2/3:])
		for i := range backlogCount {
			r.stress.getPort(r.nodes[i%memberCount].process).receiveSubmission("gateway", makeInput(r.drawHonestRequest()))
			r.runFor(time.Millisecond)
		}
		heal()
		if r.runFor(3 * time.Second); r.status.View > 1 {
			err = fmt.Errorf("seed %d: %d correct leaders were replaced, expected at most 1", seed, r.status.View)
		}
	}
	require.ExpectFailure(t, "were replaced", err)
}
