package state

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// From Rules5 an accepted redemption that announces a result opens an attempt, and its result closes it. The row holds a
// hash of what the result must repeat, so a result needs no citation, no proof and no policy, also after the approval's expiry.
//
// Invariant: a resource is redeemed again only after the accepted failure of the redemption at use.index, and at most
// Decision.Attempts times. That state is in Directory.uses. Losing an open attempt therefore loses a report, and permits nothing.

const (
	// maxOpenAttemptCount bounds the attempts without a result. Beyond it, Rules5 drops the oldest, and Rules6 uses Directory.overflowAttempts.
	maxOpenAttemptCount = 1 << 19
	// attemptWork is that of hashing, writing and removing one open attempt.
	attemptWork = 5 * time.Microsecond
	// attemptsPerEstimate is the number of rows that take as long to hash as a row of a table.
	attemptsPerEstimate = 4
	attemptDomain       = "bulwark/attempt/v1\x00"
)

type openAttempt struct {
	redemptionIndex, approvalIndex uint64
	deadline                       certificate.Timestamp
	hash                           certificate.Hash
}

// openAttempts is ordered by the index of the redemption, and so by deadline. A copy must call share before it is modified.
type openAttempts struct {
	// tree is nil or, unless isOwned, immutable.
	tree    *btree.BTreeG[openAttempt]
	isOwned bool
}

func (a *openAttempts) share() { a.isOwned = false }

func (a *openAttempts) ensureOwned() *btree.BTreeG[openAttempt] {
	switch {
	case a.tree == nil:
		isLess := func(a, b openAttempt) bool { return a.redemptionIndex < b.redemptionIndex }
		a.tree = btree.NewBTreeGOptions(isLess, btree.Options{Degree: singleUseDegree / 2, NoLocks: true})
	case !a.isOwned:
		shared := *a.tree // Copy writes to its receiver
		a.tree = shared.Copy()
	}
	a.isOwned = true
	return a.tree
}

func (a *openAttempts) countRows() int {
	if a.tree == nil {
		return 0
	}
	return a.tree.Len()
}

func (a *openAttempts) find(redemptionIndex uint64, now certificate.Timestamp) (row openAttempt, ok bool) {
	if a.tree != nil {
		row, ok = a.tree.Get(openAttempt{redemptionIndex: redemptionIndex})
	}
	return row, ok && now < row.deadline
}

// add needs a higher index than every earlier row's.
func (a *openAttempts) add(row openAttempt) {
	tree := a.ensureOwned()
	if tree.Len() == maxOpenAttemptCount {
		tree.PopMin()
	}
	tree.Load(row)
}

func (a *openAttempts) remove(redemptionIndex uint64) {
	a.ensureOwned().Delete(openAttempt{redemptionIndex: redemptionIndex})
}

func (a *openAttempts) prune(now certificate.Timestamp, maxCount int) {
	for range min(maxCount, a.countRows()) {
		if first, _ := a.tree.Min(); now < first.deadline {
			return
		}
		a.ensureOwned().PopMin()
	}
}

// openAttemptSection has the body list32<redemption_index: u64 ‖ approval_index: u64 ‖ deadline: time ‖ hash>.
var openAttemptSection = snapshotSection{
	name:      "open_attempts",
	countRows: func(d *Directory) int { return divideUp(d.openAttempts.countRows(), attemptsPerEstimate) },
	writeRows: func(d *Directory, stream *codec.Stream) {
		stream.AddUint32(uint32(d.openAttempts.countRows()))
		d.openAttempts.tree.Scan(func(row openAttempt) bool {
			stream.AddUint64(row.redemptionIndex)
			stream.AddUint64(row.approvalIndex)
			stream.AddUint64(uint64(row.deadline))
			stream.AddBytes(row.hash[:])
			stream.EndRow()
			return true
		})
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		return repeatCounted(input, func() bool {
			var row openAttempt
			ok := input.ReadUint64(&row.redemptionIndex) && input.ReadUint64(&row.approvalIndex) && codec.ReadInt64(input, &row.deadline) && input.CopyBytes(row.hash[:])
			d.openAttempts.add(row)
			return ok
		})
	},
	fork: func(d *Directory) {
		d.openAttempts.share()
		d.openAttempts.prune(d.time, getPruneLimit(d.Rules()))
	},
}

