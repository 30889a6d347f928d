package byzantine

import (
	"crypto/ed25519"
	"sync"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// equivocator sends the true statement to the peers with even IDs and a
// conflicting one to the others. It sends to all of them directly, whatever
// route the member chose, so that no peer gets both.
type equivocator struct {
	key            ed25519.PrivateKey
	hasEquivocated atomic.Bool

	mutex sync.Mutex
	// highestSent holds, by kind, the rank of the last statement that was sent.
	highestSent [certificate.KindCommit + 1]certificate.Rank
}

// HasEquivocated reports whether the member has sent two conflicting votes.
func (e *equivocator) HasEquivocated() bool { return e.hasEquivocated.Load() }

// claimSlot reports whether vote is new: the member filters it once for each recipient.
func (e *equivocator) claimSlot(vote *certificate.SignedStatement) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if vote.Kind > certificate.KindCommit || vote.Rank().Compare(e.highestSent[vote.Kind]) <= 0 {
		return false
	}
	e.highestSent[vote.Kind] = vote.Rank()
	return true
}

func (b *Behavior) signWithHash(vote certificate.SignedStatement, hash certificate.Hash) certificate.SignedStatement {
	vote.Hash = hash
	vote.Signature = certificate.Signature(ed25519.Sign(b.key, vote.SigningBytes(b.council.ID())))
	return vote
}

func (b *Behavior) sendToHalves(original, conflicting wire.Message) {
	for _, peer := range b.peers {
		b.network.SendUnfiltered(peer, [...]wire.Message{original, conflicting}[peer%2])
	}
	b.hasEquivocated.Store(true)
}

func (b *Behavior) equivocateVote(vote certificate.SignedStatement) {
	if !b.claimSlot(&vote) {
		return
	}
	// All equivocators choose the same false hash.
	hash := vote.Hash
	hash[0] ^= 1
	b.sendToHalves(
		&wire.Votes{Votes: []certificate.SignedStatement{vote}},
		&wire.Votes{Votes: []certificate.SignedStatement{b.signWithHash(vote, hash)}})
}

func (b *Behavior) signOrdering(hash certificate.Hash) certificate.Signature {
	return certificate.Signature(ed25519.Sign(b.key, wire.GetOrderingBytes(b.council.ID(), hash)))
}

// equivocateCut sends a peer with an odd ID a valid cut for another block.
func (b *Behavior) equivocateCut(to certificate.MemberID, cut *wire.Cut) {
	sent := *cut
	if to%2 == 1 {
		sent.Time, sent.Inline = sent.Time+1, nil
		sent.Signature = certificate.Signature(ed25519.Sign(b.key, new(sent.GetStatement(sent.Hash())).SigningBytes(b.council.ID())))
	}
	b.network.SendUnfiltered(to, &sent)
}
