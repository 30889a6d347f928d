package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// uploadLargeChangeSet has the parts of a change set ordered, and returns its signed proposal.
func (s scenario) uploadLargeChangeSet() *certificate.Request {
	var changes certificate.ChangeSet
	for i := range 4000 {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeDeleteResource, Name: fmt.Sprintf("rtu/%04d", i)})
	}
	requests := must(certificate.NewGovernanceRequests(changes, ""))
	for _, upload := range requests[:len(requests)-1] {
		signed := s.signRequest(upload, s.clients.proposer)
		s.submit(signed, s.nodes[0])
		s.require(s.runUntil(time.Second, func() bool { return s.isOrdered(signed) }), "a part to be ordered")
	}
	return s.signRequest(requests[len(requests)-1], s.clients.proposer)
}

// The voters check the block of an import at different speeds, while other requests wait behind it.
func TestSlowChangeSetCheckReplacesNoLeader(t *testing.T) {
	for _, checkDuration := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond} {
		for _, isLoaded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,load=%t", checkDuration, isLoaded), func(t *testing.T) {
				s := startWithDelay(t, localDelay)
				proposal := s.uploadLargeChangeSet()
				s.runFor(time.Second)
				for index, member := range s.nodes[1:] {
					member.changeSetDelay = checkDuration + checkDuration*time.Duration(index)/4
				}
				s.submit(proposal, s.nodes[0])
				s.runFor(checkDuration / 2)
				s.require(!s.isOrdered(proposal), "the checks to be running")
				if isLoaded {
					defer s.offerLoad(10*time.Millisecond, s.nodes)()
				}
				s.runFor(2*checkDuration + time.Second)
				s.require(s.isOrdered(proposal), "the proposal to be ordered")
				for _, member := range s.nodes {
					s.require(getStatus(member).View == 0, "no view change")
				}
			})
		}
	}
}

// The timers pause during the check of a change set, and must run again after it.
func TestCensoringLeaderIsReplacedAfterAChangeSetCheck(t *testing.T) {
	s := startWithDelay(t, localDelay, 0)
	proposal := s.uploadLargeChangeSet()
	s.submit(proposal, s.nodes[0])
	s.require(s.runUntil(5*time.Second, func() bool { return s.isOrdered(proposal) }), "the proposal to be ordered")
	s.runFor(time.Second)
	s.require(getStatus(s.nodes[1]).View == 0, "no view change")
	s.censorAtByzantineMembers()
	s.requireCertificate(s.nodes[1:], 1200*time.Millisecond)
}

// A proposal of one change explains little of a slow verification, so the voters' machines count as slow.
func TestSmallChangeSetDoesNotHideSlowMachines(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.runFor(time.Second)
	for _, member := range s.nodes {
		member.changeSetDelay = 200 * time.Millisecond
	}
	changes := certificate.ChangeSet{{Kind: certificate.ChangeDeleteResource, Name: "rtu/0"}}
	proposal := s.signRequest(must(certificate.NewGovernanceRequests(changes, ""))[0], s.clients.proposer)
	s.submit(proposal, s.nodes[0])
	s.require(s.runUntil(time.Second, func() bool { return s.isOrdered(proposal) }), "the proposal to be ordered")
	// The next commit takes longer than T and its whole extension on fast machines.
	s.addRule(rule{getDelay: func(_, _ *node, message wire.Message) time.Duration {
		if carriesVote(message, certificate.KindCommit) {
			return 700 * time.Millisecond
		}
		return 0
	}})
	s.requireCertificate(s.nodes[1:], 2*time.Second)
	s.require(getStatus(s.nodes[1]).View == 0, "no view change")
}

// The Byzantine leader and its ally pass the proposal, and list its approval in their batches. The honest members check it only later.
func TestApprovalOfAProposalIsOrderedOnlyAfterAnHonestCheck(t *testing.T) {
	for name, test := range map[string]struct {
		forbiddenAction string
		isHarmless      bool
	}{"harmless": {"floodgate.open", true}, "misspelled": {"floodgate.opne", false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, 7, 0, 1)
			byzantine, honest := s.nodes[:2], s.nodes[2:]
			previous := honest[0].process.machine.Directory().Policy()
			forbid := fmt.Sprintf(`@id("limit") forbid (principal, action == Action::%q, resource) when { context.percent > 200 };`, test.forbiddenAction)
			proposal := s.signProposal(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: policy + "\n" + forbid})
			s.submit(proposal, byzantine[0])
			s.require(s.runUntil(time.Second, func() bool { return s.isOrdered(proposal) }), "the proposal to be ordered")
			approval, logSize := s.signApproval(proposal), s.checker.getTip().LogSize
			s.logChecksUntilOrdered(approval, byzantine)
			s.runFor(time.Second)
			s.require(s.checker.getTip().LogSize == logSize+2, "the checks of both Byzantine members in the log")
			s.sendNamedBatch(byzantine[1], makeInput(approval))
			s.submitUntilOrdered(approval, s.nodes)
			s.runFor(3 * time.Second)
			s.require(!s.isOrdered(approval) && getStatus(honest[0]).View == 0, "no approval and no view change after f checks")

			cutPower(s.nodes) // the checks must outlast a restart and a view change
			restorePower(s.nodes)
			s.logChecksUntilOrdered(approval, honest[:1])
			isInstalled := s.runUntil(4*time.Second, func() bool { return honest[0].process.machine.Directory().Policy().Digest() != previous.Digest() })
			s.require(isInstalled == test.isHarmless && s.isOrdered(approval) == test.isHarmless, "the approval of the harmless proposal only")
			s.requireCertificate(honest, 2*time.Second)
		})
	}
}
