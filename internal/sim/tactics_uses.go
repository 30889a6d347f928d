package sim

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// variantPaddedProof has the Byzantine members send the uses, each with a proof that has transitions.
	variantPaddedProof = "padded_proof"
	// useValidity is short, so that the uses of an approval continue while it stops being recent.
	useValidity = time.Second
)

// useApprovals has a colluding principal keep getting an approval, and submit Count revocations of it with an invalid QC to the API of each member in To.
func (r *livenessRun) useApprovals(t *Tactic, senders []*node) {
	colluder := r.clients.colluders[0]
	targets := filter(r.selectMembers(t.To, r.honest), func(target *node) bool { return target.process != nil })
	if len(targets) == 0 {
		return
	}
	action := r.attacker.usedAction
	if action == nil || r.getTrueTime().Sub(action.ID.Time()) > useValidity*3/2 {
		action = r.makeRequest(colluder, r.getTrueTime(), requestShape{})
		action.ValiditySeconds = uint32(useValidity.Seconds())
		r.attacker.usedAction = action
		r.submitInputs(0, targets[0].process, makeInput(action))
	}
	index, isOrdered := r.checker.requestIndexes[action.Key()]
	approval, err := r.reference.process.store.Prove(index)
	if !isOrdered || err != nil {
		return
	}
	approval.QC.Signatures = slices.Repeat([]certificate.Signature{placeholderSignature}, len(approval.QC.Signatures))
	for _, target := range targets {
		var uses []*state.Input
		for range min(max(t.Count, 1), maxCopyCount) {
			uses = append(uses, r.makeUse(t, colluder, approval))
		}
		r.count(CounterAlteredUse)
		if t.Variant == variantPaddedProof {
			r.forwardToLeader(choose(r.simulation, senders...), uses...)
			continue
		}
		errs := target.process.machine.Authenticate(uses) // as the API does
		for i, use := range uses {
			if errs[i] == nil {
				r.submitInputs(0, target.process, use)
			}
		}
	}
}

func (r *livenessRun) makeUse(t *Tactic, sender principal, approval *certificate.Certificate) *state.Input {
	r.attacker.requestCount++
	use, signed := must(certificate.NewUseRequest(certificate.RequestRevoke, approval, "")), r.makeRequest(sender, r.getTrueTime(), requestShape{})
	use.ID, use.Principal, use.KeyID, use.Signature = signed.ID, signed.Principal, signed.KeyID, signed.Signature
	if t.Variant != variantPaddedProof {
		return makeInput(use)
	}
	return must(makeInput(use).WithProof(padProof(approval, r.getMembership()).Encode()))
}

// padProof returns a copy of proof with transitions to next, which nobody has signed.
func padProof(proof *certificate.Certificate, next *certificate.Membership) *certificate.Certificate {
	padded := *proof
	padded.Transitions = slices.Repeat([]certificate.Transition{{CertifiedHeader: proof.CertifiedHeader, Next: next}}, 4)
	return &padded
}
