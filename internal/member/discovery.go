package member

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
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
	return discoverCouncil(ctx, m.ledger.Council(), m.dialAPI).Transitions()
}

func (m *member) dialAPI(ctx context.Context, peer certificate.Member) (net.Conn, error) {
	if m.options.Dial == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", peer.APIAddress)
	}
	peer.PeerAddress = peer.APIAddress
	return m.options.Dial(ctx, peer)
}

type dialFunc func(context.Context, certificate.Member) (net.Conn, error)

// discoverCouncil follows transitions from council until f + 1 voting members of
// the latest membership know of no other, every member has been asked, or ctx ends.
func discoverCouncil(ctx context.Context, council *certificate.Council, dial dialFunc) *certificate.Council {
	for {
		next := queryMembers(ctx, council, dial)
		if next == council {
			return council
		}
		council = next
	}
}

// queryMembers returns the first extension of council that a member proves, or else council.
// It keeps f + 1 calls open, so the faulty members cannot hold them all.
func queryMembers(ctx context.Context, council *certificate.Council, dial dialFunc) *certificate.Council {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members, requiredCount := council.Membership().Members(), council.Membership().FaultLimit()+1
	answers, order := make(chan *certificate.Council, len(members)), rand.Perm(len(members))
	startCall := func() {
		if len(order) > 0 {
			peer := members[order[0]]
			order = order[1:]
			calls.Go(func() { answers <- queryMember(ctx, council, peer, dial) })
		}
	}
	for range requiredCount {
		startCall()
	}
	for range members {
		switch answer := <-answers; {
		case answer == council:
			if requiredCount--; requiredCount == 0 {
				return council
			}
		case answer != nil:
			return answer
		}
		startCall()
	}
	return council
}

// queryMember returns council with the transitions that peer proves. It returns nil
// if the call fails, or if peer has none and is not voting, since it may be behind.
func queryMember(ctx context.Context, council *certificate.Council, peer certificate.Member, dial dialFunc) *certificate.Council {
	transport := &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) { return dial(ctx, peer) },
		// The peer's key may have changed. The request holds nothing private, and transitions prove themselves.
		TLSClientConfig:     &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true},
		TLSHandshakeTimeout: discoveryTimeout,
		DisableKeepAlives:   true,
		DisableCompression:  true,
	}
	defer transport.CloseIdleConnections()
	httpClient := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	service := bulwarkv1connect.NewCouncilServiceClient(httpClient, "https://"+peer.APIAddress,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(bulwarkv1.MaxResponseMessageSize))
	response, err := service.GetCouncil(ctx, &bulwarkv1.GetCouncilRequest{MembershipSequence: council.Membership().Sequence()})
	if err != nil {
		return nil
	}
	next := council
	for _, encoded := range response.GetTransitions() {
		transition, err := certificate.ParseTransition(encoded)
		if err == nil {
			next, err = next.Follow(transition)
		}
		if err != nil {
			return nil
		}
	}
	if next == council && !response.GetIsVoting() {
		return nil
	}
	return next
}
