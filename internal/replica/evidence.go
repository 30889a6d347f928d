package replica

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// FinishQCLookup reports the result of Host.StartQCLookup. qc is nil if none is stored.
func (r *Replica) FinishQCLookup(qc *certificate.QC) { r.core.Evidence().FinishLookup(qc) }

// flushGossip carries out what the detector asks for.
func (r *Replica) flushGossip() {
	detector := r.core.Evidence()
	if statements := detector.TakeGossip(r.now); len(statements) > 0 {
		r.host.Broadcast(&wire.Gossip{Statements: statements})
	}
	if height, found := detector.TakeLookup(); found {
		r.host.StartQCLookup(height)
	}
}

// submitEvidence submits each proof until it is logged or proves unusable.
func (r *Replica) submitEvidence() {
	detector := r.core.Evidence()
	for _, member := range r.core.Membership().Members() {
		if proof := detector.Proof(member.ID); proof != nil && r.pool.Submit(state.NewEvidenceInput(proof)) != nil {
			detector.DropProof(member.ID)
		}
	}
}
