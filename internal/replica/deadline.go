package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/deadline"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// deadlineHost is the Replica as a deadline.Host.
type deadlineHost Replica

func (h *deadlineHost) FindOldestInput(minWait time.Duration) *state.Input {
	return h.pool.FindOldest(minWait)
}

func (h *deadlineHost) MayVoteFor(input *state.Input) bool {
	return (*Replica)(h).checkRedemption(input) == nil && (!input.IsRejoin() || h.orderer.MayRejoinSeal())
}

func (h *deadlineHost) StartCheck(check *deadline.Check) {
	h.host.StartJob(&ordering.Job{Check: check})
}

func (h *deadlineHost) Broadcast(message wire.Message) { h.host.Broadcast(message) }

func (h *deadlineHost) SendToLeader(message wire.Message) {
	if leader := h.core.Leader(); leader != h.self {
		h.host.Send(leader, message)
	} else {
		h.orderer.Receive(leader, message)
	}
}

// tickDeadline runs the timer of package deadline, and adds its result to observed.
func (r *Replica) tickDeadline(watch pacemaker.Watch, observed *pacemaker.Observation) {
	timeouts := r.pacemaker.Timeouts()
	isBehind := r.core.CertifiedHeight() > r.core.Tip().Height || watch.Until < r.now
	r.deadline.Tick(r.now, deadline.Observation{
		Late: timeouts.BaseLate, UsualLate: timeouts.UsualLate, BuildTime: observed.BuildTime,
		IsBlockPending: observed.NextArrivedAt != 0 || isBehind || !watch.IsQuorumHeard,
	})
	if observed.Fault == "" && r.deadline.IsLeaderLate() {
		observed.Fault = "an overdue input is in no committed block"
	}
}
