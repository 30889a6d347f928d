package failover

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestLateCallGoesToAnotherSiteAndThenToThePool(t *testing.T) {
	c := newTestClient(t, "a", "a", "b", "c")
	call := c.startSubmission("engineer")
	c.runFor(timelyLatency + stepMargin)
	if len(call.attempts) != 2 || call.attempts[1].endpoint != c.endpoints[2] {
		t.Fatalf("the call has %d attempts after timelyLatency, expected the first and a copy at the site b", len(call.attempts))
	}
	c.runFor(wholePoolAge - timelyLatency)
	require.Equal(t, "attempts after wholePoolAge", len(call.attempts), 4)
}

func TestCopyWaitsForTheDelayThatItsMemberReports(t *testing.T) {
	const delay = 400 * time.Millisecond
	c := newTestClient(t, "a", "b", "c")
	c.setReports(&bulwarkv1.LoadReport{DelayMs: uint32(delay.Milliseconds())})
	call := c.startSubmission("engineer")
	c.runFor(addTolerance(delay))
	require.Equal(t, "attempts within the delay", len(call.attempts), 1)
	require.Equal(t, "queries within the delay", c.members[2].queryCount, 1)
	c.runFor(stepMargin)
	require.Equal(t, "attempts after the delay", len(call.attempts), 3)
}

func TestSlowCouncilGetsCopiesInTwoRounds(t *testing.T) {
	for name, testCase := range map[string]struct{ delay, secondRoundAge time.Duration }{
		"once the first copies are overdue": {200 * time.Millisecond, 2 * addTolerance(200*time.Millisecond)},
		"at the timeout":                    {400 * time.Millisecond, maxCopyTimeout},
		"beyond the bound":                  {waitBound, 2 * addTolerance(waitBound)},
	} {
		c := newTestClient(t, "a", "b", "c", "d")
		c.setReports(&bulwarkv1.LoadReport{DelayMs: uint32(testCase.delay.Milliseconds())})
		call := c.startSubmission("engineer")
		c.runFor(testCase.secondRoundAge - stepMargin)
		require.Equal(t, name+": attempts after the first round", len(call.attempts), 1+firstRoundSize)
		c.runFor(4 * stepMargin)
		require.Equal(t, name+": attempts after the second round", len(call.attempts), 4)
	}
}

func TestFalseReportsKeepNoCopyFromTheHonestMember(t *testing.T) {
	for name, lie := range map[string]*bulwarkv1.LoadReport{
		"stall":    {IsStalled: true},
		"delay":    {DelayMs: math.MaxUint32},
		"overload": {IsOverloaded: true},
		"no load":  {},
		"silence":  nil,
	} {
		c := newTestClient(t, "a", "b", "c", "d")
		for _, m := range c.members[:3] {
			m.loadReport = lie
		}
		c.startSubmission("engineer")
		c.runFor(wholePoolAge + stepMargin)
		require.Equal(t, name+": submissions at the honest member", c.members[3].submissionCount, 1)
	}
}

func TestStallCausesNoCopyAndFewQueries(t *testing.T) {
	const seconds = 10
	c := newTestClient(t, "a", "b")
	call := c.startSubmission("engineer")
	for elapsed := time.Duration(0); elapsed < seconds*time.Second; elapsed += stepMargin {
		c.setReports(&bulwarkv1.LoadReport{IsStalled: true, DelayMs: uint32(elapsed.Milliseconds())})
		c.runFor(stepMargin)
	}
	if count := c.members[1].queryCount; len(call.attempts) != 1 || count > seconds/2 {
		t.Fatalf("%d attempts and %d queries in %d s, expected 1 attempt and at most %d queries", len(call.attempts), count, seconds, seconds/2)
	}
	c.setReports(new(bulwarkv1.LoadReport))
	c.ReceiveMessage(c.endpoints[1].stream, c.members[1].loadReport, c.now)
	c.runFor(minTolerance + stepMargin)
	require.Equal(t, "attempts after the report of the stall's end", len(call.attempts), 2)
}

