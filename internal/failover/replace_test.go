package failover

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

func TestSlowMembersCompleteTheQuorumOfAReadThatStartedOver(t *testing.T) {
	r := newPooledRouter("a", "b", "c", "d")
	r.membership = chaintest.New(t, 4).Council.Membership()
	call := NewRead(new(testCaller), ReadPlan{NeedsAgreement: true, ExpectsAbsence: true}, testTime)
	for index, e := range r.endpoints {
		e.member.ID, e.isFrozen = r.membership.Members()[index].ID, index >= 2
		call.attempts = append(call.attempts, &Attempt{call: &call, endpoint: e, sentAt: testTime})
	}
	slowAttempt, now := call.attempts[2], testTime.Add(3*time.Second)
	for _, a := range call.attempts[:2] {
		a.isAnswered = true
		r.RecordAnswer(a, Answer{Claim: ClaimAbsence}, now)
	}
	r.expireAttempts(&call, now)
	if len(call.attempts) != 2 {
		t.Fatalf("the read has %d attempts, expected it to start over at the two members that answered", len(call.attempts))
	}

	repeated := &Attempt{call: &call, endpoint: r.endpoints[0], sentAt: now}
	call.attempts = append(call.attempts, repeated)
	if _, isFinal := r.RecordAnswer(repeated, Answer{Claim: ClaimAbsence}, now); isFinal {
		t.Error("a member that answered twice completed the quorum")
	}
	if values, isFinal := r.RecordAnswer(slowAttempt, Answer{Claim: ClaimAbsence}, now); !isFinal || len(values) != 3 {
		t.Errorf("got %d values after three members answered, expected a quorum of 3", len(values))
	}
}
