package consensus

import (
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// resendInterval is when an input that no proposal holds is forwarded again.
	resendInterval = time.Second
	// These limit, for each peer, the inputs that it reroutes to the leader through this member.
	rerouteInterval = 500 * time.Microsecond
	rerouteBurst    = 1024
	// forgedForwardCost is taken from a peer's budget of timed forwards for each bad signature.
	forgedForwardCost = 50 * time.Millisecond
)

// requestState holds the inputs that await ordering.
type requestState struct {
	pending *mempool.Pending
	// queue fills at a leader, and at a member that its peers take for the next one.
	queue *mempool.Queue
	// unsent holds the inputs to forward at the end of Advance, by mode.
	unsent [wire.ForwardTimed + 1][]*state.Input
	// rerouteCount rotates the peer through which inputs reach an unreachable leader.
	rerouteCount int
	// isProbeNext alternates timed broadcasts between old and recent inputs.
	isProbeNext bool
	omissionState
	admissionState
}

// Submit asks for client requests to be ordered. Each is later in a Commit or
// passed to Host.Refuse, unless one with the same key already waits.
func (r *Replica) Submit(now clock.Reading, inputs []*state.Input) {
	r.setTime(now)
	for _, input := range inputs {
		err := ErrNotReady
		if r.isVoting() {
			err = r.admit(input)
		}
		if err != nil {
			r.host.Refuse(input, err)
		}
	}
}

func (r *Replica) admit(input *state.Input) error {
	isReserved, err := r.machine.Check(input, r.getOrderingTime())
	if err != nil {
		return err
	}
	item, err := r.requests.pending.Admit(input, isReserved, r.getBudget(), r.now)
	if item != nil {
		r.forward(item)
	} else if err != nil {
		r.requests.shedAt = r.now
	}
	return err
}

// getOrderingTime returns the time that a block proposed now would have.
func (r *Replica) getOrderingTime() certificate.Timestamp {
	return max(r.councilTime(), r.tree.root.block.Time+1)
}

func (r *Replica) forward(item *mempool.Item) {
	item.SentAt = r.now
	mode := wire.ForwardToLeader
	if item.IsTimed() {
		mode = wire.ForwardTimed
	}
	r.requests.unsent[mode] = append(r.requests.unsent[mode], item.Input)
}

// flushForwards sends the inputs that accumulated since the last call.
func (r *Replica) flushForwards() {
	for index, inputs := range r.requests.unsent {
		r.requests.unsent[index] = nil
		for len(inputs) > 0 {
			count, size := 0, 0
			for ; count < min(len(inputs), wire.MaxInputCount) && size < targetBlockBytes; count++ {
				size += len(inputs[count].Bytes())
			}
			r.sendForward(&wire.Forward{Mode: wire.ForwardMode(index), Inputs: inputs[:count]})
			inputs = inputs[count:]
		}
	}
}

func (r *Replica) sendForward(message *wire.Forward) {
	leader := r.getPeer(r.view.leader)
	switch {
	case message.Mode == wire.ForwardTimedBroadcast:
		r.host.Broadcast(message)
	case leader.id == r.self:
		r.enqueue(leader, message)
	case r.isLive(leader) || r.monitor.lastCommitAt <= leader.lastHeardAt+r.monitor.silenceTimeout:
		r.host.Send(leader.id, message)
		if message.Mode == wire.ForwardToLeader && r.now < r.requests.rerouteUntil {
			r.sendViaPeer(message.Inputs)
		}
	default: // the leader commits, but this member's link to it is down
		r.sendViaPeer(message.Inputs)
	}
}

func (r *Replica) sendViaPeer(inputs []*state.Input) {
	if peers := slices.Collect(r.livePeers); len(peers) > 0 {
		r.requests.rerouteCount++
		r.host.Send(peers[r.requests.rerouteCount%len(peers)].id, &wire.Forward{Mode: wire.ForwardViaPeer, Inputs: inputs})
	}
}

func (r *Replica) receiveForward(sender *peer, message *wire.Forward) {
	switch {
	case message.Mode == wire.ForwardTimedBroadcast:
		r.receiveTimedBroadcast(sender, message.Inputs)
	case message.Mode != wire.ForwardViaPeer || r.view.leader == r.self:
		r.enqueue(sender, message)
	default:
		var inputs []*state.Input
		for _, input := range message.Inputs {
			if sender.reroutes.allow(r.now, rerouteInterval, rerouteBurst) && r.isOrderable(input, r.getOrderingTime()) {
				inputs = append(inputs, input)
			}
		}
		if len(inputs) > 0 {
			r.host.Send(r.view.leader, &wire.Forward{Mode: wire.ForwardToLeader, Inputs: inputs})
		}
	}
}

func (r *Replica) isOrderable(input *state.Input, at certificate.Timestamp) bool {
	_, err := r.machine.Check(input, at)
	return err == nil
}

