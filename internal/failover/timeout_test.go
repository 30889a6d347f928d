package failover

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// newPoolClient returns a client with a pool of eleven, and the member that it ranks last.
func newPoolClient(t *testing.T) (*testClient, *testMember) {
	c := newTestClient(t, strings.Split("abcdefghijk", "")...)
	return c, c.members[len(c.members)-1]
}

// refuseAttempts has each of members refuse for overload the submissions that it has held for holdTime.
func (c *testClient) refuseAttempts(members []*testMember, holdTime time.Duration) {
	for _, m := range members {
		for a := m.stream.unanswered.first; a != nil && c.now.Sub(a.sentAt) >= holdTime; a = m.stream.unanswered.first {
			c.ReceiveMessage(m.stream, m.loadReport, c.now)
			c.RecordAnswer(c.ReceiveAnswer(m.stream, a.call.tag, c.now), shedAnswer, c.now)
		}
	}
}

// runWithRefusals is runFor, while members refuse each submission after holdTime.
func (c *testClient) runWithRefusals(duration time.Duration, members []*testMember, holdTime time.Duration) {
	for range duration / time.Millisecond {
		c.runFor(time.Millisecond)
		c.refuseAttempts(members, holdTime)
	}
}

func TestCallReachesTheHonestMemberByItsTimeout(t *testing.T) {
	lies := []*bulwarkv1.LoadReport{{}, {IsStalled: true}, {IsOverloaded: true}, {DelayMs: 60_000}, nil}
	for _, delay := range []time.Duration{0, 150, 300, 450, 600, 900, 1100} {
		for _, lie := range lies {
			for _, holdTime := range []time.Duration{0, 90 * time.Millisecond, 400 * time.Millisecond, time.Hour} {
				c, honest := newPoolClient(t)
				c.setReports(lie)
				honest.loadReport = &bulwarkv1.LoadReport{DelayMs: uint32(delay)}
				c.startSubmission("engineer")
				timeout := min(max(waitBound-delay*time.Millisecond, wholePoolAge+stepMargin), maxCopyTimeout+stepMargin)
				c.runWithRefusals(timeout, c.members[:10], holdTime)
				if honest.submissionCount != 1 {
					t.Errorf("at a delay of %d ms, beside reports of {%v} and refusals after %s, the honest member has %d submissions after %s, expected 1",
						delay, lie, holdTime, honest.submissionCount, timeout)
				}
			}
		}
	}
}

func TestCallsOfAGatewayReachTheHonestMemberByTheirTimeout(t *testing.T) {
	const callCount = 500
	c, honest := newPoolClient(t)
	served := c.startSubmission("engineer")
	c.RecordAnswer(c.ReceiveAnswer(served.attempts[0].endpoint.stream, served.tag, c.now), Answer{}, c.now)
	c.FinishCall(served, c.now)
	for range callCount {
		c.startSubmission("engineer")
	}
	c.runFor(maxCopyTimeout + stepMargin)
	require.Equal(t, "submissions at the honest member", honest.submissionCount, callCount)
}

// Beside floods, the council's slowest request takes several times as long as the usual one.
func TestLongReportedDelayShortensNoTimeoutOfAFastClient(t *testing.T) {
	c := newTestClient(t, "a", "b")
	c.usualLatency = 300 * time.Millisecond
	c.setReports(&bulwarkv1.LoadReport{DelayMs: 900})
	c.startSubmission("engineer")
	c.runFor(maxCopyTimeout - stepMargin)
	require.Equal(t, "copies before the timeout", c.members[1].submissionCount, 0)
	c.runFor(4 * stepMargin)
	require.Equal(t, "copies after the timeout", c.members[1].submissionCount, 1)
}

func TestGapInTheReportsOfAnOverloadCausesNoTimeout(t *testing.T) {
	c := newTestClient(t, "a", "b")
	m := c.members[1]
	c.ReceiveMessage(m.stream, &bulwarkv1.LoadReport{IsOverloaded: true}, c.now)
	m.loadReport = &bulwarkv1.LoadReport{DelayMs: 1000}
	c.ReceiveMessage(m.stream, m.loadReport, c.now)
	c.startSubmission("engineer")
	c.runFor(time.Second)
	require.Equal(t, "copies within the delay", m.submissionCount, 0)
}

// The honest member refuses the call twice, and the others withhold it.
func TestRefusedCallReturnsToItsMemberAfterABackoff(t *testing.T) {
	c, honest := newPoolClient(t)
	c.startSubmission("engineer")
	c.runWithRefusals(wholePoolAge+minRefusalBackoff+3*stepMargin, c.members[10:], 0)
	require.Equal(t, "submissions after the first backoff", honest.submissionCount, 2)
	c.runFor(2*minRefusalBackoff - 4*stepMargin)
	require.Equal(t, "submissions within the second backoff", honest.submissionCount, 2)
	c.runFor(6 * stepMargin)
	require.Equal(t, "submissions after the second backoff", honest.submissionCount, 3)
}

// The principal's share admits a few calls at a time, so a call that newer ones overtake can be refused without end.
func TestRefusedCallWaitsOnlyForTheBackoffOfItsMember(t *testing.T) {
	c := newTestClient(t, "a", "b")
	honest := c.members[1]
	oldest := c.startSubmission("engineer")
	for honest.submissionCount < 4 {
		c.runWithRefusals(time.Millisecond, c.members[1:], 0)
	}
	clear(oldest.attempts[1].endpoint.backoffs) // as after the success of another call
	c.runFor(minRefusalBackoff + 2*stepMargin)
	require.Equal(t, "submissions at the member", honest.submissionCount, 5)
}

