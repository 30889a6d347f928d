package failover

import (
	"math"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

func TestSwitchingRule(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare       func(r *Router, e []*Endpoint)
		expectedIndex int
	}{
		"nearest":                   {func(*Router, []*Endpoint) {}, 0},
		"within the margin":         {func(r *Router, e []*Endpoint) { r.selector.preferred = e[2] }, 2},
		"connecting":                {func(_ *Router, e []*Endpoint) { e[0].stream.isReady = false }, 1},
		"site with a penalty":       {func(_ *Router, e []*Endpoint) { e[0].penalize(testTime) }, 2},
		"site with a silent member": {func(_ *Router, e []*Endpoint) { e[0].stream.unansweredSince = testTime.Add(-70 * time.Millisecond) }, 2},
		"penalties for all": {func(_ *Router, e []*Endpoint) {
			for i := range e {
				e[i].penalize(testTime.Add(-time.Duration(i) * time.Second))
			}
		}, 0},
		"council slower for 40 s": {func(r *Router, e []*Endpoint) {
			r.selector.preferred, r.selector.baselineAt = e[0], testTime.Add(-40*time.Second)
			for second := -39; second <= 0; second++ {
				r.recordLatency(e[0], 80*time.Millisecond, testTime.Add(time.Duration(second)*time.Second))
			}
		}, 0},
	} {
		r := newPooledRouter("a", "a", "b")
		testCase.prepare(r, r.endpoints)
		r.updatePreferred(testTime)
		if r.selector.preferred != r.endpoints[testCase.expectedIndex] {
			t.Errorf("%s: member %d is not preferred", name, testCase.expectedIndex)
		}
	}
}

func TestHedgeAvoidsTriedSiteAndSheddingMember(t *testing.T) {
	r := newPooledRouter("a", "a", "b", "c")
	call := &Call{tag: 1, startedAt: testTime, attempts: []*Attempt{{endpoint: r.endpoints[0], sentAt: testTime}}}
	if r.chooseEndpoint(call, testTime) != r.endpoints[2] {
		t.Error("the hedge does not go to the next site")
	}
	call.shedAt, r.endpoints[2].shedAt = testTime, testTime
	if r.chooseEndpoint(call, testTime) != r.endpoints[3] {
		t.Error("the retry does not avoid the member that has just shed a call")
	}
}

func TestPenaltyDoublesUntilMemberBehaves(t *testing.T) {
	var h history
	for _, step := range []struct{ pause, expected time.Duration }{{0, 10}, {1, 20}, {1, 40}, {1, 80}, {1, 160}, {1, 300}, {299, 300}, {301, 10}} {
		h.penalize(h.getPenaltyEnd().Add(step.pause * time.Second))
		if h.penalty != step.expected*time.Second {
			t.Errorf("the penalty is %s after a pause of %d s, expected %d s", h.penalty, step.pause, step.expected)
		}
	}
}

func TestQueueAlternatesPrincipals(t *testing.T) {
	var q fairQueue
	for tag, principal := range []string{"a", "a", "a", "b", "b"} {
		q.push(&Call{principal: principal, tag: uint64(tag)}, true)
	}
	for _, expected := range []uint64{2, 4, 1, 3, 0} {
		if tag := q.pop(nil, getFirstCall).tag; tag != expected {
			t.Errorf("got call %d, expected %d", tag, expected)
		}
	}
}

func TestBacklogLeavesReserveForOtherPrincipals(t *testing.T) {
	r := newPooledRouter("a")
	r.budget = budget{limiter: newBudget().limiter, tokens: baseBurst, updatedAt: testTime, sharedAt: testTime}
	for range 3 * baseBurst {
		r.requestHedges(&Call{principal: "flood", caller: new(testCaller)}, 1)
	}
	r.sendHedges(testTime)
	if r.budget.tokens != baseBurst/2 {
		t.Errorf("the backlog left %v tokens, expected %d", r.budget.tokens, baseBurst/2)
	}
}

func TestCallEarnsTwentiethOfToken(t *testing.T) {
	b := budget{updatedAt: testTime}
	for range 100 {
		b.recordCall("a", testTime)
	}
	if math.Round(b.tokens) != 5 {
		t.Errorf("100 calls earned %v tokens, expected 5", b.tokens)
	}
}

func TestCopyRateIsBoundedWhateverTheTokens(t *testing.T) {
	const seconds = 4
	r, caller := newPooledRouter("a"), new(testCaller)
	for second := range seconds + 1 {
		for range maxActiveCallCount {
			r.requestHedges(&Call{caller: caller}, 1)
		}
		now := testTime.Add(time.Duration(second) * time.Second)
		r.budget.tokens, r.budget.updatedAt = maxActiveCallCount, now
		r.sendHedges(now)
	}
	if expected := maxActiveCallCount + seconds*maxCopyRate; caller.readCount != expected {
		t.Errorf("%d copies in %d s, expected %d", caller.readCount, seconds, expected)
	}
}

