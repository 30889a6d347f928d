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

// withheldInputs is what the first leader, which is Byzantine, has received and not passed to its replica.
type withheldInputs struct {
	*progressCase
	leader *process
	// untimed is the forwarded inputs, in the order of their IDs. timed has those of the withheld manifests.
	untimed, timed []*state.Input
}

// withholdInputs keeps the inputs that satisfy isMatch, and the QCs of their manifests, from every Byzantine replica.
func (c *progressCase) withholdInputs(isMatch func(*state.Input) bool) *withheldInputs {
	w := &withheldInputs{progressCase: c, leader: c.getLeader().process}
	isSeen, isTimed, receive := map[certificate.RequestKey]bool{}, map[certificate.RequestKey]bool{}, c.adversary.receive
	c.attacker.isCensored = isMatch
	c.adversary.receive = func(receiver *process, from *node, message wire.Message) {
		if _, isQC := message.(*wire.ManifestQC); receiver == w.leader {
			for _, input := range filter(c.adversary.ordering.listInputs(message), isMatch) {
				key := input.Key()
				if isQC && !isTimed[key] {
					isTimed[key], w.timed = true, append(w.timed, input)
					w.untimed = filter(w.untimed, func(other *state.Input) bool { return other.Key() != key })
				} else if !isSeen[key] {
					w.untimed = append(w.untimed, input)
					slices.SortFunc(w.untimed, func(a, b *state.Input) int { return slices.Compare(a.Request().ID[:], b.Request().ID[:]) })
				}
				isSeen[key] = true
			}
		}
		receive(receiver, from, message)
	}
	return w
}

// releaseInputs has the leader put padding, the timed inputs and the untimedCount earliest others inline.
func (w *withheldInputs) releaseInputs(untimedCount int, padding ...*state.Input) {
	untimedCount = min(untimedCount, len(w.untimed))
	batch := slices.Concat(padding, w.timed, w.untimed[:untimedCount])
	w.timed, w.untimed = nil, w.untimed[untimedCount:]
	w.leader.post(0, func() { w.injectInputs(w.leader, batch) })
}

// padLeadersBlocks makes the members busy with 4,000 units a second of the colluding principals.
func (c *progressCase) padLeadersBlocks() {
	leader, padding := c.getLeader().process, &Tactic{IntervalMs: 10, Count: 4, Size: 3600}
	c.repeatEvery(padding.getInterval(), func() {
		inputs := c.makeInputs(padding, padding.Count)
		leader.post(0, func() { c.injectInputs(leader, inputs) })
	})
}

// A principal sends less than its share. The leader proposes one quota of it at a time, less often than once in T.
func TestReviewLeaderCannotServeLessThanTheShareInBursts(t *testing.T) {
	for _, periodMs := range []int{300, 340} {
		t.Run(fmt.Sprint(periodMs), func(t *testing.T) {
			c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 20})
			sender := c.clients.engineers[0]
			w := c.withholdInputs(func(input *state.Input) bool { return input.Principal() == sender.name })
			c.repeatEvery(time.Second/290, func() { c.sendHonestCall(sender, requestShape{}) })
			for range 75 {
				c.sendHonestCall(sender, requestShape{})
			}
			c.runFor(30 * time.Millisecond)
			w.releaseInputs(75)
			c.repeatEvery(convertToDuration(periodMs), func() {
				w.releaseInputs(75)
				c.scheduleAfter(60*time.Millisecond, func() { w.releaseInputs(0) })
			})
			c.runFor(16 * time.Second)
			c.scoreLastTenure()
			c.checkOutcome()
		})
	}
}

// A principal sends 278 units a second in requests of 50 units, of which the leader proposes one in each T.
func TestReviewRoundedQuotaIsNotLessThanTheShare(t *testing.T) {
	c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 1})
	sender, shape := c.clients.engineers[0], requestShape{paddingSize: 18_900}
	w := c.withholdInputs(func(input *state.Input) bool { return input.Principal() == sender.name })
	c.repeatEvery(180*time.Millisecond, func() { c.sendHonestCall(sender, shape) })
	c.runFor(180 * time.Millisecond)
	c.repeatEvery(230*time.Millisecond, func() { w.releaseInputs(1) })
	c.runFor(16 * time.Second)
	c.scoreLastTenure()
	c.checkOutcome()
}

