package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func setWallOffsets(members []*node, offset time.Duration) {
	for _, member := range members {
		member.wallOffset = offset
	}
}

func (s scenario) restartWithWallOffset(members []*node, offset time.Duration) {
	s.t.Helper()
	cutPower(members)
	setWallOffsets(members, offset)
	restorePower(members)
	s.requireVoting(members, 2*time.Second)
}

func (s scenario) getLogLead() time.Duration { return s.checker.getTip().Time.Sub(s.getTrueTime()) }

func TestBareQuorumResumesAfterClockCorrection(t *testing.T) {
	for _, offset := range []time.Duration{time.Minute, 5 * time.Second, -5 * time.Second, -50 * time.Second, -time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			s := startScenario(t, 7)
			quorum, skewed := s.nodes[:5], s.nodes[3:5]
			cutPower(s.nodes[5:])
			s.restartWithWallOffset(skewed, offset)
			s.runFor(4 * time.Second)
			setWallOffsets(skewed, 0)
			s.requireCertificate(quorum, 5*time.Second)
			s.runFor(2 * time.Second)
			s.require(s.getLogLead().Abs() < 2*time.Second, "a log at the true time")
		})
	}
}

func TestRollingRestartAfterClockCorrectionKeepsDeciding(t *testing.T) {
	for _, memberCount := range []int{4, 7} {
		for _, offsetSeconds := range []time.Duration{5, 7, 9, 3600, 3605, 3610, 3615} {
			offset := offsetSeconds * time.Second
			t.Run(fmt.Sprint(memberCount, "_members_", offset), func(t *testing.T) {
				s := startScenario(t, memberCount)
				s.restartWithWallOffset(s.nodes, offset)
				deadline := s.now + 2*time.Second
				// A request takes its ID from the log, and would expire in the first block after the step.
				s.require(s.runUntil(time.Second, func() bool { return s.getLogLead() > offset/2 }), "a block at the new time")
				s.requireCertificate(s.nodes, deadline-s.now)
				setWallOffsets(s.nodes, 0)
				for _, member := range slices.Backward(s.nodes) {
					s.restartWithWallOffset([]*node{member}, 0)
					s.runFor(4 * time.Second)
					s.requireCertificate(s.nodes, 2*time.Second)
				}
				s.require(s.getLogLead() <= offset, "no growth of the lead")
			})
		}
	}
}

func TestCouncilDecidesWhileTheLeadEnds(t *testing.T) {
	s := startScenario(t, 4)
	s.restartWithWallOffset(s.nodes, 8*time.Second)
	s.requireCertificate(s.nodes, 2*time.Second)
	for index, member := range s.nodes {
		member.wallOffset = time.Duration(index) * 100 * time.Millisecond
	}
	for _, member := range s.nodes {
		s.restartWithWallOffset([]*node{member}, member.wallOffset)
		s.runFor(time.Second)
	}
	for range 400 {
		s.runFor(700 * time.Millisecond)
		s.requireCertificate(s.nodes, 2*time.Second)
	}
	s.require(s.getLogLead().Abs() < time.Second, "a log at the true time")
}

func TestLogThatIsAheadAgesWithoutAQuorum(t *testing.T) {
	s := startScenario(t, 4)
	for _, offset := range []time.Duration{time.Hour, 0} {
		s.restartWithWallOffset(s.nodes, offset)
		s.runFor(8 * time.Second)
		s.requireCertificate(s.nodes, 2*time.Second)
	}
	lead := s.getLogLead()
	cutPower(s.nodes[2:])
	s.runFor(100 * time.Second)
	restorePower(s.nodes[2:])
	s.requireCertificate(s.nodes, 5*time.Second)
	decrease := lead - s.getLogLead()
	s.require((decrease-time.Second).Abs() < time.Second/2, "the lead to decrease by 1s, not by "+decrease.String())
}

func TestSmallClockStepsDoNotAccumulate(t *testing.T) {
	for _, step := range []time.Duration{time.Second, 200 * time.Millisecond, -200 * time.Millisecond, -time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s := startScenario(t, 4)
			for index := range 40 {
				setWallOffsets(s.nodes, time.Duration(index)*step)
				s.runFor(time.Second)
				s.requireCertificate(s.nodes, time.Second)
			}
			s.require(s.getLogLead().Abs() < 2*time.Second, "a log within 2s of the true time, not "+s.getLogLead().String())
		})
	}
}
