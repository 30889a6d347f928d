package client

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	minHedgeDelay = 100 * time.Millisecond
	maxHedgeDelay = 180 * time.Millisecond
	// A busy client gets answers with every block, so it looks for a stall as soon
	// as a call has taken stallCheckMargin longer than usual.
	stallCheckMargin = 40 * time.Millisecond
	minStallTime     = 35 * time.Millisecond
	// earlyHedgeInterval spaces out the scans of a stalled primary's calls.
	earlyHedgeInterval = 10 * time.Millisecond
	// A call's attempts count as lost once a call that was sent overtakeMargin after them has succeeded.
	overtakeMargin = time.Second

	// A probe is a copy of a request that tests another member against the
	// primary. It is sent after probePeriod calls, or after calls that span
	// maxProbeInterval, and at least minProbeInterval after the last probe.
	probePeriod      = 50
	minProbeInterval = 200 * time.Millisecond
	maxProbeInterval = 5 * time.Second
	// probeWinCount consecutive wins by probeMargin make a member the primary.
	probeWinCount = 3
	probeMargin   = 3 * time.Millisecond
	// hedgeMargin is the lead with which one hedge shows that the primary is faulty.
	hedgeMargin = 25 * time.Millisecond

	// A slow council resembles a faulty primary, so evictions are spaced out.
	evictionInterval    = 500 * time.Millisecond
	maxEvictionInterval = 8 * time.Second
	maxSuspicionTime    = time.Minute
	probeBanTime        = 10 * time.Minute
	// The client moves to a nearer member that has answered one probe. That member may be faulty,
	// so the interval between such moves doubles from minReturnInterval to probeBanTime.
	minReturnInterval = 2 * time.Second
	// overloadMemory is the time for which a member's refusal for overload is remembered.
	overloadMemory = time.Second
)

var errSlow = errors.New("another member answered sooner")

// routerState decides where requests go. All go to one primary, so that they
// share headers and QCs. Another member takes over only when the primary fails
// or loses races against it, so a faulty member delays calls only once.
type routerState struct {
	primary *stream
	// latency is a moving average over the calls that the primary answered.
	latency time.Duration
	// confirmedAt is when the primary last answered a call that it had forwarded itself.
	confirmedAt time.Time
	// newestSuccessSentAt is the latest time at which a successful call was first sent.
	newestSuccessSentAt time.Time
	// Refusals for overload have their own budget, so that one principal's flood
	// cannot use up the hedges of the others.
	hedgeBudget, overloadBudget budget
	shedAt, hedgedEarlyAt       time.Time

	callsSinceProbe int
	// firstCallAt is the time of the first call since probedAt.
	probedAt, firstCallAt time.Time
	// challenger has won the last winCount probes.
	challenger *stream
	winCount   int
	race       *race

	// hedgedSince starts the current run of calls that the primary answered only
	// after a hedge. suspicionCount counts the evictions for that, and lengthens the
	// run that the next one takes.
	hedgedSince    time.Time
	suspicionCount int
	evictedAt      time.Time
	// overloadInterval is the least time between evictions while members shed calls.
	overloadInterval time.Duration
	censored         censoredRun
	ordering         orderingState

	// returnedAt is the time of the last move to a nearer member, and returnCount counts them.
	returnedAt  time.Time
	returnCount int
	holdDown    holdDown
}

// race is a call that another member has answered, and the primary has not yet.
type race struct {
	tag           uint64
	winner, loser *stream
	isProbe       bool
}

func newRouterState() routerState {
	return routerState{hedgeBudget: budget{maxBurst: 1000}, overloadBudget: budget{maxBurst: 100}}
}

func (r *routerState) getHedgeDelay() time.Duration {
	return min(max(2*r.latency, minHedgeDelay), maxHedgeDelay)
}

// choosePrimary returns the primary, or nil if no stream is ready.
func (c *Client) choosePrimary() *stream {
	if c.router.primary == nil {
		if e := c.findBestEndpoint((*endpoint).isReady); e != nil {
			c.router.primary = e.stream
		}
	}
	return c.router.primary
}

