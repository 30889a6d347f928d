package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
)

const (
	// progressTimeout bounds the time for a healed quorum to certify a request.
	progressTimeout = 30 * time.Second
	// recoveryTimeout bounds the time for every honest member to vote again. It
	// includes the wait that the log imposes between two rejoins of one member.
	recoveryTimeout = 2 * time.Minute
)

func (s *simulation) findNode(id certificate.MemberID) *node {
	return s.nodes[slices.IndexFunc(s.nodes, func(candidate *node) bool { return candidate.id == id })]
}

// isHonestID accepts any id, since a tactic can put that of a non-member in a message.
func (s *simulation) isHonestID(id certificate.MemberID) bool {
	return slices.ContainsFunc(s.nodes, func(candidate *node) bool { return candidate.id == id }) && s.findNode(id).isHonest()
}

// listNodes returns one node for each member of membership.
func (s *simulation) listNodes(membership *certificate.Membership) (nodes []*node) {
	for _, member := range membership.Members() {
		nodes = append(nodes, s.findNode(member.ID))
	}
	return nodes
}

// heal repairs the member's machine and starts it. An operator restarts a
// member whose council time is wrong, since only a quorum could correct it.
func (n *node) heal() {
	n.isHeldDown, n.fsyncDelay, n.wallOffset = false, time.Millisecond, 0
	n.disk.SetHook(nil)
	n.disk.SetCapacity(0)
	if process := n.process; process != nil {
		process.resume()
		// The status shows the step once the replica has read the repaired clock.
		process.post(200*time.Millisecond, func() {
			if process.replica.Status().ClockStep.Abs() > clock.MaxSkew/4 {
				n.restart(0)
			}
		})
	}
	n.start()
}

func (n *node) holdDown() {
	n.isHeldDown = true
	n.restart(0)
}

// chooseQuorum returns exactly a quorum of correct members. While one of them
// may still be in an earlier membership, it adds a quorum of that one.
func (s *simulation) chooseQuorum() (quorum []*node) {
	for _, membership := range slices.Backward(s.memberships) {
		candidates := filter(shuffle(s, s.listNodes(membership)), (*node).isCorrect)
		isChosen := func(candidate *node) bool { return slices.Contains(quorum, candidate) }
		chosenCount := len(filter(candidates, isChosen))
		candidates = slices.DeleteFunc(candidates, isChosen)
		quorum = append(quorum, candidates[:min(len(candidates), max(0, computeQuorumSize(membership)-chosenCount))]...)
		if !slices.ContainsFunc(quorum, func(member *node) bool {
			return member.process == nil || member.process.signer.Released().Epoch == 0 ||
				s.checker.findSeal(member.process.signer.Released().Epoch).NextMembershipHash != membership.Hash()
		}) {
			break
		}
	}
	return quorum
}

// requireQuorumProgress is the second phase. The other honest members stop,
// and in half of the runs the Byzantine members do too.
func (s *simulation) requireQuorumProgress() {
	if s.result.Violation != nil {
		return
	}
	quorum, isAdversaryActive := s.chooseQuorum(), s.drawChance(0.5)
	s.tracef("healing the quorum %v; isAdversaryActive=%t", quorum, isAdversaryActive)
	s.network.rules, s.network.duplicateProbability = nil, 0
	for _, member := range s.nodes {
		if slices.Contains(quorum, member) || member.isByzantine && isAdversaryActive {
			member.heal()
		} else {
			member.holdDown()
		}
	}
	s.refreshConnections()
	healedAt := s.now
	if !s.certifyRequest(quorum, progressTimeout) {
		s.reportViolation(ViolationNoProgress, "the healed quorum certified no request in %s:%s", progressTimeout, describeNodes(quorum))
	}
	s.result.HealingTime = s.now - healedAt
}

// certifyRequest submits a new request to members, and reports whether each of
// them that is still in the council holds it within timeout.
func (s *simulation) certifyRequest(members []*node, timeout time.Duration) bool {
	request := s.createAction(s.clients.engineers[0])
	s.submitUntilOrdered(request, members)
	return s.runUntil(timeout, func() bool {
		index, isOrdered := s.checker.requestIndexes[request.Key()]
		return isOrdered && !slices.ContainsFunc(members, func(member *node) bool {
			return s.isMember(member) && (member.process == nil || member.process.store.Tip().Header.LogSize <= index)
		})
	})
}

func (s *simulation) getMembership() *certificate.Membership {
	return s.findMembership(s.checker.getTip().NextMembershipHash)
}

func (s *simulation) isMember(candidate *node) bool {
	_, found := s.getMembership().Find(candidate.id)
	return found
}

// requireFullRecovery is the third phase.
func (s *simulation) requireFullRecovery() {
	if s.result.Violation != nil {
		return
	}
	s.tracef("healing every honest member")
	for _, member := range filter(s.nodes, (*node).isHonest) {
		member.heal()
	}
	members := filter(s.nodes, (*node).isAccountable)
	if !s.waitUntilVoting(members, recoveryTimeout) || !s.certifyRequest(members, progressTimeout) {
		s.reportViolation(ViolationNoRecovery, "not every honest member votes and holds the log:%s", describeNodes(members))
	}
}

// waitUntilVoting reports whether each of members that is in the council votes within timeout.
func (s *simulation) waitUntilVoting(members []*node, timeout time.Duration) bool {
	return s.runUntil(timeout, func() bool {
		return !slices.ContainsFunc(members, func(member *node) bool {
			return s.isMember(member) && (member.process == nil || !member.process.isVoting())
		})
	})
}

func describeNodes(nodes []*node) string {
	var description strings.Builder
	for _, member := range nodes {
		if member.process == nil {
			fmt.Fprintf(&description, "\n  %s: stopped", member)
			continue
		}
		status := member.process.replica.Status()
		fmt.Fprintf(&description, "\n  %s: %s epoch=%d view=%d leader=%d height=%d unordered=%d %s",
			member, status.State, status.Epoch, status.View, status.Leader, status.Height, status.UnorderedCount, status.Reason)
	}
	return description.String()
}
