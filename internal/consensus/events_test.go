package consensus_test

import (
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/internal/wal"
	"github.com/bulwark-council/bulwark/internal/wire"
)

var walOptions = wal.Options{FileSize: 4 << 20}

var eventHandlers = map[string]func(*member, event){
	"start":          (*member).start,
	"restart":        (*member).restart,
	"block":          (*member).defineBlock,
	"cut":            (*member).receiveCut,
	"vote":           (*member).receiveVotes,
	"qc":             (*member).receiveQC,
	"view-change":    (*member).receiveViewChange,
	"new-view":       (*member).receiveNewView,
	"recovery-reply": (*member).receiveRecoveryReplies,
	"fetched":        (*member).receiveBlocks,
	"save-disk":      func(m *member, _ event) { m.savedDisk = m.disk.Clone(1) },
	"enter-view":     func(m *member, e event) { m.core.EnterView(parseNumber(e.arguments[0])) },
	"wait":           func(m *member, e event) { m.now = m.now.Add(require.Value(time.ParseDuration(e.arguments[0]))) },
	"store-seal":     func(m *member, _ event) { m.core.MarkSealStored(m.core.Epoch()) },
	"suspend":        func(m *member, _ event) { m.core.Suspend() },
	"resume":         func(m *member, _ event) { m.resumeFromLog() },
	"set":            func(m *member, e event) { m.switches[e.arguments[0]] = true },
	"unset":          func(m *member, e event) { delete(m.switches, e.arguments[0]) },
}

func (m *member) start(e event) {
	rules := certificate.RulesVersion(e.takeNumber("rules", uint64(certificate.LatestRules)))
	m.council, m.self = statetest.New(m.t, memberCount, 1, rules), e.takeMember("self", 0)
	m.blocks, m.switches = make(map[string]*namedBlock), make(map[string]bool)
	m.addBlock("genesis", nil, &certificate.Block{Header: m.council.Tip, Entries: m.council.Entries})
	m.nonce, m.now = certificate.Hash{}, councilTime
	m.logTip, m.disk = m.blocks["genesis"], memdisk.New(1)
	require.NoError(m.t, signer.InitializeWith(m.disk, dataPath, walOptions))
	m.startProcess()
	m.core.MarkSealStored(m.core.Epoch())
}

func (m *member) restart(e event) {
	m.disk.Crash(memdisk.LoseUnsynced)
	m.disk = map[string]*memdisk.Disk{"current": m.disk, "saved": m.savedDisk, "empty": memdisk.New(1)}[e.takeString("disk", "current")]
	m.startProcess()
	m.core.MarkSealStored(m.core.Epoch())
}

func (m *member) makeVote(kind, name string, view uint64) certificate.Statement {
	block := m.getBlock(name)
	kinds := map[string]certificate.StatementKind{"prepare": certificate.KindPrepare, "commit": certificate.KindCommit}
	return certificate.Statement{Kind: kinds[kind], Epoch: block.Epoch, View: view, Height: block.Height, Hash: block.Hash()}
}

// makeQC returns the votes of the three other members.
func (m *member) makeQC(statement certificate.Statement) *certificate.QC {
	qc := &certificate.QC{Statement: statement}
	for id := range certificate.MemberID(memberCount) {
		if id != m.self {
			qc.Signers, qc.Signatures = append(qc.Signers, id), append(qc.Signatures, m.council.Sign(id, statement).Signature)
		}
	}
	return qc
}

// parseLock returns the prepare QC that "BLOCK@VIEW" names, or nil for "none".
func (m *member) parseLock(text string) *certificate.QC {
	name, view, isLock := strings.Cut(text, "@")
	if !isLock {
		return nil
	}
	return m.makeQC(m.makeVote("prepare", name, parseNumber(view)))
}

// applySignatureOption invalidates signature if the event has signature=invalid.
func (e event) applySignatureOption(signature *certificate.Signature) {
	if e.takeString("signature", "valid") == "invalid" {
		signature[0] ^= 1
	}
}

