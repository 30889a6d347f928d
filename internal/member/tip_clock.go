package member

import (
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
)

// tipClock tells a new block from an old one that a peer has held back. A wall clock alone
// cannot: it may be stepped back, and it reaches the old blocks of a log that is ahead.
type tipClock struct {
	mutex sync.Mutex
	// start is never moved. latest has the highest council time so far, less clock.MaxSkew.
	start, latest clock.Reading
}

func newTipClock(start clock.Reading) *tipClock { return &tipClock{start: start, latest: start} }

// advance records councilTime, which is the member's own or the time of a block that it or a peer has committed.
func (c *tipClock) advance(now clock.Reading, councilTime certificate.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if earliest := councilTime.Add(-clock.MaxSkew); earliest > c.getLowerBound(now) {
		c.latest = clock.Reading{Monotonic: now.Monotonic, Wall: earliest}
	}
}

// getLowerBound returns a time that a council which commits blocks has reached at now, by the monotonic clock alone. It needs the mutex.
func (c *tipClock) getLowerBound(now clock.Reading) certificate.Timestamp {
	elapsed := now.Monotonic - c.latest.Monotonic
	return max(c.start.Wall.Add(now.Monotonic-c.start.Monotonic), c.latest.Wall.Add(clock.SlewDuration(elapsed)))
}

// isRecent needs the wall clock too, since the monotonic one stops while a machine is suspended.
func (c *tipClock) isRecent(now clock.Reading, blockTime certificate.Timestamp, maxAge time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getLowerBound(now).Sub(blockTime) < maxAge && now.Wall.Sub(blockTime).Abs() < maxAge
}

// tipReports holds the peers that have shown their tips to one poll, and whether each is current.
type tipReports struct {
	mutex     sync.Mutex
	isCurrent map[certificate.MemberID]bool
}

func (r *tipReports) addPeer(id certificate.MemberID, isCurrent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isCurrent[id] = isCurrent
}

// hasLatestTip reports whether an honest one of them has the council's latest block or has voted for it: they
// are f + 1 current members, or a quorum. Only then is a tipClock known not to have started in the past.
func (r *tipReports) hasLatestTip(membership *certificate.Membership, isMember bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	currentCount := 0
	for _, isCurrent := range r.isCurrent {
		if isCurrent {
			currentCount++
		}
	}
	return currentCount > membership.FaultLimit() || len(r.isCurrent) >= membership.QuorumSize() || isMember && len(r.isCurrent)+1 >= membership.QuorumSize()
}
