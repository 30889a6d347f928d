//go:build ignore

package main

// A model of docs/policy.md and docs/governance.md for policyTemplate under rules version 4. It predicts each decision from the log before it.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	cert "github.com/bulwark-council/bulwark/certificate"
)

type KeyState struct {
	isInactive    bool
	inactiveSince uint64
}

type PrincipalState struct {
	roles       []string
	isSuspended bool
	keys        map[cert.KeyID]*KeyState
}

type PendingState struct {
	entry   *cert.Entry
	index   uint64
	reviews []*cert.Request
}

type UseState struct {
	kind  cert.RequestKind
	index uint64
}

type ApprovalState struct {
	entry *cert.Entry
	index uint64
	uses  map[string]UseState
}

type Lease struct {
	holder string
	expiry cert.Timestamp
}

type Version struct {
	index uint64
	value string
}

type Model struct {
	entries            []*cert.Entry
	indexes, citations map[string][]uint64
	pendingKeys        []string
	events             []uint64
	versions           map[string][]Version
	principals         map[string]*PrincipalState
	pending            map[string]*PendingState
	approvals          map[string]*ApprovalState
	leases             map[string]Lease
	freezes            map[string]cert.Timestamp
	quotas             map[string][]cert.Timestamp
	percentLimit       int64
	now                cert.Timestamp
	index              uint64
	// changeIndex is the index of the latest governance change.
	changeIndex uint64
	// dueKey names the pending request that the next entry must decide, with dueReason if that is not 0.
	dueKey    string
	dueReason cert.Reason
}

var model = &Model{indexes: map[string][]uint64{}, citations: map[string][]uint64{}, versions: map[string][]Version{"membership": {{0, "0"}}}, principals: map[string]*PrincipalState{},
	pending: map[string]*PendingState{}, approvals: map[string]*ApprovalState{}, leases: map[string]Lease{}, freezes: map[string]cert.Timestamp{}, quotas: map[string][]cert.Timestamp{}}

func (m *Model) hasRole(name, role string) bool {
	return slices.Contains(m.principals[name].roles, role)
}

func (m *Model) findInactiveReason(request *cert.Request) cert.Reason {
	if principal := m.principals[request.Principal]; principal.isSuspended {
		return cert.ReasonPrincipalInactive
	} else if principal.keys[request.KeyID].isInactive {
		return cert.ReasonKeyInactive
	}
	return 0
}

func isWithin(name, ancestor string) bool {
	return name == ancestor || strings.HasPrefix(name, ancestor+"/")
}

func (m *Model) hasForeignLease(principal, resource string) bool {
	for name, lease := range m.leases {
		if lease.expiry <= m.now {
			delete(m.leases, name)
		} else if lease.holder != principal && (isWithin(name, resource) || isWithin(resource, name)) {
			return true
		}
	}
	return false
}

func (m *Model) isFrozen(resource string) bool {
	for name, expiry := range m.freezes {
		if expiry > m.now && isWithin(resource, name) {
			return true
		}
	}
	return false
}

func getQuota(request *cert.Request, resource string) (key string, limit int) {
	if request.BreakGlass {
		return request.Principal, 6
	} else if request.Action == "spillway.open" {
		return resource[:strings.LastIndex(resource, "/")], 5
	}
	return "", 0
}

