package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// maxClockError is how much later than an approval's expiry a device's clock may show that it began an accepted use.
const maxClockError = 10 * time.Second

// acceptedUse is a redemption or a revocation that took effect.
type acceptedUse struct {
	key          record.Key
	index        uint64
	isRevocation bool
	// resource is empty for the revocation of all that is unused.
	resource string
}

// approvalState is an approval with its accepted uses. The checks of the
// responses and of the log each build their own, so that neither relies on the other.
type approvalState struct {
	index     uint64
	resource  string
	resources certificate.ResourceSet
	expiry    certificate.Timestamp
	// digest is known only from the log.
	digest certificate.Hash
	// uses is in log order.
	uses []acceptedUse
	attemptState
}

// findEarlierUse returns the use that leaves nothing of resource, or of the whole approval if resource is empty.
func (a *approvalState) findEarlierUse(resource string, isRevocation bool) (earlier acceptedUse, isUsed bool) {
	usedCount := 0
	for _, use := range a.uses {
		if !a.isObstacle(use, isRevocation) {
			continue
		}
		usedCount++
		isLastResource := resource == "" && usedCount == max(1, a.resources.Len())
		if use.resource == resource || use.resource == "" || isLastResource {
			return use, true
		}
	}
	return earlier, false
}

// addUse records use, which was made at usedAt, unless the approval does not allow it. It accepts a nil receiver.
func (a *approvalState) addUse(use acceptedUse, usedAt certificate.Timestamp) error {
	switch {
	case a == nil || a.index >= use.index:
		return errors.New("no earlier entry approves that request")
	case use.resource == "" && !use.isRevocation, use.resource != "" && use.resource != a.resource && !a.resources.Contains(use.resource):
		return fmt.Errorf("the approval at index %d does not name resource %q", a.index, use.resource)
	case usedAt >= a.expiry:
		return fmt.Errorf("the approval at index %d had expired", a.index)
	}
	earlier, isUsed := a.findEarlierUse(use.resource, use.isRevocation)
	switch {
	case isUsed && earlier.isRevocation:
		return fmt.Errorf("entry %d had revoked it", earlier.index)
	case isUsed:
		return fmt.Errorf("entry %d had redeemed it", earlier.index)
	}
	a.uses = append(a.uses, use)
	return nil
}

func describeAcceptedUse(accepted *record.Record) acceptedUse {
	return acceptedUse{accepted.Key(), accepted.Use.Index, accepted.Class == record.Revoke, accepted.Resource}
}

// checkUseResponses checks from the responses alone that each accepted use was the first of a certified, unexpired approval.
func checkUseResponses(records []*record.Record, report *Report) {
	accepted := record.Select(records, func(current *record.Record) bool {
		return current.Use != nil && current.Class != record.Result && current.Outcome == record.Accepted
	})
	if len(accepted) == 0 {
		return
	}
	approvals := map[record.Key]*approvalState{}
	for _, current := range records {
		if current.IsCertified() && current.Outcome == record.Approved && current.Class != record.Retry {
			// The entry is older than the response, so this bounds the expiry by the clients' clock.
			expiry := current.Completed.Add(time.Duration(current.ValiditySeconds)*time.Second + maxClockError)
			approvals[current.Key()] = &approvalState{index: current.Index, resource: current.Resource, resources: current.Resources, expiry: expiry}
		}
	}
	slices.SortStableFunc(accepted, func(a, b *record.Record) int { return cmp.Compare(a.Use.Index, b.Use.Index) })
	for _, current := range accepted {
		err := approvals[current.Use.Approval].addUse(describeAcceptedUse(current), current.Scheduled)
		report.Expect(SingleUse, err == nil, "%s was told that it used %s at index %d, but %v", current.Principal, current.Use.Approval, current.Use.Index, err)
	}
}

// followUses records the approval in entry, or checks the decision of the use, result or acknowledgment in it.
func (l *Ledger) followUses(index uint64, entry *certificate.Entry, report *Report) {
	request := entry.Request
	key := record.Key{Principal: request.Principal, ID: request.ID}
	if entry.IsApproval() {
		l.approvals[key] = &approvalState{index: index, resource: request.Resource, resources: request.Resources, expiry: entry.ExpiresAt(), digest: request.Digest()}
		l.approvals[key].attemptState = attemptState{attemptLimit: int(entry.Decision.Attempts), needsAcknowledgment: entry.Decision.Acknowledgment != nil}
	}
	isReport := request.Kind == certificate.RequestResult || request.Kind == certificate.RequestAcknowledge
	if !request.Kind.IsUse() && (!isReport || entry.Decision.Outcome != certificate.OutcomeAccepted) {
		return
	}
	if !isReport && !request.IsFleetUse() {
		l.checkCitation(index, request, report)
	}
	cited := record.Key{Principal: request.Target.Principal, ID: request.Target.ID}
	approval, use := l.approvals[cited], acceptedUse{key, index, request.Kind == certificate.RequestRevoke, request.Resource}
	if approval != nil && approval.digest != request.Target.Digest {
		approval = nil
	}
	if approval != nil && !use.isRevocation && use.resource == "" {
		use.resource = approval.resource
	}
	switch reason := entry.Decision.Reason; {
	case isReport:
		followReport(index, entry, approval, report)
	case entry.Decision.Outcome == certificate.OutcomeAccepted:
		err := approval.addUse(use, entry.Time)
		if report.Expect(SingleUse, err == nil, "entry %d accepts a use of %s, but %v", index, cited, err) {
			approval.followAttempts(use, entry)
		}
	case approval == nil:
	case reason == certificate.ReasonAlreadyRedeemed || reason == certificate.ReasonApprovalRevoked:
		_, isUsed := approval.findEarlierUse(use.resource, use.isRevocation)
		report.Expect(SingleUse, isUsed, "entry %d denies a use of %s as %s, but no entry had used it", index, cited, reason)
	}
}

// checkCitation checks that the use at index, accepted or not, repeats an earlier leaf of the log's tree.
func (l *Ledger) checkCitation(index uint64, request *certificate.Request, report *Report) {
	citation, err := request.ReadCitation()
	isLogged := err == nil && citation.Index < index && l.hashes[tlog.StoredHashIndex(0, int64(citation.Index))] == tlog.RecordHash(citation.Entry)
	report.Expect(SingleUse, isLogged, "entry %d cites a leaf that the log does not hold at index %d", index, citation.Index)
}

// checkUseRecord checks that the log agrees with what a client learned about a use.
func (l *Ledger) checkUseRecord(current *record.Record, report *Report) {
	var logged []acceptedUse
	if approval := l.approvals[current.Use.Approval]; approval != nil {
		logged = approval.uses
	}
	switch {
	case current.Outcome == record.Accepted:
		report.Expect(Durability, slices.Contains(logged, describeAcceptedUse(current)),
			"%s was told that it used %s at index %d, but the logs hold no such use", current.Principal, current.Use.Approval, current.Use.Index)
	case current.Outcome == record.Denied && !current.Use.IsLate:
		isAccepted := slices.ContainsFunc(logged, func(use acceptedUse) bool {
			return use.key == current.Key() || use.key.Principal == current.Principal && slices.Contains(current.Use.EarlierIDs, use.key.ID)
		})
		report.Expect(SingleUse, !isAccepted, "%s was denied as %s, but the logs accept it", current.Key(), current.Use.Reason)
	}
}
