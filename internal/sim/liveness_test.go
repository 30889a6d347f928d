package sim

import (
	"io"
	"reflect"
	"slices"
	"testing"
	"time"
)

func startLivenessRun(t *testing.T, strategy *Strategy) *livenessRun {
	t.Helper()
	r := newLivenessRun(strategy, Trace{})
	if *isStressTraced {
		r.config.Trace = t.Output()
	}
	r.startCouncil()
	r.startAttack()
	addCleanup(t, func() {
		if r.result.Violation != nil {
			t.Error(r.result.Violation)
		}
	})
	return r
}

// On real processes the worst site has a floor of 54.5 ms and a p99 of about 80 ms.
func TestSimulatedLatencyIsNearTheMeasuredOne(t *testing.T) {
	t.Parallel()
	outcome := requireWithinBounds(t, &Strategy{MemberCount: 31, RequestRate: 2000, LinkMegabits: 1000, DurationMs: 1000})
	longest := time.Duration(outcome.Scores[ClassHostilePrincipals].Ratio * float64(correctLeaderBound))
	if longest < 60*time.Millisecond || longest > 110*time.Millisecond || outcome.RequestCount < 1800 || outcome.LeaderCount != 1 {
		t.Errorf("%d requests waited up to %s under %d leaders, expected about 2,000, 60 to 110 ms and 1", outcome.RequestCount, longest, outcome.LeaderCount)
	}
}

func TestEveryActionChangesARunAndReplaysExactly(t *testing.T) {
	t.Parallel()
	makeStrategy := func(tactics ...Tactic) *Strategy {
		return &Strategy{MemberCount: 7, Byzantine: "first", RequestRate: 30, LinkMegabits: 1000, DurationMs: 200, Tactics: tactics}
	}
	baseline := RunStrategy(t.Context(), makeStrategy(), Trace{})
	for name := range actions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			strategy := makeStrategy(Tactic{Action: name, Field: "SentAt", DelayMs: 20, IntervalMs: 10, Count: 50})
			first, second := RunStrategy(t.Context(), strategy, Trace{}), RunStrategy(t.Context(), strategy, Trace{io.Discard, true})
			if _, isUnsafe := first.Scores[ClassSafety]; isUnsafe || first.Digest == baseline.Digest || !reflect.DeepEqual(first, second) {
				t.Errorf("the outcomes are %+v and %+v, expected equal ones that differ from %+v", first, second, baseline)
			}
		})
	}
}

func TestSkewedLoadHasABusyPrincipalAndCostlyRequests(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 4, RequestRate: 2000, IsLoadSkewed: true, LinkMegabits: 1000})
	r.runFor(2 * time.Second)
	var busiestFraction, costlyFraction float64
	for _, sent := range r.load.calls {
		if sent.input.Principal() == r.clients.engineers[0].name {
			busiestFraction += 1 / float64(len(r.load.calls))
		}
		if r.nodes[0].process.machine.GetCost(sent.input) > 1 {
			costlyFraction += 1 / float64(len(r.load.calls))
		}
	}
	if busiestFraction < 0.12 || busiestFraction > 0.15 || costlyFraction < 0.02 || costlyFraction > 0.04 {
		t.Errorf("the busiest principal sent %.3f of the requests and %.3f cost more than 1, expected about 0.135 and 0.03", busiestFraction, costlyFraction)
	}
	if ratio := r.outcome.GetWorstRatio(); ratio == 0 || ratio > 0.2 {
		t.Errorf("the scores are %+v, expected waits of at most 200 ms", r.outcome.Scores)
	}
}

func TestPlacementsChooseDistinctMembers(t *testing.T) {
	t.Parallel()
	for name, getIndex := range placements {
		for memberCount := 4; memberCount <= MaxMemberCount; memberCount++ {
			indexes := make([]int, (memberCount-1)/3)
			for i := range indexes {
				indexes[i] = getIndex(i, len(indexes), memberCount)
			}
			if slices.Sort(indexes); indexes[len(indexes)-1] >= memberCount || len(slices.Compact(slices.Clone(indexes))) < len(indexes) {
				t.Errorf("%s chooses %v of %d members", name, indexes, memberCount)
			}
		}
	}
}

