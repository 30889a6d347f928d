package sim

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// floodWindow is the unread bytes at which TCP stops a Byzantine member's flood.
	floodWindow = 1 << 20
	// maxCopyCount bounds the messages that a tactic sends to one member at once.
	maxCopyCount = 32
)

func (*livenessRun) withholdMessage(t *Tactic, message wire.Message) (wire.Message, time.Duration) {
	if t.matchesMessage(message) {
		return nil, 0
	}
	return message, 0
}

func (*livenessRun) delayMessage(t *Tactic, message wire.Message) (wire.Message, time.Duration) {
	if t.matchesMessage(message) {
		return message, convertToDuration(t.DelayMs)
	}
	return message, 0
}

// falsifications are the changes to a field of a heartbeat, besides setting it to zero.
var falsifications = []string{"increase", "decrease", "maximum"}

// listHeartbeatFields finds the fields by reflection, so that the search also falsifies new ones.
func listHeartbeatFields() (names []string) {
	for field := range reflect.TypeFor[wire.Heartbeat]().Fields() {
		names = append(names, field.Name)
	}
	return names
}

// falsifyHeartbeat changes a number by Count, which for a duration is in milliseconds.
func (*livenessRun) falsifyHeartbeat(t *Tactic, message wire.Message) (wire.Message, time.Duration) {
	original, isHeartbeat := message.(*wire.Heartbeat)
	if !isHeartbeat || t.Field == "" {
		return message, 0
	}
	forged, change := *original, int64(max(t.Count, 1))
	if t.Variant == "decrease" {
		change = -change
	}
	switch field := reflect.ValueOf(&forged).Elem().FieldByName(t.Field); {
	case t.Variant == "":
		field.SetZero()
	case field.Kind() == reflect.Bool:
		field.SetBool(change > 0)
	case field.CanUint() && t.Variant == "maximum":
		field.SetUint(math.MaxUint64)
	case field.CanUint():
		field.SetUint(uint64(max(int64(field.Uint())+change, 0)))
	case field.CanInt() && t.Variant == "maximum":
		field.SetInt(int64(time.Hour))
	case field.CanInt():
		field.SetInt(max(field.Int()+change*int64(time.Millisecond), 0))
	}
	return &forged, 0
}

const variantNever = "never"

// setComplaint asks for the view that is Count ahead, or never complains.
func (r *livenessRun) setComplaint(t *Tactic, message wire.Message) (wire.Message, time.Duration) {
	original, isHeartbeat := message.(*wire.Heartbeat)
	if !isHeartbeat {
		return message, 0
	}
	forged := *original
	forged.TargetView = 0
	if t.Variant == "" {
		forged.TargetView = forged.View + uint64(max(t.Count, 1))
		if r.getLeader().isHonest() {
			forged.Fence = consensus.UnknownFence // so that honest members join the complaint in any stall
		}
	}
	return &forged, 0
}

// hideComplaint keeps complaints from a member that never complains, whose replica would otherwise join the view change.
func (r *livenessRun) hideComplaint(receiver *node, message wire.Message) wire.Message {
	for i := range r.strategy.Tactics {
		if t := &r.strategy.Tactics[i]; t.Action == actionComplain && t.Variant == variantNever && r.isApplicable(t, receiver) {
			message, _ = r.setComplaint(t, message)
		}
	}
	return message
}

// splits are the rewrites of the safety runs that send members different or invalid messages.
var splits = map[string]rewrite{
	"cuts": (*adversary).splitCuts, "own_cuts": (*adversary).splitOwnCuts, "invalid_cuts": (*adversary).sendInvalidCuts,
	"scattered_cuts": (*adversary).scatterCuts, "new_views": (*adversary).splitNewViews, "votes": (*adversary).splitVotes,
	"hidden_lock": (*adversary).hideLock, "ignored_lock": (*adversary).ignoreLock, "altered_blocks": (*adversary).alterBlocks,
	"manifests": (*adversary).splitManifests, "altered_batches": (*adversary).alterBatches, "forged_acks": (*adversary).forgeAcks,
	"recovery_replies": (*adversary).falsifyRecoveryReplies,
}

// splitMessage sends the forged version to the members in To.
func (r *livenessRun) splitMessage(t *Tactic, from *node, message wire.Message, targets []*node) bool {
	if _, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat || !r.isApplicable(t, from) {
		return false
	}
	r.adversary.isInFirstHalf = makeNodeSet(filter(r.nodes, func(member *node) bool { return member.isByzantine || !r.isInSet(t.To, member) }))
	return splits[cmp.Or(t.Variant, "cuts")](&r.adversary, from, message, targets)
}

