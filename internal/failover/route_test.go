package failover

import (
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (c *testClient) startRead(plan ReadPlan) (*Call, *testCaller) {
	caller := new(testCaller)
	call := NewRead(caller, plan, c.now)
	c.StartCall(&call, c.now)
	return &call, caller
}

func (c *testClient) answerRead(a *Attempt, answer Answer) (values []any, isFinal bool) {
	c.FinishRead(a, answer.Err == nil, c.now)
	return c.RecordAnswer(a, answer, c.now)
}

func TestSlowMembersCompleteTheQuorumOfAReadThatAskedOthersAgain(t *testing.T) {
	c := newTestClient(t, "a", "b", "c", "d")
	c.members[2].loadReport, c.members[3].loadReport = nil, nil
	call, caller := c.startRead(ReadPlan{NeedsAgreement: true, ExpectsAbsence: true})
	for _, a := range call.attempts[:2] {
		c.answerRead(a, Answer{Claim: ClaimAbsence})
	}
	c.runFor(time.Second)
	repeated := caller.reads[len(caller.reads)-1]
	require.Equal(t, "repeatCount of the last attempt", repeated.repeatCount, 1)
	if _, isFinal := c.answerRead(repeated, Answer{Claim: ClaimAbsence}); isFinal {
		t.Error("a member that answered twice completed the quorum")
	}
	if values, isFinal := c.answerRead(call.attempts[2], Answer{Claim: ClaimAbsence}); !isFinal || len(values) != 3 {
		t.Errorf("got %d values after three members answered, expected a quorum of 3", len(values))
	}
}

func TestChangedClaimReplacesTheEarlierOneOfItsMember(t *testing.T) {
	c := newTestClient(t, "a", "b")
	call, _ := c.startRead(ReadPlan{NeedsAgreement: true})
	c.answerRead(call.attempts[0], Answer{Claim: "old"})
	c.answerRead(call.attempts[1], Answer{Claim: "new"})
	c.runFor(readTimeout + 2*timelyLatency)
	if values, isFinal := c.answerRead(call.attempts[0], Answer{Claim: "new"}); !isFinal || len(values) != 2 {
		t.Errorf("got %d values after both members made one claim, expected 2", len(values))
	}
}

func TestWaitingReadsShareTheRepetitionsAtAMemberThatFailsThem(t *testing.T) {
	const callCount, seconds = 500, 5
	c, attemptCount := newTestClient(t, "a"), 0
	for range callCount {
		c.startRead(ReadPlan{})
	}
	e := c.endpoints[0]
	for endsAt := c.now.Add(seconds * time.Second); c.now.Before(endsAt); c.runFor(time.Millisecond) {
		for e.reads.first != nil {
			attemptCount++
			c.answerRead(e.reads.first, Answer{Err: errors.New("not ready")})
		}
	}
	if count, limit := attemptCount-callCount, int(seconds*time.Second/timelyLatency); count < seconds || count > limit {
		t.Errorf("%d repetitions in %d s, expected from %d to %d", count, seconds, seconds, limit)
	}
}

var shedAnswer = Answer{Err: errors.New("overloaded"), IsShed: true}

// Load reports invite only submissions.
func TestReadGoesOnAfterARefusalForOverload(t *testing.T) {
	c := newTestClient(t, "a", "b")
	call, caller := c.startRead(ReadPlan{})
	c.answerRead(call.attempts[0], shedAnswer)
	require.Equal(t, "reads after one refusal", len(caller.reads), 2)
}

// The members outside the pool send no report, so none would invite the call.
func TestFaultyMemberCannotShedACallThatNeedsAgreement(t *testing.T) {
	c := newTestClient(t, "a", "b", "c", "d")
	for _, e := range c.endpoints[2:] {
		c.CloseStream(e.stream, ErrIdle, c.now)
		e.isPooled = false
	}
	call := c.startSubmission("engineer")
	answerAttempt := func(index int, answer Answer) {
		c.runFor(time.Millisecond)
		c.RecordAnswer(c.ReceiveAnswer(call.attempts[index].endpoint.stream, call.tag, c.now), answer, c.now)
	}
	answerAttempt(0, Answer{Err: errors.New("unknown principal"), Claim: "unknown principal"})
	answerAttempt(1, shedAnswer)
	require.Equal(t, "attempts after f members have shed the call", len(call.attempts), 3)
	answerAttempt(2, shedAnswer)
	require.Equal(t, "attempts after f + 1 members have shed the call", len(call.attempts), 3)
}
