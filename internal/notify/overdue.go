package notify

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// eventBreakGlassOverdue is a warning, which no entry records.
	eventBreakGlassOverdue certificate.Event = "break_glass.overdue"
	// A listing starts when a known use becomes overdue, but not sooner than minOverdueListingInterval after the last.
	// An auditor's key finds every use in the log, so it otherwise lists only after auditorListingInterval.
	minOverdueListingInterval = 2 * time.Second
	auditorListingInterval    = 15 * time.Minute
	// failedListingRetryDelay follows a failed listing while a known use is due.
	failedListingRetryDelay = 5 * time.Second
	// maxUnlistedOverdueCount bounds the posted uses that a cursor remembers although its key does not list them.
	maxUnlistedOverdueCount = 4096
)

// overdueWatch is the state of the warnings. The listing runs beside the delivery of events, which must not wait for it.
type overdueWatch struct {
	// listedAt is the start of the last listing, and dueAt that of the next, by the client's clock.
	listedAt, dueAt time.Time
	// results is nil unless a listing is still to be received.
	results chan *overdueListing
	// skipped holds the uses of the last listing that are still to be posted as used, and undelivered those to be posted as overdue.
	skipped, undelivered []*client.Result
}

// overdueListing reads the uses of break-glass that are open, and the histories of those that are due.
type overdueListing struct {
	// These are the client's time and copies from the cursor, at the start.
	startedAt      time.Time
	nextIndex      uint64
	deadlines      map[uint64]time.Time
	overdueIndexes []uint64

	open []*client.Result
	// histories has those of the due uses that the key can still read, and dueIndexes the indexes of all.
	histories  []*client.History
	dueIndexes []uint64
	err        error
}

// watchDeadline keeps use in the cursor until its history shows whether it was acknowledged in time, if it needs that.
func (c *cursor) watchDeadline(use *client.Result) {
	deadline := use.Entry.GetAcknowledgmentDeadline()
	if deadline == 0 {
		return
	}
	if c.Deadlines == nil {
		c.Deadlines = map[uint64]time.Time{}
	}
	c.Deadlines[use.Certificate.Index] = deadline.Time().UTC()
	c.overdue.scheduleListing(deadline.Time())
}

func (w *overdueWatch) scheduleListing(dueAt time.Time) {
	if dueAt.Before(w.dueAt) {
		w.dueAt = dueAt
	}
}

// advanceOverdue starts a listing that is due, handles one that has ended, or posts one message, so that many delay no event.
func (n *Notifier) advanceOverdue(ctx context.Context, position *cursor) error {
	watch, now := &position.overdue, n.Client.Now()
	if len(watch.skipped) > 0 {
		use := watch.skipped[0]
		if err := n.Webhook.deliver(ctx, newMessage(position.CouncilID, use).withLinks(n.Portals), n.Logger); err != nil {
			return err
		}
		watch.skipped = watch.skipped[1:]
		position.watchDeadline(use)
		return position.save()
	}
	if len(watch.undelivered) > 0 {
		use := watch.undelivered[0]
		if err := n.Webhook.deliver(ctx, newOverdueMessage(position.CouncilID, use).withLinks(n.Portals), n.Logger); err != nil {
			return err
		}
		watch.undelivered, position.OverdueIndexes = watch.undelivered[1:], append(position.OverdueIndexes, use.Certificate.Index)
		delete(position.Deadlines, use.Certificate.Index)
		return position.save()
	}
	if watch.results == nil && !now.Before(watch.dueAt) && now.Sub(watch.listedAt).Abs() >= minOverdueListingInterval {
		n.startOverdueListing(ctx, position, now)
	}
	select {
	case listed := <-watch.results:
		watch.results = nil
		if listed.err == nil {
			position.queueOverdue(listed)
		} else { // the reads of events report a refused key
			watch.dueAt = now.Add(listingInterval)
			for _, deadline := range position.Deadlines {
				watch.scheduleListing(now.Add(max(deadline.Sub(now), failedListingRetryDelay)))
			}
			n.Logger.Warn("cannot list the unacknowledged uses of break-glass; retrying", "error", listed.err, "delay", watch.dueAt.Sub(now))
		}
	default:
	}
	return nil
}

func (n *Notifier) startOverdueListing(ctx context.Context, position *cursor, now time.Time) {
	watch, results := &position.overdue, make(chan *overdueListing, 1)
	watch.listedAt, watch.dueAt, watch.results = now, now.Add(listingInterval), results
	if position.isAuditor() {
		watch.dueAt = now.Add(auditorListingInterval)
	}
	started := &overdueListing{
		startedAt: now, nextIndex: position.NextIndex,
		deadlines: maps.Clone(position.Deadlines), overdueIndexes: slices.Sorted(slices.Values(position.OverdueIndexes)),
	}
	go func() {
		ctx, cancel := wait.WithProgressTimeout(ctx, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, n.Timeout) })
		defer cancel()
		started.err = n.runOverdueListing(ctx, started)
		results <- started
	}()
}

