package replica

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// pollClocks asks the peers for their times while the wall clock has stepped, the log is ahead or a discontinuity is open.
func (r *Replica) pollClocks() {
	r.clock.RecordStep(r.reading)
	isStarted := r.hasUnloggedStep() && r.clockPoll.StartStepRound(r.reading)
	if !isStarted && !r.clockPoll.StartRound(&r.clock, r.reading, r.machine.Directory().Time()) {
		return
	}
	for _, peer := range r.connectedPeers {
		if peer != nil && peer.IsConnected {
			r.sendClockRequest(peer.ID)
		}
	}
}

func (r *Replica) sendClockRequest(id certificate.MemberID) {
	if startedAt, isOpen := r.clockPoll.FindRound(r.reading); isOpen {
		r.host.Send(id, &wire.ClockRequest{RequestedAt: startedAt})
	}
}

func (r *Replica) answerClockRequest(from certificate.MemberID, request *wire.ClockRequest) {
	if r.links[from].mayReply(r.now, 0) {
		r.host.Send(from, &wire.ClockReply{
			RequestedAt: request.RequestedAt, SteadyTime: r.clock.CouncilTime(r.reading), CouncilTime: r.getCouncilTime(),
			HasDiscontinuity: r.clock.HasDiscontinuity(r.reading, r.machine.Directory().Time()), HasUnloggedStep: r.hasUnloggedLag(),
		})
	}
}

func (r *Replica) receiveClockReply(from certificate.MemberID, reply *wire.ClockReply) {
	membership, tipTime := r.core.Membership(), r.machine.Directory().Time()
	sample := clock.Sample{
		Peer: from, RequestedAt: reply.RequestedAt, ReceivedAt: r.now, Steady: reply.SteadyTime, Council: reply.CouncilTime,
		HasDiscontinuity: reply.HasDiscontinuity, HasUnloggedStep: reply.HasUnloggedStep,
	}
	if _, isMember := membership.Find(from); isMember && r.clockPoll.AddSample(r.reading, sample) {
		r.clockPoll.RefuteStep(membership.FaultLimit())
		r.clockPoll.ConfirmStep(&r.clock, r.reading, tipTime, membership.FaultLimit())
		r.clockPoll.AlignLead(&r.clock, r.reading, tipTime, membership.FaultLimit(), membership.QuorumSize())
		r.clockPoll.ConfirmContinuity(&r.clock, r.reading, tipTime, membership.FaultLimit())
	}
}
