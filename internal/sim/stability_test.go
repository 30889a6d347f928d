package sim

import (
	"fmt"
	"testing"
	"time"
)

// These tests mirror the scenarios that were measured on five machines, in a shorter time and with fewer members.
// -stress-members 31 runs them at the full size.

// makeFlood returns ten principals that each submit requestRate requests a second, each to copyCount members.
func makeFlood(requestRate, paddingSize, copyCount int) []Tactic {
	const intervalMs = 25
	return []Tactic{{Action: actionSubmit, IntervalMs: intervalMs, Count: colluderCount * requestRate * intervalMs / 1000, Size: paddingSize, CopyCount: copyCount}}
}

func (c stressCase) pauseMembers(members []*node, duration time.Duration) {
	for _, member := range members {
		member.process.isPaused = true
		c.scheduleAfter(duration, member.process.resume)
	}
}

func TestStabilityUnderColluders(t *testing.T) {
	// A member of seven that gets one copy in seven has 1.5 times the submissions of a member of 31 that gets three in 31.
	scaledCopyCount := max(3**stressMemberCount/31, 1)
	for name, testCase := range map[string]struct {
		cpuPercent, linkMegabits int
		tactics                  []Tactic
		// leaderPause makes requests late once, as a garbage collection or a lost packet does.
		leaderPause time.Duration
	}{
		"small":               {100, 1000, makeFlood(3000, 0, 3), 0},
		"small_on_slow_hosts": {slowHostPercent, 1000, makeFlood(3000, 0, scaledCopyCount), 0},
		"4k":                  {slowHostPercent, 1000, makeFlood(84, 4000, 3), 80 * time.Millisecond},
		"4k_to_all":           {slowHostPercent, 1000, makeFlood(84, 4000, MaxMemberCount), 80 * time.Millisecond},
		"28k":                 {slowHostPercent, 1000, makeFlood(100, 28_000, 3), 80 * time.Millisecond},
		"28k_on_slow_links":   {slowHostPercent, 100, makeFlood(100, 28_000, 3), 80 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startStressCase(t, Strategy{DurationMs: 1500, LinkMegabits: testCase.linkMegabits, Stress: &Stress{CPUPercent: testCase.cpuPercent}, Tactics: testCase.tactics})
			if testCase.leaderPause > 0 {
				c.runFor(400 * time.Millisecond)
				c.pauseMembers([]*node{c.getLeader()}, testCase.leaderPause)
			}
			c.requireWaits(c.finishRun(0), 500*time.Millisecond, time.Second)
		})
	}
}

// checkOverload requires a recovery and few wasted commits, and returns an error for a goodput under minGoodput.
// Each minGoodput is 90% of the mean of 27bbcc9 over three seeds, with seven members.
func (c stressCase) checkOverload(minGoodput int) error {
	c.finishRun(0)
	committed := filter(c.load.calls, func(sent *call) bool { return c.isOrdered(sent.input.Request()) })
	if summary := c.summarizeWaits("committed", committed); 2*summary.failedCount > summary.callCount {
		c.t.Errorf("%d of %d committed requests reached no waiting client, expected half at most", summary.failedCount, summary.callCount)
	}
	if goodput := c.measureGoodput(); *stressMemberCount == 0 && goodput < minGoodput {
		return fmt.Errorf("clients got %d certificates a second, expected at least %d", goodput, minGoodput)
	}
	return nil
}

func TestStabilityUnderOverload(t *testing.T) {
	for name, testCase := range map[string]struct {
		strategy   Strategy
		minGoodput int
	}{
		"steps":       {Strategy{DurationMs: 1800, Stress: &Stress{CPUPercent: 200, PeakRates: []int{10_000, 14_000, 20_000}}}, 5400},
		"three_times": {Strategy{DurationMs: 1500, Stress: &Stress{CPUPercent: slowHostPercent, PeakRates: []int{30_000}}}, 6800},
	} {
		t.Run(name, func(t *testing.T) {
			if err := startStressCase(t, testCase.strategy).checkOverload(testCase.minGoodput); err != nil {
				t.Error(err)
			}
		})
	}
}

