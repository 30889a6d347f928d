package member

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A member that was stopped, paused or cut off may have missed a membership change, and the keys
// that it knows may have leaked since. So it accepts their signatures only while it has a confirmation:
// f + 1 other members that are current, or a quorum, knew of no change, and since then it has not stopped committing new blocks.

const (
	confirmationLifetime = 5 * time.Second
	// confirmationRenewalAge is the age at which the other members are asked. An idle council commits once a second.
	confirmationRenewalAge = 2 * time.Second
	// confirmationCheckInterval separates the checks of the log's growth.
	confirmationCheckInterval = 250 * time.Millisecond
	// confirmationWaitInterval separates the checks of a catch-up that waits for a confirmation.
	confirmationWaitInterval = 10 * time.Millisecond
)

type confirmation struct {
	// confirmedAt is nil until the first confirmation.
	confirmedAt atomic.Pointer[time.Time]
	// unsupported is the membership of the last poll, if that ended with too few reports of a valid successor.
	unsupported atomic.Pointer[certificate.Membership]
	// hasPollFailed means that the last poll ended without a result.
	hasPollFailed atomic.Bool
	// pollCount counts the polls that have confirmed the membership.
	pollCount atomic.Uint64
	// requested starts a poll before it is due, and polled signals the end of one.
	requested, polled wait.Signal
	peerConnected     [certificate.MaxMemberCount]wait.Signal
	// hasLatestTip means that the last confirming poll gave tipClock the time of the council's latest block.
	hasLatestTip atomic.Bool
	tipClock     *tipClock
	successors   statesync.SuccessorClient
	// checkedHeight belongs to extendConfirmation.
	checkedHeight uint64
	// deferredReplies belongs to the consensus goroutine.
	deferredReplies map[certificate.MemberID]keyedReply
}

func newConfirmation(start clock.Reading) *confirmation {
	c := &confirmation{tipClock: newTipClock(start), requested: wait.NewSignal(), polled: wait.NewSignal(), deferredReplies: map[certificate.MemberID]keyedReply{}}
	for id := range c.peerConnected {
		c.peerConnected[id] = wait.NewSignal()
	}
	return c
}

// isYoungerThan checks the wall clock too, since the monotonic one stops while a machine is suspended.
func (c *confirmation) isYoungerThan(maxAge time.Duration) bool {
	confirmedAt, now := c.confirmedAt.Load(), time.Now()
	return confirmedAt != nil && max(now.Sub(*confirmedAt), now.Round(0).Sub(*confirmedAt)) < maxAge
}

// confirm records a poll that began at startedAt. Its answers may be that old, so a slow poll is repeated at once.
func (c *confirmation) confirm(startedAt time.Time) {
	if previous := c.confirmedAt.Load(); previous == nil || startedAt.After(*previous) {
		c.confirmedAt.CompareAndSwap(previous, &startedAt)
	}
}

// startConfirmation starts the tasks that accompany discoverWhileStalled.
func (m *member) startConfirmation() {
	m.group.Go(m.reportPolls)
	m.runPeriodically(confirmationCheckInterval, func() error { m.extendConfirmation(); return nil })
}

// extendConfirmation renews a valid confirmation if the log has a new block. An old
// block does not count, or a peer could hide a long absence by sending the log slowly.
func (m *member) extendConfirmation() {
	c, tip, reading := m.confirmation, m.ledger.Store.Tip().Header, m.readClock()
	c.tipClock.advance(reading, max(tip.Time, m.status.Load().GetTimes(reading).Council))
	if previous, now := c.confirmedAt.Load(), time.Now(); tip.Height != c.checkedHeight && c.isCurrent(reading, tip.Time) {
		c.confirmedAt.CompareAndSwap(previous, &now)
	}
	c.checkedHeight = tip.Height
}

// isCurrent reports whether the member has a valid confirmation and a recent tip. Its own clocks
// cannot date the tip before a poll has shown a later time, since they may have started slow.
func (c *confirmation) isCurrent(now clock.Reading, tipTime certificate.Timestamp) bool {
	return c.hasLatestTip.Load() && c.tipClock.isRecent(now, tipTime, confirmationLifetime) && c.isYoungerThan(confirmationLifetime)
}

// discoverWhileStalled polls the other members whenever the confirmation is due, and follows the changes that they report.
func (m *member) discoverWhileStalled() error {
	for c := m.confirmation; ; {
		council, startedAt := m.ledger.Council(), time.Now()
		next, err := m.pollMembers(council)
		switch {
		case m.ctx.Err() != nil:
			return nil
		case council != m.ledger.Council(): // this member has committed a change meanwhile
		case err != nil:
			m.logger.Warn("cannot confirm the membership, and accepts no block until then", "error", err)
			m.sleep(confirmationCheckInterval)
		case next != council:
			m.logger.Info("other members report a membership change", "sequence", next.Membership().Sequence())
			c.confirmedAt.Store(nil) // next may be retired too
			if err := m.ledger.Follow(next.Transitions()...); err != nil {
				return err
			}
			c.polled.Notify()
		default:
			c.confirm(startedAt)
			c.pollCount.Add(1)
			c.polled.Notify()
			m.waitUntilPollIsDue()
		}
	}
}

func (m *member) waitUntilPollIsDue() {
	for m.confirmation.isYoungerThan(confirmationRenewalAge) {
		select {
		case <-m.ctx.Done():
			return
		case <-m.confirmation.requested:
			return
		case <-time.After(confirmationCheckInterval):
		}
	}
}

// reportPolls passes the results of polls to the replica. It has its own goroutine, because
// the queue of events may be full while the catch-up before the replica's start waits for a poll.
func (m *member) reportPolls() error {
	for c := m.confirmation; ; {
		select {
		case <-m.ctx.Done():
			return nil
		case <-c.polled:
		}
		m.reportRetirement()
		m.postEvent(m.deliverRecoveryReplies)
	}
}

// isMembershipConfirmed reports whether the replica runs under the latest membership.
func (m *member) isMembershipConfirmed() bool {
	return m.confirmation.isYoungerThan(confirmationLifetime) && m.ledger.Machine.Directory().Membership().Hash() == m.ledger.Council().Membership().Hash()
}

// admitMessage reports whether the replica may receive message now. Without a confirmation it gets no
// vote, QC or block. Peers resend those as after a loss. It runs on the consensus goroutine.
func (m *member) admitMessage(message wire.Message) bool {
	switch message.(type) {
	case *wire.Cut, *wire.Votes, *wire.QC, *wire.ViewChange, *wire.NewView, *wire.Blocks:
		return m.isMembershipConfirmed()
	default:
		return true
	}
}

// confirmTransitions implements statesync.Config.ConfirmTransitions.
func (m *member) confirmTransitions(ctx context.Context, reported ...certificate.Transition) error {
	c, sequence := m.confirmation, m.ledger.Council().Membership().Sequence()
	var minPollCount uint64
	if slices.ContainsFunc(reported, func(transition certificate.Transition) bool { return transition.Next.Sequence() > sequence }) {
		minPollCount = c.pollCount.Load() + 1
		c.requested.Notify()
	}
	for c.pollCount.Load() < minPollCount || !c.isYoungerThan(confirmationLifetime) {
		if err := wait.Sleep(ctx, confirmationWaitInterval); err != nil {
			return err
		}
	}
	return nil
}
