package sim

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// The attacker has the keys of colluderCount principals.
	colluderPrefix       = "colluder-"
	colluderCount        = 10
	honestPrincipalCount = 100
	// These are the values of package client.
	hedgeDelay      = 100 * time.Millisecond
	firstHedgeCount = 2
	// retryDelay follows a refusal.
	retryDelay = 20 * time.Millisecond
)

// A skewed load has the distribution of bulwark-lab's, in which the busiest principal sends 13.5%.
const (
	zipfExponent  = 1.05
	zipfRankCount = 4000
	// Ranks from tailStart on share the remaining principals, since thousands of keys would slow every run.
	tailStart     = honestPrincipalCount / 2
	largeFraction = 0.03
)

// largeShapes are drawn with equal probability.
var largeShapes = []requestShape{{paddingSize: 1000}, {paddingSize: 1000}, {paddingSize: 2000}, {paddingSize: 4000}, {gateCount: 60}}

// placeholderSignature is valid for any request in a liveness run, which saves signing and verifying it.
var placeholderSignature = certificate.Signature{1}

// call is an honest client's wait for one certificate.
type call struct {
	input      *state.Input
	site       int
	sentAt     time.Duration
	answeredAt time.Duration
	// first got the call first, and hedges are the members that will get it next.
	first  *node
	hedges []*node
	// A gateway sets openedAt when it sends a call that is open at no member.
	openedAt   time.Duration
	wasRefused bool
	// isWaitingAt marks the processes at which the call is open.
	isWaitingAt [MaxMemberCount]*process
}

// honestLoad is the open-loop load of a liveness run.
type honestLoad struct {
	calls   []*call
	waiting map[certificate.RequestKey]*call
	// preferred holds the member of each site's gateway.
	preferred [maxSiteCount]*node
	// answeredCount is the length of a prefix of calls that is answered.
	answeredCount int
	contexts      map[requestShape]certificate.Context
	ranks         *rand.Zipf
}

func (l *honestLoad) findOldestWaiting() *call {
	for ; l.answeredCount < len(l.calls); l.answeredCount++ {
		if oldest := l.calls[l.answeredCount]; oldest.answeredAt == 0 {
			return oldest
		}
	}
	return nil
}

// costlyAction is that of a request with a set.
const costlyAction = "floodgate.inspect"

// requestShape sets the cost of a request. Its zero value is an ordinary request.
type requestShape struct {
	paddingSize int
	// gateCount is the size of a set, for which the policy's cost is quadratic. The
	// policy never reaches that condition, so the cost takes simulated time only.
	gateCount int
}

// makeRequest returns a request of sender with an ID of idTime.
func (r *livenessRun) makeRequest(sender principal, idTime certificate.Timestamp, shape requestShape) *certificate.Request {
	context, found := r.load.contexts[shape]
	if !found {
		fields := map[string]any{"percent": int64(50)}
		if shape.paddingSize > 0 {
			fields["padding"] = strings.Repeat("x", shape.paddingSize)
		}
		if shape.gateCount > 0 {
			gates := make([]any, shape.gateCount)
			for i := range gates {
				gates[i] = int64(i)
			}
			fields["gates"] = gates
		}
		context = must(certificate.NewContext(fields))
		r.load.contexts[shape] = context
	}
	random, action := r.drawHash(), "floodgate.open"
	if shape.gateCount > 0 {
		action = costlyAction
	}
	return &certificate.Request{
		Kind: certificate.RequestAction, ID: certificate.MakeRequestID(idTime.Time(), [10]byte(random[:])),
		Principal: sender.name, KeyID: sender.keyID, Signature: placeholderSignature,
		Action: action, Resource: "floodgate/north/0001", Context: context,
	}
}

// drawHonestRequest returns the next request of the load.
func (r *livenessRun) drawHonestRequest() *certificate.Request {
	if !r.strategy.IsLoadSkewed {
		return r.makeRequest(choose(r.simulation, r.clients.engineers...), r.getTrueTime(), requestShape{})
	}
	index, shape := int(r.load.ranks.Uint64()), requestShape{}
	if index >= tailStart {
		index = tailStart + index%(honestPrincipalCount-tailStart)
	}
	if r.drawChance(largeFraction) {
		shape = choose(r.simulation, largeShapes...)
	}
	return r.makeRequest(r.clients.engineers[index], r.getTrueTime(), shape)
}

