package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// These tests defeat the fast path in the network, so they do not depend on any particular fault in it.

const (
	// offerDelay is the wait after which an origin offers its input, and deadlineDuration the length of a timer, on fast machines.
	offerDelay       = time.Second
	deadlineDuration = time.Second
	// costlyPaddingSize gives a request about the largest context, and a cost of over 30.
	costlyPaddingSize = 31 << 10
)

// defeatFastPath loses the forwards and the manifests of origins. No leader learns of their inputs, and no timer of package ordering starts.
func (s scenario) defeatFastPath(origins ...*node) {
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return slices.Contains(origins, from) && isInputOfOrigin(from, to, message)
	})
}

// rewriteHeartbeats has the Byzantine members send each heartbeat as edit changes it.
func (s scenario) rewriteHeartbeats(edit func(*wire.Heartbeat)) {
	s.adversary.rewrites = append(s.adversary.rewrites, func(_ *adversary, from *node, message wire.Message, targets []*node) bool {
		original, isHeartbeat := message.(*wire.Heartbeat)
		if isHeartbeat {
			altered := *original
			edit(&altered)
			s.send(from, &altered, targets...)
		}
		return isHeartbeat
	})
}

// ignoreOverdueInputs keeps them from the Byzantine members, which never complain.
func (s scenario) ignoreOverdueInputs() {
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return to.isByzantine && isOverdueInput(from, to, message)
	})
	s.rewriteHeartbeats(func(heartbeat *wire.Heartbeat) { heartbeat.TargetView = 0 })
}

// requireOrderedAfterOffer submits input, and requires that it waits until its origin offers it, and at most timeout longer.
func (s scenario) requireOrderedAfterOffer(input *state.Input, origin *node, timeout time.Duration) {
	s.t.Helper()
	submittedAt, leader := s.now, getStatus(origin).Leader
	s.submitInput(input, origin)
	s.runFor(offerDelay - 10*time.Millisecond)
	s.require(!s.isOrdered(input.Request()) && getStatus(origin).Leader == leader, "the fast path neither to order the request nor to replace the leader")
	s.require(s.runUntil(timeout, func() bool { return s.isOrdered(input.Request()) }), fmt.Sprintf("the request to be ordered within %s of its offer", timeout))
	s.t.Logf("wait=%s", roundDuration(s.now-submittedAt))
}

func (s scenario) requireFirstLeader() {
	s.t.Helper()
	for _, member := range filter(s.nodes, (*node).isHonest) {
		s.require(getStatus(member).ViewChangeCount == 0 && getStatus(member).View == 0, "no view change")
	}
}

func countMissedDeadlines(heartbeats *[]sentMessage[*wire.Heartbeat]) int {
	return len(filter(*heartbeats, func(sent sentMessage[*wire.Heartbeat]) bool { return sent.message.HasMissedDeadline }))
}

func TestOverdueInputIsOrderedWithoutTheFastPath(t *testing.T) {
	for name, paddingSize := range map[string]int{"cheap": 0, "costly": costlyPaddingSize} {
		for _, hasBacklog := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,backlog=%t", name, hasBacklog), func(t *testing.T) {
				s := startWithDelay(t, localDelay, 3)
				origin := s.nodes[1]
				s.defeatFastPath(origin)
				var backlog []*state.Input // of the same principal, with older IDs
				if hasBacklog {
					backlog = s.createInputs(1000, 1<<10)
					s.setCapacity(200)
					s.adversary.sendInputs(s.nodes[3], routeBatch, backlog, s.nodes...)
					s.runFor(100 * time.Millisecond)
				}
				s.requireOrderedAfterOffer(s.createInputs(1, paddingSize)[0], origin, 5*time.Second)
				if hasBacklog {
					orderedCount := len(filter(backlog, func(input *state.Input) bool { return s.isOrdered(input.Request()) }))
					s.require(orderedCount > 0 && orderedCount < len(backlog), fmt.Sprintf("a part of the backlog to be ordered, not %d requests", orderedCount))
				}
				s.requireFirstLeader()
			})
		}
	}
}

