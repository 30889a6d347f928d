package deadline

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// lateCount is the length of a timer, in multiples of T.
	lateCount = 4
	// soleLateCount is the time, in multiples of T, from which a member complains without the reports of a quorum.
	soleLateCount = 10 * lateCount
	// pipelineBlockCount covers the cuts that a correct leader has made before a forward arrives, and a member that learns of commits later.
	pipelineBlockCount = 12
	// A timer waits for blockTimeout on a block whose cut has arrived, and for twice the member's own work on it, up to maxBuildExtension.
	blockTimeout      = 10 * time.Second
	maxBuildExtension = time.Minute
	// maxBackoffShift bounds the doublings for views without a commit.
	maxBackoffShift = 4
)

// Observation is what the rest of a member knows at a tick.
type Observation struct {
	// Late is T without its backoff, and UsualLate is that on machines that are not short of CPU.
	Late, UsualLate time.Duration
	// IsBlockPending reports that the next commit waits for the members or for the network, and not for a cut.
	IsBlockPending bool
	// BuildTime is for how long this member has worked on blocks since its last commit.
	BuildTime time.Duration
}

// timer measures how long the leader has owed one input.
type timer struct {
	// startHeight is the highest certified height at the start, and committedCount the number of blocks committed above it.
	startHeight    uint64
	committedCount int
	// blockWait is the time since the last commit, or since the start.
	blockWait time.Duration
	// owed is the time that counts against the leader, in multiples of T, which changes with the load.
	owed float64
}

// getBlockLimit returns the number of blocks within which a correct leader orders an input, while it serves memberCount members in turn.
func getBlockLimit(memberCount int, isCostly bool) int {
	if isCostly {
		return pipelineBlockCount + memberCount*state.CostlyOverdueInterval
	}
	return pipelineBlockCount + memberCount + memberCount/(state.CostlyOverdueInterval-1) + 1
}

func (t *timer) observeCommit(height uint64) {
	t.committedCount, t.blockWait = int(max(height, t.startHeight)-t.startHeight), 0
}

// advance adds the time elapsed since the last tick. Load makes blocks slow, so the time that each of the first blockLimit may take does not count.
func (t *timer) advance(elapsed time.Duration, observed Observation, blockLimit, backoffShift int) {
	late := observed.Late << backoffShift
	timeout := late / 2 // a correct leader's cuts are at most T / 5 apart
	if observed.IsBlockPending {
		timeout = blockTimeout<<backoffShift + min(2*observed.BuildTime, maxBuildExtension)
	}
	// A longer gap may be a pause of this process, or of every member.
	elapsed = min(elapsed, observed.Late)
	if t.committedCount >= blockLimit || t.blockWait >= timeout {
		t.owed += float64(elapsed) / float64(late)
	}
	t.blockWait += elapsed
}

func (t *timer) isExpired() bool { return t.owed >= lateCount }
