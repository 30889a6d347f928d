package failover

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var quorumPlan = ReadPlan{NeedsAgreement: true, ExpectsAbsence: true}

// newSevenMemberClient returns a client whose quorum is 5, and whose endpoints survive a SetMembership.
func newSevenMemberClient(t *testing.T) *testClient {
	c := newTestClient(t, "a", "a", "b", "b", "c", "c", "d")
	for i, member := range c.membership.Members() {
		c.endpoints[i].member.TransportKey, c.endpoints[i].member.APIAddress = member.TransportKey, member.APIAddress
	}
	return c
}

// removeMember lowers the quorum to 4.
func (c *testClient) removeMember(t *testing.T, id certificate.MemberID) {
	members := slices.DeleteFunc(slices.Clone(c.membership.Members()), func(member certificate.Member) bool { return member.ID == id })
	c.SetMembership(require.Value(certificate.NewMembership(c.membership.Sequence()+1, members)), c.now)
	require.Equal(t, "the quorum size", c.membership.QuorumSize(), 4)
}

// answerReads answers each read of caller with the result of getAnswer, until the call ends or duration has passed.
func (c *testClient) answerReads(caller *testCaller, duration time.Duration, getAnswer func(*Attempt) Answer) (values []any) {
	for endsAt := c.now.Add(duration); c.now.Before(endsAt); c.runFor(time.Millisecond) {
		reads := caller.reads
		caller.reads = nil
		for _, a := range reads {
			if values, isFinal := c.answerRead(a, getAnswer(a)); isFinal {
				return values
			}
		}
	}
	return nil
}

// answerFromFourMembers fails the reads of the members with an index from 4 on.
func (c *testClient) answerFromFourMembers(a *Attempt) Answer {
	if slices.ContainsFunc(c.members[:4], func(m *testMember) bool { return m.Endpoint == a.endpoint }) {
		return Answer{Claim: ClaimAbsence}
	}
	return Answer{Err: errors.New("not ready")}
}

func TestReadEndsAfterTheQuorumShrinksToItsNumberOfAnswers(t *testing.T) {
	c := newSevenMemberClient(t)
	_, caller := c.startRead(quorumPlan)
	require.Equal(t, "values before the removal", len(c.answerReads(caller, time.Second, c.answerFromFourMembers)), 0)
	c.removeMember(t, c.members[6].member.ID)
	require.Equal(t, "values after the removal", len(c.answerReads(caller, 2*time.Second, c.answerFromFourMembers)), 4)
}

func TestClaimOfARemovedMemberIsNoPartOfTheNewQuorum(t *testing.T) {
	c := newSevenMemberClient(t)
	_, caller := c.startRead(quorumPlan)
	c.answerReads(caller, time.Second, c.answerFromFourMembers)
	c.removeMember(t, c.members[0].member.ID)
	require.Equal(t, "values while three members answer", len(c.answerReads(caller, 3*time.Second, c.answerFromFourMembers)), 0)
	values := c.answerReads(caller, 2*time.Second, func(*Attempt) Answer { return Answer{Claim: ClaimAbsence} })
	require.Equal(t, "values once all answer", len(values), 4)
}

func TestReadOfAChangingStateAsksAQuorumAgainAtOneMoment(t *testing.T) {
	c := newSevenMemberClient(t)
	_, caller := c.startRead(quorumPlan)
	values := c.answerReads(caller, time.Second, func(a *Attempt) Answer {
		version := a.sentAt.UnixMilli()
		if a.repeatCount == 0 { // The first round straddles two commits.
			version = int64(slices.Index(a.call.attempts, a) % 3)
		}
		return Answer{Claim: Claim(fmt.Sprint(version)) + ClaimAbsence}
	})
	require.Equal(t, "the number of equal answers", len(values), 5)
}
