package consensus

import (
	"slices"
	"time"
)

const (
	tickInterval      = 10 * time.Millisecond
	heartbeatInterval = 100 * time.Millisecond
	// maxDelaySample caps one round trip or processing delay, so that a pause or
	// a partition does not leave long timeouts behind.
	maxDelaySample = time.Second
	localRoundTrip = 3 * time.Millisecond
	// processingPeriod is how long one slow vote keeps raising the timeouts.
	processingPeriod = 500 * time.Millisecond
	// lastDelayLifetime exceeds the gap between the votes of an idle council.
	lastDelayLifetime = idleBlockInterval + processingPeriod
	// Verifying client signatures is about half of the work on a block.
	verifyToTotalRatio = 2
	maxUtilization     = processingPeriod * 4 / 5
)

// timeouts are derived from quorumDelay: the round trip plus processing delay
// of the slowest member of the nearest quorum. Byzantine members are too few to push
// it above the value of the slowest honest member.
type timeouts struct {
	quorumDelay time.Duration
	// isSingleSite reports that a quorum is within localRoundTrip, whatever the sites are called.
	isSingleSite bool
	// proposeTimeout is how long a forwarded input may wait for its proposal.
	proposeTimeout time.Duration
	// commitTimeout is how long a timed input may wait for its commit.
	commitTimeout time.Duration
	// silenceTimeout is how long a live peer may send no heartbeat.
	silenceTimeout time.Duration
	// viewTimeout is how long a new view may take to commit its first block.
	viewTimeout time.Duration
	// relayTimeout is how long a relay may take to answer a vote with its QC.
	relayTimeout time.Duration
}

func (r *Replica) updateTimeouts() {
	r.monitor.expireSamples(r.now)
	var buffer [64]time.Duration
	delays := append(buffer[:0], r.getProcessingDelay())
	localCount := 1
	for _, member := range r.epoch.membership.Members() {
		if peer := r.getPeer(member.ID); member.ID != r.self && r.now-peer.lastHeardAt < 2*maxDelaySample && peer.lastHeardAt != 0 {
			delays = append(delays, slices.Max(peer.roundTrips[:])+min(peer.heartbeat.ProcessingDelay, maxDelaySample))
			if peer.roundTripCount > 0 && peer.minRoundTrip < localRoundTrip {
				localCount++
			}
		}
	}
	delay := r.monitor.quorumDelay
	if quorumSize := r.epoch.membership.QuorumSize(); len(delays) >= quorumSize {
		slices.Sort(delays)
		delay = delays[quorumSize-1]
	}
	isSingleSite, blockInterval := localCount >= r.epoch.membership.QuorumSize(), minBlockInterval
	if isSingleSite {
		blockInterval = singleSiteBlockInterval
	}
	r.monitor.timeouts = timeouts{
		quorumDelay:    delay,
		isSingleSite:   isSingleSite,
		proposeTimeout: blockInterval + tickInterval + delay,
		commitTimeout:  blockInterval + 2*tickInterval + 2*delay,
		silenceTimeout: 2*heartbeatInterval + 2*delay,
		viewTimeout:    heartbeatInterval + max(heartbeatInterval, 5*delay),
		relayTimeout:   2*tickInterval + 3*delay/2,
	}
}

// processing measures how long this member takes from handling a message to
// releasing its vote. It excludes every wait that a leader controls.
type processing struct {
	// waitingSince and writingSince date the oldest vote in the next batch and in
	// the batch in flight, or are 0.
	waitingSince, writingSince time.Duration
	// verifyDuration is the longest signature verification of a recent proposal.
	verifyDuration time.Duration
	// lastDelay stands in for maxDelays while this member signs nothing, until lastDelayExpiresAt.
	lastDelay, lastDelayExpiresAt time.Duration
	// maxDelays holds the longest delay of this processingPeriod and the last.
	maxDelays [2]time.Duration
	// verifyTotals holds the time spent verifying proposals in the same two periods.
	verifyTotals [2]time.Duration
	periodStart  time.Duration
}

// expireSamples runs on a timer. If only votes ended a period, a mute leader would
// keep the long timeouts of the backlog before it.
func (p *processing) expireSamples(now time.Duration) {
	if now > p.periodStart+processingPeriod {
		p.maxDelays, p.periodStart = [2]time.Duration{0, p.maxDelays[0]}, now
		p.verifyTotals = [2]time.Duration{0, p.verifyTotals[0]}
	}
	if now > p.lastDelayExpiresAt {
		p.lastDelay = 0
	}
}

func (r *Replica) noteVerification(duration time.Duration) {
	p := &r.monitor.processing
	p.verifyDuration = max(p.verifyDuration, duration)
	p.verifyTotals[0] += duration
}

func (r *Replica) noteSignature() {
	if r.monitor.waitingSince == 0 {
		r.monitor.waitingSince = r.now
	}
}

func (r *Replica) startProcessing() {
	r.monitor.writingSince, r.monitor.waitingSince = r.monitor.waitingSince, 0
}

func (r *Replica) finishProcessing() {
	p := &r.monitor.processing
	if p.writingSince == 0 {
		return
	}
	delay := r.now - p.writingSince + p.verifyDuration
	r.host.ObserveLatency(StageVote, delay)
	p.maxDelays[0] = max(p.maxDelays[0], delay)
	p.lastDelay, p.lastDelayExpiresAt = delay, r.now+lastDelayLifetime
	p.writingSince, p.verifyDuration = 0, 0
}

func (r *Replica) getProcessingDelay() time.Duration {
	p := &r.monitor.processing
	delay := max(p.maxDelays[0], p.maxDelays[1], p.lastDelay)
	// Near capacity, proposals also wait in the socket, where no timer sees them.
	// As in any queue, that wait grows with 1 / (1 - utilization).
	busy := min(verifyToTotalRatio*slices.Max(p.verifyTotals[:]), maxUtilization)
	delay = min(delay, maxDelaySample) * processingPeriod / (processingPeriod - busy)
	if p.writingSince != 0 {
		delay = max(delay, r.now-p.writingSince)
	}
	return min(delay, maxDelaySample)
}
