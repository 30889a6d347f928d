package evidence

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Proof returns the strongest evidence against a member's current key that is not yet logged, or nil.
func (d *Detector) Proof(id certificate.MemberID) *certificate.Evidence { return d.members[id].proof }

// ListProofs returns all evidence that is not yet logged, also against retired keys. The caller must not modify it.
func (d *Detector) ListProofs() []*certificate.Evidence { return d.proofs }

// AddProof keeps evidence that the caller has verified, unless another proof covers it.
func (d *Detector) AddProof(proof *certificate.Evidence) {
	if d.RestoreProof(proof) {
		d.newProofs = append(d.newProofs, proof)
	}
}

// RestoreProof is AddProof for evidence that is already stored, and reports whether it was added.
func (d *Detector) RestoreProof(proof *certificate.Evidence) bool {
	if held := d.findProof(proof.Key); held != nil && held.Covers(proof) {
		return false
	}
	d.proofs = append(slices.DeleteFunc(d.proofs, proof.Covers), proof)
	if state := &d.members[proof.Member()]; state.key == proof.Key {
		state.proof = proof
	}
	return true
}

// TakeNewProofs returns the proofs added since the last call, for the caller to store.
func (d *Detector) TakeNewProofs() (proofs []*certificate.Evidence) {
	proofs, d.newProofs = d.newProofs, nil
	return proofs
}

func (d *Detector) findProof(key certificate.PublicKey) *certificate.Evidence {
	for _, proof := range d.proofs {
		if proof.Key == key {
			return proof
		}
	}
	return nil
}
