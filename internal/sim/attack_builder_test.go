package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// These attacks try to get something invalid into a block through a cut or a batch, or to have an honest leader convicted.

// applyChange returns when change has passed its review and isApplied holds at member 1.
func (s scenario) applyChange(change certificate.Change, isApplied func(*state.Directory) bool) {
	s.t.Helper()
	s.submitChange(change, s.nodes[1:2])
	s.require(s.runUntil(3*time.Second, func() bool { return isApplied(s.nodes[1].process.machine.Directory()) }), "the change to be applied")
}

func (s scenario) setPolicy(text string) {
	s.t.Helper()
	previous := s.nodes[1].process.machine.Directory().Policy()
	s.applyChange(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: text}, func(directory *state.Directory) bool { return directory.Policy() != previous })
}

// sendNamedBatch has origin get a QC for a batch of input, and returns when a cut has named that manifest.
func (s scenario) sendNamedBatch(origin *node, input *state.Input) {
	s.t.Helper()
	cuts := recordMessages[*wire.Cut](s, s.findLeader())
	s.adversary.sendInputs(origin, routeBatch, []*state.Input{input}, s.nodes...)
	hash := s.adversary.lanes[origin.index].hash
	s.require(s.runUntil(time.Second, func() bool {
		return slices.ContainsFunc(*cuts, func(sent sentMessage[*wire.Cut]) bool {
			return slices.ContainsFunc(sent.message.Entries, func(entry wire.Entry) bool { return entry.Hash == hash })
		})
	}), "a cut that names the manifest")
}

// The members acknowledge the forgery while its key is unknown, and one of them then restarts. The checker reports any vote for it.
func TestForgeryUnderAKeyThatIsBeingRegisteredIsNotOrdered(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 5, 6)
	victim := principal{name: "new-engineer", key: s.generateKey()}
	key := must(certificate.NewPrincipalKey(victim.Public()))
	genuine := s.createAction(victim)
	forged := *genuine
	forged.Signature = certificate.Signature{}
	s.sendNamedBatch(s.nodes[6], makeInput(&forged))
	s.nodes[2].restart(10 * time.Millisecond)
	registration := certificate.Change{Kind: certificate.ChangePutPrincipal, Name: victim.name, Roles: []string{"engineer"}, Keys: []certificate.PrincipalKey{key}}
	s.applyChange(registration, func(directory *state.Directory) bool {
		_, found := directory.FindPrincipal(victim.name)
		return found
	})
	s.sendNamedBatch(s.nodes[5], makeInput(&forged))
	s.requireCertificate(s.nodes[:5], time.Second)
	s.require(!s.isOrdered(&forged), "no entry for the forgery")
	s.submit(genuine, s.nodes[3])
	s.require(s.runUntil(time.Second, func() bool { return s.isOrdered(genuine) }), "an entry for the real request with the same ID")
}

// Cuts are not in the WAL, so a restarted leader cannot know those that only a Byzantine member has got.
func TestLeaderThatLosesItsCutsInACrashIsNotConvicted(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 6)
	leader, byzantine := s.nodes[0], s.nodes[6]
	s.runFor(200 * time.Millisecond)
	cuts := recordMessages[*wire.Cut](s, leader)
	restore := s.dropMessages(func(from, to *node, message wire.Message) bool { return isMessageOfType[*wire.Cut](from, to, message) })
	s.submit(s.createAction(s.clients.engineers[0]), leader)
	for deadline := s.now + time.Second; len(*cuts) == 0; {
		s.require(s.runNextEvent(deadline), "a cut")
	}
	lost := (*cuts)[0].message
	cutPower(s.nodes[:1])
	restore()
	leader.start()
	s.repeat(10*time.Millisecond, func() bool {
		s.send(byzantine, lost, s.nodes[1:3]...)
		return true
	})
	s.requireCertificate(s.nodes[:6], 2*time.Second)
	s.runFor(time.Second)
	s.require(s.checker.getTip().Height >= lost.Height && len(s.checker.convicted)+len(s.checker.rolledBack) == 0, "a block at the lost cut's height, and no evidence")
}

func TestCutWithATimeBeforeItsParentsStopsNoMember(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 0)
	s.takeOverLeader(100 * time.Millisecond)
	for _, offset := range []time.Duration{0, -time.Second} {
		parent := s.checker.getTip()
		forged := s.forgeEmptyCut(s.nodes[0], 0, parent, parent.Time.Add(offset))
		s.send(s.nodes[0], forged.cut, s.nodes...)
		s.require(s.runUntil(200*time.Millisecond, func() bool { return s.checker.getTip() == forged.block }), "a block just after its parent's time")
	}
	s.requireCertificate(s.nodes[1:], 1200*time.Millisecond)
}

