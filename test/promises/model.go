package main

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// The limits in policy.cedar, and the review period of governance.
const (
	maxPercent             = 100
	defaultValidity        = time.Minute
	leaseValidity          = 2 * time.Second
	longLeaseValidity      = 30 * 24 * time.Hour
	freezeValidity         = 2 * time.Second
	quotaCount             = 3
	quotaPeriod            = 5 * time.Second
	firmwareReviewPeriod   = 15 * time.Second
	resultPeriod           = 24 * time.Hour
	governanceReviewPeriod = 7 * 24 * time.Hour
)

// The size of the lease table, from docs/policy.md.
const (
	sharedRowCount = 32768
	// reservedRowCount is the limit for one principal: half of the reserved rows.
	reservedRowCount = 16384
)

// prediction is the part of a decision that the model predicts.
type prediction struct {
	Outcome  certificate.Outcome
	Validity time.Duration
}

var (
	denied   = prediction{Outcome: certificate.OutcomeDenied}
	accepted = prediction{Outcome: certificate.OutcomeAccepted}
)

type pendingRequest struct {
	request       *certificate.Request
	deadline      certificate.Timestamp
	reviewerRole  string
	requiredCount int
	approvers     []string
	// passkeyApprovers are those of approvers who signed with a passkey.
	passkeyApprovers []string
	// statusChangeCount is, for a proposal, the count of the principal that it names when it was proposed.
	statusChangeCount int
	// final is the decision that the reviews so far call for, or zero.
	final prediction
}

type unusedApproval struct {
	resources         []string
	notBefore, expiry certificate.Timestamp
	reviewers         []string
	request           *certificate.Request
}

type lease struct {
	holder string
	expiry certificate.Timestamp
}

// model is a sequential specification of the council under policy.cedar, written from the manual.
type model struct {
	followUps
	// index and now are those of the current entry.
	index       uint64
	now         certificate.Timestamp
	isSuspended map[string]bool
	// periods has those of principals, and shifts those of their grants of the role rota.
	periods, shifts map[string]certificate.Period
	// timeLags has the last statement of each member, timeLag advances every expiry, and timeLead delays every start.
	timeLags          map[certificate.MemberID]time.Duration
	timeLag, timeLead time.Duration
	// maxTimeOffset is the highest timeLag or timeLead so far.
	maxTimeOffset time.Duration
	// suspensions has the indexes of the entries that began and ended each suspension of a principal.
	suspensions map[string][]indexRange
	pending     map[requestKey]*pendingRequest
	// approvals has, for each approval, the resources that are neither redeemed nor revoked.
	approvals      map[requestKey]unusedApproval
	quotaUses      map[string][]certificate.Timestamp
	leases         map[string]lease
	freezeExpiries map[string]certificate.Timestamp
	// longLeaseCount counts the flooder's leases, none of which ends during a run.
	longLeaseCount int
	// membershipSequence is the sequence number of the membership in force.
	membershipSequence uint64
	// statusChangeCounts counts the accepted suspensions and resumptions of each principal.
	statusChangeCounts map[string]int
}

func newModel() *model {
	return &model{
		followUps:   newFollowUps(),
		isSuspended: map[string]bool{}, pending: map[requestKey]*pendingRequest{}, approvals: map[requestKey]unusedApproval{},
		quotaUses: map[string][]certificate.Timestamp{}, leases: map[string]lease{}, freezeExpiries: map[string]certificate.Timestamp{},
		statusChangeCounts: map[string]int{}, periods: map[string]certificate.Period{}, shifts: map[string]certificate.Period{},
		timeLags: map[certificate.MemberID]time.Duration{}, suspensions: map[string][]indexRange{},
	}
}

// checkDecisions requires each decision to be the model's. With the real-time
// order of the log, this shows that the submissions are linearizable. It leaves the final state in c.model.
func (c *checker) checkDecisions() {
	m := newModel()
	c.model = m
	m.membershipSequence = c.genesis.Sequence()
	for index, entry := range c.entries {
		m.index, m.now, m.expectedAttempts = uint64(index), entry.Time, 0
		if entry.Statement != nil && entry.Statement.Kind == certificate.KindTimeLag {
			m.applyTimeLag(entry.Statement, c.genesis.FaultLimit())
		}
		if entry.Request == nil {
			continue
		}
		expected := m.applyEntry(entry)
		actual := prediction{entry.Decision.Outcome, time.Duration(entry.Decision.ValiditySeconds) * time.Second}
		c.Expect(checkDecision, actual == expected, "entry %d (%v) is %v for the reason %v, expected %v", index, entry.Request.Kind, actual, entry.Decision.Reason, expected)
		needsAcknowledgment := expected.Outcome == certificate.OutcomeApproved && entry.Request.BreakGlass
		c.Expect(checkDecision, int(entry.Decision.Attempts) == m.expectedAttempts && (entry.Decision.Acknowledgment != nil) == needsAcknowledgment,
			"entry %d has %d attempts and the acknowledgment term %v, expected %d and one: %t", index, entry.Decision.Attempts, entry.Decision.Acknowledgment, m.expectedAttempts, needsAcknowledgment)
	}
	for key, pending := range m.pending {
		// Expiries are logged a bounded number per block, so they may trail their deadline.
		c.Expect(checkDecision, pending.final == prediction{} && pending.deadline.Add(maxBlockSkew) > m.now, "request %v was never decided", key)
	}
}

