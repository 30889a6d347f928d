package timing

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
)

// step is a point that a block passes at each member.
type step int

const (
	stepCut step = iota
	// stepBuilt and stepLocked are the starts of the WAL writes of the two votes.
	stepBuilt
	stepPrepareVote
	stepLocked
	stepCommitVote
	stepCommit
	stepCount
)

var stepNames = [stepCount]string{"has the cut", "has built the block", "prepare vote", "has the prepare QC", "commit vote", "commit"}

// never is the time of a step that a member did not reach.
const never = math.MaxInt64

// passage holds the microseconds from a block's cut to each step at one member.
type passage struct {
	member *memberTrace
	steps  [stepCount]int64
}

// passages has one element for each member that committed a block.
type passages []passage

func (p passages) sortBy(current step) passages {
	return slices.SortedStableFunc(slices.Values(p), func(a, b passage) int { return cmp.Compare(a.steps[current], b.steps[current]) })
}

// course is the way of a block through the council.
type course struct {
	// passages is in the order of the commits.
	passages
	// prepareVoter and commitVoter cast the votes that complete the two quorums.
	prepareVoter, commitVoter passage
}

// newCourse reports false if the passages lack a quorum of either vote.
func newCourse(all passages, quorumSize int) (*course, bool) {
	if len(all) < quorumSize {
		return nil, false
	}
	result := &course{
		passages:     all.sortBy(stepCommit),
		prepareVoter: all.sortBy(stepPrepareVote)[quorumSize-1], commitVoter: all.sortBy(stepCommitVote)[quorumSize-1],
	}
	return result, result.prepareVoter.steps[stepPrepareVote] != never && result.commitVoter.steps[stepCommitVote] != never
}

// block is a committed block.
type block struct {
	height, logSize, view int64
	leader                *memberTrace
	cutAt                 certificate.Timestamp
	// limit is the course with no delay but the least of each link and of a WAL write.
	actual, limit *course
}

// listBlocks returns, by height, the blocks whose cut and quorums are in the traces. Their limits count only the votes of voters.
func listBlocks(members, voters []*memberTrace, quorumSize int) (blocks []*block) {
	byHeight := map[int64]*block{}
	leastWrite := int64(never)
	for _, member := range members {
		for _, event := range member.events[tracing.CutSent] {
			known := byHeight[event.Key]
			if known == nil || event.Value > known.view || event.Value == known.view && event.Time < known.cutAt {
				byHeight[event.Key] = &block{height: event.Key, view: event.Value, leader: member, cutAt: event.Time}
			}
		}
		for _, event := range member.events[tracing.PrepareVote] {
			leastWrite = min(leastWrite, event.Value)
		}
	}
	limits := map[*memberTrace]*course{}
	for _, height := range slices.Sorted(maps.Keys(byHeight)) {
		current := byHeight[height]
		var all passages
		for _, member := range members {
			if next := current.tracePassage(member); next.steps[stepCommit] != never {
				all = append(all, next)
			}
		}
		if limits[current.leader] == nil {
			limits[current.leader] = computeLimit(voters, current.leader, leastWrite, quorumSize)
		}
		actual, isComplete := newCourse(all, quorumSize)
		if isComplete && limits[current.leader] != nil {
			current.actual, current.limit = actual, limits[current.leader]
			blocks = append(blocks, current)
		}
	}
	return blocks
}

// tracePassage also sets the block's log size.
func (b *block) tracePassage(member *memberTrace) passage {
	// A vote for a later block stands for this one too.
	findEvent := func(kind tracing.Kind) (tracing.Event, int64) {
		for _, event := range member.selectEvents(kind, b.cutAt.Add(-maxClockError), b.cutAt.Add(maxWait)) {
			if event.Key == b.height || event.Key > b.height && kind != tracing.CutReceived {
				return event, int64(event.Time - b.cutAt)
			}
		}
		return tracing.Event{}, never
	}
	result := passage{member: member}
	steps := &result.steps
	if member != b.leader {
		_, steps[stepCut] = findEvent(tracing.CutReceived)
	}
	var vote, commit tracing.Event
	vote, steps[stepPrepareVote] = findEvent(tracing.PrepareVote)
	steps[stepBuilt] = steps[stepPrepareVote] - vote.Value
	vote, steps[stepCommitVote] = findEvent(tracing.CommitVote)
	steps[stepLocked] = steps[stepCommitVote] - vote.Value
	commit, steps[stepCommit] = findEvent(tracing.Commit)
	if commit.Key == b.height {
		b.logSize = commit.Value
	}
	// A member that fetches the block, or is slower than a quorum, skips steps.
	if steps[stepCommit] != never {
		steps[stepCut] = min(steps[stepCut], steps[stepBuilt], steps[stepCommit])
	}
	return result
}

// computeLimit returns the course of a block if every message took its link's least delay, and computing took no time.
// It returns nil if the leader has no quorum of links.
func computeLimit(members []*memberTrace, leader *memberTrace, writeMicroseconds int64, quorumSize int) *course {
	var all passages
	for _, member := range members {
		if delay, exists := leader.delays[member.ID]; exists {
			all = append(all, passage{member: member, steps: [stepCount]int64{stepCut: delay, stepBuilt: delay, stepPrepareVote: delay + writeMicroseconds}})
		}
	}
	findQuorumArrival := func(receiver *memberTrace, vote step) int64 {
		var arrivals []int64
		for _, voter := range all {
			if delay, exists := receiver.delays[voter.member.ID]; exists {
				arrivals = append(arrivals, voter.steps[vote]+delay)
			}
		}
		slices.Sort(arrivals)
		return arrivals[min(quorumSize, len(arrivals))-1]
	}
	for index := range all {
		steps := &all[index].steps
		steps[stepLocked] = max(steps[stepCut], findQuorumArrival(all[index].member, stepPrepareVote))
		steps[stepCommitVote] = steps[stepLocked] + writeMicroseconds
	}
	for index := range all {
		all[index].steps[stepCommit] = findQuorumArrival(all[index].member, stepCommitVote)
	}
	result, _ := newCourse(all, quorumSize)
	return result
}