// The member reports the end of the stall at its first commit, while the oldest requests of the stall still wait.
func TestCallWithheldInAStallIsCopiedSoonAfterItsBacklog(t *testing.T) {
	const stall = 1200 * time.Millisecond
	c := newTestClient(t, "a", "b")
	honest := c.members[1]
	honest.loadReport = &bulwarkv1.LoadReport{DelayMs: 700, IsStalled: true}
	call := c.startSubmission("engineer")
	c.runFor(stall / 2)
	c.ReceiveMessage(honest.stream, &bulwarkv1.LoadReport{DelayMs: uint32(stall.Milliseconds())}, c.now)
	require.Equal(t, "attempts in the stall", len(call.attempts), 1)
	honest.loadReport = &bulwarkv1.LoadReport{DelayMs: 80}
	c.runFor(timelyLatency + stepMargin)
	require.Equal(t, "attempts after the backlog", len(call.attempts), 2)
}

// The client asks only after the stall's first commit, while the stall's oldest requests still wait.
func TestWithheldCallIsCopiedSoonAfterAnUnreportedStall(t *testing.T) {
	for _, earlierDelayMs := range []uint32{0, 975} {
		c := newTestClient(t, "a", "b")
		honest := c.members[1]
		c.ReceiveMessage(honest.stream, &bulwarkv1.LoadReport{DelayMs: earlierDelayMs}, c.now)
		call := c.startSubmission("engineer")
		c.now = c.now.Add(maxCopyTimeout)
		c.ReceiveMessage(honest.stream, &bulwarkv1.LoadReport{DelayMs: 1400}, c.now)
		honest.loadReport = &bulwarkv1.LoadReport{DelayMs: 80}
		c.runFor(timelyLatency + 2*stepMargin)
		require.Equal(t, "attempts after the backlog", len(call.attempts), 2)
	}
}

// A council that is short of CPU can report a stall for as long as the load lasts.
func TestWithheldCallIsCopiedInALastingStall(t *testing.T) {
	c := newTestClient(t, "a", "b")
	c.setReports(&bulwarkv1.LoadReport{IsStalled: true, DelayMs: 1500})
	call := c.startSubmission("engineer")
	c.runFor(1500 * time.Millisecond)
	require.Equal(t, "attempts within the delay", len(call.attempts), 1)
	c.runFor(2 * wholePoolAge)
	require.Equal(t, "attempts after the delay", len(call.attempts), 2)
}

func TestOnlyUrgentCallGoesToThePoolInAnOverload(t *testing.T) {
	c := newTestClient(t, "a", "b", "c")
	c.setReports(&bulwarkv1.LoadReport{IsOverloaded: true})
	ordinary, urgent := c.startSubmission("engineer"), c.startSubmission("responder")
	urgent.MarkUrgent()
	c.runFor(urgentCopyAge + stepMargin)
	require.Equal(t, "attempts of the ordinary call", len(ordinary.attempts), 1)
	require.Equal(t, "attempts of the urgent call", len(urgent.attempts), 3)
}

func TestCallsWithheldDuringAnOverloadAreCopiedSoonAfterIt(t *testing.T) {
	const callCount = minCopyCount
	c := newTestClient(t, "a", "b")
	m := c.members[1]
	m.loadReport = &bulwarkv1.LoadReport{IsOverloaded: true}
	for range callCount {
		c.startSubmission("engineer")
	}
	c.runFor(maxBackoff / 2)
	require.Equal(t, "copies during the overload", m.submissionCount, 0)
	m.loadReport = new(bulwarkv1.LoadReport)
	c.ReceiveMessage(m.stream, m.loadReport, c.now)
	c.runFor(timelyLatency)
	require.Equal(t, "copies after the overload", m.submissionCount, callCount)
}

