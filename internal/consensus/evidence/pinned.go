package evidence

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// MaxPinnedCount bounds the pinned statements. A view leaves at most about 1,400, and only under a Byzantine leader.
const MaxPinnedCount = 1 << 16

// pinState holds the statements that had an effect on this member and did not settle. No member can
// cause one at will, since each needs a view that it leads or a quorum's votes. So decoys evict none.
type pinState struct {
	// candidates have a statement with an effect, and have neither settled nor been pinned.
	candidates []*group
	// pinned is oldest first. unsaved awaits TakeNewPinned.
	pinned  []record
	unsaved []certificate.SignedStatement
}

// ObserveEffect reports that a statement which ObserveVerified has just taken determines the member's votes.
func (d *Detector) ObserveEffect(now time.Duration, statement *certificate.SignedStatement) {
	held, found := d.store.findInSlot(now, statement)
	if found && held.statement == statement.Statement {
		d.markEffect(held)
	}
}

func (d *Detector) markEffect(held record) {
	held.getSignature().hasEffect = true
	if !held.isCandidate && !held.isSettled {
		held.isCandidate = true
		d.pins.candidates = append(d.pins.candidates, held.group)
	}
}

// pinUnsettled pins the candidates that cannot settle, or have not within settleTimeout.
func (d *Detector) pinUnsettled(now time.Duration) {
	d.pins.candidates = slices.DeleteFunc(d.pins.candidates, func(candidate *group) bool {
		isSettled, isContradicted := d.compareWithLog(candidate)
		isDue := !isSettled && (isContradicted || now-candidate.createdAt >= settleTimeout)
		for index := 0; isDue && index < len(candidate.signatures); index++ {
			held := record{candidate, index}
			if signature := held.getSignature(); signature.hasEffect && !signature.isPinned && !signature.isDiscarded {
				d.pin(held)
				d.pins.unsaved = append(d.pins.unsaved, held.getSigned())
			}
		}
		candidate.isCandidate = !isSettled && !isDue
		return !candidate.isCandidate
	})
}

func (d *Detector) pin(held record) {
	held.getSignature().isPinned = true
	d.pins.pinned = append(d.pins.pinned, held)
	if len(d.pins.pinned) > MaxPinnedCount {
		d.store.discard(popFront(&d.pins.pinned))
	}
}

// TakeNewPinned returns the statements pinned since the last call, for the caller to store.
func (d *Detector) TakeNewPinned() (statements []certificate.SignedStatement) {
	statements, d.pins.unsaved = d.pins.unsaved, nil
	return statements
}

// RestorePinned takes the stored statements of earlier runs, oldest first. Each is verified
// only when it meets a conflicting one, so a damaged one, or one of a retired key, does no harm.
func (d *Detector) RestorePinned(now time.Duration, statements []certificate.SignedStatement) {
	for index := range statements {
		d.pin(d.store.add(now, d.self, &statements[index]))
	}
}

// discardPinned discards the pinned statements of a signer whose key has been replaced.
func (d *Detector) discardPinned(signer certificate.MemberID) {
	for _, held := range d.pins.pinned {
		if held.getSignature().signer == signer {
			d.store.discard(held)
		}
	}
}