// startLoad sends requests from every site. A gateway keeps its member until a hedge wins.
// A light client tries any member of its site, and a Byzantine one never answers.
func (r *livenessRun) startLoad() {
	r.load.waiting, r.load.contexts = make(map[certificate.RequestKey]*call), make(map[requestShape]certificate.Context)
	r.load.ranks = rand.NewZipf(r.random, zipfExponent, 1, zipfRankCount-1)
	r.clients.observeCommit, r.clients.observeRefusal = r.answerCalls, r.handleRefusal
	nearby := make([][]*node, r.network.siteCount)
	for site := range nearby {
		nearby[site] = filter(r.nodes, func(member *node) bool { return member.site == site })
		candidates := filter(nearby[site], (*node).isHonest)
		if len(candidates) == 0 {
			candidates = r.honest
		}
		r.load.preferred[site] = choose(r.simulation, candidates...)
	}
	if r.strategy.Stress != nil {
		r.startStress()
		return
	}
	r.repeat(time.Second/time.Duration(r.strategy.RequestRate), func() bool {
		input, site := makeInput(r.drawHonestRequest()), r.random.IntN(len(nearby))
		first := r.load.preferred[site]
		if r.strategy.LightClients {
			first = choose(r.simulation, nearby[site]...)
		}
		r.startCall(input, site, first)
		return true
	})
}

// startCall sends input from a client at site to first, and later to other members.
func (r *livenessRun) startCall(input *state.Input, site int, first *node) *call {
	sent := r.startUnhedgedCall(input, site, first)
	r.scheduleHedge(sent, hedgeDelay)
	return sent
}

func (r *livenessRun) startUnhedgedCall(input *state.Input, site int, first *node) *call {
	sent := &call{input: input, site: site, sentAt: r.now, first: first}
	r.load.calls, r.load.waiting[input.Key()] = append(r.load.calls, sent), sent
	r.sendCall(sent, first)
	return sent
}

// scheduleHedge sends the call to more members once it has waited for wait. As in package client, a light
// client adds two, and then f+1 in all. A gateway's retry budget allows it one, each time that the wait doubles.
func (r *livenessRun) scheduleHedge(sent *call, wait time.Duration) {
	r.scheduleAt(sent.sentAt+wait, func() {
		if sent.answeredAt != 0 {
			return
		}
		switch {
		case !r.strategy.LightClients || wait > 2*hedgeDelay:
			untried := filter(shuffle(r.simulation, r.honest), func(member *node) bool { return sent.isWaitingAt[member.index] == nil })
			sent.hedges = getLast(untried, 1)
		case wait == hedgeDelay:
			sent.hedges = filter(shuffle(r.simulation, r.nodes), func(member *node) bool { return member != sent.first })
			sent.hedges = sent.hedges[:max(r.memberships[0].FaultLimit(), firstHedgeCount)]
		}
		targets := sent.hedges
		if wait == hedgeDelay {
			targets = targets[:min(len(targets), firstHedgeCount)]
		}
		sent.hedges = sent.hedges[len(targets):]
		for _, target := range targets {
			r.sendCall(sent, target)
		}
		r.scheduleHedge(sent, 2*wait)
	})
}

func (r *livenessRun) sendCall(sent *call, target *node) {
	if p := target.process; p != nil && target.isHonest() && sent.answeredAt == 0 && sent.isWaitingAt[target.index] != p {
		sent.isWaitingAt[target.index] = p
		r.submitInputs(r.network.siteDelays[sent.site][target.site], p, sent.input)
	}
}

// submitInputs does what the API server does, which verifies signatures before the replica sees them.
func (r *livenessRun) submitInputs(delay time.Duration, target *process, inputs ...*state.Input) {
	if r.stress != nil {
		for _, input := range inputs {
			r.stress.getPort(target).receiveSubmission(input.Principal(), input)
		}
		return
	}
	target.machine.Authenticate(inputs)
	target.post(delay+batchCost+signatureCost, func() {
		r.chargeCost(itemCost * time.Duration(len(inputs)))
		target.replica.Submit(target.readClocks(), inputs)
	})
}

func (r *livenessRun) findCall(member *process, key certificate.RequestKey) *call {
	if sent := r.load.waiting[key]; sent != nil && sent.isWaitingAt[member.node.index] == member {
		return sent
	}
	return nil
}

func (r *livenessRun) answerCalls(member *process, commit *consensus.Commit) {
	for i := range commit.Ordered {
		if sent := r.findCall(member, commit.Ordered[i].Key); sent != nil {
			r.answerCall(member, sent)
		}
	}
}

func (r *livenessRun) answerCall(member *process, sent *call) {
	r.scheduleAfter(r.network.siteDelays[member.node.site][sent.site], func() {
		if sent.answeredAt == 0 {
			if sent.answeredAt = r.now; member.node != sent.first && r.load.preferred[sent.site] == sent.first {
				r.load.preferred[sent.site] = member.node
			}
			delete(r.load.waiting, sent.input.Key())
			r.outcome.addScore(r.scoreWait(sent))
		}
	})
}

func (r *livenessRun) handleRefusal(member *process, input *state.Input, err error) {
	sent := r.findCall(member, input.Key())
	if sent == nil {
		return
	}
	if _, isOrdered := errors.AsType[*state.OrderedError](err); isOrdered {
		r.answerCall(member, sent)
		return
	}
	sent.isWaitingAt[member.node.index] = nil
	r.scheduleAfter(r.network.siteDelays[member.node.site][sent.site]+retryDelay, func() { r.sendCall(sent, choose(r.simulation, r.honest...)) })
}
