package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// A removed machine may have the last intact copy of a segment. If a member has taken its address, it dials the members to serve them.

const (
	// offerRetryDelay follows a stream that the member has not used, and usedOfferDelay one that it has.
	offerRetryDelay = 2 * time.Second
	usedOfferDelay  = 20 * time.Millisecond
)

// isDisplacedKey reports whether transportKey is that of a retiring machine whose address a member has.
// While this member lacks held segments, every removed machine counts as retiring.
func (m *member) isDisplacedKey(transportKey certificate.PublicKey) bool {
	verifiedSequence := m.getVerifiedSequence()
	if statesync.HasHeldPrefix(m.ledger) {
		verifiedSequence = 0
	}
	return slices.ContainsFunc(statesync.ListDisplacedMembers(m.ledger.Council(), verifiedSequence), func(displaced certificate.Member) bool {
		return displaced.TransportKey == transportKey
	})
}

// offerStreams returns at once unless this machine is displaced, and otherwise after the next membership change.
func (m *member) offerStreams() error {
	council := m.ledger.Council()
	if m.isMemberOf(council.Membership()) {
		return nil
	}
	displaced := statesync.ListDisplacedMembers(council, 0)
	index := slices.IndexFunc(displaced, func(earlier certificate.Member) bool { return m.transport.HasKey(earlier.TransportKey) })
	if index < 0 {
		return nil
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	for _, peer := range council.Membership().Members() {
		group.Go(func() { m.offerStreamsTo(ctx, peer, displaced[index].TransportKey) })
	}
	for m.ledger.Council() == council && ctx.Err() == nil {
		m.sleep(offerRetryDelay)
	}
	return nil
}

func (m *member) offerStreamsTo(ctx context.Context, peer certificate.Member, localKey certificate.PublicKey) {
	for ctx.Err() == nil {
		isUsed, err := m.transport.OfferStream(ctx, peer, localKey)
		if err != nil {
			m.logger.Debug("cannot offer the log to a member", "peer", peer.ID, "error", err)
		}
		delay := offerRetryDelay
		if isUsed {
			delay = usedOfferDelay
		}
		_ = wait.Sleep(ctx, delay) // the loop tests ctx
	}
}