func TestBoundGrowsWithDistinctByzantineLeaders(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 7, Byzantine: "first", RequestRate: 1, LinkMegabits: 1000})
	sent := &call{sentAt: 10 * time.Second, answeredAt: 12 * time.Second}
	for _, testCase := range []struct {
		leaders []int
		class   Class
		bound   time.Duration
	}{
		{[]int{2, 3}, ClassCorrectLeader, time.Second},
		{[]int{0, 2, 0}, ClassOneLeader, 1200 * time.Millisecond},
		{[]int{0, 1, 2}, ClassConsecutiveLeaders, 1622 * time.Millisecond},
	} {
		r.tenures = []tenure{{leader: r.nodes[1]}}
		for i, index := range testCase.leaders {
			r.tenures = append(r.tenures, tenure{r.nodes[index], 9*time.Second + time.Duration(i)*time.Second})
		}
		if class, score := r.scoreWait(sent); class != testCase.class || roundDuration(time.Duration(2e9/score.Ratio)) != testCase.bound {
			t.Errorf("the leaders %v gave %s and %+v, expected %s with the bound %s", testCase.leaders, class, score, testCase.class, testCase.bound)
		}
	}
	if bound := computeBound(10); bound != 5*time.Second {
		t.Errorf("the bound for ten leaders is %s, expected 5s", bound)
	}
}

func TestReplacingACorrectLeaderIsScored(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 7, RequestRate: 100, LinkMegabits: 1000})
	r.reference = r.nodes[6]
	cutPower(r.nodes[:1])
	r.runFor(2 * time.Second)
	if score := r.outcome.Scores[ClassHostilePrincipals]; score.Ratio != replacementRatio {
		t.Errorf("the score is %+v, expected the ratio %d", score, replacementRatio)
	}
}

func TestBusyConsensusGoroutineDelaysLaterEvents(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 4, RequestRate: 1, LinkMegabits: 1000})
	const cost = 50 * time.Millisecond
	member, startedAt, delay := r.nodes[1].process, r.now, time.Duration(0)
	member.post(0, func() { r.chargeCost(cost) })
	member.post(time.Millisecond, func() { delay = r.now - startedAt })
	if r.runFor(2 * cost); delay < cost || delay > cost+5*time.Millisecond {
		t.Errorf("the second event ran after %s, expected just over %s", delay, cost)
	}
}

func TestLimiterStopsReadingAFlood(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{
		MemberCount: 4, Byzantine: "last", RequestRate: 30, LinkMegabits: 1000,
		Tactics: []Tactic{{Action: "flood", Variant: variantForged, IntervalMs: 10, Count: 200}},
	})
	r.runFor(time.Second)
	if unreadSize := r.nodes[0].process.getReader(r.nodes[3]).unreadSize; unreadSize < floodWindow/2 {
		t.Errorf("%d bytes wait in the leader's socket, expected about %d", unreadSize, floodWindow)
	}
}

func TestConnectionsShareTheirLink(t *testing.T) {
	t.Parallel()
	const size = 1_250_000 // 100 ms at 100 Mbit/s
	l, first, second, remote := &links{megabits: 100}, &node{index: 0}, &node{index: 1}, &node{index: 2, site: 1}
	sentAt := []time.Duration{
		l.sendBytes(0, first, remote, size), l.sendBytes(0, second, remote, size), l.sendBytes(0, remote, first, size),
		l.sendBytes(0, first, second, size), l.sendBytes(time.Second, second, remote, size),
	}
	const ms = time.Millisecond
	if expected := []time.Duration{100 * ms, 200 * ms, 100 * ms, ms, 1100 * ms}; !slices.Equal(sentAt, expected) {
		t.Errorf("the frames left at %v, expected %v", sentAt, expected)
	}
}

func BenchmarkLivenessRun(b *testing.B) {
	for name, strategy := range map[string]*Strategy{
		"31_members_2000_per_second": {MemberCount: 31, RequestRate: 2000, LinkMegabits: 1000, DurationMs: 3000},
		"31_members_30_per_second":   {MemberCount: 31, RequestRate: 30, LinkMegabits: 1000, DurationMs: 3000},
		"7_members_30_per_second":    {MemberCount: 7, RequestRate: 30, LinkMegabits: 1000, DurationMs: 3000},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				RunStrategy(b.Context(), strategy, Trace{})
			}
		})
	}
}