func TestMemberRejoinsWithoutTheFastPath(t *testing.T) {
	s := startWithDelay(t, localDelay)
	member := s.nodes[3]
	s.defeatFastPath(member)
	rejoin := s.adversary.sign(member, certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1, Hash: s.drawHash()})
	s.submitInput(state.NewRejoinInput(rejoin), member)
	s.runFor(offerDelay - 10*time.Millisecond)
	s.require(getStatus(s.nodes[1]).Epoch == 1, "the fast path not to order the rejoin")
	s.require(s.runUntil(time.Second, func() bool { return getStatus(s.nodes[1]).Epoch == 2 }), "a seal")
	s.requireFirstLeader()
}

// leaderDisguises are what a leader does while it ignores an overdue input.
var leaderDisguises = map[string]func(s scenario){
	"idle": func(scenario) {},
	"busy": func(s scenario) { s.offerLoad(5*time.Millisecond, s.nodes[:1]) },
	"slow blocks": func(s scenario) {
		s.offerLoad(5*time.Millisecond, s.nodes[:1])
		s.setCapacity(250)
	},
	// Each seal ends the view, and keeps the leader.
	"seals": func(s scenario) {
		s.offerLoad(5*time.Millisecond, s.nodes[:1])
		s.repeatEvery(100*time.Millisecond, func() {
			epoch := s.checker.getTip().ChildEpoch()
			signer := choose(s.simulation, s.listByzantineNodes(s.getMembership())...)
			rejoin := s.adversary.sign(signer, certificate.Statement{Kind: certificate.KindRejoin, Epoch: epoch, Hash: s.drawHash()})
			s.submitInput(state.NewRejoinInput(rejoin), s.nodes[0])
		})
	},
	// Its accomplice offers the members other inputs, which are then committed.
	"other offers": func(s scenario) {
		s.repeatEvery(50*time.Millisecond, func() {
			request := s.createAction(s.clients.engineers[1])
			s.send(s.nodes[6], &wire.OverdueOffer{Input: request.Encode()}, s.nodes...)
			s.scheduleAfter(300*time.Millisecond, func() { s.submit(request, s.nodes[0]) })
		})
	},
}

func TestLeaderThatIgnoresAnOverdueInputIsReplaced(t *testing.T) {
	for name, disguise := range leaderDisguises {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, 7, 0, 6)
			s.useNationalWAN()
			s.runFor(3 * time.Second)
			origin := s.nodes[2]
			s.defeatFastPath(origin)
			s.ignoreOverdueInputs()
			disguise(s)
			heartbeats := recordMessages[*wire.Heartbeat](s, origin)
			s.requireOrderedAfterOffer(s.createInputs(1, 0)[0], origin, 4*time.Second)
			s.require(getStatus(origin).Leader != 0 && countMissedDeadlines(heartbeats) > 0, "a missed deadline to replace the leader")
			s.require(name != "seals" || getStatus(origin).Epoch > 3, "several seals")
		})
	}
}

func TestLeaderThatIgnoresAnOverdueInputIsReplacedAtFullSize(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 0, 22, 23, 24, 25, 26, 27, 28, 29, 30)
	s.useNationalWAN()
	s.runFor(time.Second)
	s.defeatFastPath(s.nodes[12])
	s.ignoreOverdueInputs()
	s.requireOrderedAfterOffer(s.createInputs(1, 0)[0], s.nodes[12], 2*time.Second)
	s.require(getStatus(s.nodes[12]).Leader != 0, "another leader")
}

// One honest member never times the leader, as if that kept it behind. The others' reports are then fewer than a quorum.
func TestLeaderThatKeepsOneMemberFromReportingIsReplaced(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 0, 6)
	origin, excluded := s.nodes[2], s.nodes[3]
	s.defeatFastPath(origin)
	s.ignoreOverdueInputs()
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return to == excluded && isOverdueInput(from, to, message)
	})
	heartbeats := recordMessages[*wire.Heartbeat](s, excluded)
	// That is 40T, T / 2 for each of 21 blocks, and the view change.
	s.requireOrderedAfterOffer(s.createInputs(1, 0)[0], origin, 13*time.Second)
	s.require(getStatus(origin).Leader != 0 && countMissedDeadlines(heartbeats) == 0, "another leader, without a report of the excluded member")
}

