package peers

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
)

// processingPeriod is how long one slow vote keeps raising the peak delay.
const processingPeriod = 500 * time.Millisecond

// maxUnitSampleRatio caps one sample of unitDelay, which includes any pause of the process, at
// this multiple of the present value or of state.UnitDuration.
const maxUnitSampleRatio = 4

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

	writeDelay, unitDelay time.Duration
	// unitCount is the cost that unitDelay averages over.
	unitCount     int
	unitSampledAt time.Duration
}

// expireSamples runs on a timer. If only votes ended a period, a mute leader would
// keep the long timeouts of the backlog before it.
func (p *processing) expireSamples(now time.Duration) {
	if now > p.periodStart+processingPeriod {
		p.maxDelays, p.blockCosts, p.periodStart = [2]time.Duration{0, p.maxDelays[0]}, [2]int{0, p.blockCosts[0]}, now
		p.decayUnitDelay(now)
	}
}

// decayUnitDelay halves a stale value above state.UnitDuration, and its weight. Only large blocks
// give samples, and a high value makes the leader's blocks small, so no sample might ever correct it.
func (p *processing) decayUnitDelay(now time.Duration) {
	if p.unitDelay > state.UnitDuration && now-p.unitSampledAt > ProvenPeriod {
		p.unitDelay, p.unitCount = max(p.unitDelay/2, state.UnitDuration), p.unitCount/2
	}
}

func (p *processing) getBlockCost() int { return max(p.blockCosts[0], p.blockCosts[1]) }

// ObserveBlock reports the cost of a block that the member has verified or executed.
func (t *Tracker) ObserveBlock(cost int) {
	t.processing.blockCosts[0] = max(t.processing.blockCosts[0], cost)
}

// report returns the values of a heartbeat.
func (p *processing) report(now time.Duration) (peakDelay, writeDelay, unitDelay time.Duration) {
	peakDelay = max(p.maxDelays[0], p.maxDelays[1])
	if p.writingSince != 0 {
		peakDelay = max(peakDelay, now-p.writingSince)
	}
	return min(peakDelay, MaxDelay), min(p.writeDelay, peakDelay, MaxDelay), p.unitDelay
}

// ObserveVerification reports that the verifier worked for duration on a block of the given
// cost, which is 0 if unknown, and that the result came delay after it was requested.
func (t *Tracker) ObserveVerification(cost int, duration, delay time.Duration) {
	t.processing.verifyDelay = max(t.processing.verifyDelay, delay)
	t.processing.maxDelays[0] = max(t.processing.maxDelays[0], delay)
	if cost == 0 {
		return
	}
	measured := &t.processing
	duration = min(duration, maxUnitSampleRatio*max(measured.unitDelay, state.UnitDuration)*time.Duration(cost))
	measured.unitCount, measured.unitSampledAt = min(measured.unitCount+cost, consensus.MaxCostInFlight), t.now
	measured.unitDelay += (duration - measured.unitDelay*time.Duration(cost)) / time.Duration(measured.unitCount)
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
