package mempool

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
)

// No block commits before a quorum has checked the large change sets of its ancestors. The deadline extension
// covers Limits.Late of such a check. Beyond that the timers pause until this member's own check has ended, and for
// as long again, since other voters may be slower. A timer pauses only for the checks that had begun when it
// started, and for one more, so a leader cannot censor an input behind repeated checks.

// blockCheck is this member's check of the large change set in one block.
type blockCheck struct {
	// index counts the earlier checks.
	index int
	// block is nil once the check has ended. The margin for other voters then lasts until expiresAt.
	block                *certificate.Block
	startedAt, expiresAt time.Duration
}

// blockChecks has the checks that are running, or within their margin.
type blockChecks struct {
	active    []blockCheck
	nextIndex int
}

// StartBlockCheck reports that this member begins to verify block, which holds a large change set.
func (p *Pool) StartBlockCheck(block *certificate.Block) {
	p.checks.active = append(p.checks.active, blockCheck{index: p.checks.nextIndex, block: block, startedAt: p.getNow()})
	p.checks.nextIndex++
}

// FinishBlockCheck reports that block is verified. It ignores a block without a call of StartBlockCheck.
func (p *Pool) FinishBlockCheck(block *certificate.Block) {
	if index := slices.IndexFunc(p.checks.active, func(check blockCheck) bool { return check.block == block }); index >= 0 {
		check := &p.checks.active[index]
		// No member votes for a block that is older than clock.MaxSkew.
		check.block, check.expiresAt = nil, check.startedAt+min(2*(p.getNow()-check.startedAt), clock.MaxSkew)
	}
}

func (c *blockChecks) dropExpired(now time.Duration) {
	c.active = slices.DeleteFunc(c.active, func(check blockCheck) bool { return check.block == nil && check.expiresAt <= now })
}

// getLongestDuration returns for how long the oldest active check has run, with its margin so far.
func (c *blockChecks) getLongestDuration(now time.Duration) time.Duration {
	if len(c.active) == 0 {
		return 0
	}
	return now - c.active[0].startedAt
}

// isTimerPaused reports that the timer of tracked does not run, because a slow check delays every commit.
func (p *Pool) isTimerPaused(now time.Duration, tracked *item) bool {
	return p.checks.getLongestDuration(now) > p.limits.Late && p.checks.active[0].index <= tracked.lastCheckIndex
}
