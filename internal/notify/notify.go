// Package notify posts the council's events as Standard Webhooks, at least once. Its cursor
// passes an entry only when f + 1 members have scanned it and the receiver has accepted its
// event. Events come in log order, except for a request that the key can review only later.
package notify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/keys"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	pollInterval = 200 * time.Millisecond
	// maxRangeLength is what a member scans in one call.
	maxRangeLength = 16384
	// idleSaveInterval spaces the writes of a cursor that has passed no event.
	idleSaveInterval = 10 * time.Second
	// After maxAgentRetryCount retries of a signature, the notifier posts that it has stopped.
	maxAgentRetryCount = 60
	agentRetryInterval = 5 * time.Second
)

// Notifier follows the log for one receiver.
type Notifier struct {
	Client     *client.Client
	Signer     client.Signer
	Webhook    *Webhook
	CursorPath string
	// Portals has the origins to which each message about a request links.
	Portals []string
	// Timeout bounds one attempt to read from the council.
	Timeout time.Duration
	Logger  *slog.Logger
}

// Run delivers events until ctx ends, the members refuse the key, or the cursor
// is unusable. It calls onStart with the first index, once that is stored. A later
// failure is posted too, since one administrator can suspend the key.
func (n *Notifier) Run(ctx context.Context, onStart func(index uint64) error) error {
	lock, err := lockCursor(n.CursorPath)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // the lock also ends with the process
	position, err := n.openCursor(ctx)
	if err != nil {
		if _, statErr := os.Lstat(n.CursorPath); statErr == nil { // a receiver has relied on an earlier run
			postCtx, cancel := context.WithTimeout(ctx, n.Timeout)
			defer cancel()
			n.postStop(postCtx, &cursor{CouncilID: n.Client.Council().ID()}, err)
		}
		return err
	}
	if err := onStart(position.NextIndex); err != nil {
		return err
	}
	err = n.followLog(ctx, position)
	n.postStop(ctx, position, err)
	return err
}

func (n *Notifier) postStop(ctx context.Context, position *cursor, cause error) {
	if ctx.Err() == nil {
		n.Logger.Error("cannot continue; posting that", "error", cause)
		principal := cmp.Or(position.KeyOwners[n.getKeyFingerprint()], n.Signer.Principal())
		_ = n.Webhook.deliver(ctx, newStopMessage(position, principal, cause), n.Logger) // it fails only when ctx ends
	}
}

func (n *Notifier) getKeyFingerprint() string {
	key, _ := certificate.NewPrincipalKey(n.Signer.Public()) // an unsupported key reads no identity
	return key.Fingerprint()
}

// followLog returns only with an error.
func (n *Notifier) followLog(ctx context.Context, position *cursor) error {
	ctx, cancel := context.WithCancel(ctx) // for a listing
	defer cancel()
	if err := n.checkCursorInLog(ctx, position); err != nil {
		return err
	}
	for {
		polledAt := time.Now()
		logSize, err := retryRead(ctx, n, n.fetchLogSize)
		if err == nil && time.Since(position.rolesReadAt) >= idleSaveInterval {
			err = n.recordRoles(ctx, position)
		}
		for err == nil && position.NextIndex < logSize {
			err = n.deliverRange(ctx, position, min(logSize, position.NextIndex+maxRangeLength))
		}
		if err == nil {
			err = n.advanceListing(ctx, position)
		}
		if err == nil {
			err = n.postWarnings(ctx, position, polledAt.Add(pollInterval))
		}
		if err == nil {
			err = wait.Sleep(ctx, pollInterval-time.Since(polledAt))
		}
		if err != nil {
			return err
		}
	}
}

// postWarnings advances the expiries and the overdue uses once, and again while either has a message to post before nextPollAt.
func (n *Notifier) postWarnings(ctx context.Context, position *cursor, nextPollAt time.Time) error {
	for {
		if err := n.advanceExpiries(ctx, position); err != nil {
			return err
		}
		if err := n.advanceOverdue(ctx, position); err != nil {
			return err
		}
		queuedCount := len(position.expiries.undelivered) + len(position.overdue.skipped) + len(position.overdue.undelivered)
		if queuedCount == 0 || !time.Now().Before(nextPollAt) {
			return nil
		}
	}
}