// returnToNearerMember replaces a primary that a slow start or a fault left at
// another site. Races cannot: a copy is in the same block, so it gains only the way back.
func (c *Client) returnToNearerMember(now time.Time) {
	r := &c.router
	if r.primary == nil || r.isHeldDown(now) || now.Sub(r.returnedAt) < min(minReturnInterval<<min(r.returnCount, 16), probeBanTime) {
		return
	}
	nearer := c.findBestEndpoint(func(e *endpoint) bool {
		if !e.isReady() || !now.After(e.probeAfter) || e.stream.isStalled(now, r.getHedgeDelay()) {
			return false
		}
		if c.options.Site != "" {
			return r.primary.endpoint.isRemote && !e.isRemote
		}
		return 2*e.stream.setupTime < r.primary.setupTime
	})
	switch {
	case nearer == nil:
	case now.Sub(nearer.stream.probedAt) > maxProbeInterval:
		r.challenger, r.callsSinceProbe = nearer.stream, probePeriod // it may be cut off from the quorum
	case nearer.stream.unansweredSince.IsZero():
		r.primary, r.returnedAt, r.hedgedSince = nearer.stream, now, time.Time{}
		r.returnCount++
	}
}

// chooseStream returns the best stream for another attempt of call, or nil.
// Streams that the call has not used come first, and then those that answer.
func (c *Client) chooseStream(call *call, now time.Time) *stream {
	if primary := c.choosePrimary(); primary != nil && call.isUnused(primary.endpoint) {
		return primary
	}
	isAnswering := func(e *endpoint) bool { return c.isAnswering(call, e, now) }
	for _, isEligible := range []func(*endpoint) bool{isAnswering, call.isUnused, call.isUsable} {
		if e := c.findBestEndpoint(isEligible); e != nil {
			return e.stream
		}
	}
	return nil
}

// isAnswering reports whether call has yet to use e, and e is neither stalled nor overloaded.
func (c *Client) isAnswering(call *call, e *endpoint, now time.Time) bool {
	return call.isUnused(e) && !e.stream.isStalled(now, c.router.getHedgeDelay()) && now.Sub(e.stream.overloadedAt) > overloadMemory
}

// chooseLeastLoadedStream returns the answering stream with the fewest pending calls, or else any for call.
func (c *Client) chooseLeastLoadedStream(call *call, now time.Time) *stream {
	best := c.chooseStream(call, now)
	for _, e := range c.endpoints {
		if c.isAnswering(call, e, now) && len(e.stream.pending) < len(best.pending) {
			best = e.stream
		}
	}
	return best
}

// probeIfDue copies a new call to the member whose turn it is.
func (c *Client) probeIfDue(call *call, now time.Time) {
	r := &c.router
	r.callsSinceProbe++
	if r.callsSinceProbe == 1 {
		r.firstCallAt = now
	}
	if r.isHeldDown(now) || now.Sub(r.probedAt) < minProbeInterval ||
		r.callsSinceProbe < probePeriod && now.Sub(r.firstCallAt) < maxProbeInterval {
		return
	}
	target := r.challenger
	if target == nil || !target.isReady || target == r.primary {
		target, r.winCount = c.chooseProbeTarget(now), 0
	}
	r.callsSinceProbe, r.probedAt, r.challenger = 0, now, nil
	if target != nil && !call.hasUsed(target) && len(target.queue) < maxQueueLength {
		// A probe does not keep a surplus stream open.
		usedAt := target.usedAt
		target.enqueue(call, now)
		target.usedAt, target.probedAt, call.probe = usedAt, now, target
		call.priorWinCount, r.winCount = r.winCount, 0
	}
}

// chooseProbeTarget returns the stream that was probed least recently, or nil.
// Of those that were never probed, the nearest comes first.
func (c *Client) chooseProbeTarget(now time.Time) (target *stream) {
	for _, e := range c.endpoints {
		if !e.isReady() || e.stream == c.router.primary || !now.After(e.probeAfter) {
			continue
		}
		if target == nil || cmp.Or(e.stream.probedAt.Compare(target.probedAt), cmp.Compare(e.stream.setupTime, target.setupTime)) < 0 {
			target = e.stream
		}
	}
	return target
}

