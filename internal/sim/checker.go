package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// invalidTimeOffset is far above the skew that members allow, and below what the adversary tries.
const invalidTimeOffset = 30 * time.Minute

// checker holds the invariants that span members. It computes quorums itself,
// so that a bug in the production rule cannot hide in the check.
type checker struct {
	sim *simulation
	// blocks holds every block that a member has recorded, if its entries match its header.
	blocks     map[certificate.Hash]*knownBlock
	childCount map[certificate.Hash]int
	// proposedSize is the bytes in blocks.
	proposedSize int
	// honestSignatures holds the statements that honest members have sent.
	honestSignatures map[certificate.Statement][]certificate.SignedStatement
	// chain holds, by height, the blocks for which a certificate could exist.
	chain []*knownBlock
	// requestIndexes holds the index of each request in chain.
	requestIndexes map[certificate.RequestKey]uint64
	// The log holds evidence against these members, which convicts them or which a rollback may explain.
	convicted, rolledBack []certificate.MemberID
	// lastCommit is the highest commit QC of an honest member.
	lastCommit certificate.Rank
	// cutHashes and preparedHashes hold the first cut and the first honest prepare vote of each height and view.
	cutHashes, preparedHashes map[certificate.Rank]certificate.Hash
	// forkedViews has the views with two cuts at one height.
	forkedViews map[wire.ViewID]bool
	// sentCuts has the hash of every cut that was sent, and honestCutRanks the ranks of those that an honest leader signed.
	sentCuts       map[certificate.Hash]bool
	honestCutRanks map[certificate.Rank]bool
	// bases has the prepare votes for a block that a new view names. A leader that signs two new views can also cut at that height.
	bases map[certificate.Statement]bool
}

type knownBlock struct {
	*certificate.Block
	hash     certificate.Hash
	frontier merkle.Frontier
	// isInvalid marks a block with a forged request, or with a time that no clock of the run shows.
	isInvalid bool
}

func computeQuorumSize(membership *certificate.Membership) int {
	memberCount := len(membership.Members())
	size := 1
	for 2*size-memberCount <= (memberCount-1)/3 {
		size++
	}
	return size
}

func (c *checker) initialize(s *simulation) {
	genesis := &knownBlock{Block: &certificate.Block{Header: s.council.Genesis().Header()}}
	genesis.hash = genesis.Hash()
	genesis.frontier.AppendEntries(s.genesisEntries)
	*c = checker{
		sim: s, chain: []*knownBlock{genesis},
		blocks:           map[certificate.Hash]*knownBlock{genesis.hash: genesis},
		cutHashes:        make(map[certificate.Rank]certificate.Hash),
		preparedHashes:   make(map[certificate.Rank]certificate.Hash),
		sentCuts:         make(map[certificate.Hash]bool),
		honestCutRanks:   make(map[certificate.Rank]bool),
		forkedViews:      make(map[wire.ViewID]bool),
		bases:            make(map[certificate.Statement]bool),
		childCount:       make(map[certificate.Hash]int),
		honestSignatures: make(map[certificate.Statement][]certificate.SignedStatement),
		requestIndexes:   make(map[certificate.RequestKey]uint64),
	}
}

func (c *checker) getTip() *knownBlock { return c.chain[len(c.chain)-1] }

// findSeal returns the committed block that precedes epoch, or nil.
func (c *checker) findSeal(epoch uint64) *knownBlock {
	index := slices.IndexFunc(c.chain, func(block *knownBlock) bool { return block.Sealed && block.Epoch+1 == epoch })
	if index < 0 {
		return nil
	}
	return c.chain[index]
}

func (s *simulation) findMembership(hash certificate.Hash) *certificate.Membership {
	return s.memberships[slices.IndexFunc(s.memberships, func(membership *certificate.Membership) bool { return membership.Hash() == hash })]
}

func describeStatement(statement *certificate.Statement) string {
	return fmt.Sprintf("%s epoch=%d view=%d height=%d hash=%.8s lock_view=%d",
		statement.Kind, statement.Epoch, statement.View, statement.Height, statement.Hash, statement.LockView)
}

