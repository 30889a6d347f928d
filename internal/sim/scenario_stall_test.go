package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// offerBatches submits batchSize requests to the leader every 50 ms for duration, and returns them.
func (s scenario) offerBatches(batchSize int, duration time.Duration) (requests []*certificate.Request) {
	for endsAt := s.now + duration; s.now < endsAt && s.result.Violation == nil; s.runFor(50 * time.Millisecond) {
		for range batchSize {
			requests = append(requests, s.createAction(choose(s.simulation, s.clients.engineers...)))
			s.submit(requests[len(requests)-1], s.findLeader())
		}
	}
	return requests
}

func TestCouncilRecoversALongLogFromItsWALs(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	const stallDuration = 8 * time.Second
	for _, member := range s.nodes {
		member.storeStalledUntil = s.now + stallDuration + time.Millisecond
	}
	s.offerBatches(24, stallDuration)
	s.require(s.checker.getTip().LogSize > 3000, "over 3000 certified entries")
	cutPower(s.nodes)
	for _, member := range s.nodes {
		member.entryDelay = time.Millisecond
	}
	restorePower(s.nodes)
	s.requireVoting(s.nodes, 20*time.Second)
	s.requireCertificate(s.nodes, 5*time.Second)
	s.require(s.result.Coverage[CounterBulkSync] == 0, "no bulk catch-up to interrupt the replay")
}

func TestStalledWALBoundsTheSignersBatch(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	const stallDuration = 40 * time.Second
	member := s.nodes[3]
	member.walStalledUntil = s.now + stallDuration + time.Second
	s.offerBatches(1, stallDuration)
	s.require(s.checker.getTip().Height > wire.MaxStatementCount/2, "the other members to commit")
	unreleasedCount := member.process.signer.Current().SignatureCount - member.process.signer.Released().SignatureCount
	s.require(unreleasedCount <= wire.MaxStatementCount, fmt.Sprintf("%d unreleased votes to fit in one message", unreleasedCount))
	s.runFor(2 * time.Second)
	s.requireVoting(s.nodes, 5*time.Second)
	cutPower(s.nodes[2:3])
	s.requireCertificate(excludeNodes(s.nodes, s.nodes[2]), 5*time.Second)
}

func TestStalledDiskBoundsTheBlocksInMemory(t *testing.T) {
	t.Parallel()
	const stallDuration, paddingSize, maxLagBytes = 30 * time.Second, 30 << 10, 56 << 20
	s := startScenario(t, 4)
	s.isLivenessRun, s.trustsSignatures = true, true
	member := s.nodes[3]
	member.storeStalledUntil = s.now + stallDuration + time.Second
	padding := must(certificate.NewContext(map[string]any{"percent": int64(1), "note": strings.Repeat("x", paddingSize)}))
	for endsAt := s.now + stallDuration; s.now < endsAt && s.checker.getTip().LogSize*paddingSize < maxLagBytes+1<<20; s.runFor(10 * time.Millisecond) {
		s.require(s.result.Violation == nil, "no violation")
		request := &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001", Context: padding}
		s.submit(s.signRequest(request, choose(s.simulation, s.clients.engineers...)), s.nodes[0])
	}
	s.require(s.checker.getTip().LogSize*paddingSize > maxLagBytes, "the other members to commit")
	s.require(getStatus(member).LogSize*paddingSize < maxLagBytes, "the member to stop committing")
	s.require(strings.Contains(getStatus(member).Reason, "its disk"), "the member to name the cause")
	s.runFor(member.storeStalledUntil - s.now)
	s.requireVoting(s.nodes, 5*time.Second)
	s.requireCertificate(s.nodes, 5*time.Second)
}

func TestPauseDuringAVerificationKeepsTheThroughput(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	cutPower(s.nodes[3:])
	s.runFor(100 * time.Millisecond)
	previousCount := s.result.Coverage[CounterJob]
	for range 48 {
		s.submit(s.createAction(choose(s.simulation, s.clients.engineers...)), s.nodes[0])
	}
	for deadline := s.now + time.Second; s.result.Coverage[CounterJob] == previousCount; {
		s.require(s.runNextEvent(deadline), "a follower to verify a block")
	}
	for _, member := range s.nodes[:3] {
		member.process.pauseFor(40 * time.Second)
	}
	s.runFor(43 * time.Second)
	requests := s.offerBatches(15, 3*time.Second)
	s.runFor(time.Second)
	orderedCount := len(filter(requests, s.isOrdered))
	s.require(orderedCount == len(requests), fmt.Sprintf("all %d requests to be ordered, not %d", len(requests), orderedCount))
}

func TestObserverRejoinsBesideASlowVoter(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	cutPower(s.nodes[3:])
	s.nodes[2].fsyncDelay = 700 * time.Millisecond
	s.offerLoad(50*time.Millisecond, s.nodes[:2])
	s.runFor(20 * time.Second)
	before := getStatus(s.nodes[0])
	replaceDisk(s.nodes[3], memdisk.New(0))
	s.require(s.runUntil(30*time.Second, func() bool {
		status := getStatus(s.nodes[0])
		s.require(status.Epoch > before.Epoch || status.View == before.View, "no view change before the rejoin")
		return status.Epoch > before.Epoch
	}), "the rejoin to seal the epoch")
	s.requireVoting(s.nodes, 5*time.Second)
}