// The input is offered only once, and the leader gets no forward of it.
func TestCatchUpDoesNotEndTheDeadline(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return to.id == 0 && isOverdueInput(from, to, message)
	})
	member := s.nodes[2]
	heartbeats := recordMessages[*wire.Heartbeat](s, member)
	s.send(s.nodes[1], &wire.OverdueOffer{Input: s.createAction(s.clients.engineers[0]).Encode()}, member)
	s.runFor(deadlineDuration / 2)
	member.process.handleEvent(func() { member.process.replica.RequestBulkSync(member.process.readClocks()) })
	s.runFor(2 * deadlineDuration)
	s.require(s.result.Coverage[CounterBulkSync] > 0 && countMissedDeadlines(heartbeats) > 0, "a missed deadline after a bulk catch-up")
}

// Every member runs for only 60 ms in each 360, as behind cuts that take long to build.
func TestStallsDoNotRestartTheDeadline(t *testing.T) {
	s := startWithDelay(t, localDelay, 0)
	origin := s.nodes[2]
	s.defeatFastPath(origin)
	s.ignoreOverdueInputs()
	s.offerLoad(50*time.Millisecond, s.nodes[:1])
	s.repeatEvery(360*time.Millisecond, func() { s.pauseProcesses(s.nodes, 300*time.Millisecond) })
	heartbeats := recordMessages[*wire.Heartbeat](s, origin)
	s.requireOrderedAfterOffer(s.createInputs(1, 0)[0], origin, 20*time.Second)
	s.require(getStatus(origin).Leader != 0 && countMissedDeadlines(heartbeats) > 0, "a missed deadline to replace the leader")
}

func (s scenario) pauseProcesses(members []*node, duration time.Duration) {
	for _, member := range members {
		member.process.isPaused = true
		s.scheduleAfter(duration, member.process.resume)
	}
}

// The window is full of blocks that each take a second, and the members time the leader on the inputs behind them.
func TestSlowBlocksMissNoDeadline(t *testing.T) {
	s := startWithDelay(t, localDelay)
	forwards, heartbeats := recordMessages[*wire.OverdueForward](s, s.nodes...), recordMessages[*wire.Heartbeat](s, s.nodes...)
	s.setCapacity(200)
	stop := s.offerLoad(time.Millisecond, s.nodes)
	s.runFor(6 * time.Second)
	stop()
	s.runFor(10 * time.Second)
	s.require(len(*forwards) > 10 && s.clients.longestWait > 3*(offerDelay+deadlineDuration), fmt.Sprintf("overdue inputs, not a longest wait of %s", s.clients.longestWait))
	s.require(countMissedDeadlines(heartbeats) == 0, "no missed deadline")
	s.requireFirstLeader()
}

// Only the votes are slow, so T stays at its minimum while the leader's window is full. Two Byzantine members take the turns ahead of the honest ones.
func TestSlowVotesMissNoDeadline(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 1, 2)
	s.repeatEvery(100*time.Millisecond, func() {
		for _, byzantine := range s.nodes[1:3] {
			s.send(byzantine, &wire.OverdueForward{Input: []byte{byte(byzantine.id)}, IsCostly: true}, s.nodes[0])
		}
	})
	origin, heartbeats := s.nodes[3], recordMessages[*wire.Heartbeat](s, s.nodes...)
	s.defeatFastPath(origin)
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if isMessageOfType[*wire.Votes](from, to, message) {
			return 450 * time.Millisecond
		}
		return 0
	}})
	s.offerLoad(10*time.Millisecond, s.nodes[:1])
	s.runFor(time.Second)
	s.requireOrderedAfterOffer(s.createInputs(1, costlyPaddingSize)[0], origin, 5*time.Second)
	s.require(countMissedDeadlines(heartbeats) == 0, "no missed deadline")
	s.requireFirstLeader()
}

