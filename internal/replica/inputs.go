package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// poolHost is the Replica as a mempool.Host.
type poolHost Replica

func (h *poolHost) ReadOrderingClocks() (time.Duration, certificate.Timestamp) {
	return h.now, max((*Replica)(h).getCouncilTime(), h.core.Tip().Time+1)
}

func (h *poolHost) IsLeader() bool                             { return (*Replica)(h).isLeader() }
func (h *poolHost) IsProposed(key certificate.RequestKey) bool { return h.core.IsProposed(key) }
func (h *poolHost) Refuse(input *state.Input, err error)       { h.host.Refuse(input, err) }

func (h *poolHost) Penalize(peer certificate.MemberID, cause string) {
	h.peers.Penalize(peer, cause)
}
func (h *poolHost) IsIgnoring(peer certificate.MemberID) bool { return h.peers.IsIgnoring(peer) }

func (h *poolHost) ObserveEvidence(evidence *certificate.Evidence) {
	if !h.machine.HasLogged(evidence) {
		h.core.Evidence().AddProof(evidence)
	}
}

func (h *poolHost) ObserveWait(isCommitted bool, wait time.Duration) {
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
			err = r.pool.Submit(input)
		}
		if err != nil {
			r.host.Refuse(input, err)
		}
	}
}

// IsQueueOpen reports whether this member keeps forwarded inputs. One that is not
// the leader does so only during a view change, which the sender may have finished first.
func (r *Replica) IsQueueOpen() bool {
	return r.isLeader() || !r.pacemaker.HasLeaderCommitted() || r.pacemaker.Target() != 0
}

func (r *Replica) receiveForward(from certificate.MemberID, message *mempool.Forward) {
	isNeeded := r.IsQueueOpen()
	if message.Mode == wire.ForwardTimedBroadcast {
		isNeeded = r.core.IsVoting()
	} else if message.Mode == wire.ForwardToLeader && r.peers.WasPenalizedRecently(from) {
		isNeeded = false // a flood that waited in the connection during the penalty would outlast its source
	}
	if isNeeded {
		r.pool.Receive(from, message)
	}
}

// FinishAuthenticate reports the results of Host.StartAuthenticate.
func (r *Replica) FinishAuthenticate(now clock.Reading, job *mempool.Job, errs []error) {
	r.setTime(now)
	if r.core.IsSuspended() {
		errs = nil
	}
	r.pool.FinishJob(job, errs)
}

// updatePoolLimits passes the pacemaker's timeouts to the pool.
func (r *Replica) updatePoolLimits() {
	timeouts := r.pacemaker.Timeouts()
	r.pool.SetLimits(mempool.Limits{
		Delay: timeouts.Delay, Late: timeouts.Late, Rebroadcast: timeouts.Rebroadcast, Overdue: r.pacemaker.GetOverdueTimeout(r.pool.IsBusy()),
		QueueTime:      timeouts.UsualLate,
		CopyDelay:      min(timeouts.Rebroadcast, r.pacemaker.GetExtensionLimit()),
		RejoinDelay:    (pacemaker.RejoinProposalTenure + 1) * timeouts.BaseLate,
		Quota:          max(int(time.Duration(timeouts.MinServiceRate)*timeouts.BaseLate/time.Second), 1),
		MinServiceRate: timeouts.MinServiceRate, MaxServiceRate: timeouts.MaxServiceRate,
	})
}

// observeInputs rebroadcasts slow inputs, and returns the state of their timers.
func (r *Replica) observeInputs(watch pacemaker.Watch) pacemaker.Observation {
	r.pool.SetWatchingSince(watch.Since)
	if watch.IsQuorumHeard {
		timeout := r.pacemaker.Timeouts().Rebroadcast
		if !r.isLeader() && !r.peers.IsLive(r.peers.GetPeer(r.core.Leader())) {
			timeout = 0 // the peers may reach it
		}
		r.pool.RebroadcastSlowInputs(timeout)
	}
	var observed pacemaker.Observation
	observed.TimerWait, observed.UnservedWait = r.pool.CheckTimers()
	observed.IsBusy = r.pool.WasBusyWithin(observed.TimerWait) // a timer keeps the extension with which it started
	// The check of a large change set delays every other input, as a high load does.
	observed.CheckTime = r.pool.GetCheckTime()
	if observed.CheckTime > 0 {
		r.largeCheckUntil = r.now + r.pacemaker.Timeouts().Delay
	}
	observed.IsBusy = observed.IsBusy || r.largeCheckUntil != 0 && r.now-observed.TimerWait < r.largeCheckUntil
	observed.HasTimers, observed.HasInheritedTimers = r.pool.HasTimedInputs(), r.pool.HasInheritedTimers()
	return observed
}

// flushInputs sends the inputs that accumulated since the last call, and has those of peers verified.
func (r *Replica) flushInputs() {
	for _, message := range r.pool.TakeForwards() {
		if message.Mode == wire.ForwardTimedBroadcast {
			r.host.Broadcast(message)
		} else {
			r.host.Send(r.core.Leader(), message)
		}
	}
	for job := r.pool.TakeJob(); job != nil; job = r.pool.TakeJob() {
		r.host.StartAuthenticate(job)
	}
}
