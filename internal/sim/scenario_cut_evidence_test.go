package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Two cuts for one height convict their leader. These tests try to make an honest one sign them, which checker.observeCut reports.

func reportLowestPosition(reply *wire.RecoveryReply) { *reply = *hideStatements(reply) }

// The first process of the leader hears only members 1 and 2 and the liars, and the second only members 3 and 4 and the liars.
func TestFirstLeaderWithAnIntactDiskCutsNoHeightTwice(t *testing.T) {
	t.Parallel()
	s := createScenario(t, Config{Seed: 1, MemberCount: 7}, 5, 6)
	leader := s.nodes[0]
	s.adversary.rewrites = []rewrite{rewriteMessages(reportLowestPosition)}
	cuts := recordMessages[*wire.Cut](s, leader)
	restoreCuts := s.dropMessages(isMessageOfType[*wire.Cut])
	restorePower(excludeNodes(s.nodes, s.nodes[3], s.nodes[4]))
	for deadline := s.now + time.Second; len(*cuts) == 0; {
		s.require(s.runNextEvent(deadline), "a cut")
	}
	cutPower(s.nodes[:3])
	restoreCuts()
	restorePower([]*node{leader, s.nodes[3], s.nodes[4]})
	s.requireVoting([]*node{leader}, time.Second)
	s.require(getStatus(leader).Fence != 0, "a fence of the leader")
	restorePower(s.nodes[1:3])
	s.requireCertificate(s.nodes[:5], 3*time.Second)
}

// Each round starts a view or an epoch while two honest members lag. It restarts the leader at its first cut, and lets it hear only
// those two and the liars. One of the f faults is a liar or, in the odd seeds, the disk of that leader.
func TestRestartedLeadersCutNoHeightTwice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			losesDisks, liarIDs := seed%2 == 1, []int{5, 6}
			if losesDisks {
				liarIDs = liarIDs[1:]
			}
			s := startScenarioWith(t, Config{Seed: seed, MemberCount: 7}, liarIDs...)
			s.adversary.rewrites = []rewrite{rewriteMessages(reportLowestPosition)}
			restartCount := 0
			for round := range 6 {
				if s.restartNextLeader(round%2 == 1, losesDisks) {
					restartCount++
				}
			}
			s.require(restartCount >= 2 && len(s.checker.convicted) == 0, "two restarts of a leader at its first cut, and no conviction")
		})
	}
}

// restartNextLeader reports false if no honest member has made the first cut of the new view.
func (s scenario) restartNextLeader(rotatesKeys, losesDisk bool) (isRestarted bool) {
	honest := filter(s.nodes, (*node).isHonest)
	s.requireUnfenced(honest, 10*time.Second)
	previous := getStatus(honest[0])
	// The leader of the next view or epoch is among the lowest IDs after the present one.
	laggards := []*node{honest[(int(previous.Leader)+3)%len(honest)], honest[(int(previous.Leader)+4)%len(honest)]}
	backups := make(map[*node]*memdisk.Disk)
	for _, member := range honest {
		backups[member] = member.disk.Clone(0)
	}
	heal := s.partition(laggards)
	var leader *node
	restoreCuts := s.dropMessages(func(from, _ *node, message wire.Message) bool {
		cut, isCut := message.(*wire.Cut)
		if !isCut || cut.Epoch == previous.Epoch && cut.View == previous.View {
			return isCut && !rotatesKeys
		}
		if leader == nil && from.isHonest() {
			leader = from
		}
		return true
	})
	if rotatesKeys {
		s.rotateKeys(excludeNodes(honest, laggards...)[:1])
	}
	for deadline := s.now + 5*time.Second; leader == nil && s.runNextEvent(deadline); {
	}
	restoreCuts()
	if leader != nil {
		witnesses := excludeNodes(honest, append(slices.Clone(laggards), leader)...)
		restoreWitnesses := s.dropMessages(func(from, _ *node, _ wire.Message) bool { return slices.Contains(witnesses, from) })
		heal()
		leader.crash(memdisk.LoseUnsynced)
		if losesDisk && !rotatesKeys {
			replaceDisk(leader, choose(s.simulation, backups[leader], memdisk.New(0)))
		}
		leader.start()
		s.runFor(300 * time.Millisecond)
		restoreWitnesses()
	} else {
		heal()
	}
	s.requireCertificate(honest, 10*time.Second)
	return leader != nil
}
