package sim

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// forgeries are the messages that a Byzantine member sends of its own accord.
var forgeries = []func(*adversary, *node){
	(*adversary).sendAssembledQC,
	(*adversary).sendInvalidQC,
	(*adversary).sendNewView,
	(*adversary).sendInvalidVote,
	(*adversary).sendDistantStatement,
	(*adversary).sendFalseEvidence,
	(*adversary).sendOldRequest,
	(*adversary).sendForgedRequest,
	(*adversary).sendInvalidManifestQC,
	(*adversary).sendFetchRequests, (*adversary).sendPartialManifest,
	(*adversary).sendRejoin,
	(*adversary).replayMessage,
}

type signingRequest struct {
	signer    certificate.MemberID
	statement certificate.Statement
}

// findMembership returns the membership of epoch, or the latest if epoch has not begun.
func (a *adversary) findMembership(epoch uint64) *certificate.Membership {
	return a.sim.findMembership(cmp.Or(a.sim.checker.findSeal(epoch), a.sim.checker.getTip()).NextMembershipHash)
}

func (a *adversary) sign(byzantine *node, statement certificate.Statement) certificate.SignedStatement {
	request := signingRequest{byzantine.id, statement}
	signed, found := a.signatures[request]
	if !found {
		signature := ed25519.Sign(a.findKey(byzantine, statement.Epoch), statement.SigningBytes(a.sim.council.ID()))
		signed = certificate.SignedStatement{Statement: statement, Signer: byzantine.id, Signature: certificate.Signature(signature)}
		a.signatures[request] = signed
	}
	return signed
}

func (a *adversary) signByAll(statement certificate.Statement) (signed []certificate.SignedStatement) {
	for _, byzantine := range a.sim.listByzantineNodes(a.findMembership(statement.Epoch)) {
		signed = append(signed, a.sign(byzantine, statement))
	}
	return signed
}

// collectVotes returns every signature on vote that the Byzantine members can get, which may be no quorum.
func (a *adversary) collectVotes(vote certificate.Statement) *certificate.QC {
	votes := slices.Concat(a.sim.checker.honestSignatures[vote], a.signByAll(vote))
	slices.SortFunc(votes, func(a, b certificate.SignedStatement) int { return cmp.Compare(a.Signer, b.Signer) })
	qc := &certificate.QC{Statement: vote}
	for _, signed := range votes {
		qc.Signers, qc.Signatures = append(qc.Signers, signed.Signer), append(qc.Signatures, signed.Signature)
	}
	return qc
}

// chooseVote returns a recent vote of an honest member, or sometimes an old one.
func (a *adversary) chooseVote() (certificate.Statement, bool) {
	if len(a.votes) == 0 {
		return certificate.Statement{}, false
	}
	return choose(a.sim, getLast(a.votes, choose(a.sim, 4, 4, 16, len(a.votes)))...), true
}

func (a *adversary) chooseRecipients() []*node {
	if a.recipients == nil {
		return drawSubset(a.sim, a.sim.nodes)
	}
	return a.recipients
}

func (a *adversary) sendToSome(byzantine *node, message wire.Message) {
	a.sim.send(byzantine, message, a.chooseRecipients()...)
}

// sendAssembledQC shows some members a QC that perhaps no honest member formed.
func (a *adversary) sendAssembledQC(byzantine *node) {
	if vote, found := a.chooseVote(); found && a.sim.checker.canAssembleQC(vote) {
		a.sendToSome(byzantine, &wire.QC{QC: *a.collectVotes(vote)})
	}
}

func (a *adversary) sendInvalidQC(byzantine *node) {
	vote, found := a.chooseVote()
	if !found {
		return
	}
	qc := a.collectVotes(vote)
	switch a.sim.random.IntN(4) {
	case 0:
		count := min(len(qc.Signers), computeQuorumSize(a.findMembership(vote.Epoch))-1)
		qc.Signers, qc.Signatures = qc.Signers[:count], qc.Signatures[:count]
	case 1:
		qc.Kind = certificate.KindPrepare + certificate.KindCommit - qc.Kind
	case 2:
		qc.View++
	default:
		qc.Signatures[a.sim.random.IntN(len(qc.Signatures))][0] ^= 1
	}
	a.sendToSome(byzantine, &wire.QC{QC: *qc})
}