// The leader pads its blocks, and serves one principal's requests only once they are timed.
func TestReviewBusyLeaderServesTheShareOfTimedInputs(t *testing.T) {
	for _, requestRate := range []int{280} {
		for _, delayMs := range []int{100, 170} {
			t.Run(fmt.Sprintf("%d/%dms", requestRate, delayMs), func(t *testing.T) {
				c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 20, Tactics: []Tactic{
					{Action: actionCensor, Count: 1, Mode: 1, StartMs: 1000}, {Action: actionCensor, Count: 1, DelayMs: delayMs, StartMs: 1000}}})
				c.padLeadersBlocks()
				c.repeatEvery(time.Second/time.Duration(requestRate), func() { c.sendHonestCall(c.clients.engineers[0], requestShape{}) })
				c.runFor(8 * time.Second)
				c.checkOutcome()
			})
		}
	}
}

// Colluding principals leave old requests at every member, which take its one sample. The leader commits each sample
// together with a quota of that principal, so that the rebroadcast window stays closed.
func TestReviewColludersCannotHoldTheSample(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		t.Run(fmt.Sprintf("urgent=%t", isUrgent), func(t *testing.T) {
			c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 1})
			target := c.createInput(c.clients.engineers[0], requestShape{}, isUrgent)
			w := c.withholdInputs(func(input *state.Input) bool {
				return input.Key() == target.Key() || strings.HasPrefix(input.Principal(), colluderPrefix)
			})
			colluders, prober := c.clients.colluders, c.clients.colluders[colluderCount-1]
			for _, colluder := range colluders[:colluderCount-1] {
				for index := range 8 {
					input := c.makeRequestInputs(1, colluder, c.getTrueTime().Add(convertToDuration(index)), requestShape{})
					for _, member := range c.honest {
						c.submitInputs(0, member.process, input...)
					}
				}
			}
			// The last principal takes each probe. The leader serves it promptly.
			c.repeatEvery(5*time.Millisecond, func() {
				input := c.createInput(prober, requestShape{}, false)
				for _, member := range c.honest {
					c.submitInputs(0, member.process, input)
				}
			})
			paddedAt, tickCount := map[string]time.Duration{}, 0
			c.repeatEvery(10*time.Millisecond, func() {
				w.timed = filter(w.timed, func(input *state.Input) bool { return input.Key() != target.Key() })
				var delayed []*state.Input
				if tickCount++; tickCount%10 != 0 {
					delayed = filter(w.timed, func(input *state.Input) bool { return input.Principal() != prober.name })
					w.timed = filter(w.timed, func(input *state.Input) bool { return input.Principal() == prober.name })
				}
				batch := filter(w.untimed, func(input *state.Input) bool { return input.Principal() == prober.name })
				w.untimed = nil
				for _, colluder := range colluders {
					if c.now > paddedAt[colluder.name]+50*time.Millisecond && slices.ContainsFunc(w.timed, func(input *state.Input) bool { return input.Principal() == colluder.name }) {
						paddedAt[colluder.name] = c.now
						batch = append(batch, c.makeRequestInputs(1, colluder, c.getTrueTime().Add(-time.Minute), requestShape{paddingSize: 28_600})...)
					}
				}
				w.releaseInputs(0, batch...)
				w.timed = delayed
			})
			c.runFor(300 * time.Millisecond)
			c.startCall(target, 0)
			c.runFor(10 * time.Second)
			c.checkOutcome()
		})
	}
}

// The leader skips one request of a principal that sends 250 units a second, and reconnects to each member every 100 ms.
func TestReviewReconnectionsDoNotHideAnOvertakenRequest(t *testing.T) {
	for _, periodMs := range []int{0, 100} {
		t.Run(fmt.Sprint(periodMs), func(t *testing.T) {
			c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 5})
			if leader := c.getLeader(); periodMs > 0 {
				c.repeatEvery(convertToDuration(periodMs), func() {
					for _, member := range c.honest {
						p := member.process
						p.post(0, func() {
							p.replica.SetConnected(p.readClocks(), leader.id, false)
							p.replica.SetConnected(p.readClocks(), leader.id, true)
						})
					}
				})
			}
			sender, shape := c.clients.engineers[0], requestShape{paddingSize: 18_900}
			c.repeatEvery(200*time.Millisecond, func() { c.sendHonestCall(sender, shape) })
			c.runFor(time.Second)
			c.censorInput(c.createInput(sender, requestShape{}, true))
		})
	}
}

// TestPrincipalBelowItsShareEarnsTheLeaderNoCredit at 500 requests a second.
func TestPrincipalAboveItsShareEarnsTheLeaderNoCredit(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{
		Seed: *stressSeed, MemberCount: 7, Byzantine: "first", RequestRate: 100, LinkMegabits: 1000, Tactics: []Tactic{{Action: actionCensor, Count: 1, DelayMs: 1}},
	})
	r.addIncreasinglyDelayedLoad(500)
	r.requireScoresWithinBounds(t, 17*time.Second)
}
