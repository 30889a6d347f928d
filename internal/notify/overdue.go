package notify

import (
	"context"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// eventBreakGlassOverdue is a warning, which no entry records.
	eventBreakGlassOverdue certificate.Event = "break_glass.overdue"
	// A listing starts when a known use becomes overdue, but not sooner than minOverdueListingInterval after the
	// last. maxOverdueListingInterval bounds the delay of a use that the key could not read when the cursor passed it.
	minOverdueListingInterval = 2 * time.Second
	maxOverdueListingInterval = 15 * time.Minute
)

// overdueWatch is the state of the warnings. The listing runs beside the delivery of events, which must not wait for it.
type overdueWatch struct {
	// listedAt is the start of the last listing, and dueAt that of the next, by the client's clock.
	listedAt, dueAt time.Time
	// results is nil unless a listing is still to be received.
	results chan overdueListing
	// undelivered holds the overdue uses of the last listing that remain.
	undelivered []*client.Result
}

type overdueListing struct {
	uses []*client.Result
	err  error
}

// watchDeadline schedules a listing for the time at which entry becomes overdue, if it needs an acknowledgment.
func (w *overdueWatch) watchDeadline(entry *certificate.Entry) {
	if deadline := entry.GetAcknowledgmentDeadline(); deadline != 0 && deadline.Time().Before(w.dueAt) {
		w.dueAt = deadline.Time()
	}
}

// advanceOverdue starts a listing that is due, handles one that has ended, or posts one warning, so that many delay no event.
func (n *Notifier) advanceOverdue(ctx context.Context, position *cursor) error {
	watch, now := &position.overdue, n.Client.Now()
	if len(watch.undelivered) > 0 {
		use := watch.undelivered[0]
		if err := n.Webhook.deliver(ctx, newOverdueMessage(position.CouncilID, use).withLinks(n.Portals), n.Logger); err != nil {
			return err
		}
		watch.undelivered, position.OverdueIndexes = watch.undelivered[1:], append(position.OverdueIndexes, use.Certificate.Index)
		return position.save()
	}
	if watch.results == nil && !now.Before(watch.dueAt) && now.Sub(watch.listedAt).Abs() >= minOverdueListingInterval {
		results := make(chan overdueListing, 1)
		watch.listedAt, watch.dueAt, watch.results = now, now.Add(maxOverdueListingInterval), results
		go func() {
			ctx, cancel := wait.WithProgressTimeout(ctx, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, n.Timeout) })
			defer cancel()
			uses, err := n.Client.ListUnacknowledged(ctx, n.Signer)
			results <- overdueListing{uses, err}
		}()
	}
	select {
	case listed := <-watch.results:
		watch.results = nil
		if listed.err == nil {
			position.queueOverdue(listed.uses)
		} else { // the reads of events report a refused key
			n.Logger.Warn("cannot list the unacknowledged uses of break-glass; retrying", "error", listed.err, "delay", listingInterval)
			watch.dueAt = now.Add(listingInterval)
		}
	default:
	}
	return nil
}

// queueOverdue queues those of uses that were overdue when their listing began and have not been posted. It forgets the posted ones that have ended.
func (c *cursor) queueOverdue(uses []*client.Result) {
	posted := slices.Sorted(slices.Values(c.OverdueIndexes))
	c.OverdueIndexes = nil
	for _, use := range uses {
		_, isPosted := slices.BinarySearch(posted, use.Certificate.Index)
		switch {
		case isPosted:
			c.OverdueIndexes = append(c.OverdueIndexes, use.Certificate.Index)
		case c.overdue.listedAt.Before(use.Entry.GetAcknowledgmentDeadline().Time()):
			c.overdue.watchDeadline(use.Entry)
		default:
			c.overdue.undelivered = append(c.overdue.undelivered, use)
		}
	}
}

func newOverdueMessage(councilID certificate.Hash, use *client.Result) *message {
	m := newMessage(councilID, use)
	m.id, m.Type, m.Timestamp = m.id+"_overdue", eventBreakGlassOverdue, m.Data.AcknowledgeBy
	m.Text = describeRequestEvent(m.Type, use.Entry, &m.Data)
	return m
}
