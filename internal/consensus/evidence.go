package consensus

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// This file connects package evidence to the messages and the log. No rule of
// voting depends on it.

func (r *Replica) isAccused(id certificate.MemberID) bool {
	return r.evidence.Proof(id) != nil || r.getPeer(id).isConvicted
}

// ReportEvidence gets verified evidence that was found outside consensus logged.
func (r *Replica) ReportEvidence(now clock.Reading, evidence *certificate.Evidence) {
	r.setTime(now)
	r.evidence.AddProof(evidence)
}

// observeMessage shows the detector every statement of a peer's message, whatever
// its view or age. It runs after consensus, so what consensus verified is a duplicate.
func (r *Replica) observeMessage(sender *peer, message wire.Message) {
	if r.fetcher.isBulkSyncing {
		return // nothing would settle
	}
	observe := func(statements ...certificate.SignedStatement) {
		for i := range statements {
			r.evidence.Observe(r.now, sender.id, &statements[i])
		}
	}
	switch message := message.(type) {
	case *wire.Proposal:
		observe(message.Vote)
	case *wire.Votes:
		observe(message.Votes...)
	case *wire.ViewChange:
		observe(message.Statement)
	case *wire.NewView:
		observe(message.Statement)
		observe(message.ViewChanges...)
	case *wire.Cosignature:
		observe(message.SignedStatement)
	case *wire.Gossip:
		r.evidence.ObserveGossip(r.now, sender.id, message.Statements)
	}
}

// flushGossip carries out what the detector asks for.
func (r *Replica) flushGossip() {
	if statements := r.evidence.TakeGossip(r.now); len(statements) > 0 {
		r.host.Broadcast(&wire.Gossip{Statements: statements})
	}
	if height, found := r.evidence.TakeLookup(); found {
		r.host.StartQCLookup(height)
	}
}

// FinishQCLookup reports the result of Host.StartQCLookup. qc is nil if none is stored.
func (r *Replica) FinishQCLookup(qc *certificate.QC) { r.evidence.FinishLookup(qc) }

// submitEvidence forwards each proof until it is logged or proves unusable.
func (r *Replica) submitEvidence() {
	for _, member := range r.epoch.membership.Members() {
		if proof := r.evidence.Proof(member.ID); proof != nil && r.admit(state.NewEvidenceInput(proof)) != nil {
			r.evidence.DropProof(member.ID)
		}
	}
}

func (r *Replica) refreshConvictions() {
	r.evidence.SetMembership(r.machine.Membership(), r.machine.IsConvicted)
	for _, member := range r.machine.Membership().Members() {
		r.getPeer(member.ID).isConvicted = r.machine.IsConvicted(member.SigningKey)
	}
}
