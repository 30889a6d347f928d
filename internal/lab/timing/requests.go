package timing

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
)

// phaseNames lists the consecutive phases of a request. Those from the cut to the commit votes are measured
// at the member whose vote completed the quorum, so they add up to the client's wait.
var phaseNames = [...]string{
	"the lab dispatches and signs", "to the origin, and admission", "to the leader, until the cut", "the cut's way", "building the block", "WAL write, prepare",
	"prepare votes' way", "WAL write, commit", "commit votes' way", "answer and its check",
}

type phaseDurations [len(phaseNames)]int64

func (p *phaseDurations) computeTotal() (microseconds int64) {
	for _, duration := range p {
		microseconds += duration
	}
	return microseconds
}

// request is a certified request that the traces cover.
type request struct {
	*record.Record
	block *block
	// origin is the first member that got it.
	origin                   *memberTrace
	responderID              certificate.MemberID
	submittedAt, committedAt certificate.Timestamp
	actual, limit            phaseDurations
}

type submission struct {
	member *memberTrace
	time   certificate.Timestamp
}

// maxClockOffset is the difference between two machines' clocks that the lab allows.
const maxClockOffset = 100 * time.Millisecond

// traceRequests returns the requests of histories that the traces cover, by their wait. Each history is that of one machine.
func traceRequests(histories [][]*record.Record, members []*memberTrace, blocks []*block) (requests []*request) {
	submissions := map[int64][]submission{}
	for _, member := range members {
		for _, event := range member.events[tracing.Submission] {
			submissions[event.Key] = append(submissions[event.Key], submission{member, event.Time})
		}
	}
	for _, history := range histories {
		var local []*request
		for _, current := range history {
			if next := findRequest(current, submissions[tracing.GetRequestKey(current.ID)], blocks); next != nil {
				local = append(local, next)
			}
		}
		// The machine's clock is aligned like a member's, by the least delay in each direction. The first percentile ignores a rare request with the key of another.
		var outbound, inbound []int64
		for _, current := range local {
			if current.IsCertified() {
				outbound = append(outbound, int64(current.submittedAt-current.Scheduled)-current.DispatchMicroseconds)
				inbound = append(inbound, int64(current.Completed-current.committedAt))
			}
		}
		if len(inbound) == 0 {
			continue
		}
		slices.Sort(outbound)
		slices.Sort(inbound)
		for _, current := range local {
			current.splitWait(certificate.Timestamp((getPercentile(inbound, 1) - getPercentile(outbound, 1)) / 2))
		}
		requests = append(requests, local...)
	}
	slices.SortFunc(requests, func(a, b *request) int { return cmp.Compare(a.Latency(), b.Latency()) })
	return requests
}

// findRequest returns nil if the traces lack a step of the request.
func findRequest(current *record.Record, submissions []submission, blocks []*block) *request {
	logSize := int64(current.GetMinLogSize())
	if current.IsCertified() {
		logSize = int64(current.Index) + 1
	}
	index, _ := slices.BinarySearchFunc(blocks, logSize, func(candidate *block, logSize int64) int { return cmp.Compare(candidate.logSize, logSize) })
	if index == 0 || index == len(blocks) || blocks[index-1].height != blocks[index].height-1 {
		return nil
	}
	result := &request{Record: current, block: blocks[index]}
	for _, candidate := range submissions {
		isEarliest := result.origin == nil || candidate.time < result.submittedAt
		if isEarliest && candidate.time > current.Scheduled.Add(-maxClockOffset) && candidate.time < result.block.cutAt.Add(maxClockError) {
			result.origin, result.submittedAt = candidate.member, candidate.time
		}
	}
	if result.origin == nil {
		return nil
	}
	// The record of a redemption does not name the member that answered, so that is the first of its members to commit it.
	committers := result.block.actual.passages
	responderIndex := slices.IndexFunc(committers, func(committer passage) bool {
		if current.IsCertified() {
			return committer.member.ID == current.Member
		}
		return slices.ContainsFunc(submissions, func(candidate submission) bool { return candidate.member == committer.member })
	})
	if responderIndex < 0 {
		return nil
	}
	responder := committers[responderIndex]
	result.responderID = responder.member.ID
	result.committedAt = result.block.cutAt + certificate.Timestamp(responder.steps[stepCommit])
	if result.committedAt > current.Completed.Add(maxClockOffset) {
		return nil // the member got the block by bulk catch-up, which its trace does not show
	}
	return result
}

// splitWait sets the phases. clockOffset is how far the client's clock is ahead of the members'.
func (r *request) splitWait(clockOffset certificate.Timestamp) {
	cutAt := r.block.cutAt
	r.actual = r.block.actual.splitCommit(int64(r.committedAt - cutAt))
	r.actual[0] = r.DispatchMicroseconds
	r.actual[1] = int64(r.submittedAt-r.Scheduled+clockOffset) - r.DispatchMicroseconds
	r.actual[2] = int64(cutAt - r.submittedAt)
	r.actual[len(r.actual)-1] = int64(r.Completed - clockOffset - r.committedAt)

	// The limit is that of the best member at the client's site, with the delay between two members there.
	for _, origin := range r.block.limit.passages {
		if origin.member.Site != r.Site {
			continue
		}
		localDelay := int64(0)
		for _, peer := range r.block.limit.passages {
			if delay := origin.member.delays[peer.member.ID]; peer.member.Site == r.Site && delay > 0 && (localDelay == 0 || delay < localDelay) {
				localDelay = delay
			}
		}
		limit := r.block.limit.splitCommit(origin.steps[stepCommit])
		limit[1], limit[2], limit[len(limit)-1] = localDelay, origin.steps[stepCut], localDelay
		if r.limit.computeTotal() == 0 || limit.computeTotal() < r.limit.computeTotal() {
			r.limit = limit
		}
	}
}

// splitCommit returns the phases from the cut until a commit that many microseconds later.
func (c *course) splitCommit(commit int64) phaseDurations {
	prepare, lock := &c.prepareVoter.steps, &c.commitVoter.steps
	return phaseDurations{
		3: prepare[stepCut], prepare[stepBuilt] - prepare[stepCut], prepare[stepPrepareVote] - prepare[stepBuilt],
		lock[stepLocked] - prepare[stepPrepareVote], lock[stepCommitVote] - lock[stepLocked], commit - lock[stepCommitVote],
	}
}