func hashAttempt(attempt *certificate.Attempt) certificate.Hash {
	var storage [256]byte
	encoded := append(append(append(storage[:0], attemptDomain...), attempt.Digest[:]...), attempt.ID[:]...)
	for _, name := range [...][]byte{attempt.Redeemer, attempt.Requester, attempt.Action, attempt.Resource} {
		encoded = append(append(encoded, byte(len(name))), name...)
	}
	if attempt.IsBreakGlass {
		encoded = append(encoded, 1)
	}
	return sha256.Sum256(encoded)
}

// hashRequestAttempt hashes the attempt of a redemption or a result.
func hashRequestAttempt(request *certificate.Request, action, resource string, isBreakGlass bool) certificate.Hash {
	return hashAttempt(&certificate.Attempt{
		Redeemer: []byte(request.Principal), Digest: request.Target.Digest, Requester: []byte(request.Target.Principal), ID: request.Target.ID,
		Action: []byte(action), Resource: []byte(resource), IsBreakGlass: isBreakGlass,
	})
}

// opensAttempt reports whether request, if it is accepted, awaits a result.
func (d *Directory) opensAttempt(request *certificate.Request) bool {
	return request.AnnouncesResult() && d.Rules() >= certificate.Rules5
}

// addOpenAttempt records the redemption at e.logSize.
func (e *executor) addOpenAttempt(redeemer string, approvalIndex uint64, hash certificate.Hash) {
	attempt := openAttempt{e.logSize, approvalIndex, e.time.Add(certificate.ResultPeriod), hash}
	if e.Rules() >= certificate.Rules6 && e.openAttempts.countRows() == maxOpenAttemptCount {
		e.addOverflowAttempt(redeemer, attempt)
	} else {
		e.openAttempts.add(attempt)
	}
}

func (d *Directory) findOpenAttempt(redeemer string, redemptionIndex uint64) (attempt openAttempt, ok bool) {
	if attempt, ok = d.openAttempts.find(redemptionIndex, d.time); ok {
		return attempt, true
	}
	found, ok := d.overflowAttempts.get(makeOverflowKey(redeemer, redemptionIndex), d.time)
	return found.value, ok
}

func (e *executor) removeOpenAttempt(redeemer string, redemptionIndex uint64) {
	e.openAttempts.remove(redemptionIndex)
	if e.overflowAttempts.countRows() > 0 {
		e.overflowAttempts.remove(makeOverflowKey(redeemer, redemptionIndex))
	}
}

// startAttempt opens the attempt of the accepted redemption request, and returns the number of attempts that may follow it.
func (e *executor) startAttempt(request *certificate.Request, cited *citedApproval) (attemptsLeft uint8) {
	e.addOpenAttempt(request.Principal, cited.index, hashRequestAttempt(request, cited.request.Action, cited.resource, cited.request.BreakGlass))
	if cited.attempts <= 1 {
		return 0
	}
	if earlier, ok := e.uses.get(cited.useKey, e.time); ok {
		return earlier.value.attemptsLeft - 1 // the redemption was accepted, so that attempt has failed and left one
	}
	return cited.attempts - 1
}

// findRetriableUse returns the use that the result request is about, if further attempts may follow it.
func (d *Directory) findRetriableUse(request *certificate.Request) (key string, found row[use], ok bool) {
	wholeKey := request.Target.Key()
	key = string(wholeKey[:])
	if fleet, denial := d.citeFleet(&request.Target, request.Action, request.Resource); denial == 0 {
		key = fleet.useKey
	}
	found, ok = d.uses.get(key, d.time)
	return key, found, ok && found.value.index == request.Report.RedemptionIndex && found.value.attemptsLeft > 0
}

