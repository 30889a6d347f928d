package check

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// openAttempt is an accepted redemption that awaits its result.
type openAttempt struct {
	redeemer, resource string
	// isRetriable means that another attempt may follow its failure.
	isRetriable bool
}

// attemptState is the part of an approvalState that only the log shows.
type attemptState struct {
	attemptLimit int
	// openAttempts is keyed by the index of the redemption, as are the other maps.
	openAttempts map[uint64]*openAttempt
	// isReplaced marks the redemptions that have failed with attempts left, or whose further attempts were revoked.
	isReplaced map[uint64]bool
	results    map[uint64]record.Key
	// acknowledgingIndex is 0 until a use of break-glass is acknowledged.
	needsAcknowledgment bool
	acknowledgingIndex  uint64
}

// isObstacle reports whether the earlier use leaves nothing of its resource for a redemption or, if isRevocation, a revocation.
func (a *attemptState) isObstacle(earlier acceptedUse, isRevocation bool) bool {
	running := a.openAttempts[earlier.index]
	return !a.isReplaced[earlier.index] && (!isRevocation || running == nil || !running.isRetriable)
}

// followAttempts applies the use in entry, which addUse has recorded.
func (a *approvalState) followAttempts(use acceptedUse, entry *certificate.Entry) {
	if use.isRevocation {
		for index, running := range a.openAttempts {
			if running.isRetriable && (use.resource == "" || use.resource == running.resource) {
				running.isRetriable, a.isReplaced[index] = false, true
			}
		}
	}
	if !entry.AwaitsResult() {
		return
	}
	if a.openAttempts == nil {
		a.openAttempts, a.isReplaced, a.results = map[uint64]*openAttempt{}, map[uint64]bool{}, map[uint64]record.Key{}
	}
	earlierUses := slices.DeleteFunc(slices.Clone(a.uses), func(earlier acceptedUse) bool { return earlier.resource != use.resource })
	a.openAttempts[use.index] = &openAttempt{use.key.Principal, use.resource, len(earlierUses) < a.attemptLimit}
}

// addResult accepts a nil receiver.
func (a *approvalState) addResult(entry *certificate.Entry) error {
	request, index := entry.Request, entry.Request.Report.RedemptionIndex
	if a == nil || a.openAttempts[index] == nil {
		return fmt.Errorf("entry %d is no redemption of it that awaits a result", index)
	}
	running := a.openAttempts[index]
	switch {
	case running.redeemer != request.Principal || running.resource != request.Resource:
		return fmt.Errorf("entry %d is the redemption of %q by %s", index, running.resource, running.redeemer)
	case entry.Decision.Attempts > 0 && (request.Report.HasSucceeded || !running.isRetriable):
		return errors.New("no further attempt may follow it")
	}
	delete(a.openAttempts, index)
	a.isReplaced[index] = a.isReplaced[index] || entry.Decision.Attempts > 0
	a.results[index] = record.Key{Principal: request.Principal, ID: request.ID}
	return nil
}

// addAcknowledgment accepts a nil receiver.
func (a *approvalState) addAcknowledgment(index uint64, request *certificate.Request) error {
	switch {
	case a == nil || !a.needsAcknowledgment:
		return errors.New("it is no use of break-glass")
	case a.acknowledgingIndex != 0:
		return fmt.Errorf("entry %d had acknowledged it", a.acknowledgingIndex)
	case request.Principal == request.Target.Principal:
		return errors.New("its signer is the requester")
	}
	a.acknowledgingIndex = index
	return nil
}

// followReport checks the accepted result or acknowledgment in entry. approval is nil unless the log holds the one that it cites.
func followReport(index uint64, entry *certificate.Entry, approval *approvalState, report *Report) {
	var err error
	if entry.Request.Kind == certificate.RequestResult {
		err = approval.addResult(entry)
	} else {
		err = approval.addAcknowledgment(index, entry.Request)
	}
	report.Expect(SingleUse, err == nil, "entry %d accepts the %s request for %s %s, but %v", index, entry.Request.Kind, entry.Request.Target.Principal, entry.Request.Target.ID, err)
}

// checkResultRecord checks that the log holds a result that a device was told is accepted, and that none of the lab's was denied.
func (l *Ledger) checkResultRecord(current *record.Record, report *Report) {
	var logged record.Key
	if approval := l.approvals[current.Use.Approval]; approval != nil {
		logged = approval.results[current.Use.Index]
	}
	report.Expect(Durability, current.Outcome != record.Accepted || logged == current.Key(),
		"%s was told that the result of entry %d is accepted, but the logs hold no such result", current.Principal, current.Use.Index)
	report.Expect(SingleUse, current.Outcome != record.Denied, "the only result of entry %d was denied: %s", current.Use.Index, current.Error)
}