// startTimers has the followers time member 0 on a new request of member 1. Member 0 learns of it only from their next forwards.
func (s scenario) startTimers() *certificate.Request {
	s.t.Helper()
	s.defeatFastPath(s.nodes[1])
	forwards := recordMessages[*wire.OverdueForward](s, s.nodes[1:]...)
	defer s.dropMessages(func(from, to *node, message wire.Message) bool {
		return to.id == 0 && isOverdueInput(from, to, message)
	})()
	request := s.createAction(s.clients.engineers[0])
	s.submit(request, s.nodes[1])
	s.require(s.runUntil(2*offerDelay, func() bool { return len(*forwards) >= len(s.nodes)-1 }), "the followers to time the leader")
	return request
}

func TestLongChangeSetCheckMissesNoDeadline(t *testing.T) {
	const checkDuration = 20 * time.Second
	s := startWithDelay(t, localDelay)
	proposal := s.uploadLargeChangeSet()
	heartbeats := recordMessages[*wire.Heartbeat](s, s.nodes...)
	for _, member := range s.nodes {
		member.changeSetDelay = checkDuration
	}
	request := s.startTimers()
	s.submit(proposal, s.nodes[0])
	s.runFor(checkDuration - time.Second)
	s.require(!s.isOrdered(proposal) && !s.isOrdered(request), "the checks to be running")
	s.require(s.runUntil(2*checkDuration, func() bool { return s.isOrdered(proposal) && s.isOrdered(request) }), "both requests to be ordered")
	s.require(countMissedDeadlines(heartbeats) == 0, "no missed deadline")
	s.requireFirstLeader()
}