// A refused call leaves the client's window, so new calls reach members that can only refuse them.
func TestGoodputAtFiveTimesTheCapacity(t *testing.T) {
	c := startStressCase(t, Strategy{RequestRate: 300, DurationMs: 4000, Stress: &Stress{CPUPercent: 500, PeakRates: []int{15_000}}})
	if err := c.checkOverload(2700); err != nil {
		t.Error(err)
	}
}

// TestGoodputAtFiveTimesTheCapacity at the seeds after its own.
func TestFiveTimesTheCapacityMeetsItsBoundsAtAnySeed(t *testing.T) {
	t.Parallel()
	for seed := *stressSeed + 1; seed <= *stressSeed+3; seed++ {
		c := newStressCase(t, Strategy{RequestRate: 300, DurationMs: 4000, Stress: &Stress{CPUPercent: 500, PeakRates: []int{15_000}}}, seed)
		if err := c.checkOverload(2700); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Ten members are the fewest with five sites, of which the council can lose one.
func TestStabilityWithAFrozenSiteAtPeakLoad(t *testing.T) {
	c := startStressCase(t, Strategy{MemberCount: 10, RequestRate: 300, DurationMs: 2000, Stress: &Stress{CPUPercent: slowHostPercent, PeakRates: []int{8000}}})
	c.reference = c.nodes[2]
	c.runFor(400 * time.Millisecond)
	c.pauseMembers(filter(c.nodes, func(member *node) bool { return member.site == c.getLeader().site }), time.Hour)
	c.requireWaits(c.finishRun(1), time.Second, time.Second)
}

// One honest principal sends 50 large requests at once, twice. maxWait is 5% above the longest of 27bbcc9 in three seeds.
func TestStabilityUnderBurstsOfLargeRequests(t *testing.T) {
	for name, testCase := range map[string]struct {
		paddingSize int
		maxWait     time.Duration
	}{"8k": {8000, 205 * time.Millisecond}, "16k": {16_000, 360 * time.Millisecond}, "28k": {28_000, 600 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			c := startStressCase(t, Strategy{RequestRate: 300, DurationMs: 2000, Stress: &Stress{CPUPercent: fastHostPercent}})
			sender := c.clients.engineers[tailStart-1]
			var bursts []*call
			for site := range 2 {
				for _, input := range c.makeRequestInputs(50, sender, c.getTrueTime(), requestShape{paddingSize: testCase.paddingSize}) {
					bursts = append(bursts, c.startCall(input, c.network.siteCount-1-site))
				}
				c.runFor(time.Second)
			}
			c.finishRun(0)
			c.requireWaits(c.summarizeWaits("bursts", bursts), testCase.maxWait, testCase.maxWait)
			others := filter(c.load.calls, func(sent *call) bool { return sent.input.Principal() != sender.name && c.isDuringLoad(sent.sentAt) })
			c.requireWaits(c.summarizeWaits("others", others), 500*time.Millisecond, time.Second)
		})
	}
}

func TestSeededStabilitySearchFindsNothing(t *testing.T) {
	t.Parallel()
	const runCount = 8
	summary := Search(t.Context(), SearchConfig{Seed: 1, WorkerCount: 1, MemberCount: 4, LinkMegabits: 1000, RunCount: runCount, IsStability: true})
	for _, finding := range summary.Findings {
		t.Errorf("%s: %s\nreplay with bulwark-lab search --replay:\n%s", finding.Class, finding.Detail, finding.Strategy.Encode())
	}
	if summary.RunCount < runCount || summary.Worst[ClassStability] == nil {
		t.Errorf("%d runs reached %d classes, expected %d runs and %s", summary.RunCount, len(summary.Worst), runCount, ClassStability)
	}
}