func (m *Model) decideAction(request *cert.Request, isReviewed bool) cert.Reason {
	resources := slices.Collect(request.AllResources())
	value, _ := request.Context.Get("percent")
	percent, _ := value.(int64)
	isExempt := request.Action == "lease.break" || strings.HasPrefix(request.Action, "freeze.")
	role := "engineer"
	if isExempt {
		role = "manager"
	}
	quotaKey, limit := getQuota(request, resources[0])
	m.quotas[quotaKey] = slices.DeleteFunc(m.quotas[quotaKey], func(expiry cert.Timestamp) bool { return expiry <= m.now })
	switch {
	case m.findInactiveReason(request) != 0:
		return m.findInactiveReason(request)
	case percent > 100, request.Action == "firmware.push" && !request.BreakGlass && slices.ContainsFunc(resources, m.isFrozen):
		return cert.ReasonForbidden
	case request.BreakGlass && (!m.hasRole(request.Principal, "responder") || len(resources) > 3):
		return cert.ReasonBreakGlassNotGranted
	case !m.hasRole(request.Principal, role), percent > m.percentLimit:
		return cert.ReasonNoPermit
	case request.Action == "firmware.push" && !request.BreakGlass && !isReviewed:
		return cert.ReasonReviewRequired
	case !isExempt && slices.ContainsFunc(resources, func(resource string) bool { return m.hasForeignLease(request.Principal, resource) }):
		return cert.ReasonLeaseHeld
	case limit > 0 && len(m.quotas[quotaKey])+len(resources) > limit:
		return cert.ReasonQuotaExhausted
	case request.BreakGlass:
		return cert.ReasonBreakGlass
	case isReviewed:
		return cert.ReasonReviewed
	}
	return cert.ReasonPermitted
}

// checkDecision accepts any of denialReasons, since the documents do not order them, or acceptance if there are none.
func (m *Model) checkDecision(name string, entry *cert.Entry, denialReasons map[cert.Reason]bool) {
	isDenied := false
	for reason, applies := range denialReasons {
		isDenied = isDenied || applies && reason != 0
	}
	decision := entry.Decision
	checkCase(name, isDenied == (decision.Outcome == cert.OutcomeDenied) && (!isDenied || denialReasons[decision.Reason]), "index %d: %s of %s is %s (%s), expected %v",
		m.index, entry.Request.Kind, entry.Request.Principal, decision.Outcome, decision.Reason, denialReasons)
}

func (m *Model) applyAction(key string, entry *cert.Entry, expected cert.Reason) {
	request, decision := entry.Request, entry.Decision
	names := []string{"D1 decision of an action"}
	for name, applies := range map[string]bool{
		"D20 quota": request.Action == "spillway.open", "D21,D22 lease": strings.HasPrefix(request.Action, "lease.") || expected == cert.ReasonLeaseHeld,
		"D23 freeze":      strings.HasPrefix(request.Action, "freeze.") || request.Action == "firmware.push" && expected == cert.ReasonForbidden,
		"D24 break-glass": request.BreakGlass, "D26,D27 fleet decision": request.IsFleet(), "G8 inactive requester": m.findInactiveReason(request) != 0,
		"D10,D11,D13 decision of a pending request": entry.Kind == cert.EntryDecision,
	} {
		if applies {
			names = append(names, name)
		}
	}
	isApprovalExpected := expected == cert.ReasonPermitted || expected == cert.ReasonReviewed || expected == cert.ReasonBreakGlass
	for _, name := range names {
		checkCase(name, decision.Reason == expected && entry.IsApproval() == isApprovalExpected, "index %d: %s %s of %s is %s, expected %s", m.index, entry.Kind, request.Action, request.Principal, decision.Reason, expected)
	}
	if !entry.IsApproval() {
		return
	}
	validity := cmp.Or(map[string]uint32{"pump.start": 20, "pump.stop": 3600, "lease.acquire": 6, "firmware.push": 30, "freeze.start": 4}[request.Action], 900)
	validity = min(validity, cmp.Or(request.ValiditySeconds, validity))
	checkCase("D7,D8 use window", decision.ValiditySeconds == validity, "index %d: %d s, expected %d", m.index, decision.ValiditySeconds, validity)
	m.approvals[key] = &ApprovalState{entry, m.index, map[string]UseState{}}
	for resource := range request.AllResources() {
		if quotaKey, limit := getQuota(request, resource); limit > 0 {
			m.quotas[quotaKey] = append(m.quotas[quotaKey], m.now.Add(10*time.Second))
		}
		switch expiry := m.now.Add(time.Duration(validity) * time.Second); request.Action {
		case "lease.acquire":
			m.leases[resource] = Lease{request.Principal, expiry}
		case "lease.release", "lease.break":
			delete(m.leases, resource)
		case "freeze.start":
			m.freezes[resource] = expiry
		case "freeze.end":
			delete(m.freezes, resource)
		}
	}
}

