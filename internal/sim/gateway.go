package sim

import (
	"math"
	"slices"
	"time"
)

// These are the values of package client, and the timeout of its callers.
const (
	maxActiveCallCount = 2048
	// A call earns a token, or slowRefill while the council is slow, and timelyRefill if it needs no hedge.
	// Tokens beyond baseTokenCount last for about a second.
	timelyRefill   = 2
	baseTokenCount = 20
	slowRefill     = 0.05
	maxRetryDelay  = time.Second
	callTimeout    = 3 * time.Second
	// maxRetryScanCount bounds the search for a refused call of an eligible principal.
	maxRetryScanCount = 256
)

// gateway is the client of one site in a stress run. It has the window and the retries of package client,
// and hedges more than that does: it has no probe, and does not count the copies that did not help.
type gateway struct {
	run  *stressRun
	site int
	name string
	// preferred gets new calls. answeredAt is the time of its last answer.
	preferred  *node
	answeredAt time.Duration
	// active holds the calls in the window, and some that have ended. The last of backlog enters it next.
	active, backlog []*call
	activeCount     int
	// refused holds the calls that wait at no member, until they get a token or a success pays for them.
	refused    []*call
	tokenCount float64
	// retryCredit is the part of a retry that successes have paid for. shedAt is indexed by principal.
	retryCredit float64
	shedAt      map[string]time.Duration
	// isSlow is set by a refusal or a third round, and cleared by a timely call.
	isSlow                bool
	refilledAt, refusedAt time.Duration
}

func (g *gateway) startCall(sent *call) {
	if g.isSlow {
		g.addTokens(slowRefill)
	} else {
		g.addTokens(1)
	}
	g.backlog = append(g.backlog, sent)
	g.admitCalls()
}

// addTokens spends them first on the refused calls, newest first.
func (g *gateway) addTokens(count float64) {
	if g.tokenCount > baseTokenCount {
		g.tokenCount -= (g.tokenCount - baseTokenCount) * min((g.run.now-g.refilledAt).Seconds(), 1)
	}
	g.tokenCount, g.refilledAt = min(g.tokenCount+count, maxActiveCallCount), g.run.now
	for g.tokenCount >= 1 && len(g.refused) > 0 {
		sent := g.refused[len(g.refused)-1]
		if g.refused = g.refused[:len(g.refused)-1]; !g.hasEnded(sent) {
			g.sendCopies(sent, 1)
		}
	}
}

// drainRefused sends the retries for which succeeded pays, of principals that were not refused after its submission.
func (g *gateway) drainRefused(succeeded *call) {
	g.retryCredit += min(hedgeDelay.Seconds()/(g.run.now-succeeded.openedAt).Seconds(), 1)
	if succeeded.wasRefused {
		g.retryCredit++
	}
	endIndex := max(len(g.refused)-maxRetryScanCount, 0)
	for i := len(g.refused) - 1; i >= endIndex && g.retryCredit >= 1; i-- {
		if sent := g.refused[i]; !g.hasEnded(sent) && g.shedAt[sent.input.Principal()] < succeeded.openedAt {
			g.refused = slices.Delete(g.refused, i, i+1)
			g.retryCredit--
			g.sendAttempt(sent, g.run.honest[g.run.random.IntN(len(g.run.honest))])
		}
	}
	g.retryCredit = math.Mod(g.retryCredit, 1)
}

func (g *gateway) admitCalls() {
	for g.activeCount < maxActiveCallCount && len(g.backlog) > 0 {
		sent := g.backlog[len(g.backlog)-1]
		if g.backlog = g.backlog[:len(g.backlog)-1]; g.hasEnded(sent) {
			continue
		}
		if len(g.active) > 2*g.activeCount {
			g.active = slices.DeleteFunc(g.active, g.hasEnded)
		}
		g.active, sent.first = append(g.active, sent), g.preferred
		g.activeCount++
		g.sendAttempt(sent, sent.first)
		g.scheduleRound(sent, 1, hedgeDelay)
	}
}

func (g *gateway) hasEnded(sent *call) bool {
	return sent.answeredAt != 0 || g.run.now >= sent.sentAt+callTimeout
}

func (g *gateway) releaseSlot() {
	g.activeCount--
	g.admitCalls()
}

func (g *gateway) sendAttempt(sent *call, target *node) {
	r, p := g.run, target.process
	if p == nil || sent.isWaitingAt[target.index] == p {
		return
	}
	if sent.isWaitingAt == ([MaxMemberCount]*process{}) {
		sent.openedAt = r.now
	}
	sent.isWaitingAt[target.index] = p
	r.submissionCount++
	r.scheduleAfter(r.network.siteDelays[g.site][target.site], func() { r.getPort(p).receiveSubmission(g.name, sent.input) })
}

// sendCopies sends the call to up to count more members, for a token each.
func (g *gateway) sendCopies(sent *call, count int) {
	if g.tokenCount < 1 {
		return
	}
	untried := filter(shuffle(g.run.simulation, g.run.honest), func(member *node) bool { return sent.isWaitingAt[member.index] == nil })
	for _, target := range getLast(untried, min(count, int(g.tokenCount))) {
		g.tokenCount--
		g.sendAttempt(sent, target)
	}
}

// scheduleRound adds two members in the first round, f+1 in all in the second, and one in each later round, which back off.
func (g *gateway) scheduleRound(sent *call, round int, delay time.Duration) {
	r := g.run
	r.scheduleAt(min(r.now+delay, sent.sentAt+callTimeout), func() {
		switch {
		case sent.answeredAt != 0:
			return
		case g.hasEnded(sent):
			g.releaseSlot()
			return
		case round == 1:
			g.sendCopies(sent, firstHedgeCount)
		case round == 2:
			g.sendCopies(sent, max(r.memberships[0].FaultLimit()-firstHedgeCount, 0))
		default:
			g.isSlow, delay = true, min(2*delay, maxRetryDelay)
			g.sendCopies(sent, 1)
		}
		g.scheduleRound(sent, round+1, delay)
	})
}

func (g *gateway) receiveAnswer(sent *call, member *node, isRefusal bool) {
	r := g.run
	if member == g.preferred {
		g.answeredAt = r.now
	}
	switch {
	case g.hasEnded(sent):
	case isRefusal:
		sent.isWaitingAt[member.index], g.isSlow, g.refusedAt = nil, true, r.now
		sent.wasRefused, g.shedAt[sent.input.Principal()] = true, r.now
		r.refusalCount++
		if sent.isWaitingAt == ([MaxMemberCount]*process{}) {
			g.refused = append(g.refused, sent)
			g.addTokens(0)
		}
	default:
		sent.answeredAt = r.now
		delete(r.load.waiting, sent.input.Key())
		if sent.first == g.preferred && r.now-g.answeredAt > 2*hedgeDelay {
			g.replacePreferred(member)
		}
		if r.now-sent.sentAt < hedgeDelay && g.refusedAt < sent.sentAt {
			g.isSlow = g.isSlow && r.now-g.refusedAt < maxRetryDelay
			g.addTokens(timelyRefill)
		}
		g.drainRefused(sent)
		g.releaseSlot()
	}
}

// replacePreferred leaves a member that is silent while another answers. The calls in the window follow without a token.
func (g *gateway) replacePreferred(member *node) {
	g.preferred, g.answeredAt = member, g.run.now
	for _, sent := range g.active {
		if !g.hasEnded(sent) {
			g.sendAttempt(sent, member)
		}
	}
}
