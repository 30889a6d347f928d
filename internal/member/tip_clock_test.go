package member

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

// A member gets one block a second for an hour. The functions give times since its start.
func TestBlocksThatAreHeldBackAreNotRecent(t *testing.T) {
	start := clock.Reading{Monotonic: time.Second, Wall: certificate.TimestampOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))}
	getElapsed := func(elapsed time.Duration) time.Duration { return elapsed }
	getDelayed := func(elapsed time.Duration) time.Duration { return elapsed - elapsed/100 }
	getLateStart := func(elapsed time.Duration) time.Duration { return elapsed + time.Hour }
	for name, test := range map[string]struct {
		getWall, getBlockTime func(elapsed time.Duration) time.Duration
		isRecent              bool
	}{
		"current":                         {getElapsed, getElapsed, true},
		"started with a slow clock":       {getLateStart, getLateStart, true},
		"suspended":                       {getLateStart, getElapsed, false},
		"the wall clock steps with them":  {getDelayed, getDelayed, false},
		"the wall clock reaches the lead": {getElapsed, func(elapsed time.Duration) time.Duration { return min(elapsed+45*time.Second, time.Hour) }, false},
		"a slow leader after a fast one": {getElapsed, func(elapsed time.Duration) time.Duration {
			return max(min(elapsed+clock.MaxSkew, time.Hour-10*time.Second), elapsed-clock.MaxSkew)
		}, true},
	} {
		tips, isRecent := newTipClock(start), false
		for elapsed := time.Second; elapsed <= time.Hour; elapsed += time.Second {
			now, blockTime := clock.Reading{Monotonic: start.Monotonic + elapsed, Wall: start.Wall.Add(test.getWall(elapsed))}, start.Wall.Add(test.getBlockTime(elapsed))
			tips.advance(now, blockTime)
			isRecent = tips.isRecent(now, blockTime, confirmationLifetime)
		}
		if isRecent != test.isRecent {
			t.Errorf("%s: the last block is recent: %t, expected %t", name, isRecent, test.isRecent)
		}
	}
}

// The member's clock and its tip are both 40 s behind the council. Each character of peers is a tip
// from the peer port: c of a current peer, and u of another. Answers over the API have none.
func TestMemberThatStartsWithASlowClockIsNotCurrent(t *testing.T) {
	const delay = 40 * time.Second
	membership, now := chaintest.New(t, 7).Council.Membership(), clock.Reading{Monotonic: time.Second, Wall: chaintest.GenesisTime}
	for _, test := range []struct {
		peers     string
		peerLead  time.Duration
		isCurrent bool
	}{{"", 0, false}, {"ccu", 0, false}, {"ccc", 0, true}, {"uuuu", 0, true}, {"ccc", delay, false}, {"uuuu", delay, false}} {
		c, tips := newConfirmation(now), tipReports{isCurrent: map[certificate.MemberID]bool{}}
		for id, kind := range test.peers {
			tips.addPeer(certificate.MemberID(id), kind == 'c')
			c.tipClock.advance(now, now.Wall.Add(test.peerLead))
		}
		c.confirmedAt.Store(new(time.Now().Add(time.Hour))) // so that it cannot expire in the test
		c.hasLatestTip.Store(tips.hasLatestTip(membership, true))
		if actual := c.isCurrent(now, now.Wall); actual != test.isCurrent {
			t.Errorf("peers %q that are %s ahead: isCurrent is %t, expected %t", test.peers, test.peerLead, actual, test.isCurrent)
		}
	}
}
