package replica

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The states of a member.
const (
	StateSyncing  = wire.StateSyncing
	StateVoting   = wire.StateVoting
	StateObserver = wire.StateObserver
)

// Status is a snapshot of a replica, for operators.
type Status struct {
	State wire.MemberState
	// Reason says why the member or the council is not deciding, or is empty.
	Reason string
	// Fence is the result of consensus.Core.GetFence.
	Fence uint64

	Epoch, View uint64
	Leader      certificate.MemberID
	// Successors are the leaders of the following views, in order.
	Successors []certificate.MemberID

	Height, LogSize uint64
	BlockTime       certificate.Timestamp

	// ViewChangeCount counts the views, other than an epoch's first, that this
	// process has seen commit a block.
	ViewChangeCount uint64
	// Convicted lists the current members whose key the log convicts, and RolledBack the others whose key has evidence there.
	Convicted, RolledBack []certificate.MemberID
	EvidenceCount         uint64

	LivePeerCount, UnorderedCount int
	// QuorumDelay is the measured delay from which the timeouts are derived.
	QuorumDelay time.Duration
	// RoundTrips has the propagation delay to each live peer and back.
	RoundTrips map[certificate.MemberID]time.Duration
	// AbsentPeerEpochs has the epoch of the last heartbeat of each peer that is no longer live.
	AbsentPeerEpochs map[certificate.MemberID]uint64
	// IsBusy reports that a recent block could not take all the inputs that waited for it.
	IsBusy bool
	// CanStop reports that the member has resigned, and that stopping it now delays no request.
	CanStop bool
	// ClockStep is how far the wall clock has stepped without confirmation.
	ClockStep time.Duration
	// LeadEnd is the time at which the log is no longer ahead of the member's clock, or 0 if it is not ahead and no discontinuity is open.
	LeadEnd certificate.Timestamp

	signals healthSignals
	clock   clock.Clock
}

// Leader returns the leader of the current view.
func (r *Replica) Leader() certificate.MemberID { return r.core.Leader() }

// GetProgress returns the progress of the council as of the last event. It is cheap enough for every turn.
func (r *Replica) GetProgress() ordering.Progress { return r.orderer.GetProgress() }

func (r *Replica) countLivePeers() int {
	return r.peers.CountLivePeers(func(*peers.Peer) bool { return true })
}

// Status returns the status as of the last event.
func (r *Replica) Status() Status {
	tip, membership, reachable := r.store.Tip().Header, r.core.Membership(), r.peers.ListReachablePeers(HealthTimeout)
	status := Status{
		State: r.core.State(), Reason: r.explainState(reachable), Fence: r.core.GetFence(),
		Epoch: r.core.Epoch(), View: r.core.View(), Leader: r.core.Leader(),
		Successors: pacemaker.OrderLeaders(r.core.Membership(), r.core.Leader())[1:],
		Height:     tip.Height, LogSize: tip.LogSize, BlockTime: tip.Time,
		ViewChangeCount: r.installedViewCount, CanStop: r.canStop(),
		LivePeerCount: r.countLivePeers(), UnorderedCount: r.pool.Len(), IsBusy: r.orderer.IsBusy(),
		QuorumDelay: r.peers.Measurements().PeakDelay, ClockStep: r.clock.UnconfirmedStep(r.reading), clock: r.clock,
		LeadEnd: r.clock.GetStoredLeadEnd(r.reading, tip.Time), AbsentPeerEpochs: map[certificate.MemberID]uint64{},
		signals: healthSignals{
			reportedAt: r.now, writingSince: r.peers.GetWriteStart(), blockAge: r.getCouncilTime().Sub(tip.Time),
			isIsolated: len(membership.Members())-1-len(reachable) >= membership.QuorumSize(), hasViewCommitted: r.core.HasViewCommitted(),
			hasPreparedTip: r.core.HasPreparedHeight(tip.Height),
		},
	}
	for _, member := range membership.Members() {
		if r.core.IsConvicted(member.ID) {
			status.Convicted = append(status.Convicted, member.ID)
		} else if r.machine.FindRollbackEvidence(member.SigningKey) != nil {
			status.RolledBack = append(status.RolledBack, member.ID)
		}
		if peer := r.peers.GetPeer(member.ID); peer.HeardAt != 0 && !r.peers.IsLive(peer) {
			status.AbsentPeerEpochs[member.ID] = peer.Heartbeat.Epoch
		}
	}
	status.RoundTrips = make(map[certificate.MemberID]time.Duration, status.LivePeerCount)
	for peer := range r.peers.LivePeers {
		status.RoundTrips[peer.ID] = peer.MinRoundTrip()
	}
	status.EvidenceCount = uint64(len(status.Convicted) + len(status.RolledBack))
	return status
}

// countObservers counts a member in state and its peers. It omits a peer that is past
// epoch, which a membership change that this member has yet to commit may have removed.
func countObservers(state wire.MemberState, epoch uint64, reachable []*peers.Peer) (count int) {
	if state == StateObserver {
		count++
	}
	for _, peer := range reachable {
		if peer.Heartbeat.State == StateObserver && peer.Heartbeat.Epoch <= epoch {
			count++
		}
	}
	return count
}

func (r *Replica) explainState(reachable []*peers.Peer) string {
	membership, state := r.core.Membership(), r.core.State()
	stateCounts := map[wire.MemberState]int{state: 1}
	for _, peer := range reachable {
		stateCounts[peer.Heartbeat.State]++
	}
	reachableCount, votingCount := len(reachable)+1, stateCounts[StateVoting]
	observerCount := countObservers(state, r.core.Epoch(), reachable)
	switch {
	case len(membership.Members())-observerCount < membership.QuorumSize():
		return fmt.Sprintf("council is halted: %d of %d members are observers, so no quorum of %d can readmit them; "+
			"put back their own data directories and keys, or start a successor council if those are lost",
			observerCount, len(membership.Members()), membership.QuorumSize())
	case r.diskBacklog.hasSuspendedCore:
		return "waiting for its disk to finish an fsync"
	case r.core.IsSuspended():
		return "catching up from peers"
	case !r.core.HasKey():
		return fmt.Sprintf("membership %d names no signing key that this member holds", membership.Sequence())
	case reachableCount < membership.QuorumSize():
		return fmt.Sprintf("no quorum: %d members are reachable, and %d are needed", reachableCount, membership.QuorumSize())
	case state == StateObserver:
		return "waiting to rejoin, because " + r.core.ObserverCause()
	case state == StateSyncing:
		return "comparing its disk with what its peers hold"
	case votingCount < membership.QuorumSize():
		return fmt.Sprintf("no quorum: %d of the %d reachable members vote, and %d are needed", votingCount, reachableCount, membership.QuorumSize())
	}
	return ""
}

// IsVoting reports whether Status would have wire.StateVoting.
func (r *Replica) IsVoting() bool { return r.core.IsVoting() }
