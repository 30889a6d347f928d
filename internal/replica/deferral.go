package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// maxCommitDeferral is how long a member does without commit QCs that nobody waits for (journal/cpu-per-block.md).
const maxCommitDeferral = 40 * time.Millisecond

// maxDeferredCost is the uncommitted cost from which a QC is cheap beside its blocks.
const maxDeferredCost = state.MaxBlockCost / 2

// deferralState records the commit votes for which this member last asked for the QC, and last did not.
type deferralState struct {
	requestedAt, deferredAt time.Duration
	requested               certificate.Rank
}

// sendVotes sends released votes, and tells the relay whether the QC of the commit votes is needed at once.
func (r *Replica) sendVotes(message *wire.Votes) {
	for i := len(message.Votes) - 1; i >= 0; i-- {
		if vote := &message.Votes[i]; vote.Kind == certificate.KindCommit {
			if r.canDeferCommit(vote) {
				message, r.deferral.deferredAt = &wire.Votes{Votes: message.Votes, DefersCommit: true}, r.now
			} else {
				r.deferral.requestedAt, r.deferral.requested = r.now, vote.Rank()
			}
			break
		}
	}
	r.router.SendVotes(r.now, message)
}

// canDeferCommit reports that no waiting input and no change of the registry is in
// the blocks that vote adds, and that a later block follows, whose QC will finalize them.
func (r *Replica) canDeferCommit(vote *certificate.SignedStatement) bool {
	last := r.deferral.requested
	if !r.router.Route().HasRelay || r.isLeader() || r.now-r.deferral.requestedAt >= maxCommitDeferral || r.orderer.IsTiming() ||
		last.Epoch != vote.Epoch || last.View != vote.View || !r.core.HasPreparedChild(vote) {
		return false
	}
	cost := 0
	for height, layer := range r.core.IterateLayers(vote) {
		if cost += layer.Cost(); cost > maxDeferredCost || height > last.Height && (layer.ChangesRegistry() || r.pool.HoldsAny(layer.Ordered())) {
			return false
		}
	}
	return true
}

// getCommitLag returns by how much this member's own deferrals may now delay its commits.
func (r *Replica) getCommitLag() time.Duration {
	if r.deferral.deferredAt == 0 || r.now-r.deferral.deferredAt > 2*maxCommitDeferral {
		return 0
	}
	return maxCommitDeferral
}
