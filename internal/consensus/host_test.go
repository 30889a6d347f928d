package consensus_test

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	memberCount = 4
	dataPath    = "data"
	// councilTime is the time at the start. Each block is 1 µs later than its parent, unless its event says otherwise.
	councilTime = chaintest.GenesisTime + 1000
)

// member is the Core under test with its Host, disk and log. The transcript plays the other members.
type member struct {
	t       *testing.T
	output  strings.Builder
	council *statetest.Council
	blocks  map[string]*namedBlock
	self    certificate.MemberID

	disk, savedDisk *memdisk.Disk
	logTip          *namedBlock
	nonce           certificate.Hash
	machine         *state.Machine
	signer          *signer.Signer
	core            *consensus.Core

	// switches holds the conditions that the event "set" has turned on.
	switches     map[string]bool
	now          certificate.Timestamp
	cuts         map[certificate.Rank]heldCut
	preverifying []*certificate.Block
	executedCost int
	lastStatus   string
}

// heldCut stands for a cut from which the member would build block.
type heldCut struct {
	block     *namedBlock
	arrivedAt certificate.Timestamp
}

func (m *member) printEffect(format string, arguments ...any) {
	fmt.Fprintf(&m.output, effectPrefix+format+"\n", arguments...)
}

// startProcess opens the disk, and resumes a new Core from the log.
func (m *member) startProcess() {
	m.nonce[0]++
	m.cuts = make(map[certificate.Rank]heldCut)
	m.machine, m.preverifying, m.lastStatus = m.replayChain(m.logTip), nil, ""
	self, _ := m.council.Council.Membership().Find(m.self)
	keyring := signer.NewKeyring(m.council.Council.ID(), m.self, []ed25519.PrivateKey{m.council.PrivateKey(self.SigningKey)})
	opened, stored, err := signer.Open(m.disk, dataPath, keyring, m.logTip.Height, walOptions)
	require.NoError(m.t, err)
	m.signer = opened
	m.core = consensus.New(consensus.Config{
		CouncilID: m.council.Council.ID(), Self: m.self, Nonce: m.nonce, Machine: m.machine, Signer: m.signer,
		Stored: stored, Logger: slog.New(slog.DiscardHandler), Verify: certificate.VerifyBatch,
	}, m, m)
	m.resumeFromLog()
}

func (m *member) resumeFromLog() {
	seal := m.logTip
	for !seal.Sealed {
		seal = seal.parent
	}
	tip := m.council.Certify(certificate.KindCommit, m.logTip.Header)
	m.core.Resume(&tip, m.logTip.frontier, &seal.Header)
	m.printCoreEvents()
}

// advance runs the Core, the verifier and the disk until none has work, and prints a changed status.
func (m *member) advance() {
	m.printCoreEvents()
	for hasWork := true; hasWork; {
		m.executedCost = 0
		m.core.Settle()
		m.core.Vote()
		m.printCoreEvents()
		m.buildBlocks()
		m.core.Vote()
		m.printCoreEvents()
		if m.executedCost >= 2*state.MaxBlockCost {
			m.printEffect("BROKEN INVARIANT: executed a cost of %d in one turn", m.executedCost)
		}
		hasWork = m.core.HasWork()
		hasWork = m.finishPreverify() || hasWork
		hasWork = m.writeBatch() || hasWork
	}
	if status := m.describeStatus(); status != m.lastStatus {
		m.lastStatus = status
		m.printEffect("status: %s", status)
	}
}

// buildBlocks builds each cut whose block is a child of the head.
func (m *member) buildBlocks() {
	for !m.switches["builder-paused"] {
		head, isUsable := m.core.FindHead()
		cut, isHeld := m.cuts[certificate.Rank{Epoch: m.core.Epoch(), View: m.core.View(), Height: head.Height + 1}]
		if !isUsable || !isHeld || head.GetChildContext(0).Time != cut.block.parent.Time+1 {
			return
		}
		layer := require.Value(m.machine.Execute(head.Layer, head.GetChildContext(cut.block.Time), state.ParseBody(cut.block.Entries)))
		m.core.AddBlock(head, cut.block.Time, consensus.Arrival{Monotonic: time.Second, Council: cut.arrivedAt}, layer, cut.block.Entries)
		m.printCoreEvents()
	}
}

func (m *member) finishPreverify() (hasFinished bool) {
	if m.switches["verifier-paused"] || len(m.preverifying) == 0 {
		return false
	}
	block := m.preverifying[0]
	m.preverifying = m.preverifying[1:]
	m.core.FinishPreverify(block, m.machine.Preverify(block.Entries))
	return true
}

