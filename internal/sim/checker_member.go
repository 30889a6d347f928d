package sim

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// memberHistory is what the checker knows about an honest member across restarts.
type memberHistory struct {
	// statements holds everything that the member has sent, oldest first.
	statements []certificate.Statement
	// isImpaired lasts from a disk fault until the member safely votes again. An
	// impaired member counts among the f faults.
	isImpaired bool
	// hasUndetectedRollback means that the member voted after a rollback that no
	// honest responder could show it. It then counts among the f faults for good, and its view changes may conflict.
	hasUndetectedRollback bool
}

// processHistory is what the checker knows about one process of an honest member.
type processHistory struct {
	restored signer.State
	// lostEpoch is the last epoch of which the disk has lost a signature, or 0.
	lostEpoch uint64
	// rollbackKeys are the member's keys whose signatures have shown the process its loss.
	rollbackKeys []certificate.PublicKey
	isObserver   bool
	hasReplied   [MaxMemberCount + 1]bool
	replyCount   int
	newView      *wire.NewView
	// watermarks holds the highest that each peer has delivered to this process.
	watermarks [MaxMemberCount + 1]*certificate.SignedStatement
}

// isAccountable reports that the member must never fail, or sign any conflicting statements.
func (n *node) isAccountable() bool { return n.isHonest() && !n.history.hasUndetectedRollback }

// isCorrect reports that the member does not count among the f faults.
func (n *node) isCorrect() bool { return n.isAccountable() && !n.history.isImpaired }

// checkRestoredState finds which of the signatures sent the WAL has lost.
func (p *process) checkRestoredState(stored *signer.Stored) {
	restored := p.signer.Current()
	p.history = processHistory{restored: *restored, rollbackKeys: slices.Clone(restored.RollbackKeys), newView: restored.NewView}
	for _, statement := range slices.Backward(p.node.history.statements) {
		if restored.Covers(&statement) {
			continue
		}
		p.history.lostEpoch = statement.Epoch
		p.sim.count(CounterSignatureLoss)
		if p.node.isCorrect() {
			p.sim.reportViolation(ViolationLostSignature, "%s sent %s, which its WAL lacks (loss: %v)", p.node, describeStatement(&statement), stored.Loss)
		}
		return
	}
}

// observeDelivery tracks what the process has been told. witnessed is the
// highest watermark of this member that the sender held when it sent message.
func (p *process) observeDelivery(from *node, message wire.Message, witnessed *certificate.SignedStatement) {
	history := &p.history
	switch message := message.(type) {
	case *wire.Heartbeat:
		if held, watermark := history.watermarks[from.id], message.Watermark; watermark != nil && (held == nil || watermark.Rank().Compare(held.Rank()) > 0) {
			history.watermarks[from.id] = watermark
		}
	case *wire.RecoveryReply:
		if message.Nonce != p.nonce || history.hasReplied[from.id] {
			return
		}
		history.hasReplied[from.id] = true
		history.replyCount++
		if from.isHonest() && witnessed != nil && witnessed.Hash != p.nonce && !history.restored.Covers(&witnessed.Statement) {
			for _, key := range p.node.keys {
				if check := witnessed.SignatureCheck(p.sim.council.ID(), certificate.PublicKeyOf(key)); certificate.VerifySignature(check.Key, check.Message, check.Signature) {
					history.rollbackKeys = append(history.rollbackKeys, check.Key)
				}
			}
		}
	}
}

// mustRejoin reports whether the process has lost its WAL, or has been shown its loss by a key that is not retired.
func (p *process) mustRejoin() bool {
	return p.history.restored.Observer && len(p.history.restored.RollbackKeys) == 0 ||
		slices.ContainsFunc(p.history.rollbackKeys, func(key certificate.PublicKey) bool { return !p.machine.IsRetired(key) })
}

// checkNewStatement checks a statement that the member sends for the first time.
func (p *process) checkNewStatement(statement *certificate.Statement) {
	member, history := p.node, &p.history
	if !member.isHonest() {
		return
	}
	if member.isAccountable() && statement.Epoch <= history.lostEpoch {
		if p.mustRejoin() || history.replyCount < 2*p.machine.Membership().FaultLimit() {
			p.sim.reportViolation(ViolationVoteAfterLoss, "%s signed %s after losing signatures of epoch %d, with %d recovery replies",
				member, describeStatement(statement), history.lostEpoch, history.replyCount)
		}
		member.history.hasUndetectedRollback = true
		p.sim.count(CounterUndetectedRollback)
	}
	statements := member.history.statements
	if p.sim.isLivenessRun {
		statements = getLast(statements, 8)
	}
	for i := range statements {
		earlier := &statements[i]
		isExcused := member.history.hasUndetectedRollback && (earlier.Kind == certificate.KindViewChange || statement.Kind == certificate.KindViewChange)
		if certificate.Conflicts(earlier, statement) && !isExcused {
			p.sim.reportViolation(ViolationEquivocation, "%s signed %s and %s", member, describeStatement(earlier), describeStatement(statement))
		}
	}
	member.history.statements = append(member.history.statements, *statement)
}

// checkSigner checks the signer's state after each step of the replica.
func (p *process) checkSigner() {
	member, history, current := p.node, &p.history, p.signer.Current()
	if !member.isAccountable() {
		return
	}
	if current.Observer && member.isCorrect() {
		p.sim.reportViolation(ViolationFalseObserver, "%s has lost nothing, but: %s", member, p.replica.Status().Reason)
	}
	if history.isObserver && !current.Observer {
		p.sim.count(CounterRejoin)
	}
	history.isObserver = current.Observer
	released := p.signer.Released()
	if member.history.isImpaired && !current.Observer && !released.Observer && released.Epoch > history.lostEpoch && p.isVoting() {
		member.history.isImpaired = false
	}

	accepted, previous := current.NewView, history.newView
	if accepted == nil || accepted == previous {
		return
	}
	history.newView = accepted
	p.sim.checker.checkNewView(member, accepted)
	if previous != nil && certificate.Conflicts(&previous.Statement.Statement, &accepted.Statement.Statement) {
		p.sim.reportViolation(ViolationInvalidNewView, "%s accepted two new views in view %d", member, current.View)
	}
}

func (p *process) isVoting() bool { return p.replica.Status().State == wire.StateVoting }
