package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

// ProposedChanges.Check is too slow for a rule, and a faulty member could skip it at admission. From Rules6 an approval of such
// a proposal is therefore ordered only after f + 1 members have logged that the check passed, so that an honest one has made it.
// The member that admits the approval logs the first statement, and the others make the check when they see it.
// The statement is a certificate.KindRecheck with a membership hash, because released programs cannot parse a new kind.

// ErrUncheckedProposal means that an approval must wait until the log shows that f + 1 members have checked its proposal.
var ErrUncheckedProposal = errors.New("too few members have checked the proposal against the current registry")

// checkInputSubject is the subject in Directory.changed of every change set for which outdatesChecks holds.
const checkInputSubject = "checked state"

// outdatesChecks reports whether changes write something that ProposedChanges.Check reads. Two such change sets can disable
// a restriction together, although each passes the check by itself. No other counts, because it could starve a slow check.
func outdatesChecks(changes certificate.ChangeSet) bool {
	return listCheckedSubjects(changes) != nil ||
		slices.ContainsFunc(changes, func(change certificate.Change) bool {
			return change.Kind == certificate.ChangeRevoke && len(change.Keys) == 0
		})
}

var proposalCheckSection = newTableSection("proposal_checks", func(d *Directory) *table[certificate.Timestamp] { return &d.proposalChecks },
	writeTimestamp, readTimestamp)

func isCheckStatement(statement *certificate.SignedStatement) bool {
	return statement.Kind == certificate.KindRecheck && statement.Hash != certificate.Hash{}
}

func makeProposalPrefix(pendingIndex uint64) string {
	return string(binary.BigEndian.AppendUint64(nil, pendingIndex))
}

// makeCheckPrefix includes the membership's sequence number, because the next one may give an ID to another member.
func (d *Directory) makeCheckPrefix(pendingIndex uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(makeProposalPrefix(pendingIndex)), d.Membership().Sequence()))
}

func (d *Directory) makeCheckKey(pendingIndex uint64, id certificate.MemberID) string {
	return d.makeCheckPrefix(pendingIndex) + string([]byte{byte(id)})
}

// isCheckValid reports whether a check of the state at the time checkedAt counts now.
func (d *Directory) isCheckValid(checkedAt certificate.Timestamp) bool {
	last, isChanged := d.changed.get(checkInputSubject, d.time)
	return !isChanged || last.expiry.Add(-governanceReviewPeriod) <= checkedAt
}

func (d *Directory) countValidChecks(pending *Pending) (checkCount int) {
	for _, check := range d.proposalChecks.scan(d.makeCheckPrefix(pending.Index)) {
		if d.isCheckValid(check.value) {
			checkCount++
		}
	}
	return checkCount
}

// lacksChecks reports whether pending is a proposal that can fail ProposedChanges.Check, and has fewer than f + 1 valid checks.
func (d *Directory) lacksChecks(pending *Pending) bool {
	if d.Rules() < certificate.Rules6 || pending.isAction() {
		return false
	}
	summary := pending.input.summarizeChanges(pending.Changes)
	return (summary.checkedSubjects != nil || summary.changesResources) && d.countValidChecks(pending) <= d.Membership().FaultLimit()
}

// FindUncheckedProposal returns the proposal that request approves, if request cannot be ordered until more members have checked it.
func (d *Directory) FindUncheckedProposal(request *certificate.Request) (_ *Pending, isFound bool) {
	if request.Kind != certificate.RequestReview || !d.MayProposeChanges(request) {
		return nil, false
	}
	pending, isPending := d.FindPending(request.Target.Principal, request.Target.ID)
	return pending, isPending && d.lacksChecks(pending)
}

// checkProposalIsChecked returns ErrUncheckedProposal if input approves a proposal that lacks checks.
func (d *Directory) checkProposalIsChecked(input *Input) error {
	if pending, isFound := d.FindUncheckedProposal(&input.request); isFound {
		return fmt.Errorf("%w: entry %d has %d of %d checks; submit the request again",
			ErrUncheckedProposal, pending.Index, d.countValidChecks(pending), d.Membership().FaultLimit()+1)
	}
	return nil
}

// GetLastChangeIndex returns the index of the last change set that has outdated the checks before it, or 0.
func (d *Directory) GetLastChangeIndex() uint64 {
	last, _ := d.changed.get(checkInputSubject, d.time)
	return last.value
}

// HasProposalChecks is a condition of ListStartedChecks that takes constant time.
func (d *Directory) HasProposalChecks() bool { return d.proposalChecks.countRows() > 0 }

// ListStartedChecks returns the proposals that have a valid check of some member, and fewer than f + 1.
func (d *Directory) ListStartedChecks() (proposals []*Pending) {
	var visitedPrefix string
	for key, check := range d.proposalChecks.scan("") {
		pendingIndex := binary.BigEndian.Uint64([]byte(key))
		prefix := d.makeCheckPrefix(pendingIndex)
		if prefix == visitedPrefix || !strings.HasPrefix(key, prefix) || !d.isCheckValid(check.value) {
			continue
		}
		visitedPrefix = prefix
		if pending, isPending := d.pendingByIndex.Get(pendingIndex); isPending && d.lacksChecks(pending) {
			proposals = append(proposals, pending)
		}
	}
	return proposals
}

// FindDueCheck returns the statement by which the member id reports that the proposal at pendingIndex passes its check in this state.
func (d *Directory) FindDueCheck(id certificate.MemberID, pendingIndex uint64) (_ certificate.Statement, isDue bool) {
	return d.newCheckStatement(id, pendingIndex, d.time)
}

// newCheckStatement limits a faulty member to one entry for each proposal and change set that outdates its checks.
func (d *Directory) newCheckStatement(id certificate.MemberID, pendingIndex uint64, checkedAt certificate.Timestamp) (_ certificate.Statement, mayLog bool) {
	pending, isPending := d.pendingByIndex.Get(pendingIndex)
	mayLog = isPending && d.time < pending.Deadline && pending.Time <= checkedAt && checkedAt <= d.time && d.isCheckValid(checkedAt) && d.lacksChecks(pending)
	if previous, hasPrevious := d.proposalChecks.get(d.makeCheckKey(pendingIndex, id), d.time); hasPrevious {
		mayLog = mayLog && !d.isCheckValid(previous.value)
	}
	return certificate.Statement{Kind: certificate.KindRecheck, View: uint64(checkedAt), Height: pendingIndex, Hash: d.Membership().Hash()}, mayLog
}

func (d *Directory) checkCheckStatement(statement *certificate.SignedStatement) error {
	if expected, mayLog := d.newCheckStatement(statement.Signer, statement.Height, certificate.Timestamp(statement.View)); !mayLog || statement.Statement != expected {
		return fmt.Errorf("%w: no check of entry %d by member %d is due", ErrObsolete, statement.Height, statement.Signer)
	}
	return nil
}

func (e *executor) applyCheckStatement(statement *certificate.SignedStatement) {
	if pending, isPending := e.pendingByIndex.Get(statement.Height); isPending {
		e.proposalChecks.put(e.makeCheckKey(pending.Index, statement.Signer), certificate.Timestamp(statement.View), pending.Deadline)
	}
}

func (e *executor) removeChecks(pending *Pending) {
	var keys []string
	for key := range e.proposalChecks.scan(makeProposalPrefix(pending.Index)) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		e.proposalChecks.remove(key)
	}
}
