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
	// forgeryCost is the number of tokens that a retained statement with an invalid signature costs its source.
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
	// gossipLimiter pays for retaining the member's gossip, and forwardLimiter for the statements
	// of other signers in its other messages. Both allow the gossip of an honest member, with twice the burst for network delays.
	gossipLimiter, forwardLimiter *rate.Limiter
	// forgeryLimiter pays for the invalid signatures that are found on arrival. It never has a debt.
	forgeryLimiter *rate.Limiter
	// lateVoteLimiter pays for sampleLateVote.
	lateVoteLimiter *rate.Limiter
	// queue awaits settlement or gossip, and lookups a stored QC. Both count as backlog.
	queue, lookups []record
	// refused is nil until the full backlog has refused one of the member's own statements.
	refused *simplelru.LRU[slot, certificate.SignedStatement]
	// deferred is nil until forgeryLimiter has postponed a verification.
	deferred *simplelru.LRU[certificate.SignedStatement, arrival]
}

func (m *member) hasFullBacklog() bool { return len(m.queue)+len(m.lookups) >= maxBacklog }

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
	// overflow is in order of arrival.
	overflow []overflowVote
	// deferredLimiter pays for the turns of the deferred statements, and deferredCursor continues their round-robin.
	deferredLimiter *rate.Limiter
	deferredCursor  int
	pins            pinState
}

// New returns the detector of member self. It ignores all statements until SetMembership.
func New(councilID certificate.Hash, self certificate.MemberID, verify certificate.VerifyFunc) *Detector {
	expected, _ := simplelru.NewLRU[slot, certificate.Hash](maxExpectedCount, nil) // fails only for a size below 1
	d := &Detector{
		councilID: councilID, self: self, verify: verify, store: newStore(), expected: expected,
		gossip: gossipState{limiter: rate.NewLimiter(gossipRate, gossipBurst)}, deferredLimiter: rate.NewLimiter(deferredRate, deferredBurst),
	}
	for id := range d.members {
		d.members[id].gossipLimiter = rate.NewLimiter(gossipRate, 2*gossipBurst)
		d.members[id].forwardLimiter = rate.NewLimiter(gossipRate, 2*gossipBurst)
		d.members[id].forgeryLimiter = rate.NewLimiter(forgeryRate, forgeryBurst)
		d.members[id].lateVoteLimiter = rate.NewLimiter(lateVoteRate, lateVoteRate)
	}
	return d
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
			state.refused = nil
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
	// originOverflow is gossip that is compared, and not retained.
	originOverflow
	originMessage
	// originCurrentVote is originMessage for a vote in the member's view and window of heights.
	originCurrentVote
	// originVerified has a verified signature.
	originVerified
)

// Observe takes an unverified statement that sender sent outside gossip.
func (d *Detector) Observe(now time.Duration, sender certificate.MemberID, statement *certificate.SignedStatement) {
	d.observe(now, sender, statement, originMessage)
}

// ObserveCurrentVote is Observe for a vote in this member's view and window of heights.
// A signer has only two such slots for each block, so a full backlog does not refuse it.
func (d *Detector) ObserveCurrentVote(now time.Duration, sender certificate.MemberID, vote *certificate.SignedStatement) {
	d.observe(now, sender, vote, originCurrentVote)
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
// It is always queued, so the protocol must keep the rate of unsettled ones below that of the gossip.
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
	return d.observeArrival(now, arrival{SignedStatement: statement, sender: sender, from: from, isVerified: from == originVerified})
}

func (d *Detector) observeArrival(now time.Duration, arrived arrival) (record, bool) {
	statement, sender, from := arrived.SignedStatement, arrived.sender, arrived.from
	if statement.Kind == certificate.KindWatermark || statement.Kind == certificate.KindRejoin || !d.isWatched(statement.Signer, statement.Kind) {
		return record{}, false
	}
	held, found, mayRetain := d.compareWithStore(now, &arrived)
	if !mayRetain || d.compareWithRefused(now, &arrived) {
		return record{}, false
	}
	state, isOwn := &d.members[sender], statement.Signer == sender
	mustQueue := from == originVerified || from >= originMessage && !state.hasFullBacklog()
	isOverflow := !mustQueue && isOwn && (from >= originCurrentVote || !found && d.sampleLateVote(now, statement))
	if !found {
		switch {
		case from == originOverflow:
			return record{}, false
		case from == originGossip:
			mayRetain = state.gossipLimiter.AllowN(convertToTime(now), 1)
		case !isOwn:
			mayRetain = mustQueue && state.forwardLimiter.AllowN(convertToTime(now), 1)
		case isOverflow:
			mayRetain = d.verifyArrival(now, &arrived)
		default:
			mayRetain = mustQueue
		}
		if !mayRetain {
			if isOwn {
				state.recordRefused(statement)
			}
			return record{}, false
		}
		held = d.store.add(now, sender, statement)
	}
	signature := held.getSignature()
	signature.isVerified = signature.isVerified || arrived.isVerified
	if mustQueue && !signature.isQueued {
		signature.isQueued = true
		state.queue = append(state.queue, held)
		d.recordQueued(held)
	} else if isOverflow && !signature.isQueued {
		signature.isQueued = true
		d.overflow = append(d.overflow, overflowVote{held, now})
	}
	if !found && statement.Kind == certificate.KindViewChange {
		d.checkViewChange(now, held)
	}
	return held, true
}

// arrival is the statement that observe handles.
type arrival struct {
	*certificate.SignedStatement
	sender     certificate.MemberID
	from       origin
	isVerified bool
	// hasWaited reports that the statement's turn among the deferred ones pays for its verifications.
	hasWaited bool
}

// compareWithStore accuses the signer if the store has a conflicting statement. Otherwise it returns the record
// that arrived repeats, if there is one. mayRetain is false if arrived is part of a proof, or may be a forgery.
func (d *Detector) compareWithStore(now time.Duration, arrived *arrival) (held record, found, mayRetain bool) {
	for {
		held, found = d.store.findInSlot(now, arrived.SignedStatement)
		if !found || held.getSigned() == *arrived.SignedStatement {
			return held, found, true
		}
		// The source of a record has paid for its verification. A sender that replaces its own forgeries pays for each.
		if other := held.getSignature(); !other.isVerified && other.source == arrived.sender && !d.verifyArrival(now, arrived) {
			return record{}, false, false
		}
		if !d.verifyRecord(now, held) {
			continue
		}
		if !certificate.Conflicts(&held.statement, &arrived.Statement) {
			return held, true, true // another signature of the statement, or a cosignature of the same root at another time
		}
		if !d.verifyArrival(now, arrived) || d.accuse(held.getSigned(), *arrived.SignedStatement) {
			return record{}, false, false
		}
		d.store.discard(held) // verified with a key that has since been replaced
	}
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

func (d *Detector) getCheck(statement certificate.SignedStatement) certificate.SignatureCheck {
	return statement.SignatureCheck(d.councilID, d.members[statement.Signer].key)
}

// verifyRecord verifies a record once. It discards an invalid one, and retains fewer of other signers from its source.
func (d *Detector) verifyRecord(now time.Duration, held record) bool {
	signature := held.getSignature()
	if !signature.isVerified {
		signature.isVerified = d.verify([]certificate.SignatureCheck{d.getCheck(held.getSigned())})[0]
	}
	if !signature.isVerified {
		d.store.discard(held)
		d.members[signature.source].gossipLimiter.ReserveN(convertToTime(now), forgeryCost)
		d.members[signature.source].forwardLimiter.ReserveN(convertToTime(now), forgeryCost)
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
