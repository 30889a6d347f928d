package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// No signature covers the proof that a member adds to a redemption, so any member can alter or remove it.

const redemptionPermit = `permit (principal, action == Action::"approval.redeem", resource);`

// requireOrdered submits input to origin, and returns its entry once origin has stored it.
func (s scenario) requireOrdered(input *state.Input, origin *node, timeout time.Duration) *certificate.Entry {
	s.t.Helper()
	s.submitInput(input, origin)
	s.require(s.runUntil(timeout, func() bool { return s.isOrdered(input.Request()) }), "the request to be ordered within "+timeout.String())
	s.runFor(200 * time.Millisecond)
	return s.readEntry(origin, input.Request())
}

func (s scenario) submitInput(input *state.Input, origin *node) {
	process := origin.process
	process.post(0, func() { process.replica.Submit(process.readClocks(), []*state.Input{input}) })
}

// requireApproval returns the certificate of a new approval.
func (s scenario) requireApproval(origin *node, validitySeconds uint32) *certificate.Certificate {
	s.t.Helper()
	request := s.signRequest(&certificate.Request{
		Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001", ValiditySeconds: validitySeconds,
		Context: must(certificate.NewContext(map[string]any{"percent": int64(1)})),
	}, s.clients.engineers[0])
	s.require(s.requireOrdered(makeInput(request), origin, time.Second).IsApproval(), "an approval")
	return s.proveRequest(origin, request)
}

func (s scenario) proveRequest(member *node, request *certificate.Request) *certificate.Certificate {
	return must(member.process.store.Prove(s.checker.requestIndexes[request.Key()]))
}

// alterProof returns a copy of proof that alter has changed.
func alterProof(proof *certificate.Certificate, alter func(*certificate.Certificate)) *certificate.Certificate {
	altered := must(certificate.ParseCertificate(proof.Encode()))
	alter(altered)
	return altered
}

func breakQC(proof *certificate.Certificate) { proof.QC.Signatures[0][0]++ }

// startUpgradedScenario returns an approval from before rules version 5, so that a citation of it needs a proof. The council then has finalRules.
func startUpgradedScenario(t *testing.T, byzantineID int, finalRules certificate.RulesVersion) (scenario, *certificate.Certificate) {
	s := startScenarioWith(t, Config{Seed: 1, MemberCount: 4, rules: certificate.Rules4}, byzantineID)
	s.setPolicy(policy + redemptionPermit)
	origin := s.nodes[1]
	approval := must(certificate.ParseEntry(s.requireApproval(origin, 0).Entry))
	for rules := certificate.Rules5; rules <= finalRules; rules++ {
		for _, member := range s.nodes {
			readiness, _ := member.process.machine.Directory().FindDueReadiness(member.id)
			s.submitInput(state.NewStatementInput(s.adversary.sign(member, readiness)), origin)
		}
		s.require(s.runUntil(3*time.Second, func() bool { return origin.process.machine.Directory().Rules() == rules }), "the next rules version")
		s.runFor(time.Second)
	}
	return s, s.proveRequest(origin, approval.Request)
}

// proofAttacks give the copy of a redemption that a Byzantine member sends in place of the one with the genuine proof.
var proofAttacks = map[string]func(bare *state.Input, proof *certificate.Certificate) *state.Input{
	"withheld proof": func(bare *state.Input, _ *certificate.Certificate) *state.Input { return bare },
	"invalid QC": func(bare *state.Input, proof *certificate.Certificate) *state.Input {
		return must(bare.WithProof(alterProof(proof, breakQC).Encode()))
	},
	"unknown membership": func(bare *state.Input, proof *certificate.Certificate) *state.Input {
		return must(bare.WithProof(alterProof(proof, func(altered *certificate.Certificate) { altered.Header.MembershipHash[0]++ }).Encode()))
	},
}

// Two redemptions of one approval reach honest members. Exactly one must be accepted, and a third must be denied after it.
func TestApprovalIsUsedOnceBesideAlteredProofs(t *testing.T) {
	t.Parallel()
	for rules := certificate.Rules5; rules <= certificate.LatestRules; rules++ {
		runProofAttacks(t, rules)
	}
}

