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
