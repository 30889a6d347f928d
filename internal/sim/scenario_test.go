package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/wire"
)

var isTraced = flag.Bool("trace-scenarios", false, "print the members' logs in scenarios")

// scenario is a simulation driven by a test. Every safety check runs throughout,
// and all durations are simulated.
type scenario struct {
	*simulation
	t *testing.T
}

// startScenario returns a council that has certified a request. Member 0 leads.
func startScenario(t *testing.T, memberCount int, byzantineIDs ...int) scenario {
	t.Helper()
	return startScenarioWith(t, Config{Seed: 1, MemberCount: memberCount}, byzantineIDs...)
}

func startScenarioWith(t *testing.T, config Config, byzantineIDs ...int) scenario {
	t.Helper()
	s := createScenario(t, config, byzantineIDs...)
	s.startAll()
	s.requireVoting(s.nodes, 2*time.Second)
	s.requireCertificate(s.nodes, time.Second)
	return s
}

// createScenario returns a council whose members have never run.
func createScenario(t *testing.T, config Config, byzantineIDs ...int) scenario {
	if *isTraced {
		config.Trace = t.Output()
	}
	s := scenario{newSimulation(config), t}
	addCleanup(t, func() {
		if s.result.Violation != nil {
			t.Error(s.result.Violation)
		}
	})
	var byzantineMembers []*node
	for _, id := range byzantineIDs {
		byzantineMembers = append(byzantineMembers, s.nodes[id])
	}
	s.makeByzantineNodes(byzantineMembers, false)
	return s
}

func (s scenario) require(condition bool, description string) {
	s.t.Helper()
	if !condition {
		s.t.Fatalf("at %s, expected %s:%s", s.now, description, describeNodes(s.nodes))
	}
}

func (s scenario) requireVoting(members []*node, timeout time.Duration) {
	s.t.Helper()
	s.require(s.waitUntilVoting(members, timeout), "the members to vote within "+timeout.String())
}

func (s scenario) requireCertificate(members []*node, timeout time.Duration) {
	s.t.Helper()
	s.require(s.certifyRequest(members, timeout), "a certificate within "+timeout.String())
}

// requireNoCertificate offers a request, and requires that no certificate can exist for it.
func (s scenario) requireNoCertificate(members []*node, duration time.Duration) {
	s.t.Helper()
	request := s.createAction(s.clients.engineers[0])
	s.submit(request, members...)
	s.runFor(duration)
	s.require(!s.isOrdered(request), "no certificate")
}

// offerLoad submits requests to random ones of members until stop is called.
func (s scenario) offerLoad(meanInterval time.Duration, members []*node) (stop func()) {
	isStopped := false
	s.repeat(meanInterval, func() bool {
		s.submit(s.createAction(choose(s.simulation, s.clients.engineers...)), choose(s.simulation, members...))
		return !isStopped
	})
	return func() { isStopped = true }
}

func (s scenario) readEntry(member *node, request *certificate.Request) *certificate.Entry {
	s.t.Helper()
	index, isOrdered := s.checker.requestIndexes[request.Key()]
	s.require(isOrdered, "the request to be ordered")
	proof := must(member.process.store.Prove(index))
	mustSucceed(proof.VerifyInclusion())
	return must(certificate.ParseEntry(proof.Entry))
}

func getStatus(member *node) replica.Status { return member.process.replica.Status() }

func cutPower(members []*node) {
	for _, member := range members {
		member.crash(memdisk.LoseUnsynced)
	}
}

func restorePower(members []*node) {
	for _, member := range members {
		member.start()
	}
}

// replaceDisk restarts a member on another disk, without regard to the fault limit.
func replaceDisk(member *node, replacement *memdisk.Disk) {
	member.crash(memdisk.LoseUnsynced)
	member.disk, member.history.isImpaired = replacement, true
	member.start()
}

func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return filter(nodes, func(member *node) bool { return !slices.Contains(excluded, member) })
}

func isMessageOfType[T wire.Message](_, _ *node, message wire.Message) bool {
	_, isOfType := message.(T)
	return isOfType
}
