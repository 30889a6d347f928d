package sim

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
)

var (
	stressMemberCount = flag.Int("stress-members", 0, "council size of the stability tests, instead of their own")
	stressSeed        = flag.Uint64("stress-seed", 1, "seed of the stability tests")
	isStressTraced    = flag.Bool("stress-trace", false, "print the members' logs in the stability tests")
)

// stressCase is a stress run under an incident's load, unless its strategy has another rate.
type stressCase struct {
	*stressRun
	t *testing.T
}

func startStressCase(t *testing.T, strategy Strategy) stressCase {
	t.Parallel()
	return newStressCase(t, strategy, *stressSeed)
}

func newStressCase(t *testing.T, strategy Strategy, seed uint64) stressCase {
	strategy.Seed, strategy.MemberCount = seed, cmp.Or(*stressMemberCount, strategy.MemberCount, 7)
	strategy.RequestRate, strategy.LinkMegabits, strategy.IsLoadSkewed = cmp.Or(strategy.RequestRate, 2000), cmp.Or(strategy.LinkMegabits, 1000), true
	r := newLivenessRun(&strategy, Trace{})
	if *isStressTraced {
		r.config.Trace = os.Stdout
	}
	r.startCouncil()
	r.startAttack()
	return stressCase{r.stress, t}
}

// waitSummary describes calls. One that failed counts with its wait so far.
type waitSummary struct {
	median, p99, longest   time.Duration
	callCount, failedCount int
}

func (c stressCase) summarizeWaits(label string, calls []*call) (summary waitSummary) {
	var waits []time.Duration
	for _, sent := range calls {
		if waits = append(waits, roundDuration(c.measureWait(sent))); sent.answeredAt == 0 {
			summary.failedCount++
		}
	}
	slices.Sort(waits)
	summary.callCount, summary.median, summary.p99, summary.longest = len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1]
	c.t.Logf("%s: p50 %s, p99 %s, longest %s; %d of %d failed", label, summary.median, summary.p99, summary.longest, summary.failedCount, summary.callCount)
	return summary
}

// finishLoad runs to the end, and requires viewChangeCount.
func (c stressCase) finishLoad(viewChangeCount uint64) {
	c.t.Helper()
	for c.result.Violation == nil && c.now < c.getEndTime() {
		c.runFor(min(100*time.Millisecond, c.getEndTime()-c.now))
		c.traceProgress()
	}
	if c.result.Violation != nil {
		c.t.Fatal(c.result.Violation)
	}
	if c.status.View != viewChangeCount {
		c.t.Errorf("the view is %d, expected %d; %s", c.status.View, viewChangeCount, c.outcome.Scores[ClassStability].Detail)
	}
}

// finishRun is finishLoad, and requires a timely recovery. It returns the waits of the calls that began during the load.
func (c stressCase) finishRun(viewChangeCount uint64) waitSummary {
	c.t.Helper()
	c.finishLoad(viewChangeCount)
	if score := c.scoreRecovery(); score.Ratio > 1 {
		c.t.Errorf("no recovery: %s", score.Detail)
	}
	c.t.Logf("%d certificates a second; %.2f submissions a request; %d refusals", c.measureGoodput(), float64(c.load.submissionCount)/float64(len(c.load.calls)), c.load.refusalCount)
	return c.summarizeWaits("during the load", filter(c.load.calls, func(sent *call) bool { return c.isDuringLoad(sent.sentAt) }))
}

func (c stressCase) isDuringLoad(at time.Duration) bool {
	return at >= c.startedAt && at < c.loadEndsAt
}

// measureGoodput returns the certificates a second that reached a waiting client during the load.
func (c stressCase) measureGoodput() int {
	return len(filter(c.load.calls, func(sent *call) bool { return c.isDuringLoad(sent.answeredAt) })) * 1000 / c.strategy.DurationMs
}

func (c stressCase) requireWaits(summary waitSummary, maxP99, maxWait time.Duration) {
	c.t.Helper()
	if summary.failedCount > 0 || summary.p99 > maxP99 || summary.longest > maxWait {
		c.t.Errorf("%d calls failed, p99 is %s and the longest wait %s, expected 0, %s and %s at most", summary.failedCount, summary.p99, summary.longest, maxP99, maxWait)
	}
}

