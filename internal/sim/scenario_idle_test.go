package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

func startIdleScenario(t *testing.T) scenario {
	s := startScenario(t, 13)
	s.runFor(3 * time.Second)
	return s
}

func TestIdleMembersOmitHeartbeatsAndStayLive(t *testing.T) {
	t.Parallel()
	s := startIdleScenario(t)
	leader, followerCount, leaderCount := s.findLeader(), 0, 0
	follower := excludeNodes(s.nodes, leader)[0]
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		switch {
		case to != follower || !isMessageOfType[*wire.Heartbeat](from, to, message):
		case from == leader:
			leaderCount++
		default:
			followerCount++
		}
		return false
	})
	requireAllLive := func(duration time.Duration) {
		for range duration / (10 * time.Millisecond) {
			s.runFor(10 * time.Millisecond)
			for _, member := range s.nodes {
				s.require(getStatus(member).LivePeerCount == len(s.nodes)-1, "every peer to count as live")
			}
		}
	}
	requireAllLive(10 * time.Second)
	s.require(leaderCount >= 99, fmt.Sprintf("10 heartbeats a second from the leader, not %d in 10 s", leaderCount))
	s.require(followerCount < 40*(len(s.nodes)-2), fmt.Sprintf("under 4 heartbeats a second from each other peer, not %d from all in 10 s", followerCount))
	defer s.offerLoad(10*time.Millisecond, []*node{follower})()
	requireAllLive(time.Second)
}

func TestIdleMemberNoticesASilentPeer(t *testing.T) {
	t.Parallel()
	for hasWork, timeout := range map[bool]time.Duration{false: 1400 * time.Millisecond, true: 400 * time.Millisecond} {
		s := startIdleScenario(t)
		followers := excludeNodes(s.nodes, s.findLeader())
		s.dropMessages(func(from, _ *node, _ wire.Message) bool { return from == followers[0] })
		if hasWork {
			s.offerLoad(time.Millisecond, followers[1:2])
		}
		s.runFor(timeout)
		s.require(getStatus(followers[1]).LivePeerCount == len(s.nodes)-2, fmt.Sprintf("the silent peer not to count as live after %v", timeout))
	}
}

// The leader tells one follower that it is slow, so only that follower asks for a handover.
func TestComplaintEndsIdleness(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 0)
	follower := s.nodes[2]
	var lastHeartbeat wire.Heartbeat
	s.dropMessages(func(from, _ *node, message wire.Message) bool {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && from == follower {
			lastHeartbeat = *heartbeat
		}
		return false
	})
	s.runFor(3 * time.Second)
	s.require(lastHeartbeat.IsIdle, "the follower to be idle")
	s.adversary.rewrites = []rewrite{func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		original, isHeartbeat := message.(*wire.Heartbeat)
		if !isHeartbeat || !slices.Contains(targets, follower) {
			return false
		}
		forged := *original
		forged.Availability = wire.AvailabilitySlow
		a.sim.send(from, &forged, targets...)
		return true
	}}
	s.require(s.runUntil(2*time.Second, func() bool { return lastHeartbeat.TargetView != 0 }), "a complaint")
	for range 30 {
		s.runFor(100 * time.Millisecond)
		s.require(lastHeartbeat.TargetView != 0 && !lastHeartbeat.IsIdle, "the follower to complain and not to be idle")
	}
}