func TestSlowCouncilCancelsBurst(t *testing.T) {
	r := newPooledRouter("a")
	r.budget = budget{tokens: maxActiveCallCount, updatedAt: testTime, limiter: newBudget().limiter}
	r.probe = probe{delay: 2 * minHedgeDelay, expiresAt: testTime.Add(probeMemory)}
	r.sendHedges(testTime)
	if r.budget.tokens != baseBurst {
		t.Errorf("the budget has %v tokens, expected %d", r.budget.tokens, baseBurst)
	}
}

func TestHedgeAtEndOfStallEarnsNothing(t *testing.T) {
	r, now := newPooledRouter("a"), time.Now()
	r.budget.updatedAt = now
	stalled := &Call{tag: 1, round: roundRetry, lastSentAt: now}
	stalled.attempts = []*Attempt{{call: stalled, endpoint: r.endpoints[0], sentAt: now.Add(-time.Minute)}}
	r.probe.call, r.probe.sentAt = stalled, now.Add(-time.Minute)
	if _, isFinal := r.RecordAnswer(stalled.attempts[0], Answer{}, now); !isFinal || r.budget.tokens != 0 {
		t.Errorf("got isFinal = %t and %v tokens, expected true and none", isFinal, r.budget.tokens)
	}
}

// The client turned to the leader's site just before the stall, so that member's silence is no longer than the probe's.
func TestStallDoesNotExcuseSilenceAtLeaderSite(t *testing.T) {
	for leaderSite, expectedCount := range map[string]int{"a": 2, "b": 1} {
		r := newPooledRouter("a", "b", "c")
		sentAt := testTime.Add(-150 * time.Millisecond)
		r.selector.leaderSite, r.probe = leaderSite, probe{call: new(Call), sentAt: sentAt}
		for _, e := range r.endpoints {
			e.stream.unansweredSince = sentAt
		}
		waiting := addOpenSubmission(r.endpoints[0], 1, time.Time{})
		r.updatePreferred(testTime)
		if len(waiting.attempts) != expectedCount {
			t.Errorf("the call has %d attempts with the leader at site %s, expected %d", len(waiting.attempts), leaderSite, expectedCount)
		}
	}
}

func TestSilenceRunsFromLastAnswerWhileOthersAreDue(t *testing.T) {
	r := newPooledRouter("a")
	e := r.endpoints[0]
	addOpenSubmission(e, 1, testTime)
	addOpenSubmission(e, 2, testTime)
	for i, isSilenceExpected := range []bool{true, false} {
		r.ReceiveAnswer(e.stream, uint64(i+1), testTime)
		if isSilent := r.isSilent(e, testTime.Add(time.Second)); isSilent != isSilenceExpected {
			t.Errorf("after answer %d: got isSilent = %t, expected %t", i, isSilent, isSilenceExpected)
		}
	}
}

func TestCallsOfSilentMemberFollowSwitchWithoutTokens(t *testing.T) {
	r := newPooledRouter("a", "b")
	silent := r.endpoints[0]
	r.selector.preferred, silent.stream.unansweredSince = silent, testTime.Add(-70*time.Millisecond)
	waiting := addOpenSubmission(silent, 1, time.Time{})
	r.updatePreferred(testTime)
	if waiting.findAttempt(r.endpoints[1]) == nil {
		t.Error("the call was not sent to the new preferred member")
	}
}

// A second answer could complete the call after the first had removed its last attempt, and recordSuccess would panic.
func TestAnsweredAttemptIsNotSentAgain(t *testing.T) {
	r, waiting := newPooledRouter("a"), &Call{tag: 1}
	s := r.endpoints[0].stream
	r.sendAttempt(waiting, testTime)
	r.probe.answeredAt = testTime.Add(2 * maxRetryDelay)
	if r.ReceiveAnswer(s, 1, r.probe.answeredAt) == nil {
		t.Fatal("the stream does not hold the attempt")
	}
	if r.sendAttempt(waiting, r.probe.answeredAt) {
		t.Error("the attempt was sent again before the call had handled its answer")
	}
}

func TestHeaderOfRemovedLeaderClearsLeaderSite(t *testing.T) {
	r := newPooledRouter()
	r.SetMembership(chaintest.New(t, 4).Council.Membership(), testTime)
	r.selector.leaderSite = "a"
	r.recordLeader(&certificate.Header{Height: 1, Proposer: 4})
	if r.selector.leaderSite != "" {
		t.Errorf("the leader's site is %q, expected none", r.selector.leaderSite)
	}
}

func TestClientLeavesSiteOfLaggingMember(t *testing.T) {
	r := newPooledRouter("a", "a", "b")
	addOpenSubmission(r.endpoints[0], 1, testTime.Add(-time.Second))
	r.updatePreferred(testTime)
	r.updatePreferred(testTime)
	if r.selector.preferred != r.endpoints[2] {
		t.Error("the preferred member is at the site of the lagging one")
	}
}
