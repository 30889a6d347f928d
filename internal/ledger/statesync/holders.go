package statesync

import (
	"context"
	"iter"
	"math/rand/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/assignment"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// maxRelayCount streams to one holder serve clients at a time, which leaves the others that it accepts to repairs.
const maxRelayCount = 4

// UseHolders lets the ledger's readers get evicted frames from the segments' holders. Call it at most once.
func (c *Client) UseHolders() {
	var slots [certificate.MaxMemberCount]chan struct{}
	for id := range slots {
		slots[id] = make(chan struct{}, maxRelayCount)
	}
	c.ledger.Store.SetHolders(func(firstHeight uint64) (sources []logstore.Source) {
		for _, id := range assignment.ListHolders(c.ledger.Council().Membership(), firstHeight) {
			if id != c.config.Self {
				sources = append(sources, holderSource{id, &c.config, slots[id]})
			}
		}
		// The order is random, so that a faulty holder delays only some attempts.
		rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
		return sources
	}, c.ledger.VerifyLinkedQC)
}

// holderSource is a logstore.Source that opens a stream for each call, and so is safe for concurrent use.
type holderSource struct {
	id     certificate.MemberID
	config *Config
	slots  chan struct{}
}

func (s holderSource) FindSegment(ctx context.Context, height uint64) (uint64, error) {
	source := &peer{id: s.id, config: s.config}
	defer source.closeStream()
	return source.FindSegment(ctx, height)
}

func (s holderSource) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		select {
		case s.slots <- struct{}{}:
			defer func() { <-s.slots }()
		case <-ctx.Done():
			yield(nil, context.Cause(ctx))
			return
		}
		source := &peer{id: s.id, config: s.config, backoffExponent: 1}
		defer source.closeStream()
		source.ReadFrames(ctx, firstHeight, lastHeight)(yield)
	}
}