// runOverdueListing also reads the due uses that are no longer open, because their acknowledgment may have been late.
func (n *Notifier) runOverdueListing(ctx context.Context, listing *overdueListing) (err error) {
	listing.open, err = n.Client.ListUnacknowledged(ctx, n.Signer)
	if err != nil {
		return err
	}
	due := map[uint64]*client.Result{}
	for index, deadline := range listing.deadlines {
		if !listing.startedAt.Before(deadline) {
			due[index] = nil
		}
	}
	for _, use := range listing.open {
		index := use.Certificate.Index
		if index < listing.nextIndex && !listing.isPostedAsOverdue(index) && !listing.startedAt.Before(use.Entry.GetAcknowledgmentDeadline().Time()) {
			due[index] = use
		}
	}
	listing.dueIndexes = slices.Sorted(maps.Keys(due))
	var readable []*client.Result
	for _, index := range listing.dueIndexes {
		use := due[index]
		if use == nil {
			wait.ReportProgress(ctx)
			use, err = n.Client.Prove(ctx, n.Signer, index)
			if isUnreadable(err) {
				continue
			} else if err != nil {
				return err
			}
		}
		readable = append(readable, use)
	}
	histories, err := n.Client.GetHistories(ctx, n.Signer, readable)
	listing.histories = slices.DeleteFunc(histories, func(history *client.History) bool { return history == nil || history.Acknowledgment == nil })
	return err
}

// isUnreadable reports whether err says that an entry is deleted, or that an active key may not read it, as after the end of a shift.
func isUnreadable(err error) bool {
	refusal, isRefusal := errors.AsType[*client.RefusalError](err)
	return isRefusal && (refusal.Reason == bulwarkv1.Reason_REASON_NOT_FOUND || refusal.Reason == bulwarkv1.Reason_REASON_PERMISSION_DENIED)
}

func (l *overdueListing) isPostedAsOverdue(index uint64) bool {
	_, isPosted := slices.BinarySearch(l.overdueIndexes, index)
	return isPosted
}

// listUnlistedOverdueIndexes returns the latest uses that were posted as overdue and are not in l.open.
func (l *overdueListing) listUnlistedOverdueIndexes() []uint64 {
	isOpen := map[uint64]bool{}
	for _, use := range l.open {
		isOpen[use.Certificate.Index] = true
	}
	indexes := slices.DeleteFunc(slices.Clone(l.overdueIndexes), func(index uint64) bool { return isOpen[index] })
	return indexes[max(0, len(indexes)-maxUnlistedOverdueCount):]
}

// queueOverdue queues the messages that listed has found to be missing. It forgets the uses that need no further message.
func (c *cursor) queueOverdue(listed *overdueListing) {
	c.OverdueIndexes = nil
	if !c.isAuditor() { // the key may list them again, as in its next shift
		c.OverdueIndexes = listed.listUnlistedOverdueIndexes()
	}
	for _, use := range listed.open {
		index := use.Certificate.Index
		_, isWatched := listed.deadlines[index]
		_, isDue := slices.BinarySearch(listed.dueIndexes, index)
		switch {
		case listed.isPostedAsOverdue(index):
			c.OverdueIndexes = append(c.OverdueIndexes, index)
		case isWatched || isDue || index >= listed.nextIndex:
		case c.isAuditor():
			c.watchDeadline(use)
		default: // the key could not read it when the cursor passed, as just before the start of a shift
			c.overdue.skipped = append(c.overdue.skipped, use)
		}
	}
	for _, index := range listed.dueIndexes {
		delete(c.Deadlines, index)
	}
	for _, history := range listed.histories {
		// The council's time decides, and not the local clock.
		acknowledgment, use := history.Acknowledgment, history.Current
		isLate := !acknowledgment.IsMissing() && !acknowledgment.Time.Before(acknowledgment.DueAt)
		if listed.isPostedAsOverdue(use.Certificate.Index) || !isLate && !acknowledgment.IsMissing() {
			continue
		}
		c.watchDeadline(use) // until the message is delivered
		if acknowledgment.State != describe.AcknowledgmentAwaited {
			c.overdue.undelivered = append(c.overdue.undelivered, use)
		}
	}
	for _, deadline := range c.Deadlines {
		c.overdue.scheduleListing(deadline)
	}
}

func newOverdueMessage(councilID certificate.Hash, use *client.Result) *message {
	m := newMessage(councilID, use)
	m.id, m.Type, m.Timestamp = m.id+"_overdue", eventBreakGlassOverdue, m.Data.AcknowledgeBy
	m.Text = describeRequestEvent(m.Type, use.Entry, &m.Data)
	return m
}
