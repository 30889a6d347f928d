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

// runWithLiveMembers advances the clock by 1 ms. Every stream gets a report, so that no member is replaced as frozen.
func (c *testClient) runWithLiveMembers() {
	for _, m := range c.members {
		if m.stream == nil {
			continue
		}
		if !m.IsReady() {
			c.MarkReady(m.stream, c.now)
		}
		c.ReceiveMessage(m.stream, m.loadReport, c.now)
	}
	c.runFor(time.Millisecond)
}

// answerSubmission gives claim from each member that has an attempt of call, except that of its attempt at silentIndex, and reports whether that has ended the call.
func (c *testClient) answerSubmission(call *Call, claim Claim, silentIndex int) (isFinal bool) {
	for endsAt := c.now.Add(time.Second); c.now.Before(endsAt); {
		c.runWithLiveMembers()
		for index, a := range slices.Clone(call.attempts) {
			if a.isFinished || index == silentIndex {
				continue
			}
			if _, isFinal := c.RecordAnswer(c.ReceiveAnswer(a.endpoint.stream, call.tag, c.now), Answer{Err: errors.New("refused"), Claim: claim}, c.now); isFinal {
				return true
			}
		}
	}
	return false
}

// newClientWithSmallPool returns a client of four members, with f + 1 of them in its pool. Copies go to no other member.
func newClientWithSmallPool(t *testing.T) *testClient {
	c := newTestClient(t, "a", "b", "c", "d")
	for _, e := range c.endpoints[2:] {
		c.CloseStream(e.stream, ErrIdle, c.now)
		e.isPooled = false
	}
	return c
}

func TestSilentMemberCannotKeepASubmissionFromItsRefusal(t *testing.T) {
	for _, claim := range []Claim{"revoked", "expired" + ClaimAbsence} {
		c := newClientWithSmallPool(t)
		if call := c.startSubmission("engineer"); !c.answerSubmission(call, claim, 1) {
			t.Errorf("the refusal %q has not ended the call within 1 s, after %d attempts", claim, len(call.attempts))
		}
	}
}

func TestOneFalseRefusalSendsASubmissionToNoMoreThanAQuorum(t *testing.T) {
	for _, claim := range []Claim{"revoked", "expired" + ClaimAbsence} {
		c := newClientWithSmallPool(t)
		call := c.startSubmission("engineer")
		c.runFor(time.Millisecond)
		c.RecordAnswer(c.ReceiveAnswer(call.attempts[0].endpoint.stream, call.tag, c.now), Answer{Err: errors.New("refused"), Claim: claim}, c.now)
		for range 1000 {
			c.runWithLiveMembers()
		}
		require.Equal(t, "the number of attempts", len(call.attempts), c.membership.QuorumSize())
	}
}
