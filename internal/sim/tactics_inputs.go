package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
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
	// maxChainDepth bounds the uncommitted blocks of a forged chain. It exceeds what honest members vote for.
	maxChainDepth = 48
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
	inputs := r.makeInputs(t, wire.MaxInputCount)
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

func (r *livenessRun) floodInputs(t *Tactic, senders []*node) {
	if slices.ContainsFunc(senders, func(sender *node) bool { return len(r.listReadyTargets(t, sender)) > 0 }) {
		r.floodMessage(t, senders, &mempool.Forward{Mode: wire.ForwardMode(t.Mode), Inputs: r.makeInputs(t, wire.MaxInputCount)}, 1)
	}
}

// forwardToLeader sends inputs to a correct leader, and hands them to a Byzantine one.
func (r *livenessRun) forwardToLeader(sender *node, inputs ...*state.Input) {
	leader := r.getLeader()
	if leader.isHonest() {
		r.send(sender, &mempool.Forward{Mode: wire.ForwardToLeader, Inputs: inputs}, leader)
	} else if p := leader.process; p != nil {
		p.post(0, func() { r.injectInputs(p, r.honest[r.attacker.turn%len(r.honest)], wire.ForwardToLeader, inputs) })
	}
}

func (r *livenessRun) padBlocks(t *Tactic, senders []*node) {
	r.forwardToLeader(choose(r.simulation, senders...), r.makeInputs(t, wire.MaxInputCount)...)
}

// sealEpoch has a Byzantine member rejoin for no reason.
func (r *livenessRun) sealEpoch(_ *Tactic, senders []*node) {
	sender := choose(r.simulation, senders...)
	rejoin := r.adversary.sign(sender, certificate.Statement{Kind: certificate.KindRejoin, Epoch: r.checker.getTip().ChildEpoch(), Hash: r.drawHash()})
	r.forwardToLeader(sender, state.NewRejoinInput(rejoin))
}

// forgedChain is the blocks that the attacker proposes for the rest of one view,
// free of the limits that a leader's replica observes.
type forgedChain struct {
	leader      *node
	epoch, view uint64
	head        *knownBlock
	layer       *state.Layer
	queue       []*state.Input
	// sentHeight is the highest that a Byzantine member's replica has proposed, or named as a base.
	sentHeight uint64
}

func (c *forgedChain) isLeading(r *livenessRun, member *node) bool {
	return c.leader == member && c.epoch == r.status.Epoch && c.view == r.status.View
}

func (c *forgedChain) observeSent(from *node, message wire.Message) {
	switch message.(type) {
	case *wire.Proposal, *wire.NewView:
		if statement := listStatements(message)[0]; statement.Signer == from.id {
			c.sentHeight = statement.Height
		}
	}
}

// silenceLeader withholds what would conflict with the forged chain.
func (r *livenessRun) silenceLeader(_ *Tactic, from *node, message wire.Message, _ []*node) bool {
	switch message.(type) {
	case *wire.Proposal, *wire.Votes, *wire.Bundle:
		return r.attacker.chain.isLeading(r, from)
	case *wire.ViewChange: // Its lock may be below a forged commit vote.
		return r.attacker.forgedEpochs[from.index] == r.status.Epoch
	}
	return false
}

// proposeBlock extends the forged chain by the queued inputs and Count of the attacker's own.
func (r *livenessRun) proposeBlock(t *Tactic, senders []*node) {
	leader, chain, committed := r.getLeader(), &r.attacker.chain, r.reference.process.store.Tip().Header
	if !slices.Contains(senders, leader) || committed.ChildEpoch() != r.status.Epoch {
		return
	}
	if !chain.isLeading(r, leader) {
		*chain = forgedChain{leader: leader, epoch: r.status.Epoch, view: r.status.View, sentHeight: chain.sentHeight}
		r.attacker.forgedEpochs[leader.index] = chain.epoch
	}
	if chain.head == nil || chain.head.Height <= committed.Height || chain.head.Time <= committed.Time { // Another tactic may have forked the chain.
		chain.head, chain.layer = r.checker.chain[committed.Height], nil
	}
	if committed.Height < chain.sentHeight || chain.head.Height >= committed.Height+maxChainDepth || chain.head.ChildEpoch() != chain.epoch {
		return
	}
	var proposal *wire.Proposal
	switch {
	case t.Variant == variantForged:
		proposal, chain.head = r.forgeInvalidBlock(t)
	case chain.head.isInvalid:
		return
	default:
		var padding []*state.Input
		if t.Count > 0 {
			padding = r.makeInputs(t, state.MaxBlockCost)
		}
		proposal, chain.head, chain.layer = r.buildProposal(leader, r.reference, chain.view, chain.head, chain.layer, append(chain.queue, padding...)...)
		deferred := chain.layer.Deferred()
		chain.queue = deferred[:min(max(len(deferred)-len(padding), 0), maxItemCount)]
	}
	r.sendRewritten(leader, proposal, filter(r.nodes, func(target *node) bool { return target.isByzantine || r.isInSet(t.To, target) }))
	commit := proposal.Vote.Statement
	commit.Kind = certificate.KindCommit
	r.sendRewritten(leader, &wire.Votes{Votes: []certificate.SignedStatement{r.adversary.sign(leader, commit)}}, r.nodes)
}

// forgeInvalidBlock returns a block of requests with invalid signatures.
func (r *livenessRun) forgeInvalidBlock(t *Tactic) (*wire.Proposal, *knownBlock) {
	chain := &r.attacker.chain
	blockTime, decision := max(r.getTrueTime(), chain.head.Time+1), certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNoPermit}
	var entries [][]byte
	for _, input := range r.makeInputs(t, maxItemCount) {
		entries = append(entries, certificate.AppendRequestEntry(nil, certificate.EntryRequest, blockTime, input.Bytes(), &decision))
	}
	proposal, block := r.adversary.forgeProposal(chain.leader, chain.view, chain.head, blockTime, entries...)
	block.isInvalid = true
	return proposal, block
}
