package replica

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// maxOverflowFrameCount is the number of votes in one frame, which stays below largeFrameSize.
const maxOverflowFrameCount = 256

// FinishQCLookup reports the result of Host.StartQCLookup. qc is nil if none is stored.
func (r *Replica) FinishQCLookup(qc *certificate.QC) { r.core.Evidence().FinishLookup(qc) }

// flushGossip carries out what the detector asks for.
func (r *Replica) flushGossip() {
	detector := r.core.Evidence()
	if statements := detector.TakeGossip(r.now); len(statements) > 0 {
		r.host.Broadcast(&wire.Gossip{Statements: statements})
	}
	for votes := range slices.Chunk(detector.TakeOverflow(r.now), maxOverflowFrameCount) {
		r.host.Broadcast(&wire.Gossip{Statements: votes, IsOverflow: true})
	}
	if height, found := detector.TakeLookup(); found {
		r.host.StartQCLookup(height)
	}
}

// TakeNewProofs returns the evidence found or received since the last call. The caller
// stores it, and passes it to RestoreProofs after a restart.
func (r *Replica) TakeNewProofs() []*certificate.Evidence { return r.core.Evidence().TakeNewProofs() }

// RestoreProofs takes the verified evidence of earlier runs, before the first Advance.
func (r *Replica) RestoreProofs(proofs []*certificate.Evidence) {
	for _, proof := range proofs {
		if !r.machine.HasLogged(proof) {
			r.core.Evidence().RestoreProof(proof)
		}
	}
}

// TakeNewPinned returns the unsettled statements that have had an effect since the last
// call. The caller stores them, and passes them to RestorePinned after a restart.
func (r *Replica) TakeNewPinned() []certificate.SignedStatement {
	return r.core.Evidence().TakeNewPinned()
}

// RestorePinned takes the stored statements of earlier runs, before the first Advance.
func (r *Replica) RestorePinned(statements []certificate.SignedStatement) {
	r.core.Evidence().RestorePinned(r.now, statements)
}

// submitEvidence submits each proof until it is logged.
func (r *Replica) submitEvidence() {
	for _, proof := range r.core.Evidence().ListProofs() {
		// A refusal is cheap and temporary: the log has yet to reach the key, or rules that take a retired one.
		_ = r.orderer.Submit(state.NewEvidenceInput(proof))
	}
}
