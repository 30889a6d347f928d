package failover

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestSwitchingRule(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare       func(r *Router, e []*Endpoint)
		expectedIndex int
	}{
		"nearest":             {func(*Router, []*Endpoint) {}, 0},
		"within the margin":   {func(r *Router, e []*Endpoint) { r.selector.preferred = e[2] }, 2},
		"away from its site":  {func(r *Router, e []*Endpoint) { r.site, r.selector.preferred = "a", e[2] }, 0},
		"connecting":          {func(_ *Router, e []*Endpoint) { e[0].stream.isReady = false }, 1},
		"site with a penalty": {func(_ *Router, e []*Endpoint) { e[0].penalize(testTime) }, 1},
		"site with two penalties": {func(_ *Router, e []*Endpoint) {
			e[0].penalize(testTime)
			e[1].penalize(testTime)
		}, 2},
		"site with a suspect": {func(r *Router, e []*Endpoint) { r.suspect(e[0], testTime) }, 2},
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
		r := newTestClient(t, "a", "a", "b").Router
		testCase.prepare(r, r.endpoints)
		r.rankMembers(testTime)
		if r.selector.preferred != r.endpoints[testCase.expectedIndex] {
			t.Errorf("%s: member %d is not preferred", name, testCase.expectedIndex)
		}
	}
}

func TestOnlyASuccessThatACopyCanHaveCausedPenalizesTheFirstMember(t *testing.T) {
	const councilLatency = 60 * time.Millisecond
	for timeAfterCopy, expectsPenalty := range map[time.Duration]bool{councilLatency / 2: false, councilLatency: true} {
		c := newTestClient(t, "a", "b")
		c.minLatency.addSample(councilLatency, c.now)
		call := c.startSubmission("engineer")
		c.runFor(timelyLatency + stepMargin)
		require.Equal(t, "attempts", len(call.attempts), 2)
		c.now = call.lastSentAt.Add(timeAfterCopy)
		c.RecordAnswer(c.ReceiveAnswer(c.endpoints[0].stream, call.tag, c.now), Answer{}, c.now)
		require.Equal(t, "a penalty after "+timeAfterCopy.String(), c.endpoints[0].penalty > 0, expectsPenalty)
	}
}

// Every new client would otherwise leave its site after two calls, whenever the council takes over timelyLatency.
func TestFirstCallPenalizesItsMemberOnlyIfAReportHasShownItOverdue(t *testing.T) {
	for _, isReported := range []bool{false, true} {
		c := newTestClient(t, "a", "b")
		if !isReported {
			c.unreportedCopyAt = time.Time{}
		}
		call := c.startSubmission("engineer")
		c.runFor(timelyLatency + 2*stepMargin)
		require.Equal(t, "attempts", len(call.attempts), 2)
		c.RecordAnswer(c.ReceiveAnswer(c.endpoints[0].stream, call.tag, c.now), Answer{}, c.now)
		require.Equal(t, "a penalty", c.endpoints[0].penalty > 0, isReported)
	}
}

func TestLastCallOfAStallLeavesItsMemberPreferred(t *testing.T) {
	c := newTestClient(t, "a", "b")
	call := c.startSubmission("engineer")
	c.now, c.usualLatency = c.now.Add(timelyLatency-stepMargin), 3*timelyLatency
	c.RecordAnswer(c.ReceiveAnswer(c.endpoints[0].stream, call.tag, c.now), Answer{}, c.now)
	c.rankMembers(c.now)
	require.Equal(t, "the first member is preferred", c.preferred == c.endpoints[0], true)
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
		q.push(&Call{principal: principal, tag: uint64(tag)})
	}
	for _, expected := range []uint64{0, 3, 1, 4, 2} {
		if tag := q.pop(getFirstCall).tag; tag != expected {
			t.Errorf("got call %d, expected %d", tag, expected)
		}
	}
}