// recordSuccess learns from a call that winner answered with a valid certificate.
func (c *Client) recordSuccess(call *call, winner *stream, result *Result, now time.Time) {
	r := &c.router
	if now.Sub(r.shedAt) > minHedgeDelay {
		r.overloadBudget.recordCall(now, refillPerRecovery)
	}
	first := call.attempts[0]
	if len(call.attempts) == 1 && now.Sub(first.sentAt) < r.getHedgeDelay() && !r.isOverloaded(now) {
		r.hedgeBudget.refill(refillPerTimelyCall)
	}
	if first.sentAt.After(r.newestSuccessSentAt) {
		r.newestSuccessSentAt = first.sentAt
	}
	forwarding := r.recordOrdering(call, result, now)
	if first.stream != r.primary {
		return
	}
	if forwarding == forwardingWithheld && r.startHoldDown(now) || call.wasOvertaken && r.recordOvertaken(now) {
		c.evictNonForwarder(call, now)
		return
	}
	if winner != r.primary {
		c.startRace(call, winner)
		return
	}
	if forwarding == forwardingConfirmed || forwarding == forwardingUnknown || !r.isBusy() {
		r.latency += (min(now.Sub(first.sentAt), maxHedgeDelay) - r.latency) / 8
	}
	switch {
	case forwarding == forwardingConfirmed:
		r.confirmedAt, r.hedgedSince, r.suspicionCount = now, time.Time{}, 0
	case forwarding == forwardingUnknown:
	case r.hedgedSince.IsZero():
		r.hedgedSince = now
	case now.Sub(r.hedgedSince) > min(minHedgeDelay<<min(r.suspicionCount/4, 16), maxSuspicionTime):
		// A stall of the whole council does not get here: its calls end in one burst.
		c.evictNonForwarder(call, now)
	}
}

// evictNonForwarder replaces a primary that seems to answer only for requests
// that others have forwarded. Such a member wins every race, so neither it nor
// the members that call tried without success are probed for a while.
func (c *Client) evictNonForwarder(call *call, now time.Time) {
	last := call.attempts[len(call.attempts)-1]
	for _, earlier := range call.attempts {
		if earlier.sentAt.Before(last.sentAt) {
			earlier.stream.endpoint.faultCount++
			earlier.stream.endpoint.probeAfter = now.Add(probeBanTime)
		}
	}
	c.router.suspicionCount++
	successor := last.stream
	if !successor.isReady || successor == c.router.primary {
		successor = nil
	}
	c.evictPrimary(successor, now)
}

// startRace gives the primary a margin in which to answer the call too.
func (c *Client) startRace(call *call, winner *stream) {
	r := &c.router
	current := &race{call.tag, winner, r.primary, call.hedgeCount == 0 && winner == call.probe}
	hasAnswered := slices.ContainsFunc(call.answers, func(a answer) bool { return a.stream == r.primary && a.err == nil })
	if hasAnswered || r.race != nil && (current.isProbe || !r.race.isProbe) {
		return
	}
	r.race = current
	// Under load the latencies vary more.
	margin, winCount := max(hedgeMargin, r.latency), call.priorWinCount+1
	if current.isProbe {
		margin = max(probeMargin, r.latency/16)
	}
	time.AfterFunc(margin, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.finishRace(current, winCount, time.Now())
	})
}

func (r *routerState) cancelRace(s *stream, tag uint64) {
	if r.race != nil && r.race.tag == tag && r.race.loser == s {
		r.race = nil
	}
}

func (c *Client) finishRace(finished *race, winCount int, now time.Time) {
	r := &c.router
	if r.race != finished {
		return
	}
	r.race = nil
	switch {
	case finished.loser != r.primary || !finished.winner.isReady:
	case !finished.isProbe:
		if now.Sub(r.evictedAt) > evictionInterval && r.canEvict(now) {
			c.evictPrimary(finished.winner, now)
		}
	case winCount >= probeWinCount:
		// A stall can lengthen a handshake, so the probes are the better measure of distance.
		finished.winner.setupTime = min(finished.winner.setupTime, r.primary.setupTime)
		r.primary = finished.winner
	default:
		// The next call repeats the probe.
		r.challenger, r.winCount = finished.winner, winCount
		r.callsSinceProbe, r.probedAt = probePeriod, time.Time{}
	}
}

func (r *routerState) isOverloaded(now time.Time) bool { return now.Sub(r.shedAt) < overloadMemory }

// canEvict spaces out evictions in an overload. Every primary then looks faulty,
// and each eviction submits its whole backlog again.
func (r *routerState) canEvict(now time.Time) bool {
	return !r.isOverloaded(now) || now.Sub(r.evictedAt) > r.overloadInterval
}

// evictPrimary closes the primary's stream, which moves its calls to successor
// at once. A nil successor stands for the best stream.
func (c *Client) evictPrimary(successor *stream, now time.Time) {
	r := &c.router
	evicted := r.primary
	if !r.isOverloaded(now) || now.Sub(r.evictedAt) > maxSuspicionTime {
		r.overloadInterval = 0
	}
	r.overloadInterval = min(2*r.overloadInterval+evictionInterval, maxEvictionInterval)
	r.primary, r.evictedAt, r.hedgedSince = successor, now, time.Time{}
	c.closeStream(evicted, errSlow)
}
