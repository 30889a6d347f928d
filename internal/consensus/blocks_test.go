package consensus_test

import (
	"bytes"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

// namedBlock is a block of a transcript. Only "genesis" has no parent.
type namedBlock struct {
	*certificate.Block
	parent   *namedBlock
	frontier merkle.Frontier
}

func (m *member) addBlock(name string, parent *namedBlock, block *certificate.Block) {
	added := &namedBlock{Block: block, parent: parent}
	if parent != nil {
		added.frontier = parent.frontier
	}
	added.frontier.AppendEntries(block.Entries)
	block.LogSize, block.Root = added.frontier.Size(), added.frontier.Root()
	if other := m.findName(block.Hash()); other != "unknown" || m.blocks[name] != nil {
		m.t.Fatalf("block %s is already defined, or equals block %s", name, other)
	}
	m.blocks[name] = added
}

func (m *member) getBlock(name string) *namedBlock {
	if m.blocks[name] == nil {
		m.t.Fatalf("block %q is not defined", name)
	}
	return m.blocks[name]
}

func (m *member) findName(hash certificate.Hash) string {
	for name, block := range m.blocks {
		if block.Hash() == hash {
			return name
		}
	}
	return "unknown"
}

// replayChain returns a state machine that has applied tip and its ancestors.
func (m *member) replayChain(tip *namedBlock) *state.Machine {
	if tip.parent == nil {
		return m.council.NewMachine()
	}
	machine := m.replayChain(tip.parent)
	require.NoError(m.t, machine.ApplyBlock(tip.Block))
	return machine
}

func (m *member) makeInputs(e event, epoch uint64) (inputs []*state.Input) {
	paddingSize := int(e.takeNumber("padding", 0))
	for range e.takeNumber("requests", 0) {
		inputs = append(inputs, m.council.NewRequest(statetest.RequestSpec{Time: councilTime, PaddingSize: paddingSize}))
	}
	for range e.takeNumber("redemptions", 0) { // the use of a fleet approval needs no certificate
		const action, resource = "floodgate.open", "floodgate/north/0001"
		fleet := &certificate.Request{Kind: certificate.RequestAction, Action: action, Resources: require.Value(certificate.NewResourceSet([]string{resource}))}
		inputs = append(inputs, m.council.SignRequest(0, councilTime, fleet))
		redemption := &certificate.Request{Kind: certificate.RequestRedeem, Action: action, Resource: resource, Target: fleet.AsTarget()}
		inputs = append(inputs, m.council.SignRequest(1, councilTime, redemption))
	}
	if id := e.takeString("rejoin", ""); id != "" {
		nonce := m.nonce
		nonce[0] = byte(e.takeNumber("process", uint64(nonce[0])))
		inputs = append(inputs, m.council.NewRejoin(certificate.MemberID(parseNumber(id)), epoch, nonce))
	}
	return inputs
}

// defineBlock builds a block as a leader without cost limits would, with an optional defect.
func (m *member) defineBlock(e event) {
	parent := m.getBlock(e.takeString("parent", "genesis"))
	header := parent.Header
	header.Epoch, header.Height, header.Parent = parent.ChildEpoch(), parent.Height+1, parent.Hash()
	header.Proposer, header.Sealed = e.takeMember("proposer", 0), false
	header.Time = parent.Time.Add(require.Value(time.ParseDuration(e.takeString("after", "1us"))))

	block, machine := &certificate.Block{Header: header}, m.replayChain(parent)
	for inputs := m.makeInputs(e, header.Epoch); len(inputs) > 0; {
		context := state.BlockContext{Epoch: header.Epoch, Time: header.Time, FirstIndex: parent.LogSize}
		layer, entries := machine.Build(nil, context, inputs)
		if len(layer.Ordered())+len(layer.Deferred()) < len(inputs) {
			m.t.Fatalf("Build skipped an input of block %s", e.arguments[0])
		}
		block.Entries, block.Sealed, inputs = append(block.Entries, entries...), layer.Seals(), layer.Deferred()
	}
	switch defect := e.takeString("defect", ""); defect {
	case "":
	case "signature":
		block.Entries[0] = bytes.Replace(block.Entries[0], []byte("north"), []byte("south"), 1)
	case "duplicate":
		block.Entries = slices.Concat(block.Entries, parent.Entries)
	case "seal":
		block.Sealed = !block.Sealed
	default:
		m.t.Fatalf("unknown defect %q", defect)
	}
	m.addBlock(e.arguments[0], parent, block)
}

// copyBlock returns a block as it would come off the network, if asked with entries that are not its own.
func (m *member) copyBlock(name string, e event) *certificate.Block {
	return &certificate.Block{Header: m.getBlock(name).Header, Entries: m.getBlock(e.takeString("entries", name)).Entries}
}
