package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// sentMessage is a message as it left its sender.
type sentMessage[T wire.Message] struct {
	at       time.Duration
	from, to *node
	message  T
}

// recordMessages returns a list to which each message of type T that one of senders sends is added.
func recordMessages[T wire.Message](s scenario, senders ...*node) *[]sentMessage[T] {
	record := new([]sentMessage[T])
	s.network.rules = slices.Insert(s.network.rules, 0, &rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if typed, isOfType := message.(T); isOfType && slices.Contains(senders, from) {
			*record = append(*record, sentMessage[T]{s.now, from, to, typed})
		}
		return 0
	}})
	return record
}

// deliver hands a message to a member at once, past every rule of the network.
func deliver(from, to *node, message wire.Message) {
	to.process.handleEvent(func() { to.process.replica.Receive(to.process.readClocks(), from.id, message) })
}

// createInputs returns requests of one principal, which each cost one unit for every KiB of paddingSize.
func (s scenario) createInputs(count, paddingSize int) (inputs []*state.Input) {
	for range count {
		request := s.createAction(s.clients.engineers[0])
		request.Context = must(certificate.NewContext(map[string]any{"padding": strings.Repeat("x", paddingSize)}))
		inputs = append(inputs, makeInput(s.signRequest(request, s.clients.engineers[0])))
	}
	return inputs
}

// startStarvedScenario returns a council whose last member gets only heartbeats and fetched blocks.
func startStarvedScenario(t *testing.T, memberCount int, byzantineIDs ...int) (s scenario, starved *node) {
	t.Parallel()
	s = startScenario(t, memberCount, byzantineIDs...)
	starved = s.nodes[memberCount-1]
	s.runFor(200 * time.Millisecond)
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return to == starved && !isMessageOfType[*wire.Heartbeat](from, to, message) && !isMessageOfType[*wire.Blocks](from, to, message)
	})
	return s, starved
}

// revealTip gives a member the commit QC of the longest log, and returns the block requests that follow.
func (s scenario) revealTip(starved *node) *[]sentMessage[*wire.BlockRequest] {
	s.runFor(200 * time.Millisecond)
	requests := recordMessages[*wire.BlockRequest](s, starved)
	deliver(s.nodes[1], starved, &wire.QC{QC: s.nodes[1].process.store.Tip().QC})
	return requests
}

// withholdBlocks drops the fetched blocks that senders send. Bulk catch-up still works.
func (s scenario) withholdBlocks(senders ...*node) {
	s.dropMessages(func(from, _ *node, message wire.Message) bool {
		reply, isReply := message.(*wire.Blocks)
		return isReply && len(reply.Blocks) > 0 && slices.Contains(senders, from)
	})
}

// commitLargeBlocks has the Byzantine leader 0 commit count times seven blocks of 60 KB, of which a reply holds 14.
func (s scenario) commitLargeBlocks(count int) {
	s.takeOverLeader(100 * time.Millisecond)
	for range 7 * count {
		forged := s.forgeInlineCut(s.nodes[0], s.nodes[1], 0, s.checker.getTip(), nil, s.createInputs(2, 30_000)...)
		s.send(s.nodes[0], forged.cut, s.nodes[1:]...)
		s.adversary.supportBlock(s.nodes[0], forged.vote, s.nodes[1:])
		s.require(s.runUntil(time.Second, func() bool { return getStatus(s.nodes[1]).Height == forged.cut.Height }), "the block to commit")
	}
}

func TestFetchAsksMoreAndMorePeersAndThenCatchesUpInBulk(t *testing.T) {
	s, starved := startStarvedScenario(t, 13)
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return from.id == 2 && !isMessageOfType[*wire.Heartbeat](from, to, message)
	})
	s.withholdBlocks(s.nodes...)
	s.requireCertificate(s.nodes[:1], time.Second)
	requests := s.revealTip(starved)
	revealedAt, signers := s.now, s.nodes[1].process.store.Tip().QC.Signers
	s.runFor(900 * time.Millisecond)

	s.require((*requests)[0].at >= revealedAt+peers.TickInterval, "a tick for a proposal that is merely late")
	var waveSizes []int
	askedAt := make(map[*node]time.Duration)
	for index, request := range *requests {
		if index == 0 || request.at > (*requests)[index-1].at {
			waveSizes = append(waveSizes, 0)
		}
		waveSizes[len(waveSizes)-1]++
		s.require(index >= len(signers) || slices.Contains(signers, request.to.id), "the signers to be asked first")
		s.require(askedAt[request.to] == 0 || request.at > askedAt[request.to]+250*time.Millisecond, "time for a reply on a slow link")
		askedAt[request.to] = request.at
	}
	s.require(slices.Equal(waveSizes[:3], []int{2, 4, 5}), fmt.Sprintf("2, 4 and f + 1 requests at a time, not %v", waveSizes))
	s.require(s.result.Coverage[CounterBulkSync] == 0, "no bulk catch-up yet")
	s.runFor(200 * time.Millisecond)
	s.require(s.result.Coverage[CounterBulkSync] == 1, "bulk catch-up after a second")
}

