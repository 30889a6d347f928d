package consensus

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// penaltyDuration is how long a peer is ignored after it sends what no honest
	// member sends. It bounds the CPU time that invalid signatures can cost.
	penaltyDuration = time.Second
	// distrustDuration is how long a penalized or flooding peer is passed over as a
	// relay and as the next leader. Its own messages wait behind its flood.
	distrustDuration = 5 * time.Second

	maxDeferredCount = 64
	maxDeferredBytes = 4 << 20
)

// peer is what this member knows about another member, or about itself.
type peer struct {
	id          certificate.MemberID
	isConnected bool
	isConvicted bool

	heartbeat   wire.Heartbeat
	lastHeardAt time.Duration
	// lastVotingAt is the arrival of the last heartbeat in the voting state.
	lastVotingAt time.Duration
	// progressAt is when the heights in the peer's heartbeats last changed.
	committedProgressAt, preparedProgressAt time.Duration
	roundTrips                              [4]time.Duration
	roundTripCount                          int
	// minRoundTrip estimates the propagation delay. It drifts up between minima.
	minRoundTrip time.Duration

	// highest holds the peer's highest statement of each kind, for its recovery.
	highest [certificate.KindWatermark + 1]certificate.SignedStatement

	// deferred holds messages that arrived just before their view or epoch.
	deferred                      []wire.Message
	deferredBytes                 int
	ignoredUntil, distrustedUntil time.Duration

	timedBroadcasts, timedForwards, reroutes, gossip, replies rateLimiter

	replyBytes, resentBytes byteBudget
}

func (r *Replica) getPeer(id certificate.MemberID) *peer {
	if r.peers[id] == nil {
		r.peers[id] = &peer{id: id}
	}
	return r.peers[id]
}

// SetConnected reports that the connection to a peer opened or closed.
func (r *Replica) SetConnected(now clock.Reading, id certificate.MemberID, isConnected bool) {
	r.setTime(now)
	peer := r.getPeer(id)
	peer.isConnected = isConnected
	if !isConnected {
		return
	}
	r.sendRecoveryRequest(peer)
	r.sendHeartbeat(peer)
	if id == r.view.leader {
		r.resendRequests()
	}
}

func (p *peer) observeRoundTrip(sample time.Duration) {
	if p.roundTripCount == 0 {
		p.minRoundTrip = sample
	}
	p.minRoundTrip = min(sample, p.minRoundTrip+p.minRoundTrip/128+time.Microsecond)
	p.roundTrips[p.roundTripCount%len(p.roundTrips)] = sample
	p.roundTripCount++
}

func (r *Replica) isLive(peer *peer) bool {
	return peer.isConnected && peer.lastHeardAt != 0 && r.now-peer.lastHeardAt <= r.monitor.silenceTimeout
}

func (r *Replica) isLiveVoter(peer *peer) bool {
	return r.isLive(peer) && peer.heartbeat.State == wire.StateVoting
}

// livePeers iterates over the other members that are connected and not silent.
func (r *Replica) livePeers(yield func(*peer) bool) {
	for _, member := range r.epoch.membership.Members() {
		if peer := r.getPeer(member.ID); member.ID != r.self && r.isLive(peer) && !yield(peer) {
			return
		}
	}
}

func (r *Replica) countLivePeers() (count int) {
	for range r.livePeers {
		count++
	}
	return count
}

// isReportedByHonestPeer reports that the heartbeats of more than f live peers satisfy isMatch.
func (r *Replica) isReportedByHonestPeer(isMatch func(*wire.Heartbeat) bool) bool {
	count := 0
	for peer := range r.livePeers {
		if isMatch(&peer.heartbeat) {
			count++
		}
	}
	return count > r.epoch.membership.FaultLimit()
}

// IsIgnoring reports whether a peer is serving a penalty, so that the caller
// need not read its messages.
func (r *Replica) IsIgnoring(id certificate.MemberID) bool { return r.now < r.getPeer(id).ignoredUntil }

// ReportFlood reports that a peer sends more than this member reads.
func (r *Replica) ReportFlood(now clock.Reading, id certificate.MemberID) {
	r.setTime(now)
	r.getPeer(id).distrustedUntil = r.now + distrustDuration
}

// isDependable reports whether a peer can serve as a relay or as the next leader.
func (r *Replica) isDependable(peer *peer) bool {
	return r.isLiveVoter(peer) && !peer.isConvicted && r.now >= peer.distrustedUntil
}

func (r *Replica) penalize(peer *peer, cause string) {
	if peer.id != r.self && r.now >= peer.ignoredUntil {
		peer.ignoredUntil, peer.distrustedUntil = r.now+penaltyDuration, r.now+distrustDuration
		r.logger.Warn("ignoring a peer that sent an invalid message", "peer", peer.id, "cause", cause)
	}
}

// recordOwnStatement keeps statement if it is the peer's own highest of its
// kind. It is not verified: a peer that sends invalid signatures only misleads its own recovery.
func (p *peer) recordOwnStatement(statement *certificate.SignedStatement) {
	if statement.Signer != p.id || int(statement.Kind) >= len(p.highest) {
		return
	}
	if highest := &p.highest[statement.Kind]; highest.Kind == 0 || statement.Rank().Compare(highest.Rank()) > 0 {
		*highest = *statement
	}
}

// isEarly reports whether a statement is for a later view or the next epoch.
func (r *Replica) isEarly(statement *certificate.Statement) bool {
	return statement.Epoch == r.epoch.number+1 || statement.Epoch == r.epoch.number && statement.View > r.view.number
}

// deferMessage keeps an early message, in place of the peer's oldest ones.
func (p *peer) deferMessage(message wire.Message) {
	p.deferred = append(p.deferred, message)
	p.deferredBytes += wire.EstimateSize(message)
	for len(p.deferred) > maxDeferredCount || p.deferredBytes > maxDeferredBytes {
		p.deferredBytes -= wire.EstimateSize(p.deferred[0])
		p.deferred[0] = nil
		p.deferred = p.deferred[1:]
	}
}

// replayDeferred handles the deferred messages again, after a change of view or epoch.
func (r *Replica) replayDeferred() {
	r.hasDeferredWork = false
	r.monitor.hasNewComplaints = true
	for _, peer := range r.peers {
		if peer == nil {
			continue
		}
		messages := peer.deferred
		peer.deferred, peer.deferredBytes = nil, 0
		for _, message := range messages {
			r.dispatch(peer, message)
		}
	}
}

// rateLimiter is a token bucket on the replica's monotonic time, in the form
// of the generic cell rate algorithm. The zero value is full.
type rateLimiter struct{ emptyUntil time.Duration }

// allow takes a token from a bucket that holds burst and gains one per interval.
func (l *rateLimiter) allow(now, interval time.Duration, burst int) bool {
	next := max(l.emptyUntil, now) + interval
	if next-now > interval*time.Duration(burst) {
		return false
	}
	l.emptyUntil = next
	return true
}
