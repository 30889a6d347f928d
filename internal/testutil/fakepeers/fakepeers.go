// Package fakepeers supplies the heartbeats of a member's peers to the tests of its timers.
package fakepeers

import (
	"iter"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Count is the number of peers, and the ID of the member under test. With it, f is 2 and the quorum is 5.
const Count = 6

// Peer is what one peer reports.
type Peer struct {
	wire.Heartbeat
	RoundTrip time.Duration
	IsSilent  bool
}

// Set is indexed by member ID.
type Set [Count]Peer

// New returns peers that vote, and are 10 ms away.
func New() (peers Set) {
	peers.Edit(Count, func(peer *Peer) { peer.State, peer.RoundTrip = wire.StateVoting, 10*time.Millisecond })
	return peers
}

// Edit changes the peers with the count highest IDs.
func (s *Set) Edit(count int, edit func(*Peer)) {
	for id := Count - count; id < Count; id++ {
		edit(&s[id])
	}
}

// IterateHeartbeats yields the heartbeats that arrive at now.
func (s *Set) IterateHeartbeats(now time.Duration) iter.Seq2[certificate.MemberID, *wire.Heartbeat] {
	return func(yield func(certificate.MemberID, *wire.Heartbeat) bool) {
		for id, peer := range s {
			peer.Echo = now - peer.RoundTrip
			if !peer.IsSilent && !yield(certificate.MemberID(id), &peer.Heartbeat) {
				return
			}
		}
	}
}
