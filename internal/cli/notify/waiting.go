package notify

import (
	"context"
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

// deliverSkippedRequests posts the pending requests below the cursor that it has not recorded. A new role,
// a new policy or the end of a forbid can let the key review a request after the cursor has passed it.
func (n *Notifier) deliverSkippedRequests(ctx context.Context, position *cursor) error {
	if position.hasListedAsAuditor || time.Since(position.listedAt) < listingInterval {
		return nil
	}
	listCtx, cancel := wait.WithProgressTimeout(ctx, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, n.Timeout) })
	pending, err := n.Client.ListPending(listCtx, n.Signer)
	cancel()
	position.listedAt = time.Now()
	if err != nil { // newer events must not wait for this, and their reads report a refused key
		if ctx.Err() == nil {
			n.Logger.Warn("cannot list the pending requests; retrying", "error", err, "delay", listingInterval)
		}
		return ctx.Err()
	}
	var listedIndexes []uint64
	for _, request := range pending {
		index := request.Certificate.Index
		if index >= position.NextIndex {
			break
		}
		listedIndexes = append(listedIndexes, index)
		if _, isRecorded := slices.BinarySearch(position.WaitingIndexes, index); isRecorded {
			continue
		}
		if err := n.Webhook.deliver(ctx, newMessage(position.CouncilID, request), n.Logger); err != nil {
			return err
		}
		position.recordDelivery(request)
		if err := position.save(); err != nil {
			return err
		}
	}
	// This drops the requests whose decision the key could not read. An auditor's scans miss nothing from here on.
	position.WaitingIndexes, position.hasListedAsAuditor = listedIndexes, slices.Contains(position.Roles, certificate.RoleAuditor)
	return position.save()
}
