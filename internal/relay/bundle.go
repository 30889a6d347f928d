package relay

import (
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A relay collects the votes of its users and its own, and sends them to the other relays in one message.

// maxBundleDelay is how long a vote waits for the rest of its site (journal/vote-routing.md).
const maxBundleDelay = time.Millisecond

// unsentBundle names the votes for one statement that a relay has yet to forward.
type unsentBundle struct {
	statement certificate.Statement
	signers   []certificate.MemberID
	dueAt     time.Duration
}

// user is what a relay knows about the votes, in the current view, of a member that it serves or of itself.
type user struct {
	id certificate.MemberID
	// prepareHeight and commitHeight are those of the last votes.
	prepareHeight, commitHeight uint64
	deferrals
}

func (u *user) getHeight(kind certificate.StatementKind) *uint64 {
	if kind == certificate.KindPrepare {
		return &u.prepareHeight
	}
	return &u.commitHeight
}

func (r *Router) findUser(id certificate.MemberID) *user {
	if index := slices.IndexFunc(r.users, func(held *user) bool { return held.id == id }); index >= 0 {
		return r.users[index]
	}
	return nil
}

// ReceiveVotes takes a peer's votes, after the core has.
func (r *Router) ReceiveVotes(now time.Duration, from certificate.MemberID, message *wire.Votes) {
	if r.peers.GetPeer(from).Heartbeat.Route.UsesRelay(r.self) {
		r.collectVotes(now, from, message)
	}
}

// collectVotes adds the sender's own new votes to the unsent bundles, and reports whether it took all.
func (r *Router) collectVotes(now time.Duration, from certificate.MemberID, message *wire.Votes) (isCollected bool) {
	isCollected = true
	for i := range message.Votes {
		vote := &message.Votes[i]
		if vote.Signer != from || !r.core.ClaimVote(vote) {
			isCollected = false
			continue
		}
		sender := r.findUser(from)
		if sender == nil {
			sender = &user{id: from}
			r.users = append(r.users, sender)
		}
		*sender.getHeight(vote.Kind) = vote.Height
		if vote.Kind == certificate.KindCommit && message.DefersCommit {
			sender.deferHeight(vote.Height)
		}
		index := slices.IndexFunc(r.bundles, func(unsent unsentBundle) bool { return unsent.statement == vote.Statement })
		if index < 0 {
			index, r.bundles = len(r.bundles), append(r.bundles, unsentBundle{statement: vote.Statement, dueAt: now + maxBundleDelay})
		}
		r.bundles[index].signers = append(r.bundles[index].signers, from)
	}
	return isCollected
}

// isVoteExpected reports whether some user's last vote was for the parent of statement's block.
// So a user that is silent or a block behind delays one bundle, and not each.
func (r *Router) isVoteExpected(statement *certificate.Statement) bool {
	return slices.ContainsFunc(r.users, func(held *user) bool { return *held.getHeight(statement.Kind)+1 == statement.Height })
}

func takesBundles(peer *peers.Peer) bool { return peer.Heartbeat.Route.TakesBundles }

// SendBundles forwards each bundle that is complete or has waited for maxBundleDelay.
func (r *Router) SendBundles(now time.Duration) {
	r.bundles = slices.DeleteFunc(r.bundles, func(unsent unsentBundle) bool {
		if now < unsent.dueAt && r.isVoteExpected(&unsent.statement) {
			return false
		}
		if recipients := r.listRecipients(takesBundles); len(recipients) > 0 {
			if bundle := r.core.MakeBundle(&unsent.statement, unsent.signers); bundle != nil {
				r.network.Multicast(recipients, bundle)
			}
		}
		return true
	})
}

// Deadline returns when SendBundles must next be called.
func (r *Router) Deadline() time.Duration {
	if len(r.bundles) == 0 || r.peers.Measurements().IsSingleSite {
		return math.MaxInt64
	}
	return r.bundles[0].dueAt
}