func (m *Model) hasEnoughReviews(pending *PendingState) bool {
	for _, first := range pending.reviews {
		for _, second := range pending.reviews {
			if first.Principal != second.Principal && m.findInactiveReason(first) == 0 && m.findInactiveReason(second) == 0 &&
				m.hasRole(first.Principal, "engineer") && m.hasRole(second.Principal, "manager") {
				return true
			}
		}
	}
	return pending.entry.Request.Kind == cert.RequestGovernance
}

func (m *Model) applyCitation(entry *cert.Entry) {
	request := entry.Request
	key := formatKey(request.Target.Principal, request.Target.ID)
	pending := m.pending[key]
	reasons := map[cert.Reason]bool{m.findInactiveReason(request): true, cert.ReasonNotPending: pending == nil}
	if request.Kind == cert.RequestCancel {
		reasons[cert.ReasonNotRequester] = request.Principal != request.Target.Principal
	} else if pending != nil {
		reasons[cert.ReasonSelfReview] = request.Principal == request.Target.Principal
		reasons[cert.ReasonNotReviewer] = m.hasRole(request.Principal, "device")
		isRepeated := slices.ContainsFunc(pending.reviews, func(review *cert.Request) bool {
			return review.Principal == request.Principal && m.findInactiveReason(review) == 0
		})
		reasons[cert.ReasonAlreadyReviewed] = isRepeated && request.Approve
	}
	m.checkDecision("D10,D13 review or cancellation", entry, reasons)
	isAccepted := entry.Decision.Outcome == cert.OutcomeAccepted
	if pending == nil || !isAccepted && entry.Decision.Reason != cert.ReasonAlreadyReviewed {
		return
	}
	if isAccepted {
		m.citations[key] = append(m.citations[key], m.index)
		pending.reviews = append(slices.DeleteFunc(pending.reviews, func(review *cert.Request) bool { return review.Principal == request.Principal }), request)
	}
	switch target := pending.entry.Request; {
	case request.Kind == cert.RequestCancel:
		m.dueKey, m.dueReason = key, cert.ReasonCancelled
	case isAccepted && !request.Approve:
		m.dueKey, m.dueReason = key, cmp.Or(m.findInactiveReason(target), cert.ReasonReviewerDenied)
	case target.Kind == cert.RequestGovernance:
		m.dueKey, m.dueReason = key, 0
	default:
		if reason := m.decideAction(target, m.hasEnoughReviews(pending)); reason != cert.ReasonReviewRequired {
			m.dueKey, m.dueReason = key, reason
		}
	}
}

func (m *Model) applyUse(entry *cert.Entry) {
	request := entry.Request
	key := formatKey(request.Target.Principal, request.Target.ID)
	approval := m.approvals[key]
	if !checkCase("D16 a use cites an approval", approval != nil, "index %d", m.index) {
		return
	}
	approved := approval.entry.Request
	resources := []string{request.Resource}
	if request.Resource == "" {
		resources = slices.Collect(approved.AllResources())
	}
	unused := slices.DeleteFunc(slices.Clone(resources), func(resource string) bool { return approval.uses[resource].kind != 0 })
	reasons := map[cert.Reason]bool{m.findInactiveReason(request): true}
	reasons[cert.ReasonApprovalExpired] = m.now >= approval.entry.Time.Add(time.Duration(approval.entry.Decision.ValiditySeconds)*time.Second)
	for _, resource := range resources {
		if len(unused) == 0 {
			reasons[map[cert.RequestKind]cert.Reason{cert.RequestRedeem: cert.ReasonAlreadyRedeemed, cert.RequestRevoke: cert.ReasonApprovalRevoked}[approval.uses[resource].kind]] = true
		}
	}
	if request.Kind == cert.RequestRedeem {
		reasons[cert.ReasonNoPermit] = !m.hasRole(request.Principal, "device")
		reasons[cert.ReasonLeaseHeld] = m.hasForeignLease(approved.Principal, resources[0])
		isInactive := m.findInactiveReason(approved) != 0
		for _, name := range approval.entry.Decision.Reviewers {
			isInactive = isInactive || m.principals[name].isSuspended
			for _, state := range m.principals[name].keys {
				isInactive = isInactive || state.isInactive && state.inactiveSince > approval.index
			}
		}
		if reasons[cert.ReasonRequesterInactive] = isInactive; isInactive {
			m.checkDecision("D18,G8 redemption with an inactive requester or reviewer", entry, reasons)
		}
	} else {
		reasons[cert.ReasonNoPermit] = !m.hasRole(request.Principal, "manager") && request.Principal != approved.Principal
	}
	m.checkDecision("D16,D17 redemption or revocation", entry, reasons)
	if approved.IsFleet() {
		m.checkDecision("D26,D28 use of a fleet", entry, reasons)
	}
	if changes := m.versions["membership"]; changes[len(changes)-1].index > approval.index {
		m.checkDecision("D19 use of a retired membership's approval", entry, reasons)
	}
	if entry.Decision.Outcome == cert.OutcomeAccepted {
		for _, resource := range unused {
			approval.uses[resource] = UseState{request.Kind, m.index}
		}
		if !approved.IsFleet() || request.Resource == "" {
			m.citations[key] = append(m.citations[key], m.index)
		}
	}
}

