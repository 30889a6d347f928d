package state

import (
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// candidateStatus says whether a block can take an input, or why not.
type candidateStatus uint8

const (
	candidateOrderable candidateStatus = iota
	candidateOrdered
	candidateExpired
	// candidateDeferred is an input that the cut keeps out.
	candidateDeferred
	// candidateUnorderable is any other cause, which may last for as long as the input is listed.
	candidateUnorderable
)

// skipUnorderable moves position past the inputs that cost their principal no turn, since anyone can replay them. It reports whether it did.
func (s *selector) skipUnorderable(position *cursor) bool {
	current := position.run
	start, startLength := position.offset, len(current.inputs)
	for position.offset < len(current.inputs) {
		input := current.inputs[position.offset]
		status, isObsolete := s.checkCandidate(input)
		s.hasUnordered = s.hasUnordered || status != candidateOrdered
		if status == candidateOrderable {
			break
		}
		switch {
		case isObsolete && position.offset == 0:
			current.inputs = current.inputs[1:]
		case isObsolete:
			current.inputs = slices.Delete(current.inputs, position.offset, position.offset+1)
		case status == candidateUnorderable && s.countSkip(position.source, input) > maxSkipCount:
			position.offset = len(current.inputs)
		default:
			position.offset++
		}
	}
	if position.offset != start || len(current.inputs) != startLength {
		return true
	}
	input := current.inputs[position.offset]
	if position.isKeyChecked || input.Request() == nil {
		return false
	}
	position.isKeyChecked = true
	if errors.Is(s.base.checkInputKey(input), ErrInactiveKey) {
		s.countSkip(position.source, input)
		position.offset = len(current.inputs)
		return true
	}
	return false
}

// countSkip returns the number of the source's skipped inputs of input's kind, including input.
func (s *selector) countSkip(source int, input *Input) int {
	count := &s.skipCounts[source].requestCount
	if input.Request() == nil {
		count = &s.skipCounts[source].memberInputCount
	}
	*count++
	return *count
}

// checkCandidate makes the checks that need no signature. isObsolete reports that no descendant of the committed state can order input.
func (s *selector) checkCandidate(input *Input) (status candidateStatus, isObsolete bool) {
	s.work.CheckCount++
	now, request := s.draft.Block.Time, input.Request()
	if request == nil {
		if s.base.checkMemberInput(input, now) != nil || s.base.isStale(input) {
			return candidateUnorderable, false
		}
		if input.IsRejoin() && s.draft.DefersRejoins {
			s.HasDeferredRejoin = true
			return candidateDeferred, false
		}
		return candidateOrderable, false
	}
	idTime := request.ID.Time()
	if idTime < now.Add(-certificate.RequestWindow) {
		return candidateExpired, idTime < s.committed.time.Add(-certificate.RequestWindow)
	}
	if idTime > now.Add(certificate.RequestWindow) {
		return candidateUnorderable, false
	}
	if index, isOrdered := s.machine.findOrdered(s.parent, s.committed, input.key, idTime); isOrdered {
		return candidateOrdered, index < s.committed.logSize
	}
	// No signature covers a proof, so any member can make a stale copy, which must not take the turn of the genuine one.
	if s.base.isStale(input) {
		return candidateUnorderable, false
	}
	// A refused request stays new, so an origin could list it for every block until it expires.
	if s.base.checkActivations(input) != nil || s.base.checkApprovalIsProven(input) != nil || s.base.checkProposalIsChecked(input) != nil {
		return candidateUnorderable, false
	}
	if NeedsKnownTime(request) && s.draft.DefersRedemptions {
		s.HasDeferredRedemption = true
		return candidateDeferred, false
	}
	return candidateOrderable, false
}
