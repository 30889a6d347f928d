package consensus

import (
	"log/slog"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/evidence"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Core is one member's voting state. It belongs to one goroutine.
type Core struct {
	councilID certificate.Hash
	self      certificate.MemberID
	machine   *state.Machine
	signer    *signer.Signer
	host      Host
	effects   Effects
	logger    *slog.Logger
	verify    certificate.VerifyFunc

	// failure is the first failure of the log or broken trust assumption. It is final.
	failure error
	// isSuspended reports that the caller has taken the state machine, from Suspend until Resume.
	isSuspended bool
	// resumedTip is the argument of Resume, until its last step.
	resumedTip *certificate.CertifiedHeader

	// events await TakeEvent, oldest first.
	events []Event
	// isSettling and isVoteDue report that the work of Settle or Vote is unfinished.
	isSettling, isVoteDue bool

	// storedSealEpoch is the latest epoch whose preceding seal is known to be durable.
	storedSealEpoch uint64

	epoch epochState
	view  viewState
	tree  blockTree
	// rounds holds recent votes and QCs, and names the built blocks.
	rounds map[certificate.Rank]*round
	// quorumRounds have matching votes that are due to be verified.
	quorumRounds []*round
	// commitQCs are verified and above the committed height, lowest first.
	commitQCs []*certificate.QC
	// fetchedQC is the commit QC whose blocks are being fetched, or nil.
	fetchedQC *certificate.QC

	peers [certificate.MaxMemberCount]*peer
	// hasDeferredMessages is set when deferred messages may have become current.
	hasDeferredMessages bool
	// replayQueue holds the deferred messages that the next steps handle.
	replayQueue []deferredMessage
	// executedCost is the cost of the blocks executed since the start of Settle.
	executedCost   int
	preverifyCount int

	recovery recoveryState
	fence    fenceState
	evidence *evidence.Detector

	// VerifiesEarly makes the Core verify a part of a quorum's votes while it waits for the rest.
	// That shortens the wait when votes arrive far apart, and costs CPU time when they do not.
	VerifiesEarly bool
}

// New returns a suspended Core. It does not vote until its peers confirm that its disk is current.
func New(config Config, host Host, effects Effects) *Core {
	c := &Core{
		councilID: config.CouncilID, self: config.Self, machine: config.Machine, signer: config.Signer,
		host: host, effects: effects, logger: config.Logger, verify: config.Verify, isSuspended: true,
		rounds:   make(map[certificate.Rank]*round),
		tree:     blockTree{nodes: make(map[certificate.Hash]*blockNode)},
		evidence: evidence.New(config.CouncilID, config.Self, config.Verify),
	}
	c.startRecovery(config.Nonce, config.Stored)
	for _, block := range config.Stored.Blocks {
		node := c.tree.add(block, c.self, c.getNow())
		node.isStored, node.isCertified = true, true
	}
	return c
}

func (c *Core) getNow() time.Duration {
	now, _ := c.host.ReadClocks()
	return now
}

func (c *Core) fail(err error) {
	if c.failure == nil {
		c.failure = err
	}
}

// Err returns the failure after which the member must stop, or nil.
func (c *Core) Err() error { return c.failure }

// Receive records a message from the authenticated peer from, or a signature
// that this member has released. It ignores the types that are not about voting.
func (c *Core) Receive(from certificate.MemberID, message wire.Message) {
	sender := c.getPeer(from)
	switch message := message.(type) {
	case *wire.Heartbeat:
		if message.Watermark != nil {
			sender.recordOwnStatement(message.Watermark)
		}
	case *wire.RecoveryReply:
		c.receiveRecoveryReply(sender, message)
	default:
		c.dispatch(sender, message)
		if from != c.self && !c.isSuspended {
			c.observeMessage(sender, message)
		}
	}
}

// dispatch handles the messages that need the state machine.
func (c *Core) dispatch(sender *peer, message wire.Message) {
	if c.isSuspended || c.isIgnoring(sender) {
		return
	}
	switch message := message.(type) {
	case *wire.Votes:
		c.receiveStatements(sender, message.Votes)
	case *wire.QC:
		c.receiveQC(sender, &message.QC)
	case *wire.ViewChange:
		c.receiveViewChange(sender, message)
	case *wire.NewView:
		c.receiveNewView(sender, message)
	}
}

// Settle makes TakeEvent apply what the recorded messages prove, until they prove nothing more.
func (c *Core) Settle() { c.isSettling, c.executedCost = true, 0 }

// Vote makes TakeEvent sign whatever the rules allow in the current state.
func (c *Core) Vote() { c.isVoteDue = true }

// runStep does the most urgent piece of unfinished work, and reports whether there was any.
func (c *Core) runStep() bool {
	switch {
	case c.failure != nil:
		return false
	case c.epoch.isSealed:
		c.enterEpoch(c.Tip(), EventEpoch)
	case c.epoch.needsRestore:
		c.restoreSignedState()
	case c.resumedTip != nil:
		c.finishResume()
	case len(c.replayQueue) > 0:
		c.replayMessage()
	case c.isSettling:
		c.isSettling = !c.isSuspended && c.runSettleStep()
	case c.isVoteDue:
		c.isVoteDue = false
		c.sendVotes()
	default:
		return false
	}
	return true
}

// runSettleStep reports whether a further step may follow.
func (c *Core) runSettleStep() bool {
	if c.formQC() || c.commitCertifiedBlocks() {
		return true
	}
	c.updateRecovery()
	return c.queueDeferredMessages()
}

func (c *Core) sendVotes() {
	if !c.CanChangeView() || !c.alignSigner() || !c.IsVoting() {
		return
	}
	c.markViewChainsCertified()
	c.sendCommitVotes()
	if c.view.leader == c.self {
		c.sendNewView()
	}
	c.sendPrepareVotes()
}

// HasWork reports that Settle and Vote may do more without a further event.
func (c *Core) HasWork() bool {
	return !c.isSuspended && (c.hasDeferredMessages || c.executedCost >= state.MaxBlockCost)
}
