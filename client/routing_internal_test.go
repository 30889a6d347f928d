package client

import (
	"math"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

var testTime = time.Unix(1e9, 0)

// newPooledClient returns a client with a ready, unmeasured member at each of sites.
// The round trip is 1 ms to the site "a", 2 ms to "b", and so on.
func newPooledClient(sites ...string) *Client {
	c := &Client{pool: pool{roundTrips: map[string]time.Duration{}}, router: router{baseline: 50 * time.Millisecond, baselineAt: testTime}}
	for _, site := range sites {
		e := &endpoint{member: certificate.Member{Site: site}, isPooled: true, stream: &stream{isReady: true}}
		e.isMonitored = true // it has no connection to ping
		c.endpoints = append(c.endpoints, e)
		c.pool.roundTrips[site] = time.Duration(site[0]-'a'+1) * time.Millisecond
	}
	return c
}

func TestSwitchingRule(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare       func(c *Client, e []*endpoint)
		expectedIndex int
	}{
		"nearest":                   {func(*Client, []*endpoint) {}, 0},
		"within the margin":         {func(c *Client, e []*endpoint) { c.router.preferred = e[2] }, 2},
		"connecting":                {func(_ *Client, e []*endpoint) { e[0].stream.isReady = false }, 1},
		"site with a penalty":       {func(_ *Client, e []*endpoint) { e[0].penalize(testTime) }, 2},
		"site with a silent member": {func(_ *Client, e []*endpoint) { e[0].stream.unansweredSince = testTime.Add(-70 * time.Millisecond) }, 2},
		"penalties for all": {func(_ *Client, e []*endpoint) {
			for i := range e {
				e[i].penalize(testTime.Add(-time.Duration(i) * time.Second))
			}
		}, 0},
		"council slower for 40 s": {func(c *Client, e []*endpoint) {
			c.router.preferred, c.router.baselineAt = e[0], testTime.Add(-40*time.Second)
			for second := -39; second <= 0; second++ {
				c.recordLatency(e[0], 80*time.Millisecond, testTime.Add(time.Duration(second)*time.Second))
			}
		}, 0},
	} {
		c := newPooledClient("a", "a", "b")
		testCase.prepare(c, c.endpoints)
		if c.updatePreferred(testTime); c.router.preferred != c.endpoints[testCase.expectedIndex] {
			t.Errorf("%s: member %d is not preferred", name, testCase.expectedIndex)
		}
	}
}

func TestHedgeAvoidsTriedSiteAndSheddingMember(t *testing.T) {
	c := newPooledClient("a", "a", "b", "c")
	call := &call{request: new(certificate.Request), startedAt: testTime, attempts: []*attempt{{endpoint: c.endpoints[0], sentAt: testTime}}}
	if c.chooseEndpoint(call, testTime) != c.endpoints[2] {
		t.Error("the hedge does not go to the next site")
	}
	call.shedAt, c.endpoints[2].shedAt = testTime, testTime
	if c.chooseEndpoint(call, testTime) != c.endpoints[3] {
		t.Error("the retry does not avoid the member that has just shed a call")
	}
}

func TestPenaltyDoublesUntilMemberBehaves(t *testing.T) {
	var h history
	for _, step := range []struct{ pause, expected time.Duration }{{0, 10}, {1, 20}, {1, 40}, {1, 80}, {1, 160}, {1, 300}, {299, 300}, {301, 10}} {
		if h.penalize(h.getPenaltyEnd().Add(step.pause * time.Second)); h.penalty != step.expected*time.Second {
			t.Errorf("the penalty is %s after a pause of %d s, expected %d s", h.penalty, step.pause, step.expected)
		}
	}
}

func TestQueueAlternatesPrincipals(t *testing.T) {
	var q fairQueue
	for tag, principal := range []string{"a", "a", "a", "b", "b"} {
		q.push(&call{principal: principal, tag: uint64(tag)}, true)
	}
	for _, expected := range []uint64{2, 4, 1, 3, 0} {
		if tag := q.pop(nil, getFirstCall).tag; tag != expected {
			t.Errorf("got call %d, expected %d", tag, expected)
		}
	}
}