// decideResult gives no detail in a denial, since any principal can send a result.
func (e *executor) decideResult(request *certificate.Request) certificate.Decision {
	report := request.Report
	attempt, ok := e.findOpenAttempt(request.Principal, report.RedemptionIndex)
	if !ok {
		return deny(certificate.ReasonNoOpenAttempt)
	}
	if attempt.hash != hashRequestAttempt(request, request.Action, request.Resource, report.IsBreakGlass) {
		return deny(certificate.ReasonNotRedeemer)
	}
	decision := accept(attempt.approvalIndex)
	if report.HasSucceeded || attempt.approvalIndex < e.discontinuityIndex {
		return decision
	}
	wholeKey := request.Target.Key()
	whole, _ := e.uses.get(string(wholeKey[:]), e.time)
	if _, found, ok := e.findRetriableUse(request); ok && !whole.value.isRevoked {
		decision.Attempts = found.value.attemptsLeft
	}
	return decision
}

// applyResult follows an accepted result that leaves attemptsLeft attempts.
func (e *executor) applyResult(request *certificate.Request, attemptsLeft uint8) error {
	e.removeOpenAttempt(request.Principal, request.Report.RedemptionIndex)
	key, found, ok := e.findRetriableUse(request)
	if ok {
		e.uses.put(key, use{index: found.value.index, attemptsLeft: attemptsLeft, hasFailed: attemptsLeft > 0}, found.expiry)
	} else if attemptsLeft > 0 {
		return errors.New("the result leaves attempts, but its redemption has none")
	}
	return nil
}

// replayAttempt is the part of replaySingleUse for an accepted redemption that announces a result.
func (e *executor) replayAttempt(summary *certificate.EntrySummary, approvalIndex uint64) (ok bool) {
	attempt, _, ok := summary.PeekAttempt()
	if ok {
		e.addOpenAttempt(string(attempt.Redeemer), approvalIndex, hashAttempt(&attempt))
	}
	return ok
}

// replayResult applies the entry at e.logSize without parsing it, if that is a result on which no further attempt depends, and
// reports whether it has. It must do what applyResult does.
func (e *executor) replayResult(summary *certificate.EntrySummary) bool {
	if summary.RequestKind != certificate.RequestResult {
		return false
	}
	attempt, report, ok := summary.PeekAttempt()
	if !ok || summary.Outcome != certificate.OutcomeAccepted {
		return ok
	}
	if e.uses.countRows() > 0 {
		wholeKey := certificate.NewRequestKey(attempt.Requester, attempt.ID)
		for range e.uses.scan(string(wholeKey[:])) {
			return false
		}
	}
	e.removeOpenAttempt(string(attempt.Redeemer), report.RedemptionIndex)
	return true
}

// The first byte of a use in a snapshot. The last two need Rules5, and precede attemptsLeft.
const (
	useRedeemed uint8 = iota
	useRevoked
	useAwaitsResult
	useFailed
)

func (u *use) write(builder *cryptobyte.Builder) {
	switch {
	case u.hasFailed:
		builder.AddBytes([]byte{useFailed, u.attemptsLeft})
	case u.attemptsLeft > 0:
		builder.AddBytes([]byte{useAwaitsResult, u.attemptsLeft})
	case u.isRevoked:
		builder.AddUint8(useRevoked)
	default:
		builder.AddUint8(useRedeemed)
	}
	builder.AddUint64(u.index)
}

func (u *use) read(input *cryptobyte.String) bool {
	var state uint8
	if !input.ReadUint8(&state) || state > useFailed {
		return false
	}
	u.isRevoked, u.hasFailed = state == useRevoked, state == useFailed
	return (state < useAwaitsResult || input.ReadUint8(&u.attemptsLeft) && u.attemptsLeft > 0) && input.ReadUint64(&u.index)
}

// fleetAttemptSection has the attempts, as a u8, of each fleet approval, in the order of their table.
var fleetAttemptSection = snapshotSection{
	name: "fleet_attempts",
	countRows: func(d *Directory) int {
		return min(d.retriableFleetCount, 1) * divideUp(d.fleets.countRows(), attemptsPerEstimate)
	},
	write: func(d *Directory, builder *cryptobyte.Builder) {
		for _, found := range d.fleets.scan("") {
			builder.AddUint8(found.value.attempts)
		}
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		for _, found := range d.fleets.scan("") {
			if !input.ReadUint8(&found.value.attempts) {
				return false
			}
			d.retriableFleetCount += min(int(found.value.attempts), 1)
		}
		return true
	},
}
