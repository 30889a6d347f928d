package lab

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab/load"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

// One principal sends burstSize requests at once, every burstInterval, each with a random padding.
const (
	burstPrincipal  = "eng-3000"
	burstSize       = 50
	firstBurst      = time.Second
	burstInterval   = 2 * time.Second
	minBurstPadding = 8000
	maxBurstPadding = 28000
)

// omitBurstSite drops the arrivals that the clients of BurstSite would send.
func (c *clientSide) omitBurstSite(arrivals iter.Seq[workload.Arrival]) iter.Seq[workload.Arrival] {
	return func(yield func(workload.Arrival) bool) {
		for arrival := range arrivals {
			sender := c.clients[workload.ChooseSite(arrival.Request.ID, len(c.clients))]
			if sender.Site != c.BurstSite && !yield(arrival) {
				return
			}
		}
	}
}

// offerBursts sends the bursts through the clients of BurstSite, if this process has any.
func (c *clientSide) offerBursts(ctx context.Context) error {
	clients := slices.DeleteFunc(slices.Clone(c.clients), func(sender load.SiteClient) bool { return sender.Site != c.BurstSite })
	if len(clients) == 0 || c.getDuration() <= firstBurst {
		return nil
	}
	random := rand.New(rand.NewPCG(c.Seed, 0))
	var lines strings.Builder
	for offset := firstBurst; offset < c.getDuration(); offset += burstInterval {
		for range burstSize {
			padding := strings.Repeat("x", minBurstPadding+random.IntN(maxBurstPadding-minBurstPadding+1))
			fmt.Fprintf(&lines, `{"at_ms": %d, "principal": %q, "action": "gate.open", "resource": "gate/1", "context": {"padding": %q}}`+"\n",
				offset.Milliseconds(), burstPrincipal, padding)
		}
	}
	trace, err := workload.ReadTrace(strings.NewReader(lines.String()))
	if err != nil {
		return err
	}
	return c.recorder.Offer(ctx, c.origin, load.Stream{Arrivals: trace.Generate(c.origin), Clients: clients, Timeout: c.Timeout})
}
