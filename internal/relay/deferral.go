package relay

// A commit QC also finalizes every ancestor. So a member that has no use for a block yet tells its
// relay, with its commit vote, to leave out that block's QC, and verifies a later one instead.

// maxDeferredCount is the most consecutive commit QCs that a relay leaves out for one user.
const maxDeferredCount = 16

// deferrals holds the heights whose commit QCs a user can do without.
type deferrals struct {
	// heights is indexed by the height modulo its length.
	heights [maxDeferredCount]uint64
	// sentHeight is that of the last commit QC that the user was sent.
	sentHeight uint64
}

func (d *deferrals) deferHeight(height uint64) { d.heights[height%maxDeferredCount] = height }

// takeCommitQC reports whether the user needs the commit QC of height, for that block or for
// an ancestor whose own QC the relay never formed. If so, it counts as sent.
func (d *deferrals) takeCommitQC(height uint64) bool {
	for next := d.sentHeight + 1; next <= height; next++ {
		if d.heights[next%maxDeferredCount] != next {
			d.sentHeight = height
			return true
		}
	}
	return false
}
