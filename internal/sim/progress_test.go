package sim

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
)

var runProgressAttacks = flag.Bool("progress", false, "also run the attacks on the progress rules at 31 members, which take 11 CPU minutes")

// progressCase is a liveness run of 31 members in which Byzantine members drop chosen inputs.
type progressCase struct {
	*livenessRun
	t                             *testing.T
	refusalCount                  int
	firstRefusalAt, lastRefusalAt time.Duration
}

func startProgressCase(t *testing.T, strategy Strategy) *progressCase {
	if !*runProgressAttacks {
		t.Skip("needs -progress")
	}
	t.Parallel()
	strategy.Version, strategy.MemberCount, strategy.LinkMegabits, strategy.Seed = 1, 31, 1000, max(strategy.Seed, 1)
	c := &progressCase{livenessRun: startLivenessRun(t, &strategy), t: t}
	c.clients.observeRefusal = func(member *process, input *state.Input, err error) {
		if c.load.waiting[input.Key()] != nil && c.getPort(member).waiters.HasSubmission(input.Key()) && errors.Is(err, mempool.ErrOverloaded) {
			c.refusalCount++
			if c.refusalCount == 1 {
				c.firstRefusalAt = c.now
			}
			c.lastRefusalAt = c.now
		}
		c.getPort(member).resolveRefusal(input, err)
	}
	return c
}

func (c *progressCase) createInput(sender principal, shape requestShape, isUrgent bool) *state.Input {
	request := c.makeRequest(sender, c.getTrueTime(), shape)
	request.Urgent = isUrgent
	return makeInput(request)
}

// censorOneRequest drops one request of sender at every Byzantine member, and runs until its answer or timeout.
func (c *progressCase) censorOneRequest(sender principal, isUrgent bool, timeout time.Duration) {
	input := c.createInput(sender, requestShape{}, isUrgent)
	previous := c.attacker.isCensored
	c.attacker.isCensored = func(other *state.Input) bool { return other.Key() == input.Key() || previous != nil && previous(other) }
	sent := c.startCall(input, 0)
	firstChange := time.Duration(0)
	for sent.answeredAt == 0 && c.now-sent.sentAt < timeout {
		if c.runFor(20 * time.Millisecond); firstChange == 0 && len(c.tenures) > 1 {
			firstChange = c.now - sent.sentAt
		}
	}
	wait := c.measureWait(sent)
	c.t.Logf("wait=%s answered=%t leader_count=%d first_view_change=%s", roundDuration(wait), sent.answeredAt != 0, len(c.tenures), firstChange)
	if bound := computeBound(c.countByzantineLeaders(sent.sentAt)); wait > bound {
		c.t.Errorf("wait is %s, expected at most %s", roundDuration(wait), bound)
	}
}

func (c *progressCase) checkOutcome() {
	c.scoreWaitingCalls()
	c.checkScores()
}

func (c *progressCase) checkScores() {
	var waits []time.Duration
	for _, sent := range c.load.calls {
		waits = append(waits, c.measureWait(sent))
	}
	slices.Sort(waits)
	var changes []time.Duration
	for _, changed := range c.tenures[1:] {
		changes = append(changes, roundDuration(changed.startedAt-c.startedAt))
	}
	c.t.Logf("p50=%s p99=%s max=%s honest_refusals=%d/%d refusal_span=%s view_changes=%v", roundDuration(waits[len(waits)/2]),
		roundDuration(waits[len(waits)*99/100]), roundDuration(waits[len(waits)-1]), c.refusalCount, len(waits), roundDuration(c.lastRefusalAt-c.firstRefusalAt), changes)
	for class, score := range c.outcome.Scores {
		if score.Ratio > 1 {
			c.t.Errorf("%s: %s", class, score.Detail)
		}
	}
}
