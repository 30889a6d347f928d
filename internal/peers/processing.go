package peers

import "time"

// processingPeriod is how long one slow vote keeps raising the peak delay.
const processingPeriod = 500 * time.Millisecond

// processing measures how long this member takes for its part of a vote. It excludes every
// wait for a message, since a leader controls those.
type processing struct {
	// writingSince dates the WAL batch in flight, or is 0.
	writingSince time.Duration
	// verifyDelay is the longest that a block has spent with the verifier since the last batch.
	verifyDelay time.Duration
	// maxDelays holds the longest delay of this processingPeriod and the last.
	maxDelays [2]time.Duration
	// blockCosts holds the highest cost of a block in the same periods.
	blockCosts  [2]int
	periodStart time.Duration

	writeDelay time.Duration
}

// expireSamples runs on a timer. If only votes ended a period, a mute leader would
// keep the long timeouts of the backlog before it.
func (p *processing) expireSamples(now time.Duration) {
	if now > p.periodStart+processingPeriod {
		p.maxDelays, p.blockCosts, p.periodStart = [2]time.Duration{0, p.maxDelays[0]}, [2]int{0, p.blockCosts[0]}, now
	}
}

func (p *processing) getBlockCost() int { return max(p.blockCosts[0], p.blockCosts[1]) }

// ObserveBlock reports the cost of a block that the member has verified or executed.
func (t *Tracker) ObserveBlock(cost int) {
	t.processing.blockCosts[0] = max(t.processing.blockCosts[0], cost)
}

// report returns the values of a heartbeat.
func (p *processing) report(now time.Duration) (peakDelay, writeDelay time.Duration) {
	peakDelay = max(p.maxDelays[0], p.maxDelays[1])
	if p.writingSince != 0 {
		peakDelay = max(peakDelay, now-p.writingSince)
	}
	return min(peakDelay, MaxDelay), min(p.writeDelay, peakDelay, MaxDelay)
}

// ObserveVerification reports that the result of a verification came delay after it was requested.
func (t *Tracker) ObserveVerification(delay time.Duration) {
	t.processing.verifyDelay = max(t.processing.verifyDelay, delay)
	t.processing.maxDelays[0] = max(t.processing.maxDelays[0], delay)
}

// ObserveWriteStart reports that a WAL batch is in flight.
func (t *Tracker) ObserveWriteStart() { t.processing.writingSince = t.now }

// ObserveWrite reports that the batch in flight took duration on the disk, and returns the whole delay of its votes.
func (t *Tracker) ObserveWrite(duration time.Duration) time.Duration {
	measured := &t.processing
	delay := t.now - measured.writingSince + measured.verifyDelay
	measured.maxDelays[0] = max(measured.maxDelays[0], delay)
	measured.writeDelay += (duration - measured.writeDelay) / 4
	measured.writingSince, measured.verifyDelay = 0, 0
	return delay
}