func (m *model) applyEntry(entry *certificate.Entry) (result prediction) {
	request := entry.Request
	switch {
	case entry.Kind == certificate.EntryDecision:
		result = m.decidePending(entry)
	case m.isInactive(request.Principal), m.expiresBeforeUseWindow(request), request.Assertion.IsFromPasskey() && !m.mayPasskeySign(request):
		result = denied
	case request.BreakGlass && !hasRole(request.Principal, "responder"):
		result = denied
	case request.Action == "lease.hold":
		result = m.decideLongLease(entry)
	case request.Kind == certificate.RequestAction:
		result = m.decideAction(request)
	case request.Kind == certificate.RequestReview, request.Kind == certificate.RequestCancel:
		result = m.decideReview(request)
	case request.Kind == certificate.RequestRedeem, request.Kind == certificate.RequestRevoke:
		result = m.decideUse(request)
	case request.Kind == certificate.RequestResult:
		result = m.decideResult(request)
	case request.Kind == certificate.RequestAcknowledge:
		result = m.decideAcknowledgment(request)
	case request.Kind == certificate.RequestGovernance:
		result = m.decideGovernance(request)
	}
	if result.Outcome == certificate.OutcomeApproved {
		result.Validity += max(0, request.NotBefore.Sub(m.now)).Truncate(time.Second)
		m.approvals[getKey(request)] = unusedApproval{slices.Collect(request.AllResources()), request.NotBefore, m.now.Add(result.Validity), entry.Decision.Reviewers, request}
		m.recordTerms(request)
	}
	if result == accepted && request.Kind == certificate.RequestGovernance {
		for _, change := range getChanges(request) {
			m.applyChange(change)
		}
	}
	return result
}

func approveFor(request *certificate.Request, validity time.Duration) prediction {
	if request.ValiditySeconds > 0 {
		validity = min(validity, time.Duration(request.ValiditySeconds)*time.Second)
	}
	return prediction{certificate.OutcomeApproved, validity}
}

// decideAction approves a fleet only if it could approve each resource, and then has the effects of all.
func (m *model) decideAction(request *certificate.Request) prediction {
	resources := slices.Collect(request.AllResources())
	if slices.ContainsFunc(resources, func(resource string) bool { return !m.isPermitted(request, resource) }) {
		return denied
	}
	if request.Action == "firmware.push" && !request.BreakGlass {
		return m.addPending(request, firmwareReviewPeriod, "engineer", 2)
	}
	validity := defaultValidity
	for _, resource := range resources {
		switch request.Action {
		case "spillway.open":
			m.quotaUses[resource] = append(m.quotaUses[resource], m.now)
		case "lease.acquire":
			m.leases[resource], validity = lease{request.Principal, m.now.Add(leaseValidity)}, leaseValidity
		case "freeze.start":
			m.freezeExpiries[resource], validity = m.now.Add(freezeValidity), freezeValidity
		case "freeze.end":
			delete(m.freezeExpiries, resource)
		}
	}
	return approveFor(request, validity)
}

func (m *model) isPermitted(request *certificate.Request, resource string) bool {
	switch request.Action {
	case "gate.open":
		percent, found := request.Context.Map()["percent"].(int64)
		return found && percent <= maxPercent
	case "spillway.open":
		uses := m.quotaUses[resource]
		return len(uses) < quotaCount || m.now.Sub(uses[len(uses)-quotaCount]) >= quotaPeriod
	case "lease.acquire":
		return m.leases[resource].holder == request.Principal || m.leases[resource].expiry <= m.now
	case "vault.open":
		return m.mayOpenVault(request)
	case "valve.open":
		return request.BreakGlass || max(m.freezeExpiries[resource], m.freezeExpiries[path.Dir(resource)]) <= m.now
	}
	return slices.Contains([]string{"firmware.push", "freeze.start", "freeze.end", "list.scan", "pump.flash", "lease.listed", "freeze.listed"}, request.Action)
}

