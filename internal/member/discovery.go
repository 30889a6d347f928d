package member

import (
	"context"
	"net"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

const (
	// A member whose log does not grow asks the public API for membership changes
	// after minDiscoveryDelay, and then at intervals that double. An idle council commits once a second.
	minDiscoveryDelay = 1500 * time.Millisecond
	maxDiscoveryDelay = 4 * time.Second
	discoveryTimeout  = 3 * time.Second
)

// discoverWhileStalled finds the membership changes that a member cannot learn
// from its peers, because it does not know their keys or which of its own they
// expect. Either stops its log from growing, even if peers have connected to it.
func (m *member) discoverWhileStalled() error {
	delay := minDiscoveryDelay
	if !m.isMemberOf(m.ledger.Council().Membership()) {
		delay = 0
	}
	for {
		height := m.ledger.Store.Tip().Header.Height
		if m.sleep(delay); m.ctx.Err() != nil {
			return nil
		}
		if m.ledger.Store.Tip().Header.Height != height {
			delay = minDiscoveryDelay
			continue
		}
		if err := m.ledger.Follow(m.fetchTransitions()...); err != nil {
			return err
		}
		m.reportRetirement()
		delay = min(max(2*delay, minDiscoveryDelay), maxDiscoveryDelay)
	}
}

// reportRetirement tells a running replica that its membership has committed its
// last block. The peers that know it may all be waiting for this member's WAL.
func (m *member) reportRetirement() {
	if !m.isMembershipRetired() {
		return
	}
	m.postEvent(func(r *replica.Replica, now clock.Reading) {
		if m.isMembershipRetired() { // the replica may have committed the change meanwhile
			r.RequestBulkSync(now)
		}
	})
}

// fetchTransitions returns the verified membership changes that the members' public APIs provide in time.
func (m *member) fetchTransitions() []certificate.Transition {
	ctx, cancel := context.WithTimeout(m.ctx, discoveryTimeout)
	defer cancel()
	return trustroot.Discover(ctx, m.ledger.Council(), m.dialAPI).Transitions()
}

func (m *member) dialAPI(ctx context.Context, peer certificate.Member) (net.Conn, error) {
	if m.options.Dial == nil {
		return resolver.DialTCP(ctx, peer.APIAddress)
	}
	peer.PeerAddress = peer.APIAddress
	return m.options.Dial(ctx, peer)
}
