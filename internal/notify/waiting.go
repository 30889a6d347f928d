package notify

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// listingInterval bounds the delay of a request that the key could not read when the cursor passed it.
const listingInterval = time.Minute

// recordDelivery updates WaitingIndexes for event, which the receiver has accepted.
func (c *cursor) recordDelivery(event *client.Result) {
	if event.IsPending() {
		if offset, isRecorded := slices.BinarySearch(c.WaitingIndexes, event.Certificate.Index); !isRecorded {
			c.WaitingIndexes = slices.Insert(c.WaitingIndexes, offset, event.Certificate.Index)
		}
	} else if event.Entry.Kind == certificate.EntryDecision {
		c.WaitingIndexes = slices.DeleteFunc(c.WaitingIndexes, func(index uint64) bool { return index == event.Entry.Decision.RelatedIndex })
	}
}

// listing is a read of the pending requests. It runs beside the delivery of events, since a large backlog takes minutes to list.
type listing struct {
	// nextIndex, waitingIndexes and isAuditor are those of the cursor at the start.
	nextIndex      uint64
	waitingIndexes []uint64
	isAuditor      bool

	// done is closed once pending and err are set.
	done    chan struct{}
	pending []*client.Result
	err     error
}

func (n *Notifier) startListing(ctx context.Context, position *cursor) *listing {
	started := &listing{
		nextIndex: position.NextIndex, waitingIndexes: slices.Clone(position.WaitingIndexes),
		isAuditor: position.isAuditor(), done: make(chan struct{}),
	}
	go func() {
		defer close(started.done)
		ctx, cancel := wait.WithProgressTimeout(ctx, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, n.Timeout) })
		defer cancel()
		started.pending, started.err = n.Client.ListPending(ctx, n.Signer)
	}()
	return started
}

// advanceListing starts a listing that is due, or handles one that has ended. It does not wait for one.
func (n *Notifier) advanceListing(ctx context.Context, position *cursor) error {
	running := position.listing
	if running == nil {
		if !position.hasListedAsAuditor && time.Since(position.listedAt) >= listingInterval {
			position.listing = n.startListing(ctx, position)
		}
		return nil
	}
	select {
	case <-running.done:
	default:
		return nil
	}
	position.listing, position.listedAt = nil, time.Now()
	if running.err != nil { // the reads of events report a refused key
		n.Logger.Warn("cannot list the pending requests; retrying", "error", running.err, "delay", listingInterval)
		return nil
	}
	return n.deliverSkippedRequests(ctx, position, running)
}

// deliverSkippedRequests posts the listed requests that the cursor had passed without a record. A new role,
// a new policy or the end of a forbid can let the key review a request after the cursor has passed it.
func (n *Notifier) deliverSkippedRequests(ctx context.Context, position *cursor, ended *listing) error {
	isListed := map[uint64]bool{}
	for _, request := range ended.pending {
		index := request.Certificate.Index
		isListed[index] = true
		if _, isRecorded := slices.BinarySearch(ended.waitingIndexes, index); isRecorded || index >= ended.nextIndex {
			continue
		}
		// Its decision may have been posted during the listing.
		current, err := retryRead(ctx, n, func(ctx context.Context) (*client.Result, error) {
			return n.Client.Get(ctx, n.Signer, request.Entry.Request.Principal, request.ID)
		})
		if errors.Is(err, client.ErrRefused) || err == nil && !current.IsPending() {
			continue
		}
		if err != nil {
			return err
		}
		if err := n.Webhook.deliver(ctx, newMessage(position.CouncilID, request).withLinks(n.Portals), n.Logger); err != nil {
			return err
		}
		position.recordDelivery(request)
		if err := position.save(); err != nil {
			return err
		}
	}
	// This drops the requests whose decision the key could not read.
	position.WaitingIndexes = slices.DeleteFunc(position.WaitingIndexes, func(index uint64) bool { return index < ended.nextIndex && !isListed[index] })
	position.hasListedAsAuditor = ended.isAuditor // an auditor's scans miss nothing
	return position.save()
}