// receiveCut keeps the first cut of each height, as package ordering does.
func (m *member) receiveCut(e event) {
	block := m.getBlock(e.arguments[0])
	key := certificate.Rank{Epoch: block.Epoch, View: e.takeNumber("view", 0), Height: block.Height}
	if _, isHeld := m.cuts[key]; !isHeld {
		m.cuts[key] = heldCut{block, m.now}
	}
}

func (m *member) receiveVotes(e event) {
	statement := m.makeVote(e.arguments[0], e.arguments[1], e.takeNumber("view", 0))
	for _, id := range e.takeSenders() {
		vote := m.council.Sign(e.takeMember("signer", id), statement)
		e.applySignatureOption(&vote.Signature)
		m.receiveMessage(id, &wire.Votes{Votes: []certificate.SignedStatement{vote}})
	}
}

func (m *member) receiveQC(e event) {
	qc := m.makeQC(m.makeVote(e.arguments[0], e.arguments[1], e.takeNumber("view", 0)))
	e.applySignatureOption(&qc.Signatures[0])
	m.receiveMessage(e.takeMember("from", 0), &wire.QC{QC: *qc})
}

func (m *member) signViewChange(id certificate.MemberID, view uint64, lock *certificate.QC) certificate.SignedStatement {
	statement := certificate.Statement{Kind: certificate.KindViewChange, Epoch: m.core.Epoch(), View: view}
	if lock != nil {
		statement.LockView, statement.Height, statement.Hash = lock.View, lock.Height, lock.Hash
	}
	return m.council.Sign(id, statement)
}

func (m *member) receiveViewChange(e event) {
	id, lock := e.takeMember("from", 0), e.takeString("lock", "none")
	statement := m.signViewChange(id, e.takeNumber("view", 1), m.parseLock(lock))
	m.receiveMessage(id, &wire.ViewChange{Statement: statement, Lock: m.parseLock(e.takeString("attached", lock))})
}

func (m *member) receiveNewView(e event) {
	view, lock := e.takeNumber("view", 1), e.takeString("lock", "none")
	message := &wire.NewView{HighestLock: m.parseLock(lock)}
	for report := range strings.SplitSeq(e.takeString("reports", ""), ",") {
		id, reported, _ := strings.Cut(report, ":")
		message.ViewChanges = append(message.ViewChanges, m.signViewChange(certificate.MemberID(parseNumber(id)), view, m.parseLock(reported)))
	}
	baseName, _, _ := strings.Cut(strings.Replace(lock, "none", "genesis", 1), "@")
	base, id := m.getBlock(e.takeString("base", baseName)), e.takeMember("from", certificate.MemberID(view%memberCount))
	message.Statement = m.council.Sign(id, certificate.Statement{
		Kind: certificate.KindNewView, Epoch: m.core.Epoch(), View: view, Height: base.Height, Hash: base.Hash(),
	})
	e.applySignatureOption(&message.ViewChanges[0].Signature)
	m.receiveMessage(id, message)
}

func (m *member) receiveRecoveryReplies(e event) {
	reply := &wire.RecoveryReply{Nonce: certificate.Hash{byte(e.takeNumber("process", uint64(m.nonce[0])))}}
	if e.takeString("position", "known") == "known" {
		reply.Position = &wire.SignerPosition{
			Epoch: e.takeNumber("epoch", 1), View: e.takeNumber("view", 0), LockHeight: e.takeNumber("lock-height", 0), IsFirstProcess: reply.Nonce[0] == 1,
		}
	}
	if name := e.takeString("prepare", ""); name != "" {
		reply.Statements = append(reply.Statements, m.council.Sign(m.self, m.makeVote("prepare", name, 0)))
		e.applySignatureOption(&reply.Statements[0].Signature)
	}
	if name := e.takeString("committed", ""); name != "" {
		reply.CommitQC = m.makeQC(m.makeVote("commit", name, 0))
	}
	for _, id := range e.takeSenders() {
		m.receiveMessage(id, reply)
	}
}

func (m *member) receiveBlocks(e event) {
	var blocks []*certificate.Block
	for _, name := range e.arguments {
		blocks = append(blocks, m.copyBlock(name, e))
	}
	if !m.core.AddFetched(e.takeMember("from", 0), blocks) {
		m.printEffect("ignore the blocks")
	}
}