func TestFetchPassesOverPeersThatServeBadly(t *testing.T) {
	for name, spoil := range map[string]func(scenario){
		"no reply": func(s scenario) { s.withholdBlocks(s.nodes[1]) },
		"short replies": func(s scenario) {
			s.dropMessages(func(from, to *node, message wire.Message) bool {
				reply, isReply := message.(*wire.Blocks)
				isShortened := isReply && len(reply.Blocks) > 1 && from.id == 1
				if isShortened {
					s.scheduleAfter(0, func() { deliver(from, to, &wire.Blocks{Blocks: reply.Blocks[:1]}) })
				}
				return isShortened
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, starved := startStarvedScenario(t, 7, 0)
			s.commitLargeBlocks(16)
			s.addRule(rule{isClosed: func(a, b *node) bool { return min(a.id, b.id) == 0 && max(a.id, b.id) == starved.id }})
			spoil(s)
			replies := recordMessages[*wire.Blocks](s, s.nodes...)
			requests := s.revealTip(starved)
			height := getStatus(s.nodes[1]).Height
			s.require(s.runUntil(900*time.Millisecond, func() bool { return getStatus(starved).Height == height }), "every block to be fetched")
			count := len(filter(*requests, func(request sentMessage[*wire.BlockRequest]) bool { return request.to.id == 1 }))
			s.require(count <= 2, fmt.Sprintf("at most 2 requests to member 1, not %d", count))
			last := (*requests)[len(*requests)-2:]
			s.require(last[0].at < last[1].at, "one request at a time from a member that is being served")
			for _, reply := range *replies {
				s.require(len(reply.message.Blocks) <= 14, "a reply to end at 768 KiB")
			}
		})
	}
}

func TestMemberFarBehindCatchesUpInBulkAtOnce(t *testing.T) {
	s, starved := startStarvedScenario(t, 4)
	stop := s.offerLoad(10*time.Millisecond, s.nodes[:3])
	s.runUntil(time.Minute, func() bool { return s.checker.getTip().Height > getStatus(starved).Height+consensus.HistoryWindow })
	stop()
	s.revealTip(starved)
	s.runFor(peers.TickInterval)
	s.require(s.result.Coverage[CounterBulkSync] == 1, "bulk catch-up without an attempt to fetch")

	// A catch-up that gains nothing is not repeated at once.
	starved.process.replica.FinishBulkSync(starved.process.readClocks())
	must(starved.process.replica.Advance(starved.process.readClocks()))
	s.require(s.result.Coverage[CounterBulkSync] == 1, "no second bulk catch-up")
}

// Its recovery replies are old, so only the heartbeats show the longer log.
func TestMemberFarBehindItsPeersDoesNotVote(t *testing.T) {
	s, starved := startStarvedScenario(t, 4)
	must(starved.process.store.Sync())
	cutPower([]*node{starved})
	replies := recordMessages[*wire.RecoveryReply](s, s.nodes[:3]...)
	starved.start()
	s.runFor(300 * time.Millisecond)
	early := slices.Clone(*replies)
	s.offerLoad(10*time.Millisecond, s.nodes[:3])
	s.runUntil(time.Minute, func() bool { return s.checker.getTip().Height > getStatus(starved).Height+2*consensus.VoteWindow })
	for _, reply := range early {
		deliver(reply.from, starved, &wire.RecoveryReply{Nonce: reply.message.Nonce})
	}
	s.runFor(100 * time.Millisecond)
	s.require(len(early) >= 3 && getStatus(starved).State == wire.StateSyncing, "the member to be catching up")
}

func TestIgnoredPeerGetsNoBlocks(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 3)
	s.runFor(200 * time.Millisecond)
	replies, tip := recordMessages[*wire.Blocks](s, s.nodes[0]), s.checker.getTip()
	deliver(s.nodes[3], s.nodes[0], &wire.BlockRequest{Hash: tip.hash})
	deliver(s.nodes[3], s.nodes[0], new(wire.ViewChange))
	deliver(s.nodes[3], s.nodes[0], &wire.BlockRequest{Hash: tip.hash})
	s.runFor(100 * time.Millisecond)
	s.require(len(*replies) == 1, fmt.Sprintf("one reply, before the malformed message, not %d", len(*replies)))
}

// Their replies would wait behind their floods.
func TestFetchAsksFloodingPeersLast(t *testing.T) {
	s, starved := startStarvedScenario(t, 7)
	s.requireCertificate(s.nodes[:1], time.Second)
	for _, flooder := range s.nodes[:2] {
		starved.process.replica.ReportFlood(starved.process.readClocks(), flooder.id)
	}
	requests := s.revealTip(starved)
	s.runFor(25 * time.Millisecond)
	s.require(len(*requests) == 2 && min((*requests)[0].to.id, (*requests)[1].to.id) >= 2, "requests to two other peers")
}

func TestMemberAsksForTheCommitQCThatHeartbeatsClaim(t *testing.T) {
	s, starved := startStarvedScenario(t, 4)
	requests := recordMessages[*wire.QCRequest](s, starved)
	s.requireCertificate(s.nodes[:1], time.Second)
	s.runFor(2 * peers.HeartbeatInterval)
	s.require(len(*requests) > 0, "a request for the QC")
}
