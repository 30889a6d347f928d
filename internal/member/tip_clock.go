package member

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
)

// tipClock tells a new block from an old one that a peer has held back. A wall clock alone
// cannot: it may be stepped back, and it reaches the old blocks of a log that is ahead.
type tipClock struct {
	// start is never moved. latest has the highest council time so far, less clock.MaxSkew.
	start, latest clock.Reading
}

func newTipClock(start clock.Reading) *tipClock { return &tipClock{start, start} }

// advance records councilTime, which is the member's own or the time of a committed block.
func (c *tipClock) advance(now clock.Reading, councilTime certificate.Timestamp) {
	if earliest := councilTime.Add(-clock.MaxSkew); earliest > c.getLowerBound(now) {
		c.latest = clock.Reading{Monotonic: now.Monotonic, Wall: earliest}
	}
}

// getLowerBound returns a time that a council which commits blocks has reached at now, by the monotonic clock alone.
func (c *tipClock) getLowerBound(now clock.Reading) certificate.Timestamp {
	elapsed := now.Monotonic - c.latest.Monotonic
	return max(c.start.Wall.Add(now.Monotonic-c.start.Monotonic), c.latest.Wall.Add(clock.SlewDuration(elapsed)))
}

// isRecent needs the wall clock too, since the monotonic one stops while a machine is suspended.
func (c *tipClock) isRecent(now clock.Reading, blockTime certificate.Timestamp, maxAge time.Duration) bool {
	return c.getLowerBound(now).Sub(blockTime) < maxAge && now.Wall.Sub(blockTime).Abs() < maxAge
}
