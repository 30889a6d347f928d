package consensus

import (
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// UnknownFence is the fence of a member that lacks the positions of a quorum.
const UnknownFence = math.MaxUint64

// fenceState keeps a process from signing a cut, a prepare vote or a new view where an earlier process of the
// member may have. The WAL cannot show that, because it may have been rolled back without a witness.
//
// Each such signature follows durable signatures of a quorum: view changes for its view, commit votes for the seal
// before its epoch, and commit votes at most VoteWindow below its height. That quorum shares a correct peer with
// any quorum that reports its positions to this process. No WAL has a cut, so the position in the member's own WAL counts too:
// with an intact disk the member is no fault, and may be the only correct member that the two quorums share.
// journal/restart-fence.md and journal/cuts-as-evidence.md have the argument in full.
type fenceState struct {
	// positions holds the first that each peer of the current membership has reported to this process.
	positions [certificate.MaxMemberCount]*wire.SignerPosition
	// isLifted reports that no earlier process has entered the current epoch, and so any later one.
	isLifted bool
	// height is the highest at which an earlier process may have voted in the current view. It is 0 if none has signed there.
	height uint64
}

// GetFence returns the height that must be committed before a voting member signs
// prepare votes in the current view. It is 0 if the member signs them, or is not voting.
func (c *Core) GetFence() uint64 {
	if c.fence.height <= c.tree.root.block.Height || !c.IsVoting() {
		return 0
	}
	return c.fence.height
}

func (c *Core) needsPosition(peer certificate.MemberID) bool {
	return !c.fence.isLifted && c.fence.positions[peer] == nil
}

func (c *Core) recordPosition(peer certificate.MemberID, position *wire.SignerPosition) {
	if c.needsPosition(peer) {
		c.fence.positions[peer] = position
		c.updateFence()
	}
}

// updateFence runs when the view or the known positions change.
func (c *Core) updateFence() {
	c.fence.height = 0
	if !c.fence.isLifted {
		reports := c.collectPositions()
		if c.view.leader != c.self { // it signs no cut, and its WAL has its votes
			reports.own = wire.SignerPosition{IsFirstProcess: true}
		}
		c.fence.height = reports.computeFence(certificate.Rank{Epoch: c.epoch.number, View: c.view.number}, c.epoch.seal.Height)
	}
}

// carryFenceOverSeal runs before the Core leaves its epoch for the one after seal, whose membership is next.
func (c *Core) carryFenceOverSeal(seal *certificate.Header, next *certificate.Membership) {
	if c.epoch.membership == nil {
		return
	}
	membershipHash := c.epoch.membership.Hash()
	if seal.MembershipHash == membershipHash && c.collectPositions().isSealNew(seal.Height) {
		c.fence.isLifted = true
	}
	if next.Hash() != membershipHash {
		clear(c.fence.positions[:]) // an ID may now name another machine
	}
}

func (c *Core) collectPositions() positionReports {
	reports := positionReports{own: c.recovery.baseline.GetPosition(), requiredCount: countRequiredPositions(c.epoch.membership.QuorumSize())}
	for _, member := range c.epoch.membership.Members() {
		if position := c.fence.positions[member.ID]; position != nil {
			reports.positions = append(reports.positions, position)
		}
	}
	return reports
}

// countRequiredPositions leaves out the member itself. If it has lost a signature, it is one of the f faults that two quorums may share.
func countRequiredPositions(quorumSize int) int { return quorumSize - 1 }

// positionReports has the positions of the peers of one membership. Only the lowest requiredCount matter, so a false high one does no harm.
type positionReports struct {
	// own is the position with which the member's process has started.
	own           wire.SignerPosition
	positions     []*wire.SignerPosition
	requiredCount int
}

// computeFence returns the highest height at which an earlier process may have voted in view, or 0 if none has signed there.
// sealHeight is that of the seal before the view's epoch.
func (r positionReports) computeFence(view certificate.Rank, sealHeight uint64) uint64 {
	if r.isViewUnused(view) {
		return 0
	}
	committedBound := r.findCommittedBound()
	if committedBound >= UnknownFence-VoteWindow {
		return UnknownFence
	}
	return max(committedBound, sealHeight) + VoteWindow
}

// isViewUnused says nothing about a later epoch, which a seal of an earlier view may have begun.
func (r positionReports) isViewUnused(view certificate.Rank) bool {
	isEarlier := func(position *wire.SignerPosition) bool {
		return view.Compare(certificate.Rank{Epoch: position.Epoch, View: position.View}) > 0
	}
	var earlierCount, firstCount int
	for _, position := range r.positions {
		if isEarlier(position) {
			earlierCount++
		}
		if position.IsFirstProcess {
			firstCount++
		}
	}
	return view.View > 0 && earlierCount >= r.requiredCount && isEarlier(&r.own) ||
		view.Epoch == 1 && firstCount >= r.requiredCount && r.own.IsFirstProcess
}

// isSealNew reports that no earlier process has committed the seal of this membership at height.
func (r positionReports) isSealNew(height uint64) bool {
	return height > r.findCommittedBound() && height > r.own.LockHeight
}

// findCommittedBound returns a height above which no earlier process has committed a block of this membership, or UnknownFence.
func (r positionReports) findCommittedBound() uint64 {
	if len(r.positions) < r.requiredCount {
		return UnknownFence
	}
	heights := make([]uint64, len(r.positions))
	for index, position := range r.positions {
		heights[index] = position.LockHeight
	}
	slices.Sort(heights)
	return heights[r.requiredCount-1]
}