var namedForgeries = map[string]func(*adversary, *node){
	"assembled_qc": (*adversary).sendAssembledQC, "invalid_qc": (*adversary).sendInvalidQC, "new_view": (*adversary).sendNewView,
	"invalid_vote": (*adversary).sendInvalidVote, "distant_statement": (*adversary).sendDistantStatement,
	"false_evidence": (*adversary).sendFalseEvidence, "old_message": (*adversary).replayMessage,
	"invalid_manifest_qc": (*adversary).sendInvalidManifestQC, "fetch_requests": (*adversary).sendFetchRequests,
	"partial_manifest": (*adversary).sendPartialManifest,
	"qc_request": func(a *adversary, byzantine *node) {
		a.sendToSome(byzantine, &wire.QCRequest{Epoch: 1 + a.sim.random.Uint64N(a.sim.checker.getTip().ChildEpoch())})
	},
	"block_request": func(a *adversary, byzantine *node) {
		a.sendToSome(byzantine, &wire.BlockRequest{Hash: a.sim.checker.getTip().hash})
	},
}

// listReadyTargets returns the honest members in To that are reading what sender sends.
func (r *livenessRun) listReadyTargets(t *Tactic, sender *node) []*node {
	return filter(r.honest, func(target *node) bool {
		return r.isInSet(t.To, target) && r.isConnected(sender, target) && target.process.getReader(sender).unreadSize < floodWindow
	})
}

func (r *livenessRun) forgeMessages(t *Tactic, senders []*node) {
	for _, sender := range senders {
		r.adversary.recipients = r.listReadyTargets(t, sender)
		if len(r.adversary.recipients) > 0 {
			for range min(max(t.Count, 1), maxCopyCount) {
				namedForgeries[cmp.Or(t.Variant, "invalid_vote")](&r.adversary, sender)
			}
		}
	}
}

// floodMessage sends copyCount copies of message from each of senders.
func (r *livenessRun) floodMessage(t *Tactic, senders []*node, message wire.Message, copyCount int) {
	frame := wire.Encode(message)
	decoded, _ := wire.Decode(frame) // nil stands for a malformed frame
	for _, sender := range senders {
		for _, target := range r.listReadyTargets(t, sender) {
			for range min(copyCount, 1+floodWindow/len(frame)) {
				r.deliver(sender, target, decoded, frame)
			}
		}
	}
}

func (r *livenessRun) replayMessages(t *Tactic, senders []*node) {
	for _, kind := range messageKinds {
		if message := r.attacker.lastMessages[kind]; message != nil && t.matchesMessage(message) {
			r.floodMessage(t, senders, message, min(max(t.Count, 1), maxCopyCount))
		}
	}
}

func (r *livenessRun) withholdViewChange(t *Tactic, from *node, message wire.Message, _ []*node) bool {
	_, isViewChange := message.(*wire.ViewChange)
	return isViewChange && r.isApplicable(t, from)
}

// reportLocks sends view changes for the current view and the next Count to their leaders. They report
// the highest prepare QC that the Byzantine members can assemble, even if no honest member has seen it.
func (r *livenessRun) reportLocks(t *Tactic, senders []*node) {
	leaders := append([]certificate.MemberID{r.status.Leader}, r.status.Successors...)
	for offset, leader := range leaders[:min(t.Count+1, len(leaders))] {
		statement := certificate.Statement{Kind: certificate.KindViewChange, Epoch: r.status.Epoch, View: r.status.View + uint64(offset)}
		key := certificate.Rank{Epoch: statement.Epoch, View: statement.View}
		lock, isReported := r.attacker.reportedLocks[key]
		if !isReported && t.Variant == "" {
			if lock = r.findHighestLock(key); lock == nil {
				continue
			}
		}
		r.attacker.reportedLocks[key] = lock
		if lock != nil {
			statement.LockView, statement.Height, statement.Hash = lock.View, lock.Height, lock.Hash
		}
		for _, sender := range senders {
			r.send(sender, &wire.ViewChange{Statement: r.adversary.sign(sender, statement), Lock: lock}, r.findNode(leader))
		}
	}
}

// findHighestLock returns an uncommitted prepare QC of an earlier view in the same epoch as view, or nil.
func (r *livenessRun) findHighestLock(view certificate.Rank) *certificate.QC {
	locks := filter(getLast(r.adversary.votes, 128), func(vote certificate.Statement) bool {
		return vote.Kind == certificate.KindPrepare && vote.Epoch == view.Epoch && vote.View < view.View &&
			vote.Height > r.checker.getTip().Height && r.checker.canAssembleQC(vote)
	})
	if len(locks) == 0 {
		return nil
	}
	return r.adversary.collectVotes(slices.MaxFunc(locks, func(a, b certificate.Statement) int { return a.Rank().Compare(b.Rank()) }))
}
