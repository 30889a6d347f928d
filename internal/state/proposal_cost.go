package state

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

const (
	// changeUnitWork is a whole unit, because a change set has no signatures to verify.
	changeUnitWork = 2 * unitWork
	// maxChangeSetCost leaves room within MaxInputCost for the request or review itself.
	maxChangeSetCost = MaxInputCost - 6

	// These bound checking and applying a change set, with one exception: a change
	// takes up to seven times changeWork if its name is far from the others in a
	// registry of 500,000 resources. journal/metering.md says why that remains.
	changeByteWork    = 2 * time.Nanosecond
	attributeByteWork = 12 * time.Nanosecond
	changeWork        = 1200 * time.Nanosecond // a change, or a key that it suspends or resumes
	principalWork     = 2 * time.Microsecond
	roleWork          = 200 * time.Nanosecond
	grantWork         = 500 * time.Nanosecond
	keyWork           = 7 * time.Microsecond // validating a key and recording its owner
	memberWork        = 25 * time.Microsecond
)

func getChangeSetSize(request *certificate.Request) int {
	return len(request.Payload) + len(request.Parts)*certificate.PartSize
}

// estimateChanges bounds checking and applying changes, which have size bytes. It returns early once the bound exceeds limit.
func estimateChanges(changes certificate.ChangeSet, size int, limit time.Duration) time.Duration {
	work := time.Duration(size) * changeByteWork
	for i := 0; i < len(changes) && work <= limit; i++ {
		change := &changes[i]
		work += changeWork + time.Duration(change.Attributes.EncodedSize())*attributeByteWork
		if previous := change.Previous; previous != nil {
			work += time.Duration(previous.Attributes.EncodedSize())*attributeByteWork + time.Duration(len(previous.Roles)+len(previous.Sites)+len(previous.Grants))*roleWork
		}
		switch keyCount := time.Duration(len(change.Keys)); change.Kind {
		case certificate.ChangePutResource, certificate.ChangeDeleteResource:
		case certificate.ChangeSetPolicy:
			work += policy.EstimateCompileWork(change.Policy, limit-work)
		case certificate.ChangeSetMembership:
			work += time.Duration(len(change.Membership.Members())) * memberWork
		case certificate.ChangeSetLeaderOrder:
			work += memberWork + time.Duration(len(change.Sites))*changeWork
		case certificate.ChangePutPrincipal, certificate.ChangeAddKeys:
			work += principalWork + time.Duration(len(change.Roles))*roleWork + keyCount*keyWork
		case certificate.ChangeSetGrants:
			work += 2*principalWork + time.Duration(len(change.Grants))*grantWork
		default:
			work += principalWork + keyCount*changeWork
		}
	}
	return work
}

// changeSummary is what metering and rechecks need of a change set.
type changeSummary struct {
	work           time.Duration
	rules          certificate.RulesVersion
	setsMembership bool
	// changesResources is true if checkOverrides has work to do.
	changesResources bool
	// checkedSubjects is the result of listCheckedSubjects, or nil if a waiver overrules the problems.
	checkedSubjects []string
}

func newChangeSummary(encoded []byte, rules certificate.RulesVersion) *changeSummary {
	changes, _ := parseNewChangeSet(encoded, rules) // if it fails, the request is denied after that step
	setsMembership := slices.ContainsFunc(changes, func(change certificate.Change) bool { return change.Kind == certificate.ChangeSetMembership })
	changesResources := changes.HasKind(certificate.ChangePutResource, certificate.ChangeDeleteResource)
	var checkedSubjects []string
	if !changes.HasKind(certificate.ChangeIgnoreProblems) {
		checkedSubjects = listCheckedSubjects(changes)
	}
	return &changeSummary{estimateChanges(changes, len(encoded), maxChangeSetCost*changeUnitWork), rules, setsMembership, changesResources, checkedSubjects}
}

// summarizeChanges is summarizeChangesUnder for a pending change set, which every later rules version parses alike.
func (i *Input) summarizeChanges(encoded []byte) *changeSummary {
	return i.summarizeChangesUnder(certificate.LatestRules, encoded)
}

// summarizeChangesUnder parses encoded, which is the change set of input i, on the first call with rules.
func (i *Input) summarizeChangesUnder(rules certificate.RulesVersion, encoded []byte) *changeSummary {
	summary := i.changes.Load()
	if summary == nil || summary.rules != rules {
		summary = newChangeSummary(encoded, rules)
		i.changes.Store(summary)
	}
	return summary
}

// getChangeSetCost returns the charge for the change set of input, as rules parse it. A
// governance request in parts, for which encoded is nil, has the highest charge, because
// reading them is work that its sender must be charged for first.
func (d *Directory) getChangeSetCost(input *Input, rules certificate.RulesVersion, encoded []byte) int {
	if len(encoded) == 0 {
		return maxChangeSetCost
	}
	summary := input.summarizeChangesUnder(rules, encoded)
	work := summary.work
	if summary.changesResources && d.Rules() >= certificate.Rules6 {
		work += maxOverrideCheckWork
	}
	return min(divideUp(work, changeUnitWork), maxChangeSetCost)
}

func checkChangeWork(work time.Duration) error {
	if cost := divideUp(work, changeUnitWork); cost > maxChangeSetCost {
		return fmt.Errorf("%w: checking the change set costs at least %d units, and the limit is %d; "+
			"split it, or give its policy fewer statements, shorter lists or less nesting", ErrTooCostly, cost, maxChangeSetCost)
	}
	return nil
}

// CheckChangeSetCost returns ErrTooCostly if a council would refuse a governance request of changes for its cost.
func CheckChangeSetCost(changes certificate.ChangeSet) error {
	encoded, err := changes.Encode()
	if err != nil {
		return err
	}
	return checkChangeWork(estimateChanges(changes, len(encoded), math.MaxInt64)) // the whole cost says how to split it
}

// findChangeSummary describes the change set that deciding input would read, or returns nil.
func (d *Directory) findChangeSummary(input *Input) *changeSummary {
	request := &input.request
	if request.Kind != certificate.RequestGovernance && request.Kind != certificate.RequestReview {
		return nil
	}
	if principal, denial := d.checkSigner(request.Principal, request.KeyID); denial != 0 || !principal.HasRole(certificate.RoleAdministrator) {
		return nil
	}
	if request.Kind == certificate.RequestReview {
		if pending, ok := d.FindPending(request.Target.Principal, request.Target.ID); ok && !pending.isAction() {
			return pending.input.summarizeChanges(pending.Changes)
		}
		return nil
	}
	// The result must not depend on the cache: a governance request with a missing part is denied unread.
	for _, part := range request.Parts {
		if _, ok := d.uploads.get(makeUploadKey(request.Principal, part), d.time); !ok {
			return nil
		}
	}
	if summary := input.changes.Load(); summary != nil && summary.rules == d.Rules() {
		return summary
	}
	encoded, _ := d.assembleChanges(request) // every part is present
	summary := newChangeSummary(encoded, d.Rules())
	input.changes.Store(summary)
	return summary
}

// checkContentCost refuses an authentic governance request, or input on a fleet, whose contents cost more than its charge.
func (d *Directory) checkContentCost(input *Input) error {
	if input.request.Kind == certificate.RequestGovernance {
		if summary := d.findChangeSummary(input); summary != nil {
			return checkChangeWork(summary.work)
		}
	}
	return d.checkFleet(input)
}

// PrepareCheck does the slow part of Check for an authentic input, which keeps the results. It is safe for concurrent use.
func (m *Machine) PrepareCheck(input *Input) {
	_, _ = m.Directory().meterInput(input) // Check reports the error
}