// On five machines the worst site has a p99 of about 80 ms.
func TestStressRunOfAnIncidentHasNormalLatency(t *testing.T) {
	c := startStressCase(t, Strategy{DurationMs: 500, Stress: &Stress{CPUPercent: slowHostPercent}})
	summary := c.finishRun(0)
	if c.requireWaits(summary, 110*time.Millisecond, 150*time.Millisecond); summary.median < 50*time.Millisecond || summary.callCount < 900 {
		t.Errorf("the median of %d waits is %s, expected about 1,000 and at least 50ms", summary.callCount, summary.median)
	}
}

func TestTasksOfAHostShareItsCores(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	s := allocateSimulation(Config{})
	h := &host{s, make([]time.Duration, 2), 200}
	var endTimes []time.Duration
	for _, cost := range []time.Duration{30 * ms, 30 * ms, 30 * ms, ms} {
		h.runTask(cost, func() { endTimes = append(endTimes, s.now) })
	}
	percent := h.getElapsedPercent()
	s.runFor(time.Second)
	if expected := []time.Duration{4 * ms, 90 * ms, 90 * ms, 92 * ms}; !slices.Equal(endTimes, expected) || percent != 600 {
		t.Errorf("the tasks ended at %v and the elapsed time is %d%%, expected %v and 600%%", endTimes, percent, expected)
	}
}

// A flood that the API port refuses, since its principal is over its budget, still takes CPU time.
func TestAPIPortTakesTimeForRefusals(t *testing.T) {
	c := startStressCase(t, Strategy{MemberCount: 4, RequestRate: 1, DurationMs: 1, Stress: &Stress{CPUPercent: 100}})
	const count = maxUnreadCount
	member, colluder := c.nodes[1].process, c.clients.colluders[0]
	port := c.getPort(member)
	inputs := c.makeRequestInputs(2*count, colluder, c.getTrueTime(), requestShape{})
	port.resolveRefusal(inputs[0], mempool.ErrBacklog)
	c.submitInputs(0, member, inputs...)
	stream := port.floods[colluder.name]
	stream.MarkSigned()
	queuedCount := stream.unreadCount
	c.runFor(count * parseCost / 2)
	unreadCount := stream.unreadCount
	c.runFor(count * signatureCost / 2)
	admittedCount := len(filter(inputs, func(input *state.Input) bool { return port.waiters.HasSubmission(input.Key()) }))
	if queuedCount != count || unreadCount == 0 || stream.isReading || admittedCount > 0 {
		t.Errorf("%d submissions were queued, %d were unread half-way and %d were admitted, expected %d, some and 0", queuedCount, unreadCount, admittedCount, count)
	}
}

// No protocol can carry 2,000 requests a second over links of 1 Mbit/s.
func TestSlowRecoveryIsScoredAndReplaysExactly(t *testing.T) {
	t.Parallel()
	strategy := &Strategy{MemberCount: 4, RequestRate: 2000, LinkMegabits: 1, DurationMs: 100, Stress: &Stress{CPUPercent: 100}}
	first, second := RunStrategy(t.Context(), strategy, Trace{}), RunStrategy(t.Context(), strategy, Trace{})
	if first.Scores[ClassStability].Ratio <= 1 || len(first.Scores) != 1 || !reflect.DeepEqual(first, second) {
		t.Errorf("the outcomes are %+v and %+v, expected equal ones with only %s, over its bound", first, second, ClassStability)
	}
}

func TestGeneratedStressStrategiesAreValidAndHaveACorrectLeader(t *testing.T) {
	t.Parallel()
	g, isDrawn := generator{Rand: rand.New(rand.NewPCG(1, 2)), linkMegabits: 1000}, make(map[string]bool)
	for range 1000 {
		parent := g.drawStressStrategy()
		original, child := parent.Encode(), g.mutateStressStrategy(parent)
		parsed, err := ParseStrategy(child.Encode())
		if err != nil || !slices.Equal(parsed.Encode(), child.Encode()) || !slices.Equal(original, parent.Encode()) || child.Byzantine != "" && child.Byzantine != "last" {
			t.Fatalf("the mutation %s parses as %+v, %v, changed its parent, or has a Byzantine leader", child.Encode(), parsed, err)
		}
		for _, feature := range child.listFeatures() {
			isDrawn[feature] = true
		}
	}
	for _, feature := range []string{"overload", "submit", "submit:urgent", "flood", "pad"} {
		if !isDrawn[feature] {
			t.Errorf("no strategy has %s", feature)
		}
	}
}
