package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestDifferentLocksThenTenCrashes(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31)
	// Members of site s can lock up to s%3 blocks above the log. No commit vote arrives.
	committedHeight := s.checker.getTip().Height
	restoreNetwork := s.dropMessages(func(from, to *node, message wire.Message) bool {
		if from.site == to.site && isMessageOfType[*wire.Votes](from, to, message) {
			return false // the relay forwards them, and they are too few for a QC
		}
		statements := listStatements(message)
		if qc, isQC := message.(*wire.QC); isQC {
			statements = listVotes(&qc.QC)
		}
		return slices.ContainsFunc(statements, func(vote certificate.SignedStatement) bool {
			return vote.Kind == certificate.KindCommit || vote.Height > committedHeight+uint64(to.site%3)
		})
	})
	for range 2 {
		s.submit(s.createAction(s.clients.engineers[0]), s.nodes[0])
		s.runFor(100 * time.Millisecond)
	}
	for group, member := range s.nodes[10:13] {
		s.require(member.process.signer.Released().Lock.Height == committedHeight+uint64(group), "three different locks")
	}
	cutPower(s.nodes[:10])
	restoreNetwork()
	s.requireCertificate(s.nodes[10:], 3*time.Second)
}

func TestQuorumLostForOneHour(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	heal := s.partition(s.nodes[:2])
	s.requireNoCertificate(s.nodes, time.Hour)
	heal()
	s.requireCertificate(s.nodes, 2*time.Second)
	// The timeouts are at their base if the next failover is as fast as a first one.
	leader := s.findLeader()
	cutPower([]*node{leader})
	s.requireCertificate(excludeNodes(s.nodes, leader), time.Second)
}

func TestIsolatedComplainerVotesAtOnceOnReturn(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31)
	heal := s.partition(s.nodes[30:])
	s.requireNoCertificate(s.nodes[30:], 20*time.Second)
	heal()
	cutPower(s.nodes[1:11])
	s.requireCertificate(s.nodes[11:], time.Second)
	s.require(getStatus(s.nodes[30]).View == 0, "no view change")
}

func TestIsolatedSiteApprovesNothingAndCatchesUp(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31)
	site := filter(s.nodes, func(member *node) bool { return member.site == s.nodes[0].site })
	heal := s.partition(site)
	s.offerLoad(time.Second, s.nodes)
	s.requireNoCertificate(site, 10*time.Second)
	s.requireCertificate(excludeNodes(s.nodes, site...), time.Second)
	heal()
	s.requireCertificate(s.nodes, 3*time.Second)
}

func TestSplitOfTwentyAndElevenApprovesNothing(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31)
	heal := s.partition(s.nodes[:20])
	s.requireNoCertificate(s.nodes, 5*time.Second)
	heal()
	s.requireCertificate(s.nodes, 2*time.Second)
}

func TestPrincipalRevokedWhileRequestsAreQueued(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	engineer, entryMember := s.clients.engineers[1], s.nodes[3]
	restoreNetwork := s.dropMessages(func(from, to *node, message wire.Message) bool {
		return from == entryMember && isInputOfOrigin(from, to, message)
	})
	queued := []*certificate.Request{s.createAction(engineer), s.createAction(engineer), s.createAction(engineer)}
	for _, request := range queued {
		s.submit(request, entryMember)
	}
	s.submitChange(certificate.Change{Kind: certificate.ChangeRevoke, Name: engineer.name}, s.nodes[:1])
	s.runFor(400 * time.Millisecond)
	restoreNetwork()
	s.runFor(3 * time.Second)
	for _, request := range queued {
		s.require(s.readEntry(entryMember, request).Decision.Outcome == certificate.OutcomeDenied, "each queued request to be denied")
	}
	s.require(getStatus(entryMember).View == 0, "no view change")
}