func (n *Notifier) deliverRange(ctx context.Context, position *cursor, endIndex uint64) error {
	// A range with many events takes many pages, so each attempt that times out halves it.
	length := endIndex - position.NextIndex
	events, err := retryRead(ctx, n, func(ctx context.Context) ([]*client.Result, error) {
		endIndex, length = position.NextIndex+length, (length+1)/2
		return n.Client.ListEventsWithRoles(ctx, n.Signer, position.NextIndex, endIndex, position.Roles...)
	})
	if refusal, ok := errors.AsType[*client.RefusalError](err); ok && refusal.Reason == bulwarkv1.Reason_REASON_PERMISSION_DENIED {
		return fmt.Errorf("%w; restore the role, or remove it from the roles in the cursor %s to go on without its events", err, position.path)
	}
	if err != nil {
		return err
	}
	for _, event := range events {
		if evidence := event.Evidence(); evidence != nil && !evidence.IsKeyCurrentAt(n.Client.Council(), event.Certificate.Index) {
			continue
		}
		if err := n.Webhook.deliver(ctx, newMessage(position.CouncilID, event).withLinks(n.Portals), n.Logger); err != nil {
			return err
		}
		position.NextIndex = event.Certificate.Index + 1
		position.recordDelivery(event)
		position.watchDeadline(event)
		if err := position.save(); err != nil {
			return err
		}
	}
	position.NextIndex = endIndex
	if time.Since(position.savedAt) < idleSaveInterval {
		return nil
	}
	return position.save()
}

func (n *Notifier) fetchLogSize(ctx context.Context) (uint64, error) {
	header, err := n.Client.GetLatestHeader(ctx)
	if err != nil {
		return 0, err
	}
	return header.Header.LogSize, nil
}

// findStartIndex returns the index of the oldest review that waits, or else the log size.
func (n *Notifier) findStartIndex(ctx context.Context) (uint64, error) {
	logSize, err := n.fetchLogSize(ctx)
	if err != nil {
		return 0, err
	}
	oldest, err := n.Client.FindOldestPending(ctx, n.Signer)
	if oldest == nil {
		return logSize, err
	}
	return min(logSize, oldest.Certificate.Index), err
}

// recordRoles saves position with the key's owner and its current roles, unless one has been lost.
func (n *Notifier) recordRoles(ctx context.Context, position *cursor) error {
	identity, err := retryRead(ctx, n, func(ctx context.Context) (client.Identity, error) { return n.Client.GetIdentity(ctx, n.Signer) })
	if err != nil {
		return err
	}
	if slices.Contains(identity.Roles, certificate.RoleAuditor) {
		position.Roles = []string{certificate.RoleAuditor} // it reads every event without the others
	} else if !slices.ContainsFunc(position.Roles, func(role string) bool { return !slices.Contains(identity.Roles, role) }) {
		// The end of a shift is no loss.
		position.Roles = slices.DeleteFunc(identity.Roles, func(role string) bool { return slices.Contains(identity.GrantedRoles, role) })
	}
	position.KeyOwners, position.rolesReadAt = map[string]string{n.getKeyFingerprint(): identity.Principal}, time.Now()
	return position.save()
}

// retryRead repeats read through an outage of the council, and a short one of ssh-agent.
func retryRead[T any](ctx context.Context, n *Notifier, read func(context.Context) (T, error)) (T, error) {
	for agentRetryCount := 0; ; {
		attemptCtx, cancel := context.WithTimeout(ctx, n.Timeout)
		value, err := read(attemptCtx)
		cancel()
		if errors.Is(err, keys.ErrAgent) && agentRetryCount < maxAgentRetryCount {
			agentRetryCount++
			n.Logger.Warn("cannot sign; retrying", "error", err)
			if err = wait.Sleep(ctx, agentRetryInterval); err == nil {
				continue
			}
		}
		if ctx.Err() != nil || !errors.Is(err, client.ErrUnknownOutcome) {
			return value, err
		}
		n.Logger.Warn("cannot read from the council; retrying", "error", err)
	}
}
