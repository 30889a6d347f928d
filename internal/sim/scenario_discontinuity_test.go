package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The members crash under load while the log is ahead, so their last blocks are committed only after the restart.
func TestDiscontinuityCoversEveryBlockFromBeforeTheOutage(t *testing.T) {
	for _, delay := range []time.Duration{300, 307, 314, 321} {
		t.Run(fmt.Sprint(delay*time.Millisecond), func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, 4)
			s.restartWithWallOffset(s.nodes, 10*time.Minute)
			s.runFor(8 * time.Second)
			stop := s.offerLoad(5*time.Millisecond, s.nodes)
			s.runFor(delay * time.Millisecond)
			stop()
			cutPower(s.nodes)
			committedSize := s.checker.getTip().LogSize
			s.runFor(20 * time.Second)
			s.restartWithWallOffset(s.nodes, 0)
			s.runFor(6 * time.Second)
			var sizes []uint64
			for _, member := range s.nodes {
				status := getStatus(member)
				size, isDue := status.FindDueDiscontinuity(member.process.readClocks())
				s.require(isDue, "a report of the discontinuity")
				sizes = append(sizes, size)
			}
			s.require(slices.Min(sizes) >= committedSize, fmt.Sprintf("reports of at least %d entries, not %v", committedSize, sizes))
		})
	}
}