// sendNewView starts the Byzantine member's current or next view, whether or not a quorum has entered it.
func (a *adversary) sendNewView(byzantine *node) {
	status := byzantine.process.replica.Status()
	offset := uint64(slices.Index(status.Successors, byzantine.id) + 1)
	a.sendToSome(byzantine, a.forgeNewView(byzantine, &certificate.Statement{Epoch: status.Epoch, View: status.View + offset}))
}

// sendInvalidVote sends a vote in any member's name with a signature that is not valid.
func (a *adversary) sendInvalidVote(byzantine *node) {
	if vote, found := a.chooseVote(); found {
		vote.Kind = choose(a.sim, certificate.KindPrepare, certificate.KindCommit)
		vote.Hash = choose(a.sim, vote.Hash, a.sim.drawHash())
		vote.Height += a.sim.random.Uint64N(2)
		a.sendToSome(byzantine, &wire.Votes{Votes: []certificate.SignedStatement{{Statement: vote, Signer: choose(a.sim, a.sim.nodes...).id}}})
	}
}

// sendDistantStatement signs a statement of any kind with extreme fields.
func (a *adversary) sendDistantStatement(byzantine *node) {
	s, status := a.sim, byzantine.process.replica.Status()
	drawNear := func(value uint64) uint64 {
		return choose(s, value, value, value+1, value-1, value+s.random.Uint64N(200), 0, math.MaxUint64, math.MaxInt64)
	}
	statements := []certificate.SignedStatement{a.sign(byzantine, certificate.Statement{
		Kind:  certificate.KindPrepare + certificate.StatementKind(s.random.IntN(int(certificate.KindRejoin))),
		Epoch: drawNear(status.Epoch), View: drawNear(status.View), Height: drawNear(status.Height), Hash: s.drawHash(),
	})}
	view := wire.ViewID{Epoch: statements[0].Epoch, View: statements[0].View}
	a.sendToSome(byzantine, choose[wire.Message](s,
		&wire.Votes{Votes: statements}, &wire.Gossip{Statements: statements}, &wire.ViewChange{Statement: statements[0]},
		&wire.NewView{Statement: statements[0]}, a.signCut(byzantine, wire.Cut{ViewID: view, Height: statements[0].Height, Time: s.getTrueTime()}),
		&wire.Manifest{ViewID: view, Origin: choose(s, byzantine, choose(s, s.nodes...)).id, Sequence: drawNear(0)}, wire.NewBatch(view, certificate.MemberID(s.random.IntN(256)), nil),
		&wire.BlockRequest{Hash: s.checker.getTip().hash, AboveHeight: drawNear(status.Height)},
		&wire.RecoveryRequest{Epoch: drawNear(status.Epoch)},
	))
}

// sendFalseEvidence accuses an honest member with two of its real statements,
// one of which may be altered.
func (a *adversary) sendFalseEvidence(byzantine *node) {
	s := a.sim
	accused := choose(s, s.nodes...)
	if len(accused.history.statements) == 0 {
		return
	}
	var pair [2]certificate.SignedStatement
	for i := range pair {
		signatures := s.checker.honestSignatures[choose(s, getLast(accused.history.statements, 6)...)]
		pair[i] = signatures[slices.IndexFunc(signatures, func(signed certificate.SignedStatement) bool { return signed.Signer == accused.id })]
	}
	if s.drawChance(0.5) {
		pair[1] = pair[0]
		pair[1].Hash = s.drawHash()
	}
	evidence := &certificate.Evidence{Key: certificate.PublicKeyOf(choose(s, accused.keys...)), First: pair[0], Second: pair[1]}
	a.sendInput(byzantine, state.NewEvidenceInput(evidence))
}

// makeForgedInput returns a new request without a valid signature.
func (a *adversary) makeForgedInput() *state.Input {
	s := a.sim
	request := *s.createAction(choose(s, s.clients.engineers...))
	s.clients.requests = s.clients.requests[:len(s.clients.requests)-1] // nobody sends the real one
	request.Signature = certificate.Signature{}
	return makeInput(&request)
}

