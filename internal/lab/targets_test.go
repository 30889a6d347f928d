package lab_test

import (
	"flag"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/labtest"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var isTargetRun = flag.Bool("targets", false, "run TestTargets, which needs 32 idle cores and about 35 minutes")

// target is one row of the table in docs/fault-tolerance.md. Its name is that
// of a schedule in examples/faults, except for "no-fault".
type target struct {
	name      string
	seconds   time.Duration
	configure func(*lab.Options)
	check     func(*testing.T, *lab.Summary)
}

func requireAtMost[T ~int | ~int64 | float64](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

func checkLongestWait(milliseconds float64) func(*testing.T, *lab.Summary) {
	return func(t *testing.T, summary *lab.Summary) { requireAtMost(t, "max_ms", summary.Max, milliseconds) }
}

func checkBadLeader(t *testing.T, summary *lab.Summary) {
	requireAtMost(t, "max_ms", summary.Max, 1500)
	for _, window := range summary.FaultWindows {
		requireAtMost(t, "settled p99_ms", window.Settled.P99, 200)
	}
}

func checkFlood(t *testing.T, summary *lab.Summary) {
	requireAllCertified(t, summary)
	requireAtMost(t, "p99_ms in the flood", summary.FaultWindows[0].P99, 2*summary.FaultWindows[0].Before.P99)
}

func checkOverload(t *testing.T, summary *lab.Summary) {
	requireAtMost(t, "view_change_count", summary.ViewChangeCount, 0)
	requireAtMost(t, "max_member_rss_bytes", summary.MaxMemberRSSBytes, 1<<30)
	requireAtMost(t, "urgent failed_count", summary.Urgent.FailedCount, 0)
	requireAtMost(t, "recovered p99_ms", summary.FaultWindows[0].Recovered.P99, 2*summary.FaultWindows[0].Before.P99)
	t.Logf("urgent p99 %.0f max %.0f", summary.Urgent.P99, summary.Urgent.Max)
}

func checkConvictions(t *testing.T, summary *lab.Summary) {
	requireAllCertified(t, summary)
	requireAtMost(t, "unconvicted equivocators", 10-summary.EvidenceCount, 0)
	requireAtMost(t, "conviction_ms", summary.FaultWindows[0].Conviction, 5000)
}

// The lab's P4 and P3 checks show that the site approves nothing and rejoins.
func checkOtherSites(t *testing.T, summary *lab.Summary) {
	requireAtMost(t, "failed_count outside north", summary.FailedCount-summary.Sites["north"].FailedCount, 0)
}

func checkNoViewChange(t *testing.T, summary *lab.Summary) {
	requireAllCertified(t, summary)
	requireAtMost(t, "view_change_count", summary.ViewChangeCount, 0)
}

func checkTwiceNormal(t *testing.T, summary *lab.Summary) {
	checkFlood(t, summary)
	requireAtMost(t, "view_change_count", summary.ViewChangeCount, 0)
	requireAtMost(t, "max_ms", summary.Max, 1000)
}

func configureIdleAndBursts(options *lab.Options) {
	options.Phases = []workload.Phase{
		{Rate: 2000, Duration: 30 * time.Second}, {Rate: 0, Duration: 10 * time.Second}, {Rate: 8000, Duration: 2 * time.Second},
		{Rate: 300, Duration: 10 * time.Second}, {Rate: 0, Duration: 2 * time.Second}, {Rate: 20_000, Duration: 250 * time.Millisecond},
		{Rate: 1, Duration: 6 * time.Second},
	}
}

var targets = []target{
	{"leader-killed", 20, nil, checkLongestWait(600)},
	{"leader-frozen", 20, nil, checkLongestWait(600)},
	{"leader-site-killed", 20, nil, checkLongestWait(600)},
	{"leader-site-frozen", 20, nil, checkLongestWait(600)},
	{"leader-site-partitioned", 20, nil, checkLongestWait(600)},
	{"ten-leaders-killed", 20, nil, checkLongestWait(1000)},
	{"ten-leaders-mute", 20, nil, checkLongestWait(5000)},
	{"leader-slow", 68, nil, checkBadLeader},
	{"leader-censors-principal", 16, nil, checkBadLeader},
	{"leader-censors-site", 16, nil, checkBadLeader},
	{"ten-members-flood", 16, nil, checkFlood},
	{"principal-floods", 16, nil, checkFlood},
	{"overload", 22, func(options *lab.Options) { options.UrgentFraction = 0.01 }, checkOverload},
	{"ten-members-equivocate", 16, nil, checkConvictions},
	{"site-cut-off", 70, func(options *lab.Options) { options.Timeout = 10 * time.Second }, checkOtherSites},
	{"split-20-11", 20, nil, requireAllCertified},
	{"power-loss", 15, nil, requireAllCertified},
	{"bad-disks", 15, nil, requireAllCertified},
	{"relays-drop", 16, nil, checkNoViewChange},
	{"no-fault", 600, configureIdleAndBursts, checkNoViewChange},
}

// attackTargets are measured with gateways and with light clients.
var attackTargets = []target{
	{"leader-mute", 16, nil, checkLongestWait(700)},
	{"leader-censors-principal", 16, nil, checkLongestWait(700)},
	{"leader-equivocates", 16, nil, checkLongestWait(400)},
	{"leader-site-frozen", 20, nil, checkLongestWait(600)},
	{"ten-leaders-mute", 20, nil, checkLongestWait(3500)},
	{"ten-leaders-censor", 20, nil, checkLongestWait(3500)},
	{"ten-leaders-equivocate", 20, nil, checkLongestWait(1500)},
	{"leader-slow", 68, nil, checkBadLeader},
	{"ten-members-withhold", 16, nil, checkTwiceNormal},
	{"ten-members-delay-responses", 16, nil, checkTwiceNormal},
	{"ten-members-corrupt-responses", 16, nil, checkTwiceNormal},
	{"ten-members-lie", 16, nil, checkTwiceNormal},
	{"ten-principals-flood", 16, nil, checkTwiceNormal},
	{"unauthenticated-connections", 16, nil, checkTwiceNormal},
}

// TestTargets measures 31 members at 2,000 requests/s over the national WAN.
func TestTargets(t *testing.T) {
	if !*isTargetRun {
		t.Skip("needs -targets")
	}
	runTargets(t, targets, 0)
	t.Run("gateways", func(t *testing.T) { runTargets(t, attackTargets, 0) })
	t.Run("light-clients", func(t *testing.T) { runTargets(t, attackTargets, 1000) })
}

func runTargets(t *testing.T, targets []target, clientCount int) {
	for _, target := range targets {
		t.Run(target.name, func(t *testing.T) {
			options := newOptions(t, "")
			options.MemberCount, options.Seed, options.RetryCount, options.Timeout = 31, 1, 1000, 30*time.Second
			options.Phases[0].Rate, options.Duration = 2000, target.seconds*time.Second
			options.ClientCount = clientCount
			var err error
			options.Profile, err = wan.LoadProfile("../../examples/national-wan.json")
			require.NoError(t, err)
			if target.name != "no-fault" {
				options.Faults, err = faults.Load("../../examples/faults/" + target.name + ".json")
				require.NoError(t, err)
			}
			if target.configure != nil {
				target.configure(&options)
			}
			summary := labtest.RunWithoutViolation(t, options)
			logFigures(t, summary)
			target.check(t, summary)
		})
	}
}

func logFigures(t *testing.T, s *lab.Summary) {
	t.Logf("failed %d/%d p50 %.0f p99 %.0f max %.0f views %d rejoins %d cpu %.0f+%.0f rss %dMiB flood %d/%d", s.FailedCount, s.OfferedCount, s.P50, s.P99, s.Max,
		s.ViewChangeCount, s.RejoinCount, s.MemberCPUSeconds, s.LoadCPUSeconds, s.MaxMemberRSSBytes>>20, s.Flood.CertifiedCount, s.Flood.OfferedCount)
	t.Logf("p99 by second %.0f", s.P99BySecond[:min(len(s.P99BySecond), 70)])
	for _, w := range s.FaultWindows {
		t.Logf("at %vs max %.0f p99 %.0f before %.0f settled %.0f recovered %.0f resume %.0f conviction %.0f",
			w.StartSeconds, w.Max, w.P99, w.Before.P99, w.Settled.P99, w.Recovered.P99, w.Resume, w.Conviction)
	}
}
