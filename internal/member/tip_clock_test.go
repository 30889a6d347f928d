package member

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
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