// IsQueueOpen reports whether this member queues forwarded inputs. One that is not
// the leader does so only during a view change, which the sender may have finished first.
func (r *Replica) IsQueueOpen() bool {
	return r.view.leader == r.self || !r.view.hasCommitted || r.monitor.target != 0
}

// enqueue adds forwarded inputs to the leader's queue.
func (r *Replica) enqueue(sender *peer, message *wire.Forward) {
	if !r.IsQueueOpen() {
		return
	}
	// An honest member passes on the timed broadcasts of every other member.
	memberCount := len(r.epoch.membership.Members())
	for _, input := range message.Inputs {
		priority := mempool.PriorityNormal
		if message.Mode == wire.ForwardTimed {
			priority = mempool.PriorityTimed
		}
		// A copy costs no token, or resends during a stall would leave none for new inputs.
		if r.requests.queue.Has(input.Key(), priority) || priority == mempool.PriorityTimed &&
			!sender.timedForwards.allow(r.now, acceptedBroadcastInterval/time.Duration(memberCount), acceptedBroadcastBurst*memberCount) {
			continue
		}
		isReserved, err := r.machine.Check(input, r.getOrderingTime())
		if errors.Is(err, state.ErrBadSignature) {
			// No penalty: the sender may know a key that this member does not yet.
			sender.timedForwards.emptyUntil += forgedForwardCost
		}
		if isReserved {
			priority = min(priority, mempool.PriorityReserved)
		}
		if err == nil {
			r.requests.queue.Add(input, sender.id, priority)
		}
	}
}

func (r *Replica) markProposed(ordered []state.Ordered) {
	if r.requests.pending.Len() == 0 {
		return
	}
	for i := range ordered {
		if item := r.requests.pending.Find(ordered[i].Key); item != nil && !item.IsProposed {
			item.IsProposed = true
			if item.IsLocal() {
				r.host.ObserveLatency(StageOrder, r.now-item.AdmittedAt)
			}
		}
	}
}

func (r *Replica) finishRequests(ordered []state.Ordered) {
	if r.view.leader == r.self {
		for i := range ordered {
			r.requests.queue.MarkCommitted(ordered[i].Key)
		}
	}
	for i := 0; i < len(ordered) && r.requests.pending.Len() > 0; i++ {
		if item := r.requests.pending.Remove(ordered[i].Key); item != nil && item.IsLocal() {
			r.countCompletion()
			r.host.ObserveLatency(StageRequest, r.now-item.AdmittedAt)
		}
	}
	if r.view.leader != r.self && r.requests.queue.Len() > 0 && r.monitor.target == 0 {
		r.requests.queue = mempool.NewQueue()
	}
}

func (r *Replica) dropRequest(item *mempool.Item, err error) {
	r.requests.pending.Remove(item.Input.Key())
	if item.IsLocal() {
		r.host.Refuse(item.Input, err)
	}
}

// allItems iterates over each pending item once.
func (r *Replica) allItems(yield func(*mempool.Item) bool) {
	for item := range r.requests.pending.Timed {
		if !yield(item) {
			return
		}
	}
	for item := range r.requests.pending.Local {
		if !item.IsTimed() && !yield(item) {
			return
		}
	}
}

// refuseRequests sends the waiting clients to other members.
func (r *Replica) refuseRequests() {
	for item := range r.allItems {
		r.dropRequest(item, ErrNotReady)
	}
	r.requests.queue = mempool.NewQueue()
	clear(r.requests.unsent[:])
}

// restartRequests restarts every timer for a new leader, and sends it every input.
func (r *Replica) restartRequests() {
	r.requests.queue.ForgetProposed()
	r.requests.omissionState = omissionState{}
	for item := range r.allItems {
		item.WaitingSince, item.TimedSince, item.IsProposed = r.now, r.now, false
	}
	r.resendRequests()
}

func (r *Replica) resendRequests() {
	r.requests.unsent[wire.ForwardToLeader], r.requests.unsent[wire.ForwardTimed] = nil, nil
	for item := range r.allItems {
		r.forward(item)
	}
}

// resendStaleRequests forwards inputs again whose first copy may be lost, and
// drops those that can no longer be ordered. A stall explains an input's wait, and
// copies of a backlog would only slow the leader that has to drain it.
func (r *Replica) resendStaleRequests() {
	drainStartedAt := r.requests.drainingUntil - drainPeriod
	for item := range r.allItems {
		sentAt, interval := max(item.SentAt, drainStartedAt), resendInterval
		if item.IsTimed() {
			sentAt, interval = item.SentAt, min(max(r.monitor.commitTimeout, (r.now-item.TimedSince)/4), resendInterval)
		}
		if r.now-sentAt < interval {
			continue
		}
		if _, err := r.machine.Check(item.Input, r.getOrderingTime()); err != nil {
			r.dropRequest(item, err)
		} else {
			r.forward(item)
		}
	}
}
