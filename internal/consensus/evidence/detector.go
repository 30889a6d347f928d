package evidence

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// maxBacklog bounds the unsettled statements of one sender. An honest member has
	// at most 64 votes in flight.
	maxBacklog = 512
	// forgeryCost is the number of tokens that an invalid signature costs its source.
	forgeryCost = 32
	// maxExpectedCount bounds the remembered hashes: three a block, for over 10 s of blocks.
	maxExpectedCount = 8192
)

// member is the state for one member ID, as a signer and as a sender.
type member struct {
	key certificate.PublicKey
	// isMember is false for an ID outside the current membership.
	isMember, isConvicted bool
	// hasLoggedRollback reports evidence in the log that a rollback may explain.
	hasLoggedRollback bool
	proof             *certificate.Evidence
	// limiter pays for the statements that the member forwards for other signers,
	// and for verifications that its own statements cause.
	limiter *rate.Limiter
	// queue awaits settlement or gossip, and lookups a stored QC. Both count as backlog.
	queue, lookups []record
}

// Detector compares the statements that one member receives. It belongs to one goroutine.
type Detector struct {
	councilID certificate.Hash
	self      certificate.MemberID
	verify    certificate.VerifyFunc
	members   [certificate.MaxMemberCount]member
	store     store
	// proofs holds the strongest for each key unless the log covers it, and newProofs those that await TakeNewProofs.
	proofs, newProofs []*certificate.Evidence

	// expected holds the hashes of recently built blocks, QCs, committed blocks and log roots.
	expected        *simplelru.LRU[slot, certificate.Hash]
	committedHeight uint64

	gossip gossipState
	pins   pinState
}

// New returns the detector of member self. It ignores all statements until SetMembership.
func New(councilID certificate.Hash, self certificate.MemberID, verify certificate.VerifyFunc) *Detector {
	expected, _ := simplelru.NewLRU[slot, certificate.Hash](maxExpectedCount, nil) // fails only for a size below 1
	return &Detector{
		councilID: councilID, self: self, verify: verify, store: newStore(), expected: expected,
		gossip: gossipState{limiter: rate.NewLimiter(gossipRate, gossipBurst)},
	}
}