func TestCutAfterASealStopsNoMember(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t, 0)
	leader := s.nodes[0]
	s.takeOverLeader(100 * time.Millisecond)
	rejoin := s.adversary.sign(leader, certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1})
	seal := s.forgeInlineCut(leader, s.nodes[1], 0, s.checker.getTip(), nil, state.NewRejoinInput(rejoin))
	child := wire.Cut{ViewID: seal.cut.ViewID, Height: seal.cut.Height + 1, Time: seal.cut.Time + 1}
	s.send(leader, seal.cut, s.nodes...)
	s.send(leader, s.adversary.signCut(leader, child), s.nodes...)
	s.require(s.runUntil(time.Second, func() bool { return getStatus(s.nodes[1]).Epoch == 2 }), "the seal to be committed")
	s.require(s.checker.childCount[seal.block.hash] == 0, "no block from the cut after the seal")
	s.requireCertificate(s.nodes[1:], 1200*time.Millisecond)
}

// Before rules version 4 any review decides a request whose approvals are enough. An honest origin refuses such a denial.
func TestByzantineOriginCannotOrderADenialThatApproves(t *testing.T) {
	t.Parallel()
	s := startScenarioWith(t, Config{Seed: 1, MemberCount: 4, rules: certificate.Rules3}, 3)
	requireReviewers := func(requirement string) {
		s.setPolicy(strings.Replace(policy, `@id("open")`, `@id("open") @reviewers("`+requirement+`")`, 1))
	}
	requireReviewers("2 engineer")
	request := s.signRequest(&certificate.Request{
		Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001", Context: must(certificate.NewContext(map[string]any{"percent": int64(1)})),
	}, s.clients.engineers[0])
	makeReview := func(approve bool) *certificate.Request {
		return s.signRequest(&certificate.Request{Kind: certificate.RequestReview, Target: request.AsTarget(), Approve: approve}, s.clients.engineers[1])
	}
	for _, next := range []*certificate.Request{request, makeReview(true)} {
		s.submit(next, s.nodes[1])
		s.require(s.runUntil(time.Second, func() bool { return s.isOrdered(next) }), "the request and one approval to be ordered")
	}
	requireReviewers("1 engineer")
	denial, machine := makeReview(false), s.nodes[1].process.machine
	_, err := machine.Check(makeInput(denial), s.getTrueTime())
	s.require(errors.Is(err, state.ErrUnsafeDenial), "a denial that would approve")
	s.sendNamedBatch(s.nodes[3], makeInput(denial))
	s.requireCertificate(s.nodes[:3], time.Second)
	_, isPending := machine.Directory().FindPending(request.Principal, request.ID)
	s.require(isPending && !s.isOrdered(denial), "the request to stay pending")
}

// A manifest gets its QC under one policy, and reaches the leader under another, by which its request costs far more.
func TestRequestWhoseCostChangesInItsBatchIsOrdered(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 3)
	s.setPolicy(`permit (principal, action == Action::"floodgate.open", resource);`)
	gates := make([]any, 300)
	for i := range gates {
		gates[i] = int64(i)
	}
	input := makeInput(s.signRequest(&certificate.Request{
		Kind: certificate.RequestAction, Action: costlyAction, Resource: "floodgate/north/0001",
		Context: must(certificate.NewContext(map[string]any{"percent": int64(1), "gates": gates})),
	}, s.clients.engineers[0]))
	machine, origin := s.nodes[1].process.machine, s.nodes[3]
	firstCost := machine.GetCost(input)
	s.adversary.sendInputs(origin, routeBatch, []*state.Input{input})
	s.setPolicy(policy)
	s.require(machine.GetCost(input) > 10*firstCost && !s.isOrdered(input.Request()), "a waiting request whose cost has risen tenfold")
	s.send(origin, s.adversary.ordering.qcs[origin.id], s.nodes...)
	s.require(s.runUntil(500*time.Millisecond, func() bool { return s.isOrdered(input.Request()) }), "the request to be ordered")
	s.require(getStatus(s.nodes[1]).View == 0, "no view change")
}

// The consensus goroutine must not verify the signatures of a large block.
func TestForgedBatchesDoNotBlockTheConsensusGoroutine(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 7, Byzantine: "last", RequestRate: 30, LinkMegabits: 1000})
	for _, origin := range r.byzantine {
		inputs := r.makeRequestInputs(wire.MaxManifestSize, r.clients.colluders[0], r.getTrueTime(), requestShape{})
		r.adversary.sendInputs(origin, routeBatch, forgeCopies(inputs), r.nodes...)
	}
	var longestTurn time.Duration
	// A sample sees only what remains of a turn, so the samples are far closer together than the limit.
	r.repeatEvery(100*time.Microsecond, func() { longestTurn = max(longestTurn, r.nodes[1].process.cpu.busyUntil-r.now) })
	r.runFor(time.Second)
	if limit := 512 * signatureCost; longestTurn > limit || r.result.Coverage[CounterPenalty] == 0 {
		t.Errorf("the longest turn took %s beside %d penalties, expected at most %s and some", longestTurn, r.result.Coverage[CounterPenalty], limit)
	}
}