// listStatements returns the signatures that message carries outside QCs and proofs.
func listStatements(message wire.Message) []certificate.SignedStatement {
	switch message := message.(type) {
	case *wire.Votes:
		return message.Votes
	case *wire.Gossip:
		return message.Statements
	case *wire.ViewChange:
		return []certificate.SignedStatement{message.Statement}
	case *wire.NewView:
		return []certificate.SignedStatement{message.Statement}
	}
	return nil
}

// observeMessage checks a message at the moment when it is sent.
func (c *checker) observeMessage(from *node, message wire.Message) {
	if cut, isCut := message.(*wire.Cut); isCut {
		c.observeCut(from, cut)
	}
	if newView, isNewView := message.(*wire.NewView); isNewView {
		base := newView.Statement.Statement
		base.Kind = certificate.KindPrepare
		c.bases[base] = true
	}
	if from.isByzantine {
		return
	}
	c.observeOwnStatements(from, listStatements(message))
}

// observeOwnStatements checks those of statements that an honest member signed
// itself.
func (c *checker) observeOwnStatements(member *node, statements []certificate.SignedStatement) {
	for _, statement := range statements {
		if statement.Signer == member.id && c.addSignature(member, statement) {
			member.process.checkNewStatement(&statement.Statement)
		}
	}
}

// observeRestored counts what a restarted member finds in its WAL as sent,
// since it may now build on those blocks and put those votes in a QC.
func (c *checker) observeRestored(member *node, stored *signer.Stored, commit *certificate.SignedStatement) {
	for _, block := range stored.Blocks {
		c.addBlock(block)
	}
	for _, vote := range append(slices.Clip(stored.Prepares), commit) {
		if vote != nil && member.isHonest() {
			c.addSignature(member, *vote)
		}
	}
}

// addSignature records an honest member's statement, and reports whether it is new.
func (c *checker) addSignature(member *node, statement certificate.SignedStatement) bool {
	held := c.honestSignatures[statement.Statement]
	if slices.ContainsFunc(held, func(other certificate.SignedStatement) bool { return other.Signer == member.id }) {
		return false
	}
	c.honestSignatures[statement.Statement] = append(held, statement)
	if statement.Kind == certificate.KindPrepare || statement.Kind == certificate.KindCommit {
		c.checkVote(member, &statement.Statement)
	}
	return true
}

// addBlock returns the record of block, or nil if its entries do not match.
func (c *checker) addBlock(block *certificate.Block) *knownBlock {
	added, parent := &knownBlock{Block: block, hash: block.Hash()}, c.blocks[block.Parent]
	if known := c.blocks[added.hash]; known != nil || parent == nil {
		return known
	}
	added.frontier = parent.frontier
	if added.frontier.AppendEntries(block.Entries); added.frontier.Root() != block.Root {
		return nil
	}
	added.isInvalid = c.isInvalid(block)
	c.blocks[added.hash] = added
	c.proposedSize += block.EncodedSize()
	c.childCount[block.Parent]++
	if c.childCount[block.Parent] == 2 {
		c.sim.count(CounterCompetingBlocks)
	}
	return added
}

// isInvalid finds what the adversary's cuts and batches try to get into a block. It forges with signatures of zeros.
func (c *checker) isInvalid(block *certificate.Block) bool {
	return c.isTimeInvalid(block) || slices.ContainsFunc(block.Entries, func(encoded []byte) bool {
		summary, err := certificate.PeekEntry(encoded)
		return err != nil || summary.Kind.HasRequest() && bytes.Contains(summary.Request, make([]byte, len(certificate.Signature{})))
	})
}

// isTimeInvalid reports a time that is far from the true one, from the parent's and from every member's clock.
func (c *checker) isTimeInvalid(block *certificate.Block) bool {
	now := c.sim.getTrueTime()
	isNear := func(reference certificate.Timestamp) bool {
		return block.Time > reference.Add(-invalidTimeOffset) && block.Time < reference.Add(invalidTimeOffset)
	}
	return !isNear(now) && !isNear(c.blocks[block.Parent].Time) && !slices.ContainsFunc(c.sim.nodes, func(member *node) bool { return isNear(now.Add(member.wallOffset)) })
}

