package sim

import (
	"cmp"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// maxChainDepth bounds the uncommitted cuts of a forged chain. It exceeds what honest members accept.
const maxChainDepth = 48

// forgedChain is the cuts that the attacker signs for the rest of one view, free of the limits that a leader's replica observes.
type forgedChain struct {
	leader *node
	view   wire.ViewID
	// last is the highest cut or base that a Byzantine member has sent, forged or not.
	last wire.Cut
	// entries and queue hold what the next cut adds.
	entries []wire.Entry
	queue   []*state.Input
}

func (c *forgedChain) isLeading(r *livenessRun, member *node) bool {
	return c.leader == member && c.view == wire.ViewID{Epoch: r.status.Epoch, View: r.status.View}
}

func (c *forgedChain) observeSent(message wire.Message) {
	switch message := message.(type) {
	case *wire.Cut:
		if message.ViewID != c.last.ViewID || message.Height > c.last.Height {
			c.last = *message
		}
	case *wire.NewView:
		if view := (wire.ViewID{Epoch: message.Statement.Epoch, View: message.Statement.View}); view != c.last.ViewID {
			c.last = wire.Cut{ViewID: view, Height: message.Statement.Height}
		}
	}
}

func (c *forgedChain) addMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.Forward:
		c.queue = getLast(append(c.queue, parseInputs(message.Inputs)...), wire.MaxInlineSize)
	case *wire.ManifestQC:
		if message.ViewID == c.view {
			c.entries = mergeEntry(c.entries, message.GetEntry())
		}
	}
}

// mergeEntry returns a copy of entries in which the origin of added has the higher of the two sequences.
func mergeEntry(entries []wire.Entry, added wire.Entry) []wire.Entry {
	entries = slices.Clone(entries)
	index, found := slices.BinarySearchFunc(entries, added, func(a, b wire.Entry) int { return cmp.Compare(a.Origin, b.Origin) })
	if !found {
		return slices.Insert(entries, index, added)
	}
	if entries[index].Sequence < added.Sequence {
		entries[index] = added
	}
	return entries
}

// silenceLeader withholds what would conflict with the forged chain.
func (r *livenessRun) silenceLeader(_ *Tactic, from *node, message wire.Message, _ []*node) bool {
	switch message.(type) {
	case *wire.Cut, *wire.Votes:
		return r.attacker.chain.isLeading(r, from)
	}
	return false
}

// sendForgedCut extends the forged chain by the manifests and inline inputs that have arrived, and Count inputs of the attacker's own.
func (r *livenessRun) sendForgedCut(t *Tactic, senders []*node) {
	leader, chain, committed := r.getLeader(), &r.attacker.chain, r.reference.process.store.Tip().Header
	view := wire.ViewID{Epoch: r.status.Epoch, View: r.status.View}
	if !slices.Contains(senders, leader) || committed.ChildEpoch() != view.Epoch {
		return
	}
	if view.View == 0 && chain.last.ViewID != view {
		chain.last = wire.Cut{ViewID: view, Height: committed.Height}
	}
	if chain.last.ViewID != view || chain.last.Height >= committed.Height+maxChainDepth {
		return
	}
	if !chain.isLeading(r, leader) {
		*chain = forgedChain{leader: leader, view: view, last: chain.last, entries: chain.last.Entries}
	}
	cut := wire.Cut{ViewID: view, Height: chain.last.Height + 1, Time: max(r.getTrueTime(), chain.last.Time+1), Entries: chain.entries}
	var inputs, padding wire.Inputs
	inputs, chain.queue = takeInputs(chain.queue, wire.MaxInlineSize)
	if t.Count > 0 {
		padding, _ = takeInputs(r.makeInputs(t, wire.MaxInlineSize), wire.MaxInlineSize-inputs.GetSize())
	}
	for origin, group := range []wire.Inputs{inputs, padding} {
		if len(group) > 0 {
			cut.Inline = append(cut.Inline, wire.InlineGroup{Origin: certificate.MemberID(origin), Inputs: group})
		}
	}
	signed := r.adversary.signCut(leader, cut)
	chain.last = *signed
	r.count(CounterForgedCut)
	r.sendRewritten(leader, signed, filter(r.nodes, func(target *node) bool { return target.isByzantine || r.isInSet(t.To, target) }))
}