func TestBacklogLeavesReserveForOtherPrincipals(t *testing.T) {
	c := newPooledClient("a")
	c.lifetime, c.budget = t.Context(), budget{limiter: newBudget().limiter, tokens: baseBurst, updatedAt: testTime, sharedAt: testTime}
	for range 3 * baseBurst {
		c.requestHedges(&call{principal: "flood", startRead: func(*attempt) {}}, 1)
	}
	if c.sendHedges(testTime); c.budget.tokens != baseBurst/2 {
		t.Errorf("the backlog left %v tokens, expected %d", c.budget.tokens, baseBurst/2)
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
	c, copyCount := newPooledClient("a"), 0
	c.lifetime, c.budget = t.Context(), newBudget()
	for second := range seconds + 1 {
		for range maxActiveCallCount {
			c.requestHedges(&call{startRead: func(*attempt) { copyCount++ }}, 1)
		}
		now := testTime.Add(time.Duration(second) * time.Second)
		c.budget.tokens, c.budget.updatedAt = maxActiveCallCount, now
		c.sendHedges(now)
	}
	if expected := maxActiveCallCount + seconds*maxCopyRate; copyCount != expected {
		t.Errorf("%d copies in %d s, expected %d", copyCount, seconds, expected)
	}
}

func TestSlowCouncilCancelsBurst(t *testing.T) {
	c := newPooledClient("a")
	c.budget = budget{tokens: maxActiveCallCount, updatedAt: testTime, limiter: newBudget().limiter}
	c.probe = probe{delay: 2 * minHedgeDelay, expiresAt: testTime.Add(probeMemory)}
	if c.sendHedges(testTime); c.budget.tokens != baseBurst {
		t.Errorf("the budget has %v tokens, expected %d", c.budget.tokens, baseBurst)
	}
}

func TestHedgeAtEndOfStallEarnsNothing(t *testing.T) {
	c, now := newPooledClient("a"), time.Now()
	c.budget.updatedAt = now
	stalled := &call{request: new(certificate.Request), round: roundRetry, lastSentAt: now}
	stalled.attempts = []*attempt{{call: stalled, endpoint: c.endpoints[0], sentAt: now.Add(-time.Minute)}}
	c.probe.call, c.probe.sentAt = stalled, now.Add(-time.Minute)
	if _, err := c.recordAnswer(stalled, answer{attempt: stalled.attempts[0]}); err != nil || c.budget.tokens != 0 {
		t.Errorf("got %v and %v tokens, expected none", err, c.budget.tokens)
	}
}

// The client turned to the leader's site just before the stall, so that member's silence is no longer than the probe's.
func TestStallDoesNotExcuseSilenceAtLeaderSite(t *testing.T) {
	for leaderSite, expectedCount := range map[string]int{"a": 2, "b": 1} {
		c, waiting := newPooledClient("a", "b", "c"), &call{request: new(certificate.Request)}
		sentAt := testTime.Add(-150 * time.Millisecond)
		c.lifetime, c.router.leaderSite, c.probe = t.Context(), leaderSite, probe{call: new(call), sentAt: sentAt}
		for _, e := range c.endpoints {
			e.stream.unanswered, e.stream.unansweredSince = map[uint64]*attempt{}, sentAt
		}
		waiting.attempts = []*attempt{{call: waiting, endpoint: c.endpoints[0]}}
		c.endpoints[0].stream.unanswered[0] = waiting.attempts[0]
		if c.updatePreferred(testTime); len(waiting.attempts) != expectedCount {
			t.Errorf("the call has %d attempts with the leader at site %s, expected %d", len(waiting.attempts), leaderSite, expectedCount)
		}
	}
}

func TestSilenceRunsFromLastAnswerWhileOthersAreDue(t *testing.T) {
	c := newPooledClient("a")
	e := c.endpoints[0]
	e.stream.endpoint, e.stream.unanswered = e, map[uint64]*attempt{0: {call: new(call)}, 1: {call: new(call)}}
	for tag, isSilenceExpected := range []bool{true, false} {
		err := c.deliverAnswers(e.stream, nil, &bulwarkv1.SubmitStreamResponse{Refusals: []*bulwarkv1.TaggedRefusal{{Tag: uint64(tag)}}})
		if isSilent := c.isSilent(e, time.Now().Add(time.Second)); err != nil || isSilent != isSilenceExpected {
			t.Errorf("after answer %d: got error %v and isSilent = %t, expected %t", tag, err, isSilent, isSilenceExpected)
		}
	}
}

func TestCallsOfSilentMemberFollowSwitchWithoutTokens(t *testing.T) {
	c, waiting := newPooledClient("a", "b"), &call{request: new(certificate.Request)}
	silent := c.endpoints[0]
	c.lifetime, c.endpoints[1].stream.unanswered = t.Context(), map[uint64]*attempt{}
	c.router.preferred, silent.stream.unansweredSince = silent, testTime.Add(-70*time.Millisecond)
	waiting.attempts = []*attempt{{call: waiting, endpoint: silent}}
	silent.stream.unanswered = map[uint64]*attempt{0: waiting.attempts[0]}
	if c.updatePreferred(testTime); waiting.findAttempt(c.endpoints[1]) == nil {
		t.Error("the call was not sent to the new preferred member")
	}
}

// A second answer could complete the call after the first had removed its last attempt, and recordSuccess would panic.
func TestAnsweredAttemptIsNotSentAgain(t *testing.T) {
	c, waiting := newPooledClient("a"), &call{request: new(certificate.Request)}
	s := c.endpoints[0].stream
	c.lifetime, s.endpoint, s.unanswered = t.Context(), c.endpoints[0], map[uint64]*attempt{}
	c.sendAttempt(waiting, testTime)
	c.probe.answeredAt = testTime.Add(2 * maxRetryDelay)
	if err := c.deliverAnswers(s, nil, &bulwarkv1.SubmitStreamResponse{Refusals: []*bulwarkv1.TaggedRefusal{{}}}); err != nil {
		t.Fatal(err)
	}
	if c.sendAttempt(waiting, c.probe.answeredAt) {
		t.Error("the attempt was sent again before the call had handled its answer")
	}
}

func TestHeaderOfRemovedLeaderClearsLeaderSite(t *testing.T) {
	c := New(chaintest.New(t, 4).Council, Options{})
	defer c.Close()
	c.router.leaderSite = "a"
	if c.recordLeader(&certificate.Header{Height: 1, Proposer: 4}); c.router.leaderSite != "" {
		t.Errorf("the leader's site is %q, expected none", c.router.leaderSite)
	}
}

func TestClientLeavesSiteOfLaggingMember(t *testing.T) {
	c := newPooledClient("a", "a", "b")
	c.endpoints[0].stream.unanswered = map[uint64]*attempt{0: {sentAt: testTime.Add(-time.Second)}}
	c.updatePreferred(testTime)
	if c.updatePreferred(testTime); c.router.preferred != c.endpoints[2] {
		t.Error("the preferred member is at the site of the lagging one")
	}
}
