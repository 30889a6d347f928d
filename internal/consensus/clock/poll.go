package clock

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// pollInterval is the duration of one round of a Poll. A later reply is ignored.
	pollInterval = time.Second
	// minPolledStep is the unconfirmed step above which a member polls its peers.
	minPolledStep = 100 * time.Millisecond
	// refutationLifetime is how long the peers' refutation of a step counts. It outlasts one lost round.
	refutationLifetime = 3 * pollInterval
)

// Sample is one peer's reply to a Poll.
type Sample struct {
	Peer certificate.MemberID
	// The peer read its clock between the monotonic times RequestedAt and ReceivedAt of this member.
	RequestedAt, ReceivedAt time.Duration
	Steady, Council         certificate.Timestamp
	HasDiscontinuity        bool
	HasUnloggedStep         bool
}

func (s Sample) getCouncilBounds(now Reading) (lower, upper certificate.Timestamp) {
	minAge := now.Monotonic - s.ReceivedAt
	return s.Council.Add(minAge - minAge/slewDivisor), s.Council.Add(now.Monotonic - s.RequestedAt)
}

// Poll collects the times of a member's peers, in rounds. Its zero value is ready to use.
//
// A sample bounds the peer's time from both sides. A correction goes only as far as the nearer bound of
// f + 1 samples, so neither f false replies nor any delay takes a member beyond the time of an honest peer.
type Poll struct {
	startedAt time.Duration
	samples   []Sample
	// isForStep reports that StartStepRound started the round.
	isForStep bool
	// refutedUntil is the monotonic time until which IsStepRefuted holds.
	refutedUntil time.Duration
}

// StartRound starts a round, and reports that, if none is open and c has an unconfirmed step, a lead or a discontinuity.
func (p *Poll) StartRound(c *Clock, now Reading, tipTime certificate.Timestamp) bool {
	c.updateLead(now, tipTime)
	isNeeded := c.UnconfirmedStep(now).Abs() > minPolledStep || c.isLogAhead(now, tipTime) || c.discontinuity.isOpen
	if _, isOpen := p.FindRound(now); isOpen || !isNeeded {
		return false
	}
	p.startedAt, p.samples, p.isForStep = now.Monotonic, p.samples[:0], false
	return true
}

// StartStepRound is StartRound for a member with an unlogged step. It replaces a round from before the step, whose samples may be as old.
func (p *Poll) StartStepRound(now Reading) bool {
	if _, isOpen := p.FindRound(now); isOpen && p.isForStep {
		return false
	}
	p.startedAt, p.samples, p.isForStep = now.Monotonic, p.samples[:0], true
	return true
}

// RefuteStep records that not all hosts were suspended, if over faultLimit peers have had no unlogged step since this member's.
func (p *Poll) RefuteStep(faultLimit int) {
	refutingCount := 0
	for _, sample := range p.samples {
		if !sample.HasUnloggedStep {
			refutingCount++
		}
	}
	if p.isForStep && refutingCount > faultLimit {
		p.refutedUntil = p.startedAt + refutationLifetime
	}
}

// IsStepRefuted reports whether RefuteStep has just succeeded. That covers further steps too, since a clock can step faster than peers reply.
func (p *Poll) IsStepRefuted(now Reading) bool { return now.Monotonic < p.refutedUntil }

// FindRound returns the start of the latest round, and whether it still takes samples.
func (p *Poll) FindRound(now Reading) (startedAt time.Duration, isOpen bool) {
	return p.startedAt, p.startedAt != 0 && now.Monotonic-p.startedAt < pollInterval
}

// AddSample records sample, and reports that, if it is its peer's first in the open round.
func (p *Poll) AddSample(now Reading, sample Sample) bool {
	startedAt, isOpen := p.FindRound(now)
	if !isOpen || sample.RequestedAt != startedAt || slices.ContainsFunc(p.samples, func(held Sample) bool { return held.Peer == sample.Peer }) {
		return false
	}
	p.samples = append(p.samples, sample)
	return true
}

// ConfirmStep moves the steady time of c towards the wall clock, if over faultLimit peers agree with that.
func (p *Poll) ConfirmStep(c *Clock, now Reading, tipTime certificate.Timestamp, faultLimit int) {
	var agreeing timeBounds
	for _, sample := range p.samples {
		if earliest := sample.Steady.Add(now.Monotonic - sample.ReceivedAt); earliest >= now.Wall.Add(-stepTolerance) && earliest <= now.Wall.Add(stepTolerance) {
			agreeing.addInterval(earliest, sample.Steady.Add(now.Monotonic-sample.RequestedAt))
		}
	}
	count := len(agreeing.lower)
	if count <= faultLimit {
		return
	}
	earliest, latest := min(now.Wall, agreeing.lower[count-1-faultLimit]), max(now.Wall, agreeing.upper[faultLimit])
	if steady := c.CouncilTime(now); steady < earliest || steady > latest {
		c.setSteadyTime(now, tipTime, min(max(steady, earliest), latest))
	}
}

// AlignLead gives c, if the log is ahead of it, the latest council time that over faultLimit
// members have reached. It needs the times of quorumSize members, including this one.
// Peers whose steady time differs from that of c may have wrong clocks, so they take it beyond tipTime only as a quorum.
func (p *Poll) AlignLead(c *Clock, now Reading, tipTime certificate.Timestamp, faultLimit, quorumSize int) {
	minSampleCount := max(1, quorumSize-1)
	if len(p.samples) < minSampleCount || !c.isLogAhead(now, tipTime) {
		return
	}
	var peerBounds, bounds timeBounds
	for _, sample := range p.samples {
		peerBounds.addInterval(sample.getCouncilBounds(now))
	}
	quorumTime := max(tipTime, peerBounds.lower[len(p.samples)-minSampleCount])
	current := c.FollowLog(now, tipTime)
	bounds.addInterval(current, current)
	for _, sample := range p.samples {
		lower, upper := sample.getCouncilBounds(now)
		if sample.Steady.Sub(c.CouncilTime(now)).Abs() > MaxSkew {
			lower = min(lower, quorumTime)
		}
		bounds.addInterval(lower, upper)
	}
	index := len(p.samples) - faultLimit
	if target := min(max(current, bounds.lower[index]), bounds.upper[index]); target != current && target >= tipTime.Add(-MaxLogLead) {
		c.setCouncilTime(now, target)
	}
}

// timeBounds holds the lower and the upper bounds of several times, each in ascending order.
type timeBounds struct{ lower, upper []certificate.Timestamp }

func (b *timeBounds) addInterval(lower, upper certificate.Timestamp) {
	b.lower, b.upper = append(b.lower, lower), append(b.upper, upper)
	slices.Sort(b.lower)
	slices.Sort(b.upper)
}
