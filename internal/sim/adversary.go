package sim

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const recentMessageCount = 256

// adversary controls the Byzantine members. Each runs a production replica, so that it
// keeps up with the council. The adversary rewrites what those replicas send,
// and forges further messages from the Byzantine members' keys and all that it has seen.
type adversary struct {
	sim *simulation
	// rewrites are the ways in which the Byzantine members now misbehave.
	rewrites []rewrite
	// receive, if not nil, takes the messages for the Byzantine members' replicas.
	receive func(receiver *process, from *node, message wire.Message)
	// recipients get the forgeries. If it is nil, random members do.
	recipients []*node
	// isInFirstHalf divides the nodes that get one version of each message from those that get the other.
	isInFirstHalf *[maxNodeCount]bool
	// supportedViews holds the leader of each view in which the Byzantine members vote for any block that an honest one does.
	supportedViews map[wire.ViewID]*node
	// lanes is indexed by node.
	lanes    [maxNodeCount]*forgedLane
	ordering observedOrdering

	recentMessages []wire.Message
	// votes holds the distinct votes seen on known blocks, oldest first.
	votes       []certificate.Statement
	viewChanges []certificate.SignedStatement
	signatures  map[signingRequest]certificate.SignedStatement
}

// rewrite sees a Byzantine member's message. It returns true if it has replaced or withheld it.
type rewrite func(a *adversary, from *node, message wire.Message, targets []*node) bool

func (s *simulation) listByzantineNodes(membership *certificate.Membership) []*node {
	return filter(s.listNodes(membership), func(member *node) bool { return member.isByzantine })
}

// chooseByzantineNodes makes up to f members Byzantine, most often including the first leader.
func (s *simulation) chooseByzantineNodes() {
	faultLimit := s.memberships[0].FaultLimit()
	byzantineCount, areTwins := choose(s, 0, faultLimit, faultLimit, s.random.IntN(faultLimit+1)), s.drawChance(0.4)
	if s.config.ExceedFaultLimit {
		byzantineCount, areTwins = faultLimit+1, s.config.Seed%2 == 0
	}
	s.makeByzantineNodes(choose(s, s.nodes, shuffle(s, s.nodes))[:byzantineCount], areTwins)
}

// makeByzantineNodes hands members to the adversary. A twin is a second machine with a
// member's key, so the pair equivocates although each follows the protocol.
func (s *simulation) makeByzantineNodes(members []*node, areTwins bool) {
	s.adversary = adversary{
		sim: s, isInFirstHalf: makeNodeSet(nil),
		supportedViews: make(map[wire.ViewID]*node), signatures: make(map[signingRequest]certificate.SignedStatement),
	}
	for _, member := range members {
		member.isByzantine = true
		if areTwins {
			twin := s.addNode(member.id, member.keys...)
			twin.isByzantine = true
			mustSucceed(signer.InitializeWith(twin.disk, dataPath, s.walOptions))
		}
	}
}

func (s *simulation) startByzantineNodes() {
	a := &s.adversary
	switch {
	case len(s.nodes) > s.config.MemberCount:
		s.count(CounterTwins)
		a.splitTwins()
	case len(s.listByzantineNodes(s.memberships[0])) > 0:
		s.count(CounterScriptedByzantine)
		s.scheduleAfter(s.drawLogDuration(time.Millisecond, FaultDuration/2), a.startRewriting)
	default:
		return
	}
	if s.drawChance(0.5) { // Conviction ends a Byzantine member's leadership, so half of the runs delay it.
		s.dropMessages(func(_, _ *node, message wire.Message) bool {
			_, isGossip := message.(*wire.Gossip)
			return isGossip
		})
	}
}

// chooseHalves divides the honest members, evenly or so that one side and the Byzantine members are a quorum.
func (a *adversary) chooseHalves() []*node {
	s := a.sim
	honest, byzantineCount := shuffle(s, filter(s.nodes, (*node).isHonest)), len(s.listByzantineNodes(s.getMembership()))
	half := honest[:min(len(honest), choose(s, len(honest)/2, computeQuorumSize(s.getMembership())-byzantineCount))]
	a.isInFirstHalf = makeNodeSet(half)
	return half
}

