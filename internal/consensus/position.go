package consensus

import (
	"iter"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// This file has the methods that only report the Core's state.

// Epoch returns the number of the current epoch.
func (c *Core) Epoch() uint64 { return c.epoch.number }

// Membership returns the members of the current epoch.
func (c *Core) Membership() *certificate.Membership { return c.epoch.membership }

// View returns the number of the current view.
func (c *Core) View() uint64 { return c.view.number }

// Leader returns the leader of the current view.
func (c *Core) Leader() certificate.MemberID { return c.view.leader }

// Leaders returns the result of Host.OrderLeaders for the current epoch.
func (c *Core) Leaders() []certificate.MemberID { return c.epoch.leaders }

// HasBase reports whether the block from which the current view starts is known.
func (c *Core) HasBase() bool {
	_, hasBase := c.findBase()
	return hasBase
}

// HasViewCommitted reports that a block above the base was committed in the current view.
// Voting on the base again is not progress: a mute leader can do that much.
func (c *Core) HasViewCommitted() bool { return c.view.hasCommitted }

// HasCommittedEarlierBlocks reports that every block that was certified before this process started is
// committed. In a view that the process has resumed, that holds only from its fence on.
func (c *Core) HasCommittedEarlierBlocks() bool {
	return c.view.hasCommitted && c.fence.height <= c.tree.root.block.Height
}

// Tip returns the header of the last committed block.
func (c *Core) Tip() *certificate.Header { return &c.tree.root.block.Header }

// CertifiedHeight returns the height of the highest commit QC, whose blocks may be missing.
func (c *Core) CertifiedHeight() uint64 {
	if len(c.commitQCs) > 0 {
		return c.commitQCs[len(c.commitQCs)-1].Height
	}
	return c.tree.root.block.Height
}

// CommitQC returns the highest commit QC that was applied in the current epoch, or nil.
func (c *Core) CommitQC() *certificate.QC { return c.epoch.commitQC }

// HighestQC returns the highest QC of the current view, or nil.
func (c *Core) HighestQC() *certificate.QC { return c.view.highestQC }

// IsInView reports whether statement, which may be nil, is for the current view.
func (c *Core) IsInView(statement *certificate.SignedStatement) bool {
	return statement != nil && statement.Epoch == c.epoch.number && statement.View == c.view.number
}

// FindArrival returns when the uncommitted block with the given hash reached this member.
func (c *Core) FindArrival(hash certificate.Hash) (time.Duration, bool) {
	if node := c.tree.nodes[hash]; node != nil {
		return node.arrivedAt, true
	}
	return 0, false
}

// HasUntimelyBlock reports that this member refuses its next prepare vote because of the block's time.
func (c *Core) HasUntimelyBlock() bool { return c.view.hasUntimelyBlock }

// IsVoteWithheld reports that the time, a rejoin or a redemption of a built block keeps this member from its next prepare vote.
func (c *Core) IsVoteWithheld() bool { return c.view.isVoteWithheld }

// FindHighestCommitQC returns the QC of CertifiedHeight, or nil.
func (c *Core) FindHighestCommitQC() *certificate.QC {
	if len(c.commitQCs) > 0 {
		return c.commitQCs[len(c.commitQCs)-1]
	}
	return c.epoch.commitQC
}

// HasPreparedChild reports whether this member has voted, in the current view, above the block of one of its votes.
func (c *Core) HasPreparedChild(vote *certificate.SignedStatement) bool {
	last := c.signer.Current().Prepare
	return c.IsInView(vote) && c.IsInView(last) && last.Height > vote.Height
}

// IterateLayers yields the height and the result of the block of a vote and of its uncommitted ancestors, highest first.
func (c *Core) IterateLayers(vote *certificate.SignedStatement) iter.Seq2[uint64, *state.Layer] {
	return func(yield func(uint64, *state.Layer) bool) {
		node := c.tree.nodes[vote.Hash]
		for node != nil && node.layer != nil && yield(node.block.Height, node.layer) {
			node = c.tree.nodes[node.block.Parent]
		}
	}
}
