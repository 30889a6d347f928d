package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

const (
	// governanceReviewPeriod is the time that administrators have to review a change set.
	governanceReviewPeriod = certificate.MaxReviewPeriod

	uploadLifetime          = time.Hour
	maxPrincipalUploadCount = 2 * certificate.MaxPartCount
)

// Checking a governance request runs on every member's consensus goroutine. Each one is
// charged a time well above that cost, so that one administrator's key cannot
// keep the council too busy to suspend it.
const (
	governanceCharge        = 20 * time.Millisecond
	governanceChargePerByte = 10 * time.Microsecond
	maxGovernanceCharge     = 20 * time.Second
	// maxGovernanceSizePerBlock keeps a burst within that charge from stalling one
	// block. It applies to each getChargedName, and the last governance request may exceed it.
	maxGovernanceSizePerBlock = 8 << 10
)

// ErrLockout means that a change set would leave fewer active administrators than the threshold.
var ErrLockout = errors.New("the change would lock governance out")

// ChangeError reports the change of a change set that does not apply.
type ChangeError struct {
	// Index counts from 0, and the message from 1.
	Index  int
	Change *certificate.Change
	Err    error
}

func (e *ChangeError) Error() string {
	if e.Change.Name == "" {
		return fmt.Sprintf("change %d (%s): %v", e.Index+1, e.Change.Kind, e.Err)
	}
	return fmt.Sprintf("change %d (%s %.80q): %v", e.Index+1, e.Change.Kind, e.Change.Name, e.Err)
}

func (e *ChangeError) Unwrap() error { return e.Err }

// changeResult is the state that a change set would install.
type changeResult struct {
	registry   *registry
	membership *certificate.Membership // nil if unchanged
	// logSize and encoded identify the state and the change set that gave it.
	logSize uint64
	encoded []byte

	changes certificate.ChangeSet
	// largeSubjects is the result of listLargeSubjects if a precheck has computed it, or nil.
	largeSubjects []string

	onlySuspends, setsPolicy, switchesRules bool
}

func makeUploadKey(principal string, part certificate.Hash) string {
	return principal + " " + string(part[:])
}

func (e *executor) decideUpload(request *certificate.Request) certificate.Decision {
	count := 0
	for range e.uploads.scan(request.Principal + " ") {
		count++
	}
	if count >= maxPrincipalUploadCount {
		return deny(certificate.ReasonCapacityExceeded)
	}
	return accept(0)
}

func (e *executor) applyUpload(request *certificate.Request) {
	e.uploads.put(makeUploadKey(request.Principal, certificate.HashPart(request.Payload)), bytes.Clone(request.Payload), e.time.Add(uploadLifetime))
}

// assembleChanges returns a copy of the encoded change set of a governance request.
func (d *Directory) assembleChanges(request *certificate.Request) ([]byte, error) {
	changes := append(make([]byte, 0, getChangeSetSize(request)), request.Payload...)
	for i, part := range request.Parts {
		upload, ok := d.uploads.get(makeUploadKey(request.Principal, part), d.time)
		if !ok {
			return nil, fmt.Errorf("%s has not uploaded part %d, with hash %s, in the last %s", request.Principal, i+1, part, uploadLifetime)
		}
		changes = append(changes, upload.value...)
	}
	return changes, nil
}

// takeChanges is assembleChanges, and removes the uploads.
func (e *executor) takeChanges(request *certificate.Request) ([]byte, error) {
	changes, err := e.assembleChanges(request)
	for _, part := range request.Parts {
		e.uploads.remove(makeUploadKey(request.Principal, part))
	}
	return changes, err
}

// tryChanges applies changes to a copy of the registry. A change set that does
// not apply gives a *ChangeError or ErrLockout.
func (d *Directory) tryChanges(changes certificate.ChangeSet) (*changeResult, error) {
	if len(changes) == 0 {
		return nil, errors.New("the change set is empty")
	}
	result := &changeResult{registry: d.cloneRegistry(), logSize: d.logSize, changes: changes, onlySuspends: true}
	for i := range changes {
		change := &changes[i]
		result.onlySuspends = result.onlySuspends && change.Kind == certificate.ChangeSuspend
		var err error
		switch {
		case change.Kind == certificate.ChangeSetPolicy && result.setsPolicy,
			change.Kind == certificate.ChangeSetMembership && result.membership != nil:
			err = errors.New("a change set can hold only one change of this kind")
		case change.Kind == certificate.ChangeSetMembership:
			result.membership, err = change.Membership, d.checkSuccessor(change.Membership)
		case change.Kind == certificate.ChangeSetRules && d.members != nil: // nil in a genesis
			result.switchesRules, err = true, d.checkRulesChange(change)
		case change.Kind == certificate.ChangeSetLeaderOrder && d.members != nil:
			sites := cmp.Or(result.membership, d.Membership()).ListSites()
			err = cmp.Or(result.registry.applyChange(change), certificate.ValidateLeaderOrder(change.Sites, sites))
		default:
			result.setsPolicy = result.setsPolicy || change.Kind == certificate.ChangeSetPolicy
			err = result.registry.applyChange(change)
		}
		if err != nil {
			return nil, &ChangeError{i, change, err}
		}
	}
	return result, result.registry.checkLockout()
}

