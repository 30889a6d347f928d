package notify

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// eventAccessExpiring is a warning, which no entry records.
	eventAccessExpiring certificate.Event = "access.expiring"
	// expiryLeadTime is the review period of the change that extends access.
	expiryLeadTime = 7 * 24 * time.Hour
	// expiryListingInterval is long because an auditor's listing reads every principal from a quorum.
	expiryListingInterval = 15 * time.Minute
)

// expiryWatch is the state of the warnings. The listing runs beside the delivery of events, which must not wait for it.
type expiryWatch struct {
	// listedAt is the start of the last listing, and results is nil unless that is still to be received.
	listedAt time.Time
	results  chan expiryListing
	// undelivered holds the messages of the last listing that remain.
	undelivered []*message
}

type expiryListing struct {
	expiries []client.Expiry
	err      error
}

// advanceExpiries starts a listing that is due, handles one that has ended, or posts one warning, so that many delay no event.
func (n *Notifier) advanceExpiries(ctx context.Context, position *cursor) error {
	watch := &position.expiries
	if len(watch.undelivered) > 0 {
		warning := watch.undelivered[0]
		if err := n.Webhook.deliver(ctx, warning, n.Logger); err != nil {
			return err
		}
		watch.undelivered, position.PostedExpiries = watch.undelivered[1:], append(position.PostedExpiries, warning.id)
		return position.save()
	}
	if watch.results == nil && time.Since(watch.listedAt) >= expiryListingInterval {
		results := make(chan expiryListing, 1)
		watch.listedAt, watch.results = time.Now(), results
		go func() {
			ctx, cancel := wait.WithProgressTimeout(ctx, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, n.Timeout) })
			defer cancel()
			expiries, err := n.Client.ListExpiries(ctx, n.Signer, expiryLeadTime)
			results <- expiryListing{expiries, err}
		}()
	}
	select {
	case listed := <-watch.results:
		watch.results = nil
		if listed.err == nil {
			position.queueExpiries(listed.expiries)
		} else if !errors.Is(listed.err, errors.ErrUnsupported) { // the reads of events report a refused key
			n.Logger.Warn("cannot list the expiries; retrying", "error", listed.err, "delay", expiryListingInterval)
		}
	default:
	}
	return nil
}

// queueExpiries queues those of expiries that have not been posted, and forgets the posted ones that have passed or moved.
func (c *cursor) queueExpiries(expiries []client.Expiry) {
	posted := slices.Sorted(slices.Values(c.PostedExpiries))
	c.PostedExpiries = nil
	for _, expiry := range expiries {
		warning := newExpiryMessage(c, expiry)
		if _, isPosted := slices.BinarySearch(posted, warning.id); isPosted {
			c.PostedExpiries = append(c.PostedExpiries, warning.id)
		} else {
			c.expiries.undelivered = append(c.expiries.undelivered, warning)
		}
	}
}

func newExpiryMessage(position *cursor, expiry client.Expiry) *message {
	subject := fmt.Sprintf("%s %s %s %d", expiry.Principal, expiry.Fingerprint, expiry.Role, expiry.ExpiresAt.UnixMicro())
	return &message{
		id: fmt.Sprintf("msg_%.16s_expiring_%.8x", position.CouncilID, sha256.Sum256([]byte(subject))), Version: messageVersion,
		Type: eventAccessExpiring, Timestamp: time.Now().UTC(), Text: "Access expiring: " + expiry.Describe(quoteText),
		Data: messageData{
			CouncilID: position.CouncilID, Index: position.NextIndex,
			Principal: expiry.Principal, Fingerprint: expiry.Fingerprint, Role: expiry.Role, ExpiresAt: expiry.ExpiresAt,
		},
	}
}