// chooseOldInput returns a request that a client has sent, or a forged one if there is none.
func (a *adversary) chooseOldInput() *state.Input {
	if len(a.sim.clients.requests) == 0 {
		return a.makeForgedInput()
	}
	return makeInput(choose(a.sim, a.sim.clients.requests...))
}

func (a *adversary) sendOldRequest(byzantine *node) { a.sendInput(byzantine, a.chooseOldInput()) }

func (a *adversary) sendForgedRequest(byzantine *node) { a.sendInput(byzantine, a.makeForgedInput()) }

// sendRejoin seals the epoch for no reason.
func (a *adversary) sendRejoin(byzantine *node) {
	rejoin := a.sign(byzantine, certificate.Statement{Kind: certificate.KindRejoin, Epoch: a.sim.checker.getTip().ChildEpoch(), Hash: a.sim.drawHash()})
	a.sendInput(byzantine, state.NewRejoinInput(rejoin))
}

func (a *adversary) sendInput(byzantine *node, input *state.Input) {
	a.sendInputs(byzantine, choose(a.sim, routeInline, routeBatch, routeSelectiveBatch), []*state.Input{input}, a.chooseRecipients()...)
}

func (a *adversary) replayMessage(byzantine *node) {
	if len(a.recentMessages) > 0 {
		a.sendToSome(byzantine, choose(a.sim, a.recentMessages...))
	}
}

// forgeNewView returns a new view for the same view as original from other view
// changes, in which the Byzantine members report no lock. Its base is the highest lock in
// them or any higher QC; or, to be invalid, it repeats a signer or ignores a lock.
func (a *adversary) forgeNewView(byzantine *node, original *certificate.Statement) *wire.NewView {
	s := a.sim
	quorumSize := computeQuorumSize(a.findMembership(original.Epoch))
	viewChanges := a.signByAll(certificate.Statement{Kind: certificate.KindViewChange, Epoch: original.Epoch, View: original.View})
	for isRepeating := s.drawChance(0.15); isRepeating && len(viewChanges) < quorumSize; {
		viewChanges = append(viewChanges, viewChanges[0])
	}
	viewChanges = append(viewChanges, shuffle(s, filter(a.viewChanges, func(seen certificate.SignedStatement) bool {
		return seen.Epoch == original.Epoch && seen.View == original.View
	}))...)
	message := &wire.NewView{ViewChanges: viewChanges[:min(len(viewChanges), quorumSize)]}

	var highest certificate.Rank
	if s.drawChance(0.85) {
		for _, viewChange := range message.ViewChanges {
			if viewChange.Height > 0 && viewChange.LockRank().Compare(highest) > 0 {
				highest = viewChange.LockRank()
			}
		}
	}
	base := s.checker.findSeal(original.Epoch)
	locks := filter(a.votes, func(vote certificate.Statement) bool {
		return vote.Kind == certificate.KindPrepare && vote.Epoch == original.Epoch && vote.View < original.View &&
			vote.Rank().Compare(highest) >= 0 && s.checker.canAssembleQC(vote)
	})
	if len(locks) > 0 && (highest.Height > 0 || s.drawChance(0.5)) {
		message.HighestLock = a.collectVotes(choose(s, locks...))
		base = s.checker.blocks[message.HighestLock.Hash]
	}
	message.Statement = a.sign(byzantine, certificate.Statement{
		Kind: certificate.KindNewView, Epoch: original.Epoch, View: original.View, Height: base.Height, Hash: base.hash,
	})
	return message
}

// supportBlock makes every Byzantine member vote for a block in both phases.
func (a *adversary) supportBlock(from *node, vote certificate.Statement, targets []*node) {
	vote.Kind = certificate.KindPrepare
	votes := a.signByAll(vote)
	vote.Kind = certificate.KindCommit
	a.sendLater(a.sim.drawDuration(0, 5*time.Millisecond), from, &wire.Votes{Votes: append(votes, a.signByAll(vote)...)}, targets)
}