// parseNewChangeSet parses a change set within the limits that keep its check short.
func parseNewChangeSet(encoded []byte, rules certificate.RulesVersion) (certificate.ChangeSet, error) {
	changes, err := rules.ParseProposal(encoded)
	if err != nil {
		return nil, err
	}
	if text, ok := findPolicyText(changes); ok {
		if err := policy.CheckNewPolicySize(text); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// checkAgainstBlock checks that result, which encoded gave, fits the block's earlier changes, and records it.
func (e *executor) checkAgainstBlock(result *changeResult, encoded []byte) error {
	if result.membership != nil && e.layer.nextMembership != nil {
		return errors.New("the block already changes the membership")
	}
	if (result.switchesRules || e.switchesRules) && (result.membership != nil || e.layer.nextMembership != nil) {
		return errors.New("a block cannot change both the membership and the rules version")
	}
	result.encoded, e.checked = encoded, result
	return nil
}

// decideChanges accepts a change set, proposed at the index proposedAt, if it applies to the current state.
func (e *executor) decideChanges(encoded []byte, proposedAt uint64) certificate.Decision {
	result, err := e.tryChangeSetOnce(encoded, proposedAt)
	if err == nil {
		err = e.checkAgainstBlock(result, encoded)
	}
	// The policy must compile under the next rules when the block ends. Only a final
	// decision checks that, so an unreviewed governance request stops no member that lacks them.
	if err == nil && proposedAt < e.logSize && (e.checked.switchesRules || e.switchesRules) {
		_, err = e.checked.registry.withRules(e.Rules() + 1)
	}
	if err == nil {
		return accept(0)
	}
	e.details = append(e.details, err.Error())
	return deny(getChangeDenial(err))
}

// getChangeDenial returns the reason to deny a change set that fails with err.
func getChangeDenial(err error) certificate.Reason {
	switch {
	case errors.Is(err, ErrLockout):
		return certificate.ReasonGovernanceLockout
	case errors.Is(err, ErrStaleChange):
		return certificate.ReasonStaleProposal
	}
	return certificate.ReasonInvalidChange
}

func (e *executor) applyChanges(encoded []byte) error {
	if !e.isChecked(encoded) {
		changes, err := certificate.ParseChangeSet(encoded)
		if err != nil {
			return err
		}
		result, err := e.tryChanges(changes)
		if err != nil {
			return err
		}
		if err := e.checkAgainstBlock(result, encoded); err != nil {
			return err
		}
	}
	// The first epoch's leaders follow from the order, which must therefore be the same throughout an epoch.
	e.layer.seals = e.layer.seals || !slices.Equal(e.registry.leaderOrder, e.checked.registry.leaderOrder)
	e.switchesRules = e.switchesRules || e.checked.switchesRules
	previous := e.registry
	e.installRegistry(e.checked)
	if e.Rules() >= certificate.Rules6 && outdatesChecks(e.checked.changes) {
		e.markChanged(append(listCheckedSubjects(e.checked.changes), checkInputSubject)...)
	}
	if !e.checked.onlySuspends {
		e.scheduleRecheck()
	}
	if next := e.checked.membership; next != nil {
		e.members = e.members.withMembership(next, e.time)
		e.layer.nextMembership, e.layer.seals = next, true
	}
	return cmp.Or(e.suspendKeysPendingRevocation(e.checked.changes), e.suspendRestoredKeys(previous, e.checked.changes))
}

// isChecked reports whether e.checked is the result of encoded for the next entry.
func (e *executor) isChecked(encoded []byte) bool {
	return e.checked != nil && e.checked.logSize == e.logSize && bytes.Equal(e.checked.encoded, encoded)
}

// applyPendingGovernance applies the effects that a governance request has while it is pending.
func (e *executor) applyPendingGovernance(pending *Pending) (err error) {
	if e.Rules() < certificate.Rules3 {
		return nil
	}
	var changes certificate.ChangeSet
	if e.isChecked(pending.Changes) {
		changes = e.checked.changes
	} else if changes, err = certificate.ParseChangeSet(pending.Changes); err != nil {
		return err
	}
	e.recordPendingRevocations(pending, changes)
	return e.suspendKeysPendingRevocation(changes)
}

// getChargedName returns who is charged for the governance request. From Rules6 that is its
// key, or a stolen one, even a passkey, could keep its owner from suspending it with another.
func (d *Directory) getChargedName(request *certificate.Request) string {
	if d.Rules() >= certificate.Rules6 {
		return makeKeyRowKey(request.Principal, request.KeyID)
	}
	return request.Principal
}

// findGovernanceCharge returns the time until which the signer of request is charged, and
// whether it may make another governance request now.
func (d *Directory) findGovernanceCharge(request *certificate.Request) (until certificate.Timestamp, mayRequest bool) {
	charge, _ := d.proposers.get(d.getChargedName(request), d.time)
	return max(charge.expiry, d.time), charge.expiry < d.time.Add(maxGovernanceCharge)
}

// chargeGovernance runs for every governance request, whatever its outcome.
func (e *executor) chargeGovernance(request *certificate.Request) {
	_, denial := e.checkSigner(request.Principal, request.KeyID)
	if until, mayRequest := e.findGovernanceCharge(request); mayRequest && denial == 0 {
		size := getChangeSetSize(request)
		e.proposers.put(e.getChargedName(request), struct{}{}, until.Add(governanceCharge+time.Duration(size)*governanceChargePerByte))
	}
}

func (e *executor) decideGovernance(input *Input) certificate.Decision {
	proposer, chargedName := input.request.Principal, e.getChargedName(&input.request)
	if _, mayRequest := e.findGovernanceCharge(&input.request); !mayRequest || e.governanceSizes[chargedName] >= maxGovernanceSizePerBlock {
		return deny(certificate.ReasonCapacityExceeded)
	}
	changes, err := e.assembleChanges(&input.request)
	if err != nil {
		e.details = append(e.details, err.Error())
		return deny(certificate.ReasonMissingPart)
	}
	if e.governanceSizes == nil {
		e.governanceSizes = map[string]int{}
	}
	e.governanceSizes[chargedName] += len(changes)
	decision := e.decideChanges(changes, e.logSize)
	if decision.Outcome == certificate.OutcomeDenied || e.isImmediate(e.checked, proposer) {
		return decision
	}
	return e.decidePending(input, len(changes), certificate.Decision{
		ValiditySeconds: uint32(governanceReviewPeriod / time.Second), Requirements: e.listGovernanceRequirements(),
	})
}

// isImmediate reports whether proposer may make a change alone. That is a legal hold, or a
// suspension which leaves the other administrators able to undo it and to revoke
// the proposer, whose own key may be the stolen one. That must also hold after all expiries.
func (d *Directory) isImmediate(result *changeResult, proposer string) bool {
	return onlyPlacesHolds(result.changes) || result.onlySuspends &&
		result.registry.countAdministrators(proposer) >= min(d.registry.threshold, d.registry.countAdministrators(proposer)) &&
		result.registry.countPermanentAdministrators(proposer) >= min(d.registry.threshold, d.registry.countPermanentAdministrators(proposer))
}

func (d *Directory) listGovernanceRequirements() []certificate.Requirement {
	return []certificate.Requirement{{Role: certificate.RoleAdministrator, Count: uint8(d.registry.threshold - 1)}}
}

// awaitsResumption reports whether pending is a proposal whose proposer or key is suspended, but not revoked.
// From Rules4 that does not deny it, because one administrator can suspend another. From Rules6 neither does a period.
func (d *Directory) awaitsResumption(pending *Pending) bool {
	if d.Rules() < certificate.Rules4 || pending.isAction() {
		return false
	}
	status := max(d.getRequester(pending).Status, d.registry.getKeyStatus(pending.Request.Principal, pending.Request.KeyID))
	return status == StatusSuspended || status.isOutsidePeriod() && d.Rules() >= certificate.Rules6
}

// decideReviewedGovernance gives no single administrator a veto, with which a
// stolen key could block its own revocation. Reviewers deny a change set only
// once the others cannot reach the threshold.
func (e *executor) decideReviewedGovernance(proposer *Principal, pending *Pending, mayApprove bool) (decision certificate.Decision, isFinal bool) {
	if pending.IsHelpdeskProposal() {
		return e.decideReviewedHelpdeskProposal(pending, mayApprove)
	}
	if !proposer.HasRole(certificate.RoleAdministrator) {
		return deny(certificate.ReasonNotAdministrator), true
	}
	if decision, isFinal := e.decideApprovedProposal(pending, mayApprove); isFinal {
		return decision, true
	}
	deniers := slices.DeleteFunc(e.listReviewers(pending, false), func(denier *Principal) bool { return !denier.isActiveAdministrator() })
	return denyByReviewers(deniers), e.registry.countAdministrators("")-len(deniers) < e.registry.threshold
}

// decideApprovedProposal decides the governance request pending if mayApprove is true, and its approvals are enough.
func (e *executor) decideApprovedProposal(pending *Pending, mayApprove bool) (decision certificate.Decision, isFinal bool) {
	reviewers, ok := assignReviewers(e.listProposalRequirements(pending), e.listReviewers(pending, true))
	if !ok || !mayApprove {
		return decision, false
	}
	decision = e.decideChanges(pending.Changes, pending.Index)
	decision.Reviewers = listNames(reviewers)
	if decision.Outcome == certificate.OutcomeAccepted {
		decision.Reason = certificate.ReasonReviewed
	}
	return decision, true
}

// applyAcceptedProposal applies the changes of the governance request pending.
func (e *executor) applyAcceptedProposal(pending *Pending) error {
	if err := e.applyChanges(pending.Changes); err != nil || !pending.IsHelpdeskProposal() {
		return err
	}
	return e.delayEnrolledKeys(e.checked.changes)
}