// decideLongLease gives the flooder at least the shared rows, and at most its reserved rows too. Between these bounds
// it accepts the entry's outcome, which depends on how many shared rows the other principals hold.
func (m *model) decideLongLease(entry *certificate.Entry) prediction {
	isDenied := entry.Decision.Reason == certificate.ReasonCapacityExceeded
	if m.longLeaseCount >= sharedRowCount+reservedRowCount || m.longLeaseCount >= sharedRowCount && isDenied {
		return denied
	}
	m.longLeaseCount++
	return approveFor(entry.Request, longLeaseValidity)
}

func (m *model) addPending(request *certificate.Request, period time.Duration, reviewerRole string, requiredCount int) prediction {
	m.pending[getKey(request)] = &pendingRequest{request: request, deadline: m.now.Add(period), reviewerRole: reviewerRole, requiredCount: requiredCount}
	return prediction{certificate.OutcomePending, period}
}

func (m *model) decideReview(request *certificate.Request) prediction {
	pending := m.pending[requestKey{request.Target.Principal, request.Target.ID}]
	if pending == nil || pending.final != (prediction{}) || m.now >= pending.deadline || request.Target.Digest != pending.request.Digest() {
		return denied
	}
	isRequester, isCancellation := request.Principal == pending.request.Principal, request.Kind == certificate.RequestCancel
	isRepeated := request.Approve && slices.Contains(pending.approvers, request.Principal)
	isInEnrollmentDelay := strings.HasPrefix(request.Principal, joinerPrefix) // the delay is longer than any run
	mayReview := !isRequester && !isInEnrollmentDelay && hasRole(request.Principal, pending.reviewerRole) && !isRepeated
	if isCancellation && !isRequester || !isCancellation && !mayReview {
		return denied
	}
	pending.approvers = append(pending.approvers, request.Principal)
	if request.Assertion != nil {
		pending.passkeyApprovers = append(pending.passkeyApprovers, request.Principal)
	}
	pending.final = denied
	if !isCancellation && request.Approve {
		pending.final = m.decideByApprovals(pending)
	}
	return accepted
}

// decideByApprovals returns the zero prediction unless the approvals of pending are enough.
func (m *model) decideByApprovals(pending *pendingRequest) prediction {
	switch {
	case m.countActiveApprovers(pending, pending.approvers) < pending.requiredCount:
		return prediction{}
	case pending.request.Kind == certificate.RequestGovernance:
		return m.decideApprovedProposal(pending)
	}
	return approveFor(pending.request, defaultValidity)
}

// countActiveApprovers counts the principals of names that have approved pending and are active.
func (m *model) countActiveApprovers(pending *pendingRequest, names []string) (count int) {
	for _, approver := range pending.approvers {
		if slices.Contains(names, approver) && !m.isInactive(approver) {
			count++
		}
	}
	return count
}

// decidePending returns the zero prediction, which no entry has, if no decision is due or if an approval names too few active reviewers.
func (m *model) decidePending(entry *certificate.Entry) prediction {
	pending := m.pending[getKey(entry.Request)]
	delete(m.pending, getKey(entry.Request))
	if pending != nil && pending.final == (prediction{}) && m.now < pending.deadline { // a resumption may have restored an approval
		pending.final = m.decideByApprovals(pending)
	}
	switch {
	case pending == nil, pending.final.Outcome == certificate.OutcomeApproved && m.countActiveApprovers(pending, entry.Decision.Reviewers) < pending.requiredCount:
		return prediction{}
	case pending.final == prediction{} && m.now >= pending.deadline:
		return denied
	default:
		return pending.final
	}
}

func (m *model) decideUse(request *certificate.Request) prediction {
	key := requestKey{request.Target.Principal, request.Target.ID}
	approval, isPermitted := m.approvals[key], request.Principal == key.principal
	if request.Kind == certificate.RequestRedeem {
		isPermitted = hasRole(request.Principal, "device") && !m.isInactive(key.principal) &&
			!slices.ContainsFunc(approval.reviewers, m.isInactive) && m.now.Add(-m.timeLead) >= approval.notBefore
	}
	// A request without a resource uses all that are left.
	isUsed := func(resource string) bool { return request.Resource == "" || resource == request.Resource }
	if !isPermitted || m.now >= approval.expiry {
		return denied
	}
	endsAttempts := request.Kind == certificate.RequestRevoke && m.endFurtherAttempts(request)
	if !endsAttempts && !slices.ContainsFunc(approval.resources, isUsed) {
		return denied
	}
	approval.resources = slices.DeleteFunc(approval.resources, isUsed)
	m.approvals[key] = approval
	if request.Kind == certificate.RequestRedeem {
		return m.startAttempt(request, approval.request)
	}
	if count := m.redemptionCounts[key][cmp.Or(request.Resource, approval.request.Resource)]; count > 0 {
		m.expectedAttempts = flashAttemptCount - count // those that the revocation ends
	}
	return accepted
}
