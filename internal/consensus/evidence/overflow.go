package evidence

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bulwark-council/bulwark/certificate"
)

// A member can fill its own backlog with decoys. Its votes for current rounds then overflow: they are retained, and
// broadcast outside the limit on gossip, because the blocks limit their rate. Its other statements are refused, and only
// the latest of them are compared with what arrives later.

const (
	// maxRefusedCount bounds the refused statements of one signer.
	maxRefusedCount = 4096
	// lateVoteRate is the number of one signer's votes for past rounds that may overflow in a second.
	lateVoteRate = 16
)

// overflowVote is a vote for a current round that arrived while its signer's backlog was full.
type overflowVote struct {
	record
	arrivedAt time.Duration
}

// sampleLateVote reports whether a statement overflows although it is for no current round. A flood delays the reading
// of its sender's votes, so some of those that contradict a remembered block must still be broadcast.
func (d *Detector) sampleLateVote(now time.Duration, statement *certificate.SignedStatement) bool {
	return d.contradictsBuiltBlock(statement) && d.members[statement.Signer].lateVoteLimiter.AllowN(convertToTime(now), 1)
}

// TakeOverflow returns the verified votes to broadcast for ObserveOverflow. The receivers
// do not retain all, so each vote has waited for settleTimeout, in which the other half of a pair can arrive.
func (d *Detector) TakeOverflow(now time.Duration) (votes []certificate.SignedStatement) {
	if len(d.overflow) == 0 || now-d.overflow[0].arrivedAt < settleTimeout+passInterval { // fewer frames cost less
		return nil
	}
	for len(d.overflow) > 0 && now-d.overflow[0].arrivedAt >= settleTimeout {
		held := popFront(&d.overflow).record
		d.compareWithLog(held.group) // a settled record is not archived
		// A vote that conflicts with one for the committed block is for another block, and so is broadcast itself.
		committedHash, isCommitted := d.expected.Peek(getCommittedSlot(held.statement.Height))
		if isCommitted && committedHash == held.statement.Hash {
			continue
		}
		if signature := held.getSignature(); !signature.isDiscarded && d.isWatched(signature.signer, held.statement.Kind) && d.verifyRecord(now, held) {
			votes = append(votes, held.getSigned())
		}
	}
	return votes
}

// ObserveOverflow compares the unverified votes from a peer's TakeOverflow with the retained statements. It retains those
// that contradict a built block, since the true vote may come later. The blocks bound their number.
func (d *Detector) ObserveOverflow(now time.Duration, sender certificate.MemberID, votes []certificate.SignedStatement) {
	var retained []record
	for i := range votes {
		vote := &votes[i]
		if vote.Signer == sender {
			d.observe(now, sender, vote, originMessage) // no honest member gossips its own
			continue
		}
		d.observe(now, sender, vote, originOverflow)
		if now < d.gossip.overflowResumeTimes[sender] || !d.contradictsBuiltBlock(vote) || !d.isWatched(vote.Signer, vote.Kind) {
			continue
		}
		if _, found := d.store.findInSlot(now, vote); !found {
			retained = append(retained, d.store.add(now, sender, vote))
		}
	}
	// An honest sender has verified each vote, so one sample is enough. No sender can predict the nanoseconds of now.
	if len(retained) > 0 && !d.verifyRecord(now, retained[uint64(now)%uint64(len(retained))]) {
		d.gossip.overflowResumeTimes[sender] = now + retention
	}
}

// contradictsBuiltBlock reports whether statement is a vote for another block than the one that is remembered for its slot.
func (d *Detector) contradictsBuiltBlock(statement *certificate.SignedStatement) bool {
	if statement.Kind != certificate.KindPrepare && statement.Kind != certificate.KindCommit {
		return false
	}
	builtHash, isKnown := d.expected.Peek(getBlockSlot(&statement.Statement))
	return isKnown && builtHash != statement.Hash
}

// recordRefused keeps an unverified statement that the member has sent as its own, in place of the oldest.
func (m *member) recordRefused(statement *certificate.SignedStatement) {
	if m.refused == nil {
		m.refused, _ = simplelru.NewLRU[slot, certificate.SignedStatement](maxRefusedCount, nil) // fails only for a size below 1
	}
	m.refused.Add(getSlot(&statement.Statement), *statement)
}

// compareWithRefused accuses the signer if arrived conflicts with one of its refused statements. isHandled
// is true after that, and for an unverified statement of the sender's own, which must not replace the earlier one.
func (d *Detector) compareWithRefused(now time.Duration, arrived *arrival) (isHandled bool) {
	signer, key := &d.members[arrived.Signer], getSlot(&arrived.Statement)
	if signer.refused == nil {
		return false
	}
	earlier, found := signer.refused.Peek(key)
	if !found || earlier == *arrived.SignedStatement {
		return false
	}
	// The signer has sent the earlier statement, so it pays unless the two convict it.
	isOwn := arrived.sender == arrived.Signer
	if !arrived.hasWaited && !arrived.isVerified && !d.mayVerify(now, arrived.Signer) {
		signer.deferArrival(arrived)
		return isOwn
	}
	if !d.verifyArrival(now, arrived) {
		return isOwn
	}
	signer.refused.Remove(key)
	if !certificate.Conflicts(&earlier.Statement, &arrived.Statement) {
		signer.forgeryLimiter.AllowN(convertToTime(now), 1)
		return false
	}
	return d.verifyArrival(now, &arrival{SignedStatement: &earlier, sender: arrived.Signer, hasWaited: true}) && d.accuse(earlier, *arrived.SignedStatement)
}