func convertToTime(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

// Log is the evidence in the committed log. state.Machine implements it.
type Log interface {
	IsConvicted(key certificate.PublicKey) bool
	FindRollbackEvidence(key certificate.PublicKey) *certificate.Evidence
	HasLogged(evidence *certificate.Evidence) bool
}

// SetMembership sets the keys that statements are verified with, and drops the proofs that log covers.
func (d *Detector) SetMembership(membership *certificate.Membership, log Log) {
	d.proofs = slices.DeleteFunc(d.proofs, log.HasLogged)
	for id := range d.members {
		d.members[id].isMember = false
	}
	for _, current := range membership.Members() {
		state := &d.members[current.ID]
		if state.key != current.SigningKey {
			d.store.discardReplacedKey(current.ID)
			d.discardPinned(current.ID)
		}
		state.key, state.isMember, state.isConvicted = current.SigningKey, true, log.IsConvicted(current.SigningKey)
		state.hasLoggedRollback = log.FindRollbackEvidence(state.key) != nil
		state.proof = d.findProof(state.key)
	}
}

// isWatched reports whether a statement of signer of the given kind could still yield new evidence.
func (d *Detector) isWatched(signer certificate.MemberID, kind certificate.StatementKind) bool {
	state := &d.members[signer]
	if !state.isMember || state.isConvicted || signer == d.self {
		return false
	}
	if kind == certificate.KindViewChange {
		return state.proof == nil && !state.hasLoggedRollback
	}
	return state.proof == nil || state.proof.MayBeRollback()
}

// origin says how a statement arrived.
type origin int

const (
	originGossip origin = iota
	originMessage
	originVerified
)

// Observe takes an unverified statement that sender sent outside gossip.
func (d *Detector) Observe(now time.Duration, sender certificate.MemberID, statement *certificate.SignedStatement) {
	d.observe(now, sender, statement, originMessage)
}

// ObserveGossip takes the unverified statements of a gossip message.
func (d *Detector) ObserveGossip(now time.Duration, sender certificate.MemberID, statements []certificate.SignedStatement) {
	for i := range statements {
		if statements[i].Signer == sender {
			d.observe(now, sender, &statements[i], originMessage) // no honest member gossips its own
		} else {
			d.observe(now, sender, &statements[i], originGossip)
		}
	}
}

// ObserveVerified takes a statement that the member has verified and acts on.
// It is never refused, so the protocol must bound the number of such statements.
func (d *Detector) ObserveVerified(now time.Duration, statement *certificate.SignedStatement) {
	d.observe(now, statement.Signer, statement, originVerified)
}

// ExpectVotes records the block that this member has built for the slot of vote. A vote for another one is gossiped at once.
func (d *Detector) ExpectVotes(vote *certificate.Statement) {
	if key := getBlockSlot(vote); !d.expected.Contains(key) {
		d.expected.Add(key, vote.Hash)
	}
}

// ObserveQC is ObserveVerified and ObserveEffect for each vote of a QC.
func (d *Detector) ObserveQC(now time.Duration, qc *certificate.QC) {
	d.expected.Add(getBlockSlot(&qc.Statement), qc.Hash)
	if qc.Kind == certificate.KindCommit {
		d.expected.Add(getCommittedSlot(qc.Height), qc.Hash)
	}
	for i := range qc.Signers {
		vote := qc.Vote(i)
		held, found := d.observe(now, vote.Signer, &vote, originVerified)
		if found {
			d.markEffect(held)
		}
	}
}

// ObserveCommit takes a committed header and its hash.
func (d *Detector) ObserveCommit(header *certificate.Header, hash certificate.Hash) {
	cosigned := certificate.CheckpointStatement(header)
	d.expected.Add(getSlot(&cosigned), cosigned.Hash)
	d.expected.Add(getCommittedSlot(header.Height), hash)
	d.committedHeight = header.Height
}

// observe compares statement with the store, and returns its record unless it is refused.
func (d *Detector) observe(now time.Duration, sender certificate.MemberID, statement *certificate.SignedStatement, from origin) (record, bool) {
	if statement.Kind == certificate.KindWatermark || statement.Kind == certificate.KindRejoin || !d.isWatched(statement.Signer, statement.Kind) {
		return record{}, false
	}
	isPaid := from == originVerified
	pay := func() bool {
		isPaid = isPaid || d.getLimiter(sender).AllowN(convertToTime(now), 1)
		return isPaid
	}
	held, found := d.store.findInSlot(now, statement)
	if statement.Signer != sender && (!found || held.getSigned() != *statement) && !pay() {
		return record{}, false
	}
	for ; found && held.getSigned() != *statement; held, found = d.store.findInSlot(now, statement) {
		// The source of a record has paid for its verification, so a forged vote of an honest member costs that member nothing.
		if other := held.getSignature(); !other.isVerified && other.source == sender && !pay() {
			return record{}, false
		}
		if !d.verifyRecord(now, held) {
			continue
		}
		if !certificate.Conflicts(&held.statement, &statement.Statement) {
			break // another signature of the statement, or a cosignature of the same root at another time
		}
		if pay() && !d.accuse(held.getSigned(), *statement) {
			d.chargeForgery(now, sender)
		}
		return record{}, false
	}

	state := &d.members[sender]
	mustQueue := from == originVerified || from == originMessage && len(state.queue)+len(state.lookups) < maxBacklog
	if !found {
		if !mustQueue && from != originGossip {
			return record{}, false
		}
		held = d.store.add(now, sender, statement)
	}
	signature := held.getSignature()
	signature.isVerified = signature.isVerified || from == originVerified
	if mustQueue && !signature.isQueued {
		signature.isQueued = true
		state.queue = append(state.queue, held)
		d.recordQueued(held)
	}
	if !found && statement.Kind == certificate.KindViewChange {
		d.checkViewChange(now, held)
	}
	return held, true
}

// checkViewChange compares a view change with one commit vote that its lock hides,
// and reports whether there was one.
func (d *Detector) checkViewChange(now time.Duration, viewChange record) bool {
	if held := viewChange.getSignature(); held.isDiscarded || !d.isWatched(held.signer, certificate.KindViewChange) {
		return false
	}
	commit, found := d.store.findHiddenCommit(viewChange)
	if found && d.verifyRecord(now, viewChange) && d.verifyRecord(now, commit) && !d.accuse(commit.getSigned(), viewChange.getSigned()) {
		d.store.discard(commit) // verified with a key that has since been replaced
	}
	return found
}

// getLimiter allows the gossip of an honest member, with twice the burst for network delays.
func (d *Detector) getLimiter(id certificate.MemberID) *rate.Limiter {
	if d.members[id].limiter == nil {
		d.members[id].limiter = rate.NewLimiter(gossipRate, 2*gossipBurst)
	}
	return d.members[id].limiter
}

func (d *Detector) chargeForgery(now time.Duration, source certificate.MemberID) {
	d.getLimiter(source).ReserveN(convertToTime(now), forgeryCost)
}

func (d *Detector) getCheck(statement certificate.SignedStatement) certificate.SignatureCheck {
	return statement.SignatureCheck(d.councilID, d.members[statement.Signer].key)
}

// verifyRecord verifies a record once. It discards an invalid one and charges its source.
func (d *Detector) verifyRecord(now time.Duration, held record) bool {
	signature := held.getSignature()
	if !signature.isVerified {
		signature.isVerified = d.verify([]certificate.SignatureCheck{d.getCheck(held.getSigned())})[0]
	}
	if !signature.isVerified {
		d.store.discard(held)
		d.chargeForgery(now, signature.source)
	}
	return signature.isVerified
}

// accuse keeps two conflicting statements as proof if the signer's current key signed both.
func (d *Detector) accuse(first, second certificate.SignedStatement) bool {
	results := d.verify([]certificate.SignatureCheck{d.getCheck(first), d.getCheck(second)})
	if !results[0] || !results[1] {
		return false
	}
	d.AddProof(&certificate.Evidence{Key: d.members[first.Signer].key, First: first, Second: second})
	return true
}