// observeCut checks that no honest leader signs two cuts for one height, whether or not any member gets both.
func (c *checker) observeCut(from *node, cut *wire.Cut) {
	rank, hash := certificate.Rank{Epoch: cut.Epoch, View: cut.View, Height: cut.Height}, cut.Hash()
	if !c.sentCuts[hash] && from.isHonest() { // an honest member is the first sender only of its own cuts
		if c.honestCutRanks[rank] {
			c.sim.reportViolation(ViolationConviction, "%s signed a second cut for %+v", from, rank)
		}
		c.honestCutRanks[rank] = true
	}
	c.sentCuts[hash] = true
	if first, found := c.cutHashes[rank]; !found {
		c.cutHashes[rank] = hash
	} else if first != hash {
		c.forkedViews[cut.ViewID] = true
	}
}

// checkAgreement checks that honest members build one block from one cut, whatever each has verified, committed or fetched.
func (c *checker) checkAgreement(voter *node, vote *certificate.Statement) {
	if c.bases[*vote] {
		return
	}
	first, found := c.preparedHashes[vote.Rank()]
	if !found {
		c.preparedHashes[vote.Rank()] = vote.Hash
		return
	}
	isSameParent := c.blocks[first].Parent == c.blocks[vote.Hash].Parent
	isForked := c.forkedViews[wire.ViewID{Epoch: vote.Epoch, View: vote.View}] || c.cutHashes[vote.Rank()] == certificate.Hash{}
	if first != vote.Hash && isSameParent && !isForked {
		c.sim.reportViolation(ViolationDivergence, "%s signed %s, but another member built %.8s from the same cut", voter, describeStatement(vote), first)
	}
}

func (c *checker) checkVote(voter *node, vote *certificate.Statement) {
	block := c.blocks[vote.Hash]
	if block == nil || block.isInvalid || block.Height != vote.Height || block.Epoch != vote.Epoch {
		c.sim.reportViolation(ViolationInvalidVote, "%s signed %s for an unknown or invalid block", voter, describeStatement(vote))
		return
	}
	if vote.Kind != certificate.KindCommit {
		c.checkAgreement(voter, vote)
		c.sim.adversary.supportVote(voter, *vote)
		return
	}
	prepare := *vote
	prepare.Kind = certificate.KindPrepare
	if !c.canAssembleQC(prepare) {
		c.sim.reportViolation(ViolationInvalidVote, "%s signed %s, but no prepare QC can exist", voter, describeStatement(vote))
	}
	if c.canAssembleQC(*vote) {
		c.extendChain(block)
	}
}

// canAssembleQC reports that the Byzantine members could complete a quorum for a vote on a known block.
func (c *checker) canAssembleQC(vote certificate.Statement) bool {
	membership := c.sim.findMembership(c.blocks[vote.Hash].MembershipHash)
	return len(c.honestSignatures[vote])+len(c.sim.listByzantineNodes(membership)) >= computeQuorumSize(membership)
}

// extendChain commits block and its ancestors.
func (c *checker) extendChain(block *knownBlock) {
	if block.Height < uint64(len(c.chain)) {
		if other := c.chain[block.Height]; other != block {
			c.sim.reportViolation(ViolationFork, "certificates can exist for both %.8s and %.8s at height %d", other.hash, block.hash, block.Height)
		}
		return
	}
	if c.extendChain(c.blocks[block.Parent]); c.sim.result.Violation != nil {
		return
	}
	c.chain = append(c.chain, block)
	c.sim.count(CounterBlock)
	if block.Sealed {
		c.sim.count(CounterSeal)
	}
	if block.NextMembershipHash != block.MembershipHash {
		c.sim.count(CounterMembershipChange)
	}
	for i, encoded := range block.Entries {
		c.checkEntry(block.FirstIndex()+uint64(i), must(certificate.ParseEntry(encoded)))
	}
}