func runProofAttacks(t *testing.T, rules certificate.RulesVersion) {
	for attackName, attack := range proofAttacks {
		for attackerName, byzantineID := range map[string]int{"leader": 0, "origin": 3} {
			t.Run(fmt.Sprintf("%s sends %s under rules %d", attackerName, attackName, rules), func(t *testing.T) {
				t.Parallel()
				s, proof := startUpgradedScenario(t, byzantineID, rules)
				byzantine := s.nodes[byzantineID]
				var genuine, altered []*state.Input
				for _, redeemer := range s.clients.engineers[:3] {
					bare := makeInput(s.signRequest(must(certificate.NewCitingUseRequest(certificate.RequestRedeem, proof, "")), redeemer))
					genuine, altered = append(genuine, must(bare.WithProof(proof.Encode()))), append(altered, attack(bare, proof))
				}
				if byzantineID == 0 {
					s.require(s.findLeader() == byzantine, "the Byzantine member to lead")
					s.replaceInlineInputs(byzantine, altered)
				} else {
					s.sendNamedBatch(byzantine, altered[0])
				}
				s.runFor(time.Second)
				s.require(!slices.ContainsFunc(altered, func(input *state.Input) bool { return s.isOrdered(input.Request()) }), "no entry for an altered copy")

				s.submitInput(genuine[0], s.nodes[1])
				reasons := []certificate.Reason{
					s.requireOrdered(genuine[1], s.nodes[2], 1200*time.Millisecond).Decision.Reason, s.readEntry(s.nodes[1], genuine[0].Request()).Decision.Reason,
				}
				s.require(slices.Contains(reasons, certificate.ReasonPermitted) && slices.Contains(reasons, certificate.ReasonAlreadyRedeemed), "exactly one accepted redemption")
				s.require(s.requireOrdered(genuine[2], s.nodes[1], 1200*time.Millisecond).Decision.Reason == certificate.ReasonAlreadyRedeemed, "a denial of the third redemption")
			})
		}
	}
}

// replaceInlineInputs has leader put inputs in each of its cuts, in place of those that members forward to it. It returns after the first such cut.
func (s scenario) replaceInlineInputs(leader *node, inputs []*state.Input) {
	s.t.Helper()
	encoded, _ := takeInputs(inputs, wire.MaxInlineSize)
	cutCount := 0
	s.adversary.rewrites = []rewrite{func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		forged := a.rewriteOwnCut(from, message, func(cut *wire.Cut) { cut.Inline = []wire.InlineGroup{{Origin: s.nodes[1].id, Inputs: encoded}} })
		if forged != nil {
			cutCount++
			s.send(leader, forged, targets...)
		}
		return forged != nil
	}}
	s.require(s.runUntil(time.Second, func() bool { return cutCount > 0 }), "a cut with the altered copies")
}

// A member does not read the QC in the use of a recent approval. Its expiry must not turn that use into the origin's forgery.
func TestUseWithAnInvalidQCAtItsApprovalsExpiryPenalizesNoHonestOrigin(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	origin := s.nodes[1]
	approval := s.requireApproval(origin, 1)
	s.runFor(must(certificate.ParseEntry(approval.Entry)).ExpiresAt().Sub(s.getTrueTime()) - 50*time.Millisecond)
	stop := s.offerLoad(5*time.Millisecond, s.nodes)
	for range 60 {
		use := s.signRequest(must(certificate.NewUseRequest(certificate.RequestRevoke, alterProof(approval, breakQC), "")), s.clients.engineers[0])
		if input := makeInput(use); origin.process.machine.Authenticate([]*state.Input{input})[0] == nil { // as the API does
			s.submitInput(input, origin)
		}
		s.runFor(2 * time.Millisecond)
	}
	stop()
	s.requireCertificate(s.nodes[1:2], 450*time.Millisecond)
	s.require(s.result.Coverage[CounterPenalty] == 0, "no penalty")
}
