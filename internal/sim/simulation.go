package sim

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/wal"
)

// FaultDuration is the simulated length of the first phase of a run.
const FaultDuration = 30 * time.Second

// One seed in resourceSeedPeriod has the CPU time, bandwidth and limiters of a liveness run.
const resourceSeedPeriod = 7

// Config selects a run.
type Config struct {
	Seed uint64
	// MemberCount is the size of the council. Zero derives 4, 7 or 31 from Seed.
	MemberCount int
	// ExceedFaultLimit runs f+1 Byzantine members, which can fork the log.
	ExceedFaultLimit bool
	// HasStalls adds stalled and slow fsyncs and long pauses to the faults, which gives Seed another schedule.
	HasStalls bool
	// LeaderOrder is the governed order of the sites, which are named site-0 to site-4.
	LeaderOrder []string
	// Trace receives the faults and the members' logs, and with TraceMessages
	// every message. Tracing does not change a run.
	Trace         io.Writer
	TraceMessages bool
	// rules is the version of the genesis, or 0 for the latest.
	rules certificate.RulesVersion
	// hasResponder registers an honest principal that may send urgent requests.
	hasResponder bool
}

// Result describes a finished run.
type Result struct {
	Seed        uint64
	MemberCount int
	// Violation is the first failed check, or nil.
	Violation *Violation
	Coverage  Coverage
	// Digest is a checksum of every message sent and its time.
	Digest        uint32
	SimulatedTime time.Duration
	// HealingTime is how long the healed quorum took to certify a request.
	HealingTime time.Duration
}

// simulation is one council with its environment.
type simulation struct {
	scheduler
	config Config
	random *rand.Rand
	result Result

	council        *certificate.Council
	genesisEntries [][]byte
	// memberships holds the genesis membership and each one proposed since.
	memberships []*certificate.Membership
	privateKeys map[certificate.PublicKey]ed25519.PrivateKey
	layout      segment.Layout
	walOptions  wal.Options

	// nodes holds one machine for each member, and then a second one for each twin.
	nodes     []*node
	network   network
	checker   checker
	clients   clients
	adversary adversary
	// verified caches signature checks, which every member would otherwise repeat.
	verified map[verifiedSignature]verifiedMessage
	// verifiedCount counts signature checks, cached or not.
	verifiedCount int
	// verifiedInputCount counts those of inputs.
	verifiedInputCount int
	// isFaulty is true during the first phase.
	isFaulty bool
	// chargePercent scales the CPU time of the work in progress. It is 0 if that does not count.
	chargePercent int
	// isLivenessRun omits the checks whose cost grows with the length of a run.
	isLivenessRun bool
	// trustsSignatures takes every signature but zeros for valid, in a run in which nobody alters one.
	trustsSignatures bool
	// observeBulkSync, if not nil, is called when a member starts bulk catch-up.
	observeBulkSync func(*node)
}

// Run simulates one seed.
func Run(config Config) Result {
	config.MemberCount = cmp.Or(config.MemberCount, chooseMemberCount(config.Seed))
	s := newSimulation(config)
	if config.Seed%resourceSeedPeriod == resourceSeedPeriod-1 {
		s.network.links = &links{megabits: 100}
		s.count(CounterResourceLimits)
	}
	s.recoverPanic(func() {
		s.chooseByzantineNodes()
		s.startAll()
		s.runFaultPhase()
		s.requireQuorumProgress()
		s.requireFullRecovery()
	})
	s.result.SimulatedTime = s.now
	return s.result
}

// chooseMemberCount makes large councils rare, since their cost is quadratic.
func chooseMemberCount(seed uint64) int {
	switch {
	case seed%80 == 79:
		return 31
	case seed%3 == 0:
		return 7
	}
	return 4
}

func allocateSimulation(config Config) *simulation {
	return &simulation{
		config:      config,
		random:      rand.New(rand.NewPCG(config.Seed, uint64(config.MemberCount))),
		result:      Result{Seed: config.Seed, MemberCount: config.MemberCount, Coverage: Coverage{}},
		privateKeys: make(map[certificate.PublicKey]ed25519.PrivateKey),
		verified:    make(map[verifiedSignature]verifiedMessage),
	}
}

// newSimulation returns a council of honest members, none of them started.
func newSimulation(config Config) *simulation {
	s := allocateSimulation(config)
	s.recoverPanic(func() {
		s.layout = segment.Layout{FrameBits: choose[uint8](s, 3, 6), SegmentBits: choose[uint8](s, 7, 20)}
		s.walOptions = wal.Options{FileSize: choose[int64](s, 32<<10, 128<<10)}
		s.network.initialize(s)
		s.createCouncil(engineerCount, 0, 0)
		s.checker.initialize(s)
	})
	return s
}

func (s *simulation) startAll() {
	for _, node := range s.nodes {
		node.start()
	}
}

func (s *simulation) recoverPanic(run func()) {
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation(ViolationPanic, "%v\n%s", cause, debug.Stack())
		}
	}()
	run()
}

// runUntil runs until isDone, which it polls, and reports whether that was
// within timeout and before any violation.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	const pollInterval = 10 * time.Millisecond
	for deadline := s.now + timeout; s.result.Violation == nil && s.now < deadline; {
		if isDone() {
			return true
		}
		pollAt := min(s.now+pollInterval, deadline)
		for s.result.Violation == nil {
			if !s.runNextEvent(pollAt) {
				break
			}
		}
	}
	return false
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// repeat calls run at random intervals around meanInterval until it returns false.
func (s *simulation) repeat(meanInterval time.Duration, run func() bool) {
	s.scheduleAfter(s.drawDuration(0, 2*meanInterval), func() {
		if run() {
			s.repeat(meanInterval, run)
		}
	})
}

func (s *simulation) reportViolation(kind ViolationKind, format string, arguments ...any) {
	if s.result.Violation == nil {
		s.result.Violation = &Violation{Kind: kind, Time: s.now, Detail: fmt.Sprintf(format, arguments...)}
		s.tracef("%v", s.result.Violation)
	}
}

func (s *simulation) tracef(format string, arguments ...any) {
	if s.config.Trace != nil {
		_, _ = fmt.Fprintf(s.config.Trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) count(counter Counter) { s.result.Coverage[counter]++ }

type verifiedSignature struct {
	key       certificate.PublicKey
	signature certificate.Signature
}

type verifiedMessage struct {
	message string
	isValid bool
}

// verifySignatures is certificate.VerifyBatch with a cache.
func (s *simulation) verifySignatures(checks []certificate.SignatureCheck) []bool {
	s.verifiedCount += len(checks)
	results := make([]bool, len(checks))
	for i, check := range checks {
		if isForged := check.Signature == (certificate.Signature{}); isForged || s.trustsSignatures || check.Signature == placeholderSignature {
			results[i] = !isForged
			continue
		}
		key := verifiedSignature{check.Key, check.Signature}
		cached, found := s.verified[key]
		if !found || cached.message != string(check.Message) {
			cached = verifiedMessage{string(check.Message), certificate.VerifySignature(check.Key, check.Message, check.Signature)}
			s.verified[key] = cached
		}
		results[i] = cached.isValid
	}
	return results
}

// must panics on an error that only a bug in the simulator can cause.
func must[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}
