package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// All hosts resume from a suspension, and a Byzantine member has a redemption ordered before the members have logged the step.
func TestFaultyMemberRedeemsNoApprovalBeforeATimeStepIsLogged(t *testing.T) {
	t.Parallel()
	const step = 2 * time.Hour
	for name, byzantineID := range map[string]int{"leader": 0, "origin": 3} {
		t.Run(name, func(t *testing.T) {
			s := startScenarioWith(t, Config{Seed: 1, MemberCount: 4}, byzantineID)
			s.setPolicy(policy + redemptionPermit)
			origin := s.nodes[1]
			redemption := makeInput(s.signRequest(must(certificate.NewApprovalRequest(certificate.RequestRedeem, s.requireApproval(origin, 0))), s.clients.engineers[0]))
			setWallOffsets(s.nodes, step)
			if byzantineID == 0 {
				s.replaceInlineInputs(s.nodes[byzantineID], []*state.Input{redemption})
			} else {
				s.sendNamedBatch(s.nodes[byzantineID], redemption)
			}
			s.runFor(time.Second)
			s.require(!s.isOrdered(redemption.Request()), "no entry for the redemption before the step is logged")

			s.adversary.rewrites = nil
			for _, member := range s.nodes {
				statement, _ := origin.process.machine.Directory().FindDueTimeLag(member.id, step)
				s.submitInput(state.NewStatementInput(s.adversary.sign(member, statement)), origin)
			}
			s.runFor(2 * time.Second)
			s.submitInput(redemption, origin)
			s.runFor(time.Second)
			s.require(s.isOrdered(redemption.Request()) && s.readEntry(origin, redemption.Request()).Decision.Reason == certificate.ReasonApprovalExpired, "a denial as expired")
		})
	}
}

// Every vote is needed, and one of the voters cannot tell its step from a suspension of all hosts until its peers answer.
func TestOneSteppedClockBesideOtherFaultsDelaysNoRedemption(t *testing.T) {
	t.Parallel()
	for name, steppedID := range map[string]int{"leader": 0, "follower": 2} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, 4)
			s.setPolicy(policy + redemptionPermit)
			cutPower(s.nodes[3:])
			origin := s.nodes[1]
			for range 8 { // the clock keeps stepping for longer than one refutation counts
				approval := s.requireApproval(origin, 0)
				redemption := makeInput(s.signRequest(must(certificate.NewApprovalRequest(certificate.RequestRedeem, approval)), s.clients.engineers[0]))
				s.nodes[steppedID].wallOffset += time.Hour
				s.require(s.requireOrdered(redemption, origin, 500*time.Millisecond).Decision.Outcome == certificate.OutcomeAccepted, "an accepted redemption")
				s.runFor(500 * time.Millisecond)
			}
			s.require(getStatus(origin).View == 0, "the first view")
		})
	}
}

// The review period has ended by the wall clocks, and a Byzantine leader orders the last approval before the members have logged that.
func TestFaultyLeaderCountsNoReviewBeforeATimeStepIsLogged(t *testing.T) {
	t.Parallel()
	s := startScenarioWith(t, Config{Seed: 1, MemberCount: 4}, 0)
	s.setPolicy(policy + `@reviewers("1 engineer") permit (principal, action == Action::"firmware.push", resource);`)
	request := s.signRequest(&certificate.Request{Kind: certificate.RequestAction, Action: "firmware.push", Resource: "rtu/1"}, s.clients.engineers[0])
	s.require(s.requireOrdered(makeInput(request), s.nodes[1], time.Second).Decision.Outcome == certificate.OutcomePending, "a pending request")
	review := makeInput(s.signRequest(&certificate.Request{Kind: certificate.RequestReview, Target: request.AsTarget(), Approve: true}, s.clients.engineers[1]))
	setWallOffsets(s.nodes, 30*24*time.Hour)
	s.replaceInlineInputs(s.nodes[0], []*state.Input{review})
	s.runFor(time.Second)
	s.require(!s.isOrdered(review.Request()), "no entry for the review before the step is logged")

	s.adversary.rewrites = nil
	setWallOffsets(s.nodes, 0)
	s.runFor(2 * time.Second)
	s.require(s.requireOrdered(review, s.nodes[1], time.Second).Decision.Outcome == certificate.OutcomeAccepted, "a counted review once the clocks are repaired")
}

// The first two hosts have stopped waiting for their step to be logged when the others resume, and must not refute it.
func TestHostsThatResumeEarlyRefuteNoTimeStep(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	s.setPolicy(policy + redemptionPermit)
	origin := s.nodes[1]
	redemption := makeInput(s.signRequest(must(certificate.NewApprovalRequest(certificate.RequestRedeem, s.requireApproval(origin, 0))), s.clients.engineers[0]))
	setWallOffsets(s.nodes[1:3], time.Hour)
	s.runFor(14 * time.Second)
	setWallOffsets(s.nodes, time.Hour)
	s.submitInput(redemption, origin)
	s.runFor(2 * time.Second)
	s.require(!s.isOrdered(redemption.Request()), "no entry for the redemption before the step is logged")
}