func (m *member) writeBatch() (hasWritten bool) {
	if m.switches["disk-paused"] {
		return false
	}
	batch := m.signer.TakeBatch()
	if batch == nil {
		return false
	}
	require.NoError(m.t, batch.Write(0))
	for _, message := range m.signer.Release(batch) {
		switch message := message.(type) {
		case *wire.Votes:
			for _, vote := range message.Votes {
				m.printEffect("send %s %s", vote.Kind, m.describeSlot(&vote.Statement))
			}
		case *wire.ViewChange:
			m.printEffect("send view-change view=%d lock=%s", message.Statement.View, m.describeLock(message.Lock))
		case *wire.NewView:
			m.printEffect("send new-view view=%d base=%s", message.Statement.View, m.findName(message.Statement.Hash))
		}
		m.receiveMessage(m.self, message)
	}
	return true
}

func (m *member) describeSlot(statement *certificate.Statement) string {
	return fmt.Sprintf("%s view=%d", m.findName(statement.Hash), statement.View)
}

func (m *member) describeLock(lock *certificate.QC) string {
	if lock == nil {
		return "none"
	}
	return fmt.Sprintf("%s@%d", m.findName(lock.Hash), lock.View)
}

func (m *member) describeStatus() string {
	parts := []string{m.core.State().String()}
	missing, qc := m.core.FindMissingBlock()
	for part, isTrue := range map[string]bool{
		"lacks " + m.findName(missing.Hash): qc != nil,
		describeFence(m.core.GetFence()):    m.core.GetFence() != 0,
		"awaits the stored seal":            !m.core.IsSealStored(),
		"has an untimely block":             m.core.HasUntimelyBlock(),
		"may lead":                          m.core.CanLead(),
		"asks to rejoin":                    !m.core.IsSuspended() && m.core.MakeRejoin() != nil,
		"has failed":                        m.core.Err() != nil,
	} {
		if isTrue {
			parts = append(parts, part)
		}
	}
	slices.Sort(parts[1:])
	return strings.Join(parts, ", ")
}

func describeFence(height uint64) string {
	if height == consensus.UnknownFence {
		return "has an unknown fence"
	}
	return fmt.Sprint("has fence ", height)
}

func (m *member) ReadClocks() (time.Duration, certificate.Timestamp) { return time.Second, m.now }

func (m *member) OrderLeaders(*certificate.Membership, *certificate.Header) []certificate.MemberID {
	return []certificate.MemberID{0, 1, 2, 3}
}

func (m *member) IsBehindPeers() bool                  { return m.switches["behind-peers"] }
func (m *member) MayRedeem() bool                      { return !m.switches["time-discontinuity"] }
func (m *member) MayRejoinSeal() bool                  { return !m.switches["leader-is-new"] }
func (m *member) IsIgnoring(certificate.MemberID) bool { return m.switches["ignoring-peers"] }

func (m *member) Append(blocks []*certificate.Block, _ *certificate.QC) error {
	for _, block := range blocks {
		name := m.findName(block.Hash())
		m.printEffect("append %s", name)
		m.logTip = m.blocks[name]
	}
	return nil
}

func (m *member) StartPreverify(block *certificate.Block) {
	m.printEffect("preverify %s", m.findName(block.Hash()))
	m.preverifying = append(m.preverifying, block)
}

func (m *member) receiveMessage(from certificate.MemberID, message wire.Message) {
	m.core.Receive(from, message)
	m.printCoreEvents()
}

func (m *member) printCoreEvents() {
	for event, found := m.core.TakeEvent(); found; event, found = m.core.TakeEvent() {
		switch event.Kind {
		case consensus.EventPenalty:
			m.printEffect("penalize %d: %s", event.Member, event.Cause)
		case consensus.EventQC:
			if event.QC.Height > m.logTip.Height {
				m.printEffect("%s QC %s", event.QC.Kind, m.describeSlot(&event.QC.Statement))
			}
		case consensus.EventExecution:
			m.executedCost += event.Layer.Cost()
			if inputCount := len(event.Layer.Ordered()); inputCount > 0 {
				m.printEffect("execute inputs=%d cost=%d", inputCount, event.Layer.Cost())
			}
		case consensus.EventView, consensus.EventEpoch, consensus.EventResumedEpoch:
			m.printEffect("enter epoch=%d view=%d", m.core.Epoch(), m.core.View())
		case consensus.EventCommit:
		}
	}
}
