package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func (s *simulation) injectPartition() bool {
	s.undoLater(s.partition(drawSubset(s, s.nodes)))
	return true
}

// injectSilentPartition loses messages in one or both directions, and leaves connections open.
func (s *simulation) injectSilentPartition() bool {
	isInside, isOneWay := makeNodeSet(drawSubset(s, s.nodes)), s.drawChance(0.5)
	s.undoLater(s.dropMessages(func(from, to *node, _ wire.Message) bool {
		return isInside[from.index] != isInside[to.index] && (!isOneWay || isInside[from.index])
	}))
	return true
}

// injectLeaderIsolation cuts the leader's links to some members or to all.
func (s *simulation) injectLeaderIsolation() bool {
	leader, isCut := s.findLeader(), makeNodeSet(choose(s, s.nodes, drawSubset(s, s.nodes)))
	s.undoLater(s.addRule(rule{isClosed: func(a, b *node) bool { return a == leader && isCut[b.index] || b == leader && isCut[a.index] }}))
	return true
}

func (s *simulation) injectMessageLoss() bool {
	probability := choose(s, 0.02, 0.1, 0.3, 0.6)
	s.undoLater(s.dropMessages(func(_, _ *node, _ wire.Message) bool { return s.drawChance(probability) }))
	return true
}

// injectSelectiveLoss keeps some types of message from some members.
func (s *simulation) injectSelectiveLoss() bool {
	isTarget := makeNodeSet(drawSubset(s, s.nodes))
	samples := shuffle(s, []wire.Message{
		&wire.Heartbeat{}, &wire.Cut{}, &wire.Votes{}, &wire.QC{}, &wire.ViewChange{},
		&wire.NewView{}, &wire.Blocks{}, &wire.Forward{}, &wire.RecoveryReply{},
		&wire.Manifest{}, &wire.Batch{}, &wire.Ack{}, &wire.ManifestQC{}, &wire.CutRequest{},
	})[:1+s.random.IntN(3)]
	s.undoLater(s.dropMessages(func(_, to *node, message wire.Message) bool {
		return isTarget[to.index] && slices.ContainsFunc(samples, func(sample wire.Message) bool { return reflect.TypeOf(sample) == reflect.TypeOf(message) })
	}))
	return true
}

// injectReordering delays and duplicates single messages, some by seconds.
func (s *simulation) injectReordering() bool {
	probability, maxDelay := choose(s, 0.05, 0.3, 1), s.drawLogDuration(10*time.Millisecond, 3*time.Second)
	remove := s.addRule(rule{getDelay: func(_, _ *node, _ wire.Message) time.Duration {
		if s.drawChance(probability) {
			return s.drawLogDuration(time.Millisecond, maxDelay)
		}
		return 0
	}})
	s.network.duplicateProbability = 0.05
	s.undoLater(func() {
		remove()
		s.network.duplicateProbability = 0
	})
	return true
}

// carriesVote reports whether message holds a vote or QC of the given kind.
func carriesVote(message wire.Message, kind certificate.StatementKind) bool {
	switch message := message.(type) {
	case *wire.Votes:
		return slices.ContainsFunc(message.Votes, func(vote certificate.SignedStatement) bool { return vote.Kind == kind })
	case *wire.QC:
		return message.Kind == kind
	}
	return false
}

// injectSplitLocks lets only some members lock and none commit, so that the
// next view change meets different locks and blocks that may be certified.
func (s *simulation) injectSplitLocks() bool {
	cannotLock := makeNodeSet(drawSubset(s, s.nodes)[1:])
	s.scheduleAfter(s.drawDuration(200*time.Millisecond, 3*time.Second), s.dropMessages(func(_, to *node, message wire.Message) bool {
		return carriesVote(message, certificate.KindCommit) || cannotLock[to.index] && carriesVote(message, certificate.KindPrepare)
	}))
	return true
}
