package member

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

// This file asks the other members for membership changes, and confirmation.go decides when.

const (
	// discoveryTimeout bounds one poll.
	discoveryTimeout = 10 * time.Second
	// discoveryRetryInterval separates the queries of a member that does not answer.
	discoveryRetryInterval = time.Second
)

// pollMembers returns council with its next transition, or council itself if the other members confirm that there is none.
func (m *member) pollMembers(council *certificate.Council) (*certificate.Council, error) {
	ctx, cancel := context.WithTimeout(m.ctx, discoveryTimeout)
	defer cancel()
	membership := council.Membership()
	m.transport.SetMembership(membership) // watchCouncil may not have done so yet
	readCommitVote := sync.OnceValue(m.readCommitVote)
	var hasSuccessor atomic.Bool
	tips := &tipReports{isCurrent: map[certificate.MemberID]bool{}}
	poll := trustroot.Poll{
		Council: council, Logger: m.logger, IsMember: m.isMemberOf(membership),
		// After a crash of all members, one alone may have the QC of the seal for which the others voted.
		IsTrusted: func(transition *certificate.Transition) bool { return transition.Header.Hash() == readCommitVote() },
		Query: func(ctx context.Context, peer certificate.Member) (trustroot.Answer, error) {
			answer, err := m.queryMember(ctx, council, peer, tips)
			hasSuccessor.CompareAndSwap(false, answer.Next != nil)
			return answer, err
		},
	}
	poll.Members = slices.DeleteFunc(slices.Clone(membership.Members()), func(peer certificate.Member) bool { return poll.IsMember && peer.ID == m.self })
	next, err := poll.Run(ctx)
	m.confirmation.hasPollFailed.Store(err != nil)
	if err != nil && hasSuccessor.Load() {
		m.confirmation.unsupported.Store(membership)
	} else {
		m.confirmation.unsupported.Store(nil)
	}
	if err == nil {
		err = ctx.Err() // the process was paused after the answers came
	}
	if err == nil {
		m.confirmation.hasLatestTip.Store(next == council && tips.hasLatestTip(membership, poll.IsMember))
	}
	return next, err
}

// readCommitVote returns the block of this member's last commit vote, or zero if the WAL shows none.
func (m *member) readCommitVote() certificate.Hash {
	state, _, err := signer.ReadStored(m.options.FS, m.directory.DataPath, m.storedHeight.Load())
	if err != nil || state.Commit == nil {
		return certificate.Hash{}
	}
	return state.Commit.Hash
}

// queryMember asks peer until it answers or ctx ends. It tries the peer port first, since a firewall may
// close the API to members. It needs the API if the peer's membership has no key of this machine.
func (m *member) queryMember(ctx context.Context, council *certificate.Council, peer certificate.Member, tips *tipReports) (trustroot.Answer, error) {
	var queries sync.WaitGroup
	defer queries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan trustroot.Answer, 1)
	var openCount atomic.Int64
	startQuery := func() {
		openCount.Add(1)
		queries.Go(func() {
			defer openCount.Add(-1)
			answer, err := m.queryPeerPort(ctx, council, peer, tips)
			if err != nil && ctx.Err() == nil {
				answer, err = trustroot.QueryMember(ctx, council, peer, m.dialAPI)
				answer.IsCurrent = false // the API's test is weaker than isCurrent, so two stale members could renew each other
			}
			if err == nil {
				select {
				case answers <- answer:
				default:
				}
			}
		})
	}
	for startQuery(); ; {
		select {
		case answer := <-answers:
			return answer, nil
		case <-ctx.Done():
			return trustroot.Answer{}, context.Cause(ctx)
		case <-m.confirmation.peerConnected[peer.ID]:
			startQuery()
		case <-time.After(discoveryRetryInterval):
			// In a long halt, overlapping queries would fill the accept queue of a paused peer.
			if openCount.Load() == 0 || !m.confirmation.hasPollFailed.Load() {
				startQuery()
			}
		}
	}
}

// queryPeerPort asks peer once. After a key mismatch, as on a machine that its own membership does not name yet, it accepts an unauthenticated answer, but only one with a successor.
func (m *member) queryPeerPort(ctx context.Context, council *certificate.Council, peer certificate.Member, tips *tipReports) (trustroot.Answer, error) {
	status, err := m.confirmation.successors.FetchSuccessor(ctx, m.transport.OpenStream, peer.ID, council)
	if err == nil {
		if status.Next == nil {
			m.confirmation.tipClock.advance(m.readClock(), status.TipTime)
			tips.addPeer(peer.ID, status.IsCurrent)
		}
		return trustroot.Answer{Next: status.Next, IsCurrent: status.IsCurrent}, nil
	}
	// The address alone identifies an unauthenticated peer, so it must not count for two members.
	isAddressShared := slices.ContainsFunc(council.Membership().Members(), func(other certificate.Member) bool {
		return other.ID != peer.ID && other.PeerAddress == peer.PeerAddress
	})
	if transport.IsKeyRefusal(err) && !isAddressShared {
		for _, openStream := range m.transport.ListUnpinnedOpeners() {
			if status, err := statesync.FetchSuccessor(ctx, openStream, peer.ID, council); err == nil && status.Next != nil {
				return trustroot.Answer{Next: status.Next}, nil
			}
		}
	}
	return trustroot.Answer{}, err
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

func (m *member) dialAPI(ctx context.Context, peer certificate.Member) (net.Conn, error) {
	if m.options.Dial == nil {
		return resolver.DialTCP(ctx, peer.APIAddress)
	}
	peer.PeerAddress = peer.APIAddress
	return m.options.Dial(ctx, peer)
}
