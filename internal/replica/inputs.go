package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// orderingHost is the Replica as an ordering.Host and as a mempool.Host.
type orderingHost Replica

func (h *orderingHost) ReadClocks() (time.Duration, certificate.Timestamp) {
	return h.now, (*Replica)(h).getCouncilTime()
}

func (h *orderingHost) ReadOrderingClocks() (time.Duration, certificate.Timestamp) {
	return h.now, max((*Replica)(h).getCouncilTime(), h.core.Tip().Time+1)
}

func (h *orderingHost) Send(to certificate.MemberID, message wire.Message) { h.host.Send(to, message) }
func (h *orderingHost) Broadcast(message wire.Message)                     { h.host.Broadcast(message) }
func (h *orderingHost) SendCut(cut *wire.Cut) []certificate.MemberID       { return h.router.SendCut(cut) }
func (h *orderingHost) StartJob(job *ordering.Job)                         { h.host.StartJob(job) }
func (h *orderingHost) Refuse(input *state.Input, err error)               { h.host.Refuse(input, err) }
func (h *orderingHost) IsIgnoring(peer certificate.MemberID) bool          { return h.peers.IsIgnoring(peer) }
func (h *orderingHost) MayRedeem() bool                                    { return (*Replica)(h).mayRedeem() }
func (h *orderingHost) TakePadding(height uint64) bool                     { return (*Replica)(h).takePadding(height) }

func (h *orderingHost) RelayCut(from certificate.MemberID, cut *wire.Cut) (isRepair bool) {
	h.router.RelayCut(h.now, from, cut)
	return from != h.core.Leader() && !h.router.IsRecentRelay(from)
}

func (h *orderingHost) SignCut(cut *wire.Cut) (certificate.Signature, bool) {
	if !h.core.HasKey() {
		return certificate.Signature{}, false
	}
	return h.signer.SignCut(cut)
}

func (h *orderingHost) SignOrdering(hash certificate.Hash) (certificate.Signature, bool) {
	if !h.core.HasKey() {
		return certificate.Signature{}, false
	}
	return h.signer.SignOrdering(hash)
}

func (h *orderingHost) Penalize(peer certificate.MemberID, cause string) {
	h.peers.Penalize(peer, cause)
}

func (h *orderingHost) ObserveEvidence(evidence *certificate.Evidence) {
	if !h.machine.HasLogged(evidence) {
		h.core.Evidence().AddProof(evidence)
	}
}

func (h *orderingHost) ObserveWait(isCommitted bool, wait time.Duration) {
	stage := StageOrder
	if isCommitted {
		stage = StageRequest
	}
	h.host.ObserveLatency(stage, wait)
}

// Submit asks for inputs to be ordered. Each is later in a commit or passed
// to Host.Refuse, unless one with the same key already waits.
func (r *Replica) Submit(now clock.Reading, inputs []*state.Input) {
	r.setTime(now)
	for _, input := range inputs {
		err := ErrNotReady
		if r.core.IsVoting() && r.peers.Availability() != wire.AvailabilityStopping {
			err = r.checkRedemption(input)
		}
		if err == nil {
			err = r.orderer.Submit(input)
		}
		if err != nil {
			r.host.Refuse(input, err)
		}
	}
}

// FinishJob reports that a job of Host.StartJob has run.
func (r *Replica) FinishJob(now clock.Reading, job *ordering.Job) {
	r.setTime(now)
	if job.Check != nil {
		r.deadline.FinishCheck(r.now, job.Check)
		return
	}
	work := job.GetWork()
	r.observeVerification(work.Cost+job.CountParsed()/parsedPerUnit, work.ChangeSetCost, job.GetStartTime())
	r.orderer.FinishJob(job)
}

// updateTiming passes the pacemaker's timeouts to the orderer.
func (r *Replica) updateTiming() {
	timeouts := r.pacemaker.Timeouts()
	r.orderer.SetTiming(ordering.Timing{
		Delay: timeouts.Delay, Late: timeouts.BaseLate, UsualLate: timeouts.UsualLate,
		IsSingleSite: timeouts.IsSingleSite, CutFanOut: r.router.CountLiveDirectRecipients(),
	})
}

// compareVotes shows this member's cut to a peer that has sent a vote for another block. That finds an equivocating leader sooner than the heartbeats do.
func (r *Replica) compareVotes(vote *certificate.Statement, from certificate.MemberID) {
	if r.core.IsOtherVote(vote) {
		r.orderer.ShowCut(from, vote.Height)
	}
}