// describeChange returns the governed item that change writes, and its value.
func describeChange(change cert.Change) (name, value string) {
	switch change.Kind {
	case cert.ChangeSetPolicy:
		return "policy", change.Policy
	case cert.ChangePutResource:
		return change.Name, change.Attributes.String()
	case cert.ChangeSuspend:
		return change.Name, "suspended"
	case cert.ChangeResume, cert.ChangePutPrincipal:
		return change.Name, "active"
	case cert.ChangeSetMembership:
		return "membership", fmt.Sprint(change.Membership.Sequence())
	}
	return "", ""
}

func (m *Model) applyChanges(changes cert.ChangeSet) {
	m.changeIndex = m.index
	for _, change := range changes {
		if name, value := describeChange(change); name != "" {
			m.versions[name] = append(m.versions[name], Version{m.index, value})
		}
		switch change.Kind {
		case cert.ChangeSetPolicy:
			fmt.Sscanf(change.Policy, "// limit %d", &m.percentLimit)
		case cert.ChangePutPrincipal:
			m.principals[change.Name] = &PrincipalState{roles: change.Roles, keys: map[cert.KeyID]*KeyState{}}
			fallthrough
		case cert.ChangeAddKeys:
			for _, key := range change.Keys {
				m.principals[change.Name].keys[key.ID()] = &KeyState{}
			}
		case cert.ChangeRevoke:
			m.deactivateKeys(change)
		case cert.ChangeSuspend, cert.ChangeResume:
			m.principals[change.Name].isSuspended = change.Kind == cert.ChangeSuspend
		}
	}
}

func (m *Model) deactivateKeys(change cert.Change) {
	for _, key := range change.Keys {
		if state := m.principals[change.Name].keys[key.ID()]; !state.isInactive {
			*state = KeyState{true, m.index}
		}
	}
}

func (m *Model) applyGovernance(entry *cert.Entry, pending *PendingState) {
	changes := requireValue(cert.ParseChangeSet(entry.Request.Payload))
	if pending == nil {
		expected := cert.OutcomePending
		if changes[0].Kind == cert.ChangeSuspend {
			expected = cert.OutcomeAccepted
		}
		checkCase("G1,G8 only a suspension needs no review", entry.Decision.Outcome == expected, "index %d: %s is %s (%s)", m.index, changes[0].Kind, entry.Decision.Outcome, entry.Decision.Reason)
		if last := changes[len(changes)-1]; last.Kind == cert.ChangeRevoke && entry.Decision.Outcome == cert.OutcomePending && m.principals[last.Name].isSuspended {
			m.deactivateKeys(last)
		}
	} else {
		name, _ := describeChange(changes[0])
		versions := m.versions[name]
		m.checkDecision("G2,G3 a reviewed proposal applies unless it is stale", entry, map[cert.Reason]bool{cert.ReasonStaleProposal: len(versions) > 0 && versions[len(versions)-1].index > pending.index})
	}
	if entry.Decision.Outcome == cert.OutcomeAccepted {
		m.applyChanges(changes)
	}
}