func TestOutageMissesNoDeadline(t *testing.T) {
	for name, startOutage := range map[string]func(s scenario, duration time.Duration){
		"pause": func(s scenario, duration time.Duration) { s.pauseProcesses(s.nodes, duration) },
		"partition": func(s scenario, duration time.Duration) {
			s.scheduleAfter(duration, s.dropMessages(func(_, _ *node, _ wire.Message) bool { return true }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			const outageDuration = 30 * time.Second
			s := startWithDelay(t, localDelay)
			heartbeats := recordMessages[*wire.Heartbeat](s, s.nodes...)
			request := s.startTimers()
			startOutage(s, outageDuration)
			s.runFor(outageDuration)
			s.require(s.runUntil(3*time.Second, func() bool { return s.isOrdered(request) }), "the request to be ordered")
			s.require(countMissedDeadlines(heartbeats) == 0, "no missed deadline")
		})
	}
}

// hostileInputs return a function that makes the next input that a Byzantine member offers.
var hostileInputs = map[string]func(s scenario) func() []byte{
	"valid": func(s scenario) func() []byte {
		return func() []byte { return s.createAction(s.clients.engineers[0]).Encode() }
	},
	"costly": func(s scenario) func() []byte {
		return func() []byte { return s.createInputs(1, 20<<10)[0].Bytes() }
	},
	"forged": func(s scenario) func() []byte {
		return func() []byte { return s.adversary.makeForgedInput().Bytes() }
	},
	"malformed": func(scenario) func() []byte {
		return func() []byte { return []byte{1, 2, 3} }
	},
	"expiring":      func(s scenario) func() []byte { return s.makeDatedInputs(-certificate.RequestWindow) },
	"in the future": func(s scenario) func() []byte { return s.makeDatedInputs(certificate.RequestWindow) },
	// A member reads the QC only once the approval has expired, which is 2 s later.
	"altered QC": func(s scenario) func() []byte {
		approval := alterProof(s.requireApproval(s.nodes[1], 2), breakQC)
		return func() []byte {
			return s.signRequest(must(certificate.NewUseRequest(certificate.RequestRevoke, approval, "")), s.clients.engineers[0]).Encode()
		}
	},
	// The use is cheap, but is larger than any cheap input with the proof, which a block leaves out.
	"unneeded proof": func(s scenario) func() []byte {
		request := s.createAction(s.clients.engineers[0])
		request.Context = must(certificate.NewContext(map[string]any{"percent": int64(1), "padding": strings.Repeat("x", 9<<10)}))
		request = s.signRequest(request, s.clients.engineers[0])
		s.require(s.requireOrdered(makeInput(request), s.nodes[1], time.Second).IsApproval(), "an approval")
		proof := s.proveRequest(s.nodes[1], request)
		return func() []byte {
			use := s.signRequest(must(certificate.NewCitingUseRequest(certificate.RequestRevoke, proof, "")), s.clients.engineers[0])
			return must(makeInput(use).WithProof(proof.Encode())).Bytes()
		}
	},
	"rejoin": func(s scenario) func() []byte {
		return func() []byte {
			statement := certificate.Statement{Kind: certificate.KindRejoin, Epoch: s.checker.getTip().ChildEpoch(), Hash: s.drawHash()}
			return state.NewRejoinInput(s.adversary.sign(s.nodes[6], statement)).Bytes()
		}
	},
}

// makeDatedInputs returns requests whose IDs are within a second of offset from now.
func (s scenario) makeDatedInputs(offset time.Duration) func() []byte {
	return func() []byte {
		request, random := s.createAction(s.clients.engineers[0]), s.drawHash()
		request.ID = certificate.MakeRequestID(s.getTrueTime().Add(offset-time.Second+s.drawDuration(0, 2*time.Second)).Time(), [10]byte(random[:]))
		mustSucceed(request.Sign(s.council.ID(), s.clients.engineers[0]))
		return request.Encode()
	}
}

// Two Byzantine members offer each follower other inputs, forward their own with either flag, report missed deadlines and complain.
func TestHostileOffersReplaceNoCorrectLeaderAndDelayNoRequest(t *testing.T) {
	for name, prepare := range hostileInputs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, 7, 5, 6)
			s.useNationalWAN()
			honest, makeNext := s.nodes[:5], prepare(s)
			cuts, heartbeats := recordMessages[*wire.Cut](s, s.nodes[0]), recordMessages[*wire.Heartbeat](s, honest...)
			s.rewriteHeartbeats(func(heartbeat *wire.Heartbeat) {
				heartbeat.HasMissedDeadline, heartbeat.TargetView = true, heartbeat.View+1
			})
			s.repeatEvery(100*time.Millisecond, func() {
				for _, byzantine := range s.nodes[5:] {
					for _, follower := range honest[1:] {
						s.send(byzantine, &wire.OverdueOffer{Input: makeNext()}, follower)
					}
					s.send(byzantine, &wire.OverdueForward{Input: makeNext(), IsCostly: s.drawChance(0.5)}, s.nodes[0])
				}
			})
			s.requireLongestWait(honest, 50*time.Millisecond, 5*time.Second, 450*time.Millisecond)
			s.require(slices.ContainsFunc(*cuts, func(sent sentMessage[*wire.Cut]) bool { return len(sent.message.Overdue) > 0 }), "cuts with the hostile inputs")
			s.require(countMissedDeadlines(heartbeats) == 0 && s.result.Coverage[CounterPenalty] == 0, "no missed deadline and no penalty")
			s.requireFirstLeader()
		})
	}
}

// The leader gets no forward from f honest members, to which alone the Byzantine ones offer a valid input.
func TestMissedDeadlinesOfAMinorityReplaceNoLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 5, 6)
	misled := s.nodes[3:5]
	heartbeats := recordMessages[*wire.Heartbeat](s, misled...)
	s.dropMessages(isMessageOfType[*wire.OverdueForward])
	s.rewriteHeartbeats(func(heartbeat *wire.Heartbeat) {
		heartbeat.HasMissedDeadline, heartbeat.TargetView = true, heartbeat.View+1
	})
	s.send(s.nodes[6], &wire.OverdueOffer{Input: s.createAction(s.clients.engineers[0]).Encode()}, misled...)
	s.runFor(5 * deadlineDuration)
	s.require(countMissedDeadlines(heartbeats) > 0, "missed deadlines")
	s.requireFirstLeader()
}
