package sim

import (
	"cmp"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The variants of an input, besides a valid request of a colluding principal.
const (
	variantUrgent = "urgent"
	// An expiring request is valid for another DelayMs. An early one became valid DelayMs ago.
	variantExpiring = "expiring"
	variantEarly    = "early"
	// Each reversed request has an earlier ID than the last.
	variantReversed = "reversed"
	variantExpired  = "expired"

	variantForged         = "forged"
	variantOrdered        = "ordered"
	variantObsoleteRejoin = "obsolete_rejoin"
	variantForgedRejoin   = "forged_rejoin"
)

var (
	requestVariants = []string{variantUrgent, variantExpiring, variantEarly, variantReversed, variantExpired}
	inputVariants   = append([]string{variantForged, variantOrdered, variantObsoleteRejoin, variantForgedRejoin}, requestVariants...)
)

const (
	// maxMessageSize keeps a tactic's messages and blocks within what a member accepts.
	maxMessageSize = 1 << 20
	// A tactic creates at most maxInputRate inputs and maxByteRate bytes a second.
	maxInputRate = 40_000
	maxByteRate  = 32 << 20
)

// makeInputs returns the inputs of one interval of t, at most maxCount.
func (r *livenessRun) makeInputs(t *Tactic, maxCount int) []*state.Input {
	size, seconds := 150+t.Size+9*t.SetSize, t.getInterval().Seconds()
	count := min(t.Count, maxCount, maxMessageSize/size, int(maxInputRate*seconds), int(maxByteRate*seconds)/size)
	inputs := make([]*state.Input, max(count, 1))
	for i := range inputs {
		inputs[i] = r.makeHostileInput(t, i)
	}
	return inputs
}

func (r *livenessRun) makeHostileInput(t *Tactic, position int) *state.Input {
	idTime := r.getTrueTime()
	switch t.Variant {
	case variantOrdered:
		if len(r.load.calls) > 0 {
			return r.load.calls[position%len(r.load.calls)].input
		}
	case variantObsoleteRejoin, variantForgedRejoin:
		rejoin := r.adversary.sign(r.byzantine[0], certificate.Statement{Kind: certificate.KindRejoin, Hash: certificate.Hash{byte(position)}})
		if t.Variant == variantForgedRejoin {
			rejoin.Epoch, rejoin.Signature = r.status.Epoch, certificate.Signature{}
		}
		return state.NewRejoinInput(rejoin)
	case variantExpiring:
		idTime = idTime.Add(convertToDuration(t.DelayMs) - certificate.RequestWindow)
	case variantEarly:
		idTime = idTime.Add(certificate.RequestWindow - convertToDuration(t.DelayMs))
	case variantReversed:
		idTime = idTime.Add(-2*(r.now-r.startedAt) - time.Duration(position)*time.Millisecond)
	case variantExpired:
		idTime = idTime.Add(-time.Hour)
	}
	r.attacker.requestCount++
	request := r.makeRequest(r.clients.colluders[r.attacker.requestCount%cmp.Or(t.PrincipalCount, colluderCount)], idTime, requestShape{t.Size, t.SetSize})
	request.Urgent = t.Variant == variantUrgent
	if t.Variant == variantForged {
		request.Signature = certificate.Signature{}
	}
	return makeInput(request)
}

// submitRequests sends the colluding principals' requests to the API of one member in To,
// in rotation. With a Mode other than 0 it sends them to every member in To.
func (r *livenessRun) submitRequests(t *Tactic, _ []*node) {
	targets := filter(r.selectMembers(t.To, r.honest), func(target *node) bool { return target.process != nil })
	if t.CopyCount > 0 {
		r.submitCopies(r.makeInputs(t, maxItemCount), t.CopyCount, targets)
		return
	}
	if len(targets) > 0 && t.Mode == 0 {
		targets = targets[r.attacker.turn%len(targets):][:1]
	}
	inputs := r.makeInputs(t, wire.MaxBatchSize)
	for _, target := range targets {
		r.submitInputs(0, target.process, inputs...)
	}
}

// submitCopies sends each input to copyCount random ones of targets.
func (r *livenessRun) submitCopies(inputs []*state.Input, copyCount int, targets []*node) {
	batches := make([][]*state.Input, len(targets))
	for _, input := range inputs {
		for _, index := range getLast(r.random.Perm(len(targets)), copyCount) {
			batches[index] = append(batches[index], input)
		}
	}
	for index, batch := range batches {
		r.submitInputs(0, targets[index].process, batch...)
	}
}

// floodInputs has every sender send the same inputs by the route in Mode. For any other Mode the frame is malformed.
func (r *livenessRun) floodInputs(t *Tactic, senders []*node) {
	senders = filter(senders, func(sender *node) bool { return len(r.listReadyTargets(t, sender)) > 0 })
	if len(senders) == 0 {
		return
	}
	inputs := r.makeInputs(t, wire.MaxManifestSize)
	switch route := inputRoute(t.Mode); route {
	case routeInline:
		for _, forward := range makeForwards(inputs) {
			r.floodMessage(t, senders, forward, 1)
		}
	case routeBatch, routeSelectiveBatch:
		for _, sender := range senders {
			r.adversary.sendInputs(sender, route, inputs, r.selectMembers(t.To, r.nodes)...)
		}
	default:
		encoded, _ := takeInputs(inputs, wire.MaxManifestSize)
		r.floodMessage(t, senders, &wire.Forward{Inputs: append(encoded, make([]byte, wire.MaxInlineSize*wire.UnitSize))}, 1)
	}
}

// forwardToLeader sends the leader what one Forward holds, and the remaining inputs in sender's batches.
func (r *livenessRun) forwardToLeader(sender *node, inputs ...*state.Input) {
	leader := r.getLeader()
	inline, rest := takeInputs(inputs, wire.MaxInlineSize)
	if leader.isHonest() {
		r.send(sender, &wire.Forward{Inputs: inline}, leader)
	} else if p := leader.process; p != nil {
		p.post(0, func() { r.injectInputs(p, inputs[:len(inline)]) })
	}
	if len(rest) > 0 {
		r.adversary.sendInputs(sender, routeBatch, rest, r.nodes...)
	}
}

func (r *livenessRun) padBlocks(t *Tactic, senders []*node) {
	r.forwardToLeader(choose(r.simulation, senders...), r.makeInputs(t, wire.MaxBatchSize)...)
}

// sealEpoch has a Byzantine member rejoin for no reason.
func (r *livenessRun) sealEpoch(_ *Tactic, senders []*node) {
	sender := choose(r.simulation, senders...)
	rejoin := r.adversary.sign(sender, certificate.Statement{Kind: certificate.KindRejoin, Epoch: r.checker.getTip().ChildEpoch(), Hash: r.drawHash()})
	r.forwardToLeader(sender, state.NewRejoinInput(rejoin))
}