func TestRefusalDelaysNoCallOfTheNextSeconds(t *testing.T) {
	c, honest := newPoolClient(t)
	refused := c.startSubmission("engineer")
	c.runWithRefusals(wholePoolAge+stepMargin, c.members[10:], 0)
	c.FinishCall(refused, c.now)
	c.startSubmission("engineer")
	c.runFor(wholePoolAge + 2*stepMargin)
	require.Equal(t, "submissions at the honest member", honest.submissionCount, 2)
}

func TestRefusedFloodCostsEachMemberOneCopyASecond(t *testing.T) {
	const seconds = 3
	c, last := newPoolClient(t)
	for range 100 {
		c.startSubmission("flood")
	}
	c.runWithRefusals(1800*time.Millisecond, c.members, 0)
	earlierCount := last.submissionCount
	c.runWithRefusals(seconds*time.Second, c.members, 0)
	require.Equal(t, "submissions at one member", last.submissionCount-earlierCount, seconds)
}

func TestSuccessOfARefusedFloodReleasesOneWindowOfCopies(t *testing.T) {
	c := newTestClient(t, "a", "b")
	last := c.members[1]
	for range 1000 {
		c.startSubmission("flood")
	}
	c.runWithRefusals(2*maxCopyTimeout, c.members, 0)
	for last.stream.unanswered.first == nil {
		c.runFor(time.Millisecond)
	}
	served := c.ReceiveAnswer(last.stream, last.stream.unanswered.first.call.tag, c.now)
	c.RecordAnswer(served, Answer{}, c.now)
	c.FinishCall(served.call, c.now)
	c.runFor(timelyLatency)
	if count := last.stream.unanswered.length; count < minCopyCount || count > maxInitialCopyCount {
		t.Errorf("the member holds %d copies, expected %d to %d", count, minCopyCount, maxInitialCopyCount)
	}
}

// startOverload returns once every member has reported an overload, and has refused what it got of one call.
func (c *testClient) startOverload() {
	c.setReports(&bulwarkv1.LoadReport{IsOverloaded: true})
	c.lastTag++ // a client's first submission is no retry
	c.startSubmission("engineer")
	c.runWithRefusals(maxBackoff, c.members, 0)
}

func TestEveryOverloadedMemberGetsATrial(t *testing.T) {
	c, _ := newPoolClient(t)
	c.startOverload()
	c.runWithRefusals(time.Duration(len(c.members))*maxTrialInterval, c.members, 0)
	require.Equal(t, "the index of a member without a submission", slices.IndexFunc(c.members, func(m *testMember) bool { return m.submissionCount == 0 }), -1)
}

// The other members take the turns of the retries, and hold or refuse them.
func TestRetryReachesTheHonestMemberSoonAfterItsOverload(t *testing.T) {
	for _, holdTime := range []time.Duration{0, 900 * time.Millisecond, time.Hour} {
		c, honest := newPoolClient(t)
		c.startOverload()
		c.setReports(new(bulwarkv1.LoadReport))
		for _, m := range c.members {
			c.ReceiveMessage(m.stream, m.loadReport, c.now)
		}
		earlierCount := honest.submissionCount
		c.runWithRefusals(retryTimeout+timelyLatency, c.members[:10], holdTime)
		require.Equal(t, "retries beside refusals after "+holdTime.String(), honest.submissionCount-earlierCount, 1)
	}
}

// Two principals fit in a window of one, and the answer for a request that is already committed takes no time.
func TestBacklogOfManyPrincipalsDrainsOnASlowCouncil(t *testing.T) {
	const callCount, latency, roundTripCount = 1000, 700 * time.Millisecond, 20
	c, _ := newPoolClient(t)
	for index := range callCount {
		c.startSubmission(strconv.Itoa(index % 50))
	}
	c.runFor(stepMargin)
	c.now = c.now.Add(backlogAge)
	for s := c.members[0].stream; s.unanswered.first != nil; {
		c.RecordAnswer(c.ReceiveAnswer(s, s.unanswered.first.call.tag, c.now), Answer{Err: errors.New("not ready")}, c.now)
	}
	successCount := 0
	isCommitted := func(a *Attempt) bool {
		return successCount < 4*len(c.members) || c.now.Sub(a.sentAt) >= latency-time.Duration(a.call.tag%13)*stepMargin
	}
	for range roundTripCount * latency / stepMargin {
		c.runFor(stepMargin)
		for _, m := range c.members {
			for a := m.stream.unanswered.first; a != nil && isCommitted(a); a = m.stream.unanswered.first {
				c.RecordAnswer(c.ReceiveAnswer(m.stream, a.call.tag, c.now), Answer{}, c.now)
				c.FinishCall(a.call, c.now)
				successCount++
			}
		}
	}
	require.Equal(t, "successes", successCount, callCount)
}

// One member after another fails the read just before its attempt is overdue.
func TestConfirmationReachesEnoughMembersByItsTimeout(t *testing.T) {
	c := newTestClient(t, strings.Split(strings.Repeat("abcde", 7)[:31], "")...)
	call, _ := c.startRead(ReadPlan{NeedsAgreement: true})
	for _, a := range call.attempts[:10] {
		c.answerRead(a, Answer{Value: true, Claim: "current"})
	}
	for range withheldReadFactor {
		c.runFor(readTimeout - stepMargin)
		c.answerRead(call.attempts[len(call.attempts)-1], Answer{Err: errors.New("unavailable")})
	}
	require.Equal(t, "attempts before the timeout", len(call.attempts), 11+withheldReadFactor)
	c.runFor((withheldReadFactor + 1) * stepMargin)
	require.Equal(t, "attempts after the timeout", len(call.attempts), 21)
}