// Floods beside a high honest load keep the members overloaded for as long as they last.
func TestWithheldCallsGoToThePoolInALastingOverload(t *testing.T) {
	const callCount = minCopyCount
	for usualLatency, test := range map[time.Duration]struct{ queueTime, copyDelay time.Duration }{
		0:            {maxQueueTime, timelyLatency},
		wholePoolAge: {2 * wholePoolAge, timelyLatency},
		time.Minute:  {maxQueueTime, timelyLatency + stepMargin}, // the margin of an overdue call is at its maximum
	} {
		queueTime := test.queueTime
		c := newTestClient(t, "a", "b", "c")
		c.usualLatency = usualLatency
		c.setReports(&bulwarkv1.LoadReport{IsOverloaded: true})
		for range callCount {
			c.startSubmission("engineer")
		}
		c.runFor(queueTime)
		require.Equal(t, "submissions within "+queueTime.String(), c.countSubmissions(), callCount)
		c.runFor(test.copyDelay)
		require.Equal(t, "submissions after "+queueTime.String(), c.countSubmissions(), 3*callCount)
	}
}

func TestCopiesAtAFaultyMemberAreBoundedAndSharedBetweenPrincipals(t *testing.T) {
	c := newTestClient(t, "a", "b")
	for range 1000 {
		c.startSubmission("flood")
	}
	c.runFor(900 * time.Millisecond)
	if count := c.members[1].submissionCount; count > 2*maxInitialCopyCount {
		t.Errorf("the member got %d copies, expected at most %d", count, 2*maxInitialCopyCount)
	}
	other := c.startSubmission("other")
	c.runFor(wholePoolAge + 2*stepMargin)
	require.Equal(t, "attempts of another principal", len(other.attempts), 2)
}

func TestShedBacklogCostsFewTicksAndRetries(t *testing.T) {
	const callCount, seconds = 20_000, 10
	c := newTestClient(t, "a", "b")
	c.setReports(&bulwarkv1.LoadReport{IsOverloaded: true})
	for range callCount {
		a := c.startSubmission("flood").attempts[0]
		c.RecordAnswer(c.ReceiveAnswer(a.endpoint.stream, a.call.tag, c.now), Answer{Err: errors.New("overloaded"), IsShed: true}, c.now)
	}
	c.runFor(seconds * time.Second)
	if limit := int(seconds * time.Second / (callCount * tickPausePerCall)); c.tickCount > limit {
		t.Errorf("%d ticks, expected at most %d", c.tickCount, limit)
	}
	if count := c.countSubmissions(); count < 2 || count > seconds {
		t.Errorf("%d retries in %d s, expected at least 2 and at most one a second", count, seconds)
	}
}

// A second answer could complete the call after the first had ended it.
func TestCallWithAnUnverifiedAnswerIsNotSentAgain(t *testing.T) {
	c := newTestClient(t, "a", "b")
	call := c.startSubmission("engineer")
	c.runFor(time.Millisecond)
	c.ReceiveAnswer(call.attempts[0].endpoint.stream, call.tag, c.now)
	c.runFor(3 * maxBackoff)
	require.Equal(t, "submissions", c.countSubmissions(), 1)
}

func TestOnlyTwoCopiesGoWithoutAReport(t *testing.T) {
	c := newTestClient(t, "a", "b", "c")
	c.setReports(&bulwarkv1.LoadReport{DelayMs: 500})
	c.unreportedCopyAt = time.Time{}
	for _, expectedCount := range []int{2, 2, 1} {
		call := c.startSubmission("engineer")
		c.runFor(2 * wholePoolAge)
		require.Equal(t, "attempts", len(call.attempts), expectedCount)
		c.FinishCall(call, c.now)
	}
}

