package client

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// A device needs a confirmation that began after its redemption did. Calls that shared confirmationRounds would wait for the
// rest of one round and the whole next one, and would start a round in each round trip, however short. So a client
// whose membership is confirmed first tries a refresh: the first step of a round, at a limited pace and overlapping others.

const (
	// These bound the time between the starts of two refreshes.
	minRefreshInterval = 10 * time.Millisecond
	maxRefreshInterval = time.Second
	// durationGain is the weight of one sample in the averages of a refresher.
	durationGain = 0.125
	// maxOutlierDuration, or twice the average if that is more, bounds a sample.
	maxOutlierDuration = 200 * time.Millisecond
	// maxRefreshCount bounds the refreshes in progress, so that a slow council gets fewer.
	maxRefreshCount = 8
)

// refresher is guarded by Client.mutex.
type refresher struct {
	// next is closed at the end of the refresh that has not started yet. It is nil if no call waits for one.
	next chan struct{}
	// startNext ends the wait of that refresh for its turn.
	startNext context.CancelFunc
	startedAt time.Time
	// slots has an element for each refresh in progress.
	slots chan struct{}
	// These are moving averages of the durations of the client's redemptions and revocations, and of its successful refreshes.
	useDuration, refreshDuration time.Duration
}

// computeInterval returns the longest interval with which a refresh still ends before a fast redemption. A council that is short of CPU thus gets fewer queries.
func (r *refresher) computeInterval() time.Duration {
	return min(max(r.useDuration*3/4-r.refreshDuration, minRefreshInterval), maxRefreshInterval)
}

// recordDuration adds the time since startedAt to average, a field of the refresher. One stall must not outweigh many calls.
func (c *Client) recordDuration(average *time.Duration, startedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*average += time.Duration(durationGain * float64(min(time.Since(startedAt), max(2**average, maxOutlierDuration))-*average))
}

// recordUse takes a redemption or revocation that began at startedAt and has just ended. If no refresh has started since, the caller now waits only for that.
func (c *Client) recordUse(startedAt time.Time) {
	r := &c.confirmer.refresher
	c.recordDuration(&r.useDuration, startedAt)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.next != nil && r.startedAt.Before(startedAt) {
		r.startNext()
	}
}

// refreshConfirmation returns at the end of a refresh that starts during the call. That records a confirmation, unless a member knows
// of a successor or too few are current. It returns at once if the last confirmation has expired, since only a round can replace that.
func (c *Client) refreshConfirmation(ctx context.Context) {
	c.mutex.Lock()
	r, membershipEnded := &c.confirmer.refresher, c.membershipLifetime.Done()
	if c.lifetime.Err() != nil || !c.isConfirmed(ConfirmationLifetime) {
		c.mutex.Unlock()
		return
	}
	if r.slots == nil {
		r.slots = make(chan struct{}, maxRefreshCount)
	}
	if r.next == nil {
		r.next = make(chan struct{})
		turn, startNext := context.WithDeadline(c.lifetime, r.startedAt.Add(r.computeInterval()))
		r.startNext = startNext
		c.streams.Go(func() {
			defer startNext()
			<-turn.Done() // after Close the query fails at once
			c.runRefresh()
		})
	}
	finished := r.next
	c.mutex.Unlock()
	select {
	case <-finished:
	case <-membershipEnded:
	case <-ctx.Done():
	}
}

func (c *Client) runRefresh() {
	r := &c.confirmer.refresher
	r.slots <- struct{}{}
	defer func() { <-r.slots }()

	c.mutex.Lock()
	finished, council, startedAt := r.next, c.Council(), time.Now()
	defer close(finished)
	r.next, r.startedAt = nil, startedAt
	hasEndpoints, ctx := council.Membership() == c.membership, c.membershipLifetime
	c.mutex.Unlock()
	if hasEndpoints && c.queryNearestMembers(ctx, council) {
		c.recordDuration(&r.refreshDuration, startedAt)
		c.recordRenewal(council, startedAt)
	}
}

// recordRenewal records that f + 1 current members, asked at startedAt, knew of no successor of the membership of council.
func (c *Client) recordRenewal(council *certificate.Council, startedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.Council() == council && startedAt.After(c.confirmer.latest.Time) {
		c.recordConfirmation(Confirmation{council.Membership().Hash(), startedAt})
	}
}