func (c *checker) checkEntry(index uint64, entry *certificate.Entry) {
	switch entry.Kind {
	case certificate.EntryRequest:
		if earlierIndex, found := c.requestIndexes[entry.Request.Key()]; found {
			c.sim.reportViolation(ViolationDuplicateRequest, "request %s is at indexes %d and %d", entry.Request.ID, earlierIndex, index)
		}
		c.requestIndexes[entry.Request.Key()] = index
		c.sim.count(CounterRequest)
	case certificate.EntryEvidence:
		if accused := c.sim.findNode(entry.Evidence.Member()); accused.isAccountable() || accused.isHonest() && !entry.Evidence.MayBeRollback() {
			c.sim.reportViolation(ViolationConviction, "entry %d convicts %s", index, accused)
		}
		if entry.Evidence.MayBeRollback() {
			c.rolledBack = append(c.rolledBack, entry.Evidence.Member())
			return
		}
		c.convicted = append(c.convicted, entry.Evidence.Member())
		c.sim.count(CounterConviction)
	default:
	}
}

// checkCommit checks that an honest member commits only what the votes sent certify.
func (c *checker) checkCommit(member *node, commit *consensus.Commit) {
	for _, block := range commit.Blocks {
		if block.Height >= uint64(len(c.chain)) || c.chain[block.Height].hash != block.Hash() {
			c.sim.reportViolation(ViolationInvalidCommit, "%s committed %.8s at height %d, which no quorum certifies", member, block.Hash(), block.Height)
			return
		}
	}
	qc, last := commit.QC, c.chain[commit.Blocks[len(commit.Blocks)-1].Height]
	if qc.Kind != certificate.KindCommit || qc.Hash != last.hash || !c.sim.isLivenessRun && !c.isQuorum(listVotes(qc), c.sim.findMembership(last.MembershipHash)) {
		c.sim.reportViolation(ViolationInvalidCommit, "%s committed with an invalid QC: %s signed by %v", member, describeStatement(&qc.Statement), qc.Signers)
	}
	if qc.Rank().Compare(c.lastCommit) > 0 {
		if qc.View > 0 && (qc.View != c.lastCommit.View || qc.Epoch != c.lastCommit.Epoch) {
			c.sim.count(CounterViewChange)
		}
		c.lastCommit = qc.Rank()
	}
}

// checkAnswer checks the index that a member gives for a retried request.
func (c *checker) checkAnswer(member *node, key certificate.RequestKey, index uint64) {
	if expected, found := c.requestIndexes[key]; !found || expected != index {
		c.sim.reportViolation(ViolationDuplicateRequest, "%s answered a retry with index %d, expected %d", member, index, expected)
	}
}

func listVotes(qc *certificate.QC) []certificate.SignedStatement {
	votes := make([]certificate.SignedStatement, len(qc.Signers))
	for i := range votes {
		votes[i] = qc.Vote(i)
	}
	return votes
}

// isQuorum reports that statements hold valid signatures of a quorum of distinct members.
func (c *checker) isQuorum(statements []certificate.SignedStatement, membership *certificate.Membership) bool {
	signers := make(map[certificate.MemberID]bool)
	for _, statement := range statements {
		member, found := membership.Find(statement.Signer)
		if found && c.sim.verifySignatures([]certificate.SignatureCheck{statement.SignatureCheck(c.sim.council.ID(), member.SigningKey)})[0] {
			signers[statement.Signer] = true
		}
	}
	return len(signers) >= computeQuorumSize(membership)
}

// checkNewView checks the proof in a new view that an honest member accepted.
func (c *checker) checkNewView(member *node, message *wire.NewView) {
	statement, lock, seal := &message.Statement, message.HighestLock, c.findSeal(message.Statement.Epoch)
	membership := c.sim.findMembership(seal.NextMembershipHash)
	isValid := c.isQuorum(message.ViewChanges, membership)
	lockRank := certificate.Rank{Epoch: statement.Epoch}
	if lock == nil {
		isValid = isValid && statement.Hash == seal.hash
	} else {
		lockRank = lock.Rank()
		isValid = isValid && statement.Hash == lock.Hash && lock.Kind == certificate.KindPrepare && c.isQuorum(listVotes(lock), membership)
	}
	for _, viewChange := range message.ViewChanges {
		isValid = isValid && viewChange.View == statement.View && (viewChange.Height == 0 || viewChange.LockRank().Compare(lockRank) <= 0)
	}
	if !isValid {
		c.sim.reportViolation(ViolationInvalidNewView, "%s accepted %s without a valid proof", member, describeStatement(&statement.Statement))
	}
	if statement.Height > c.getTip().Height {
		c.sim.count(CounterUncommittedBase)
	}
}