func (m *Model) replayLog(log [][]byte) {
	var genesis []byte
	for index, encoded := range log {
		entry := requireValue(cert.ParseEntry(encoded))
		checkCase("C14 entry times do not decrease", entry.Time >= m.now, "index %d", index)
		if entry.Time > m.now {
			for _, pending := range m.pending {
				checkCase("D13 a pending request expires at its deadline", pending.entry.ExpiresAt() > m.now, "index %d is pending at index %d", pending.index, index)
			}
		}
		m.entries, m.now = append(m.entries, entry), entry.Time
		if entry.Kind == cert.EntryGenesis {
			genesis = append(genesis, entry.Payload...)
			continue
		} else if genesis != nil {
			m.applyChanges(requireValue(cert.ParseChangeSet(genesis)))
			genesis = nil
		}
		m.index = uint64(index)
		checkCase("E1 no honest member is convicted", findEvidence(entry) == nil || faultyKeys[findEvidence(entry).Key], "index %d at %.1f: %+v", index, getEntryTime(m.index), entry.Evidence)
		request := entry.Request
		if findEvidence(entry) != nil {
			m.events = append(m.events, m.index)
		}
		if request == nil {
			continue
		}
		key, dueKey, outcome := formatKey(request.Principal, request.ID), m.dueKey, entry.Decision.Outcome
		if m.dueKey = ""; dueKey != "" {
			checkCase("D11 a deciding review is followed by the decision", key == dueKey, "index %d", index)
		}
		pending := m.pending[key]
		if entry.Kind == cert.EntryRequest {
			checkCase("B1,D3 a request is ordered once", len(m.indexes[key]) == 0, "indexes %v and %d", m.indexes[key], index)
			checkCase("A16 an inactive key of an active principal is refused", m.findInactiveReason(request) != cert.ReasonKeyInactive || m.entries[m.changeIndex].Time == m.now, "index %d", index)
			checkCase("D4 a request is ordered within 5 minutes of its ID", entry.Time.Sub(request.ID.Time()).Abs() <= 5*time.Minute, "index %d", index)
		} else if !checkCase("B1,D3 a pending request is decided once", pending != nil, "index %d", index) {
			continue
		}
		m.indexes[key] = append(m.indexes[key], m.index)
		if delete(m.pending, key); outcome == cert.OutcomePending {
			m.pending[key], m.pendingKeys = &PendingState{entry: entry, index: m.index}, append(m.pendingKeys, key)
		}
		if entry.Kind == cert.EntryDecision || outcome == cert.OutcomePending || request.BreakGlass && entry.IsApproval() || request.Kind == cert.RequestGovernance && outcome == cert.OutcomeAccepted {
			m.events = append(m.events, m.index)
		}
		switch {
		case request.Kind == cert.RequestGovernance:
			checkCase("G1 a proposal is decided only by a review", pending == nil || key == dueKey, "index %d", index)
			m.applyGovernance(entry, pending)
		case request.Kind == cert.RequestReview, request.Kind == cert.RequestCancel:
			m.applyCitation(entry)
		case request.Kind == cert.RequestRedeem, request.Kind == cert.RequestRevoke:
			m.applyUse(entry)
		case request.Kind != cert.RequestAction:
		case pending == nil:
			m.applyAction(key, entry, m.decideAction(request, false))
		case key == dueKey:
			m.applyAction(key, entry, m.dueReason)
		case m.now >= pending.entry.ExpiresAt():
			m.applyAction(key, entry, cert.ReasonReviewExpired)
		default:
			checkCase("D11 a decision without a review is an approval after a governance change", entry.IsApproval() && m.changeIndex > pending.index, "index %d", index)
			m.applyAction(key, entry, m.decideAction(request, m.hasEnoughReviews(pending)))
		}
	}
}
