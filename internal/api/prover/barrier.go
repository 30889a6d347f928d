package prover

import (
	"context"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// A client can hold a certificate for a block that most members have voted for and not yet committed. So an answer that
// no certificate proves, such as "not found" or "unknown principal", first waits for every block that the member had voted for when the call arrived.

// HasCommitted reports whether both the log and the state machine have reached height.
func (p *Prover) HasCommitted(height uint64) bool {
	tip := p.Store.Tip().Header
	return tip.Height >= height && p.Machine.Directory().Time() >= tip.Time
}

// WaitForHeight returns nil once HasCommitted(height), or a refusal after MaxCommitAge. The caller must hold no slot.
func (p *Prover) WaitForHeight(ctx context.Context, height uint64) *bulwarkv1.Refusal {
	ctx, cancel := context.WithTimeout(ctx, MaxCommitAge)
	defer cancel()
	for {
		nextCommit := p.Commits.WatchNextCommit()
		if refusal := p.CheckCurrent(); refusal != nil || p.HasCommitted(height) {
			return refusal
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
			return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY,
				"member %d has voted for block %d, which it has not committed yet; try another member", p.Self, height)
		}
	}
}

// WaitForVotedBlocks is WaitForHeight for the highest block that the member has voted for.
func (p *Prover) WaitForVotedBlocks(ctx context.Context) *bulwarkv1.Refusal {
	return p.WaitForHeight(ctx, p.Replica.GetVotedHeight())
}
