package consensus

import "time"

// journal/block-interval.md has the measurements behind these values.
const (
	// loneBlockInterval follows a block that carried a single request, so a
	// sequential client does not wait for a batch that will not come.
	loneBlockInterval = 4 * time.Millisecond
	// The interval stretches on a slow network or machine, so that about this
	// many blocks are in flight.
	targetPipelineDepth = 4
	maxPipelineDepth    = 12
)

// chooseBlockInterval returns the least time until the next proposal.
func (r *Replica) chooseBlockInterval(isLoneRequest bool) time.Duration {
	if !r.monitor.isSingleSite {
		return max(minBlockInterval, r.proposer.commitLatency/targetPipelineDepth)
	}
	// Without a WAN the latency is all work, to which more blocks in flight would only add.
	interval := r.proposer.commitLatency * 2 / 3
	if isLoneRequest {
		return max(loneBlockInterval, interval)
	}
	return max(singleSiteBlockInterval, interval)
}