// The caller handles an answer later than the stream's reader, which may have closed the stream by then.
func TestAnswerToACopyCountsAfterItsStreamHasClosed(t *testing.T) {
	c := newTestClient(t, "a", "b")
	call := c.startSubmission("engineer")
	c.runFor(timelyLatency + stepMargin)
	require.Equal(t, "attempts", len(call.attempts), 2)
	copied := call.attempts[1]
	require.Equal(t, "the copy has a slot of the copy window", copied.isInCopyWindow(), true)
	c.CloseStream(copied.endpoint.stream, errors.New("connection reset"), c.now)
	_, isFinal := c.RecordAnswer(copied, Answer{Value: "certificate"}, c.now)
	require.Equal(t, "the answer is final", isFinal, true)
}

// serveBacklog starts callCount submissions in an outage, and returns how many succeed within duration after it, at members that take latency for each.
func serveBacklog(c *testClient, callCount int, latency, duration time.Duration) (successCount int) {
	calls := make([]*Call, callCount)
	for i := range calls {
		calls[i] = c.startSubmission("engineer")
	}
	c.runFor(stepMargin)
	c.now = c.now.Add(backlogAge)
	answerAttempts := func(call *Call, answer Answer) (isFinal bool) {
		for _, a := range call.attempts {
			if !a.isFinished && c.now.Sub(a.sentAt) >= latency && !isFinal {
				_, isFinal = c.RecordAnswer(c.ReceiveAnswer(a.endpoint.stream, call.tag, c.now), answer, c.now)
			}
		}
		return isFinal
	}
	for _, call := range calls {
		answerAttempts(call, Answer{Err: errors.New("not ready")})
	}
	for endsAt := c.now.Add(duration); c.now.Before(endsAt); c.runFor(stepMargin) {
		calls = slices.DeleteFunc(calls, func(call *Call) bool {
			isFinal := answerAttempts(call, Answer{})
			if isFinal {
				c.FinishCall(call, c.now)
			}
			return isFinal
		})
	}
	return callCount - len(calls)
}

func TestBacklogOfAnOutageDrainsOnASlowCouncil(t *testing.T) {
	const callCount, roundTripCount = 600, 20
	for _, latency := range []time.Duration{maxTargetLatency / 2, maxTargetLatency + timelyLatency, 2 * time.Second} {
		c := newTestClient(t, "a", "b")
		require.Equal(t, "successes at "+latency.String(), serveBacklog(c, callCount, latency, roundTripCount*latency), callCount)
	}
}

func TestBacklogOfAnOutageYieldsInAnOverload(t *testing.T) {
	const latency, roundTripCount = 2 * maxTargetLatency, 20
	c := newTestClient(t, "a", "b")
	c.setReports(&bulwarkv1.LoadReport{IsOverloaded: true})
	for _, m := range c.members {
		m.stream.report.isOverloaded = true
	}
	if count := serveBacklog(c, 600, latency, roundTripCount*latency); count == 0 || count > len(c.members)*roundTripCount {
		t.Errorf("%d successes in %d round trips, expected some and at most one at a time for each member", count, roundTripCount)
	}
}

// A call that has waited for the end of an outage raises usualLatency to the length of that outage.
func TestRetryNearItsDeadlineIsWithheldOnlyFromOverloadedMembers(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		c := newTestClient(t, "a", "b")
		c.setReports(&bulwarkv1.LoadReport{IsOverloaded: isOverloaded})
		for _, m := range c.members {
			m.stream.report.isOverloaded = isOverloaded
		}
		call := c.startSubmission("engineer")
		call.deadline, c.usualLatency = c.now.Add(3*backlogAge), 4*backlogAge
		c.runFor(stepMargin)
		c.now = c.now.Add(backlogAge)
		c.RecordAnswer(c.ReceiveAnswer(call.attempts[0].endpoint.stream, call.tag, c.now), Answer{Err: errors.New("timeout")}, c.now)
		c.runFor(maxBackoff)
		require.Equal(t, "the call is sent again", c.countSubmissions() > 1, !isOverloaded)
	}
}