// splitTwins keeps changing a partition that separates each pair of twins.
func (a *adversary) splitTwins() {
	s := a.sim
	if !s.isFaulty {
		return
	}
	side := a.chooseHalves()
	for _, twin := range filter(s.nodes[s.config.MemberCount:], func(member *node) bool { return member.isByzantine }) {
		side = append(side, choose(s, twin, twin, twin, s.findNode(twin.id)))
	}
	heal := s.partition(side)
	s.scheduleAfter(s.drawDuration(100*time.Millisecond, 4*time.Second), func() {
		heal()
		s.scheduleAfter(choose(s, 0, s.drawFaultDuration()), a.splitTwins)
	})
}

// startRewriting draws new rewrites every few seconds, until the run ends.
func (a *adversary) startRewriting() {
	s := a.sim
	var enabledForgeries []func(*adversary, *node)
	chooseRewrites := func() bool {
		a.chooseHalves()
		a.rewrites = shuffle(s, rewrites)[:1+s.random.IntN(4)]
		enabledForgeries = drawSubset(s, forgeries)
		return true
	}
	chooseRewrites()
	s.repeat(3*time.Second, chooseRewrites)
	s.repeat(choose(s, 30*time.Millisecond, 300*time.Millisecond), func() bool {
		if byzantineMembers := s.listByzantineNodes(s.getMembership()); len(byzantineMembers) > 0 {
			if byzantine := choose(s, byzantineMembers...); byzantine.process != nil {
				choose(s, enabledForgeries...)(a, byzantine)
			}
		}
		return true
	})
}

func (a *adversary) intercept(from *node, message wire.Message, targets []*node) bool {
	return a.isReplacedByLane(from, message) || slices.ContainsFunc(a.rewrites, func(apply rewrite) bool { return apply(a, from, message, targets) })
}

func (a *adversary) observeMessage(from *node, message wire.Message) {
	if _, isHeartbeat := message.(*wire.Heartbeat); a.sim == nil || isHeartbeat {
		return
	}
	a.ordering.observeMessage(from, message)
	if len(a.recentMessages) < recentMessageCount {
		a.recentMessages = append(a.recentMessages, message)
	} else {
		a.recentMessages[a.sim.random.IntN(recentMessageCount)] = message
	}
	for _, statement := range listStatements(message) {
		switch {
		case statement.Kind == certificate.KindViewChange:
			if a.sim.isHonestID(statement.Signer) && !slices.Contains(getLast(a.viewChanges, 128), statement) {
				a.viewChanges = append(a.viewChanges, statement)
			}
		case statement.Kind <= certificate.KindCommit && len(a.sim.checker.honestSignatures[statement.Statement]) > 0:
			if !slices.Contains(getLast(a.votes, 32), statement.Statement) {
				a.votes = append(a.votes, statement.Statement)
			}
		}
	}
}

func getLast[T any](items []T, count int) []T { return items[max(0, len(items)-count):] }

// sendByHalf sends first to the targets in the first half, and second to the others.
func (a *adversary) sendByHalf(from *node, first, second wire.Message, targets []*node) {
	a.sim.send(from, first, filter(targets, func(target *node) bool { return a.isInFirstHalf[target.index] })...)
	a.sim.send(from, second, filter(targets, func(target *node) bool { return !a.isInFirstHalf[target.index] })...)
}

// sendLater sends message after delay, if the Byzantine member is then running.
func (a *adversary) sendLater(delay time.Duration, from *node, message wire.Message, targets []*node) {
	a.sim.scheduleAfter(delay, func() { a.sim.send(from, message, targets...) })
}

// hideStatements returns a recovery reply that shows no rollback, and gives its receiver the lowest fence.
func hideStatements(reply *wire.RecoveryReply) *wire.RecoveryReply {
	return &wire.RecoveryReply{Nonce: reply.Nonce, CommitQC: reply.CommitQC, Position: &wire.SignerPosition{IsFirstProcess: true}}
}
