package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

var plantedViolations = []struct {
	name  string
	check check.Name
	plant func(*mutator)
}{
	{"one signer too few", check.ValidCertificate, func(m *mutator) {
		m.editHeader(func(certified *certificate.CertifiedHeader) {
			certified.QC.Signers, certified.QC.Signatures = certified.QC.Signers[:4], certified.QC.Signatures[:4]
		})
	}},
	{"invalid signature", check.ValidCertificate, func(m *mutator) {
		m.editHeader(func(certified *certificate.CertifiedHeader) { certified.QC.Signatures[0][0] ^= 1 })
	}},
	{"prepare QC", check.ValidCertificate, func(m *mutator) {
		m.editHeader(func(certified *certificate.CertifiedHeader) {
			certified.QC.Kind = certificate.KindPrepare
			m.signHeader(certified)
		})
	}},
	{"votes of retired keys", check.ValidCertificate, func(m *mutator) { m.signLastHeaderAsGenesis(false) }},
	{"header of a retired membership", check.ValidCertificate, func(m *mutator) { m.signLastHeaderAsGenesis(true) }},
	{"lost membership change", checkMembership, func(m *mutator) {
		m.Log = m.Log[:m.findEntry(isMembershipDecision)]
	}},
	{"membership that nobody approved", checkMembership, func(m *mutator) {
		changes := mustSucceed(parseChanges(m.ChangesFile))
		slices.Reverse(changes)
		m.ChangesFile = mustSucceed(json.Marshal(changes))
	}},
	{"invalid proof", check.ValidCertificate, func(m *mutator) { m.findSubmission().Proof[0][0] ^= 1 }},
	{"certificate of another request", check.ValidCertificate, func(m *mutator) { m.addRetry().Request = m.alterRequest() }},
	{"two headers at one height", checkOneHeader, func(m *mutator) { m.addFork(func(header *certificate.Header) { header.Time++ }) }},
	{"certified fork", check.SignedRoot, func(m *mutator) { m.addFork(func(header *certificate.Header) { header.Root[0] ^= 1 }) }},
	{"checkpoint with too few lines", check.SignedRoot, func(m *mutator) {
		lines := bytes.SplitAfter(m.FinalCheckpoint, []byte("\n"))
		m.Samples = append(m.Samples, sample{Member: m.findHonestMember(), Checkpoint: bytes.Join(lines[:4+4], nil)})
	}},
	{"request decided twice", check.OneDecision, func(m *mutator) { m.Log = append(m.Log, m.findSubmission().Entry) }},
	{"request that nobody sent", check.Provenance, func(m *mutator) {
		m.editEntry(certificate.RequestAction, certificate.ReasonPermitted, func(entry *certificate.Entry) { entry.Request.Resource += "0" })
	}},
	{"lost entry", check.Durability, func(m *mutator) { m.Log = m.Log[:m.findSubmission().Index] }},
	{"retry refused as expired", checkRetry, func(m *mutator) { refuseOperation(m.addRetry(), bulwarkv1.Reason_REASON_EXPIRED) }},
	{"member with another log", check.EqualLogs, func(m *mutator) { m.MemberLogs[3].Root[0] ^= 1 }},
	{"certificate without a quorum", check.NoQuorum, func(m *mutator) { m.addFault(faults.Partition, 0, 0, 1, 2) }},
	{"equivocator not convicted", check.DueConviction, func(m *mutator) { m.addFault(faults.Equivocation, 0, m.findHonestMember()) }},
	{"honest member convicted", check.ValidEvidence, func(m *mutator) { m.Faults = nil }},
	{"evidence without a conflict", check.ValidEvidence, func(m *mutator) {
		index := m.findEntry(func(entry *certificate.Entry) bool { return entry.Evidence != nil })
		entry := mustSucceed(certificate.ParseEntry(m.Log[index]))
		entry.Evidence.Second = entry.Evidence.First
		m.Log[index] = entry.Encode()
	}},
	{"member that stays an observer", checkRecovery, func(m *mutator) { m.MemberLogs[3].Error = "state is observer" }},
	{"vote with an empty disk", checkLostVotes, func(m *mutator) {
		for second := range 27 {
			m.addFault(faults.DiskWipe, float64(second), 0, 1, 2, 3, 4, 5, 6)
		}
	}},
	{"member that stops by itself", checkExit, func(m *mutator) {
		m.EventLogs[0] = append(m.EventLogs[0], faults.Event{Time: time.Now(), Kind: faults.EventExit, Members: []int{3}, Error: "exit status 2"})
	}},
	{"certificate during a machine's power loss", check.NoQuorum, func(m *mutator) {
		m.EventLogs[0] = []faults.Event{m.EventLogs[0][0], {Time: m.StartAt.Add(27 * time.Second).Time(), Kind: faults.EventStart}}
	}},
	{"overload request that nobody signed", check.Provenance, func(m *mutator) {
		index := m.findEntry(isSurgeEntry)
		entry := mustSucceed(certificate.ParseEntry(m.Log[index]))
		entry.Request.Resource += "0"
		m.Log[index] = entry.Encode()
	}},
	{"approval of a suspended reviewer redeemed", checkDecision, func(m *mutator) {
		index := m.findEntry(func(entry *certificate.Entry) bool {
			return entry.Decision.Reason == certificate.ReasonRequesterInactive && len(entry.Decision.Reviewers) > 0
		})
		entry := mustSucceed(certificate.ParseEntry(m.Log[index]))
		entry.Decision = certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted}
		m.Log[index] = entry.Encode()
	}},
	{"approval that names a stranger as a reviewer", checkDecision, func(m *mutator) {
		m.editEntry(certificate.RequestAction, certificate.ReasonReviewed, func(entry *certificate.Entry) { entry.Decision.Reviewers[0] = "admin-0000" })
	}},
	{"stale read", checkRead, func(m *mutator) {
		read := m.addRetry()
		read.IsRead = true
		refuseOperation(read, bulwarkv1.Reason_REASON_NOT_FOUND)
	}},
	{"read that the client misses by an instant", checkRead, func(m *mutator) {
		read := m.addRetry()
		read.IsRead, read.SentAt = true, m.findSubmission().EndedAt.Add(time.Millisecond)
		refuseOperation(read, bulwarkv1.Reason_REASON_NOT_FOUND)
	}},
	{"timeout", checkAnswered, func(m *mutator) { m.addRetry().Answer = answerUnknown }},
	{"false conflict", checkRefusal, func(m *mutator) { m.addRetry().Answer = answerConflict }},
	{"invalid request certified", checkRefusal, func(m *mutator) { m.addRetry().MustFail = true }},
	{"valid request refused", checkRefusal, func(m *mutator) {
		refused := m.addRetry()
		refused.Request = m.alterRequest()
		refuseOperation(refused, bulwarkv1.Reason_REASON_BAD_SIGNATURE)
	}},
	{"conflict shown to an expired principal", checkRefusal, func(m *mutator) { m.addAlteredRetry(temporaryPrefix).Answer = answerConflict }},
	{"conflict hidden from an active principal", checkRefusal, func(m *mutator) {
		refuseOperation(m.addAlteredRetry(engineerPrefix), bulwarkv1.Reason_REASON_REVOKED)
	}},
	{"later entry certified first", checkRealTimeOrder, func(m *mutator) {
		m.findOperation(func(o *operation) bool { return o.Member == viaClient && o.Index > uint64(len(m.Log)/2) }).EndedAt = m.StartAt
	}},
	{"entry from the future", check.EntryTime, func(m *mutator) {
		m.editEntry(certificate.RequestAction, certificate.ReasonPermitted, func(entry *certificate.Entry) { entry.Time = entry.Time.Add(time.Minute) })
	}},
	{"use window too long", checkDecision, func(m *mutator) {
		m.editEntry(certificate.RequestAction, certificate.ReasonPermitted, func(entry *certificate.Entry) { entry.Decision.ValiditySeconds++ })
	}},
	{"forbidden action approved", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestAction, certificate.ReasonForbidden) }},
	{"quota exceeded", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestAction, certificate.ReasonQuotaExhausted) }},
	{"fleet redeemed for another resource", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestRedeem, certificate.ReasonResourceNotApproved) }},
	{"second redemption accepted", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestRedeem, certificate.ReasonAlreadyRedeemed) }},
	{"second redemption by citation accepted", checkDecision, func(m *mutator) {
		index := m.findEntry(func(entry *certificate.Entry) bool {
			return entry.Decision.Reason == certificate.ReasonAlreadyRedeemed && entry.Request.HasCitation()
		})
		entry := mustSucceed(certificate.ParseEntry(m.Log[index]))
		entry.Decision = certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted}
		m.Log[index] = entry.Encode()
	}},
	{"result of another principal accepted", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestResult, certificate.ReasonNotRedeemer) }},
	{"second result accepted", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestResult, certificate.ReasonNoOpenAttempt) }},
	{"failure leaves an attempt too many", checkDecision, func(m *mutator) {
		index := m.findEntry(func(entry *certificate.Entry) bool { return entry.Decision.Attempts > 0 && entry.Request.Report != nil })
		entry := mustSucceed(certificate.ParseEntry(m.Log[index]))
		entry.Decision.Attempts++
		m.Log[index] = entry.Encode()
	}},
	{"requester acknowledges", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestAcknowledge, certificate.ReasonSelfReview) }},
	{"engineer governs", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestGovernance, certificate.ReasonNotAdministrator) }},
	{"invalid change set accepted", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestGovernance, certificate.ReasonInvalidChange) }},
	{"break-glass without a permit", checkDecision, func(m *mutator) { m.overturnDenial(certificate.RequestAction, certificate.ReasonBreakGlassNotGranted) }},
	{"frozen resource approved", checkDecision, func(m *mutator) {
		m.replaceDecision("valve.open", certificate.ReasonForbidden, certificate.OutcomeApproved, certificate.ReasonPermitted, 60)
	}},
	{"break-glass stopped by a freeze", checkDecision, func(m *mutator) {
		m.replaceDecision("valve.open", certificate.ReasonBreakGlass, certificate.OutcomeDenied, certificate.ReasonForbidden, 0)
	}},
	{"lease denied for another principal's rows", checkDecision, func(m *mutator) {
		m.replaceDecision("lease.acquire", certificate.ReasonPermitted, certificate.OutcomeDenied, certificate.ReasonCapacityExceeded, 0)
	}},
	{"hidden pending request", checkQuery, func(m *mutator) { m.editQueries(queryPending, func(q *query) { q.Entries = nil }) }},
	{"hidden evidence", checkQuery, func(m *mutator) {
		m.Queries = append(m.Queries, query{Kind: queryEvidence, SentAt: m.StartAt.Add(time.Hour), EndedAt: m.StartAt.Add(time.Hour)})
	}},
	{"list with another entry", checkQuery, func(m *mutator) {
		m.editQueries(queryPending, func(q *query) { q.Entries = map[uint64][]byte{0: m.Log[0]} })
	}},
	{"hidden lease", checkQuery, func(m *mutator) { m.editQueries(queryLeases, func(q *query) { q.Entries = nil }) }},
	{"lease listed as a freeze", checkQuery, func(m *mutator) { m.editQueries(queryLeases, func(q *query) { q.Kind = queryFreezes }) }},
	{"acknowledged use that is still listed", checkQuery, func(m *mutator) {
		m.editQueries(queryUnacknowledged, func(q *query) { q.SentAt, q.EndedAt = q.SentAt.Add(time.Hour), q.EndedAt.Add(time.Hour) })
	}},
	{"approval without a verified hardware key", checkDecision, func(m *mutator) {
		m.replaceDecision("vault.open", certificate.ReasonNoPermit, certificate.OutcomeApproved, certificate.ReasonPermitted, 60)
	}},
	{"altered policy text", checkQuery, func(m *mutator) { m.editQueries(queryPolicy, func(q *query) { q.Policy += " " }) }},
	{"failed query", checkAnswered, func(m *mutator) { m.editQueries(queryPolicy, func(q *query) { q.Error = "timeout" }) }},
}

// mutator edits the record of a correct run of 7 members.
type mutator struct {
	t *testing.T
	*record
	// genesisKeys are read before the run, since members erase their retired keys.
	genesisKeys []ed25519.PrivateKey
}

func (m *mutator) findOperation(matches func(*operation) bool) *operation {
	index := slices.IndexFunc(m.Operations, matches)
	if index < 0 {
		m.t.Fatal("the record has no suitable operation")
	}
	return m.Operations[index]
}

func (m *mutator) findEntry(matches func(*certificate.Entry) bool) int {
	index := slices.IndexFunc(m.Log, func(entry []byte) bool { return matches(mustSucceed(certificate.ParseEntry(entry))) })
	if index < 0 {
		m.t.Fatal("the record has no suitable entry")
	}
	return index
}

func (m *mutator) findSubmission() *operation {
	return m.findOperation(func(o *operation) bool { return o.Member == viaClient && !o.IsRead && o.Answer == answerCertificate })
}

func (m *mutator) findHonestMember() (member int) {
	for (&checker{record: m.record}).hasFault(member, faults.Equivocation) {
		member++
	}
	return member
}

// addRetry repeats a submission, with its answer, a minute later.
func (m *mutator) addRetry() *operation {
	retry := *m.findSubmission()
	retry.SentAt, retry.EndedAt = retry.EndedAt.Add(time.Minute), retry.EndedAt.Add(time.Minute)
	m.Operations = append(m.Operations, &retry)
	return &retry
}

// addAlteredRetry sends other content under the first logged ID of a principal with prefix, an hour after the start.
func (m *mutator) addAlteredRetry(prefix string) *operation {
	index := m.findEntry(func(entry *certificate.Entry) bool {
		return entry.Request != nil && entry.Request.Kind == certificate.RequestAction && strings.HasPrefix(entry.Request.Principal, prefix)
	})
	request := mustSucceed(certificate.ParseEntry(m.Log[index])).Request
	request.Justification += " (planted)"
	retry := &operation{Request: request.Encode(), Member: viaClient, SentAt: m.StartAt.Add(time.Hour), EndedAt: m.StartAt.Add(time.Hour)}
	m.Operations = append(m.Operations, retry)
	return retry
}

func refuseOperation(o *operation, reason bulwarkv1.Reason) {
	o.Answer, o.Refusal = answerRefusal, reason
}

// alterRequest returns a request with an ID that is not in the log.
func (m *mutator) alterRequest() []byte {
	request := mustSucceed(certificate.ParseRequest(m.findSubmission().Request))
	request.ID[15] ^= 1
	return request.Encode()
}

func (m *mutator) addFault(kind faults.Kind, startSeconds float64, ids ...int) {
	m.Faults = append(m.Faults, faults.Fault{Kind: kind, StartSeconds: startSeconds, EndSeconds: 27, Target: faults.Target{IDs: ids}})
	m.EventLogs[0] = append(m.EventLogs[0], listFaultEvents(m.StartAt, len(m.Faults)-1, m.Faults[len(m.Faults)-1])...)
}

// editHeader edits the certified header of findSubmission.
func (m *mutator) editHeader(edit func(*certificate.CertifiedHeader)) {
	index := m.findSubmission().HeaderIndex
	certified := mustSucceed(certificate.ParseCertifiedHeader(m.Headers[index]))
	edit(&certified)
	m.Headers[index] = certified.Encode()
}

// signHeader signs the header again, with the keys that the QC's signers had at genesis.
func (m *mutator) signHeader(certified *certificate.CertifiedHeader) {
	certified.QC.Hash = certified.Header.Hash()
	for i, signer := range certified.QC.Signers {
		certified.QC.Signatures[i] = certificate.Signature(ed25519.Sign(m.genesisKeys[signer], certified.QC.SigningBytes(certified.Header.CouncilID)))
	}
}

// signLastHeaderAsGenesis gives the last certificate a QC of the genesis keys of all members, some of which are retired.
func (m *mutator) signLastHeaderAsGenesis(isMembershipReplaced bool) {
	last := slices.MaxFunc(m.Operations, func(a, b *operation) int { return cmp.Compare(getClientIndex(a), getClientIndex(b)) })
	certified := mustSucceed(certificate.ParseCertifiedHeader(m.Headers[last.HeaderIndex]))
	genesis := mustSucceed(certificate.ParseCouncil(m.CouncilFile)).Membership()
	if isMembershipReplaced {
		certified.Header.MembershipHash, certified.Header.NextMembershipHash = genesis.Hash(), genesis.Hash()
	}
	certified.QC.Signers, certified.QC.Signatures = nil, make([]certificate.Signature, len(genesis.Members()))
	for _, member := range genesis.Members() {
		certified.QC.Signers = append(certified.QC.Signers, member.ID)
	}
	m.signHeader(&certified)
	m.Headers[last.HeaderIndex] = certified.Encode()
}

// getClientIndex returns the index of the certificate that the public client received, or 0.
func getClientIndex(o *operation) uint64 {
	if o.Member != viaClient {
		return 0
	}
	return o.Index
}

// addFork has a member serve an edited header with a valid QC.
func (m *mutator) addFork(edit func(*certificate.Header)) {
	certified := mustSucceed(certificate.ParseCertifiedHeader(m.Headers[m.findSubmission().HeaderIndex]))
	edit(&certified.Header)
	m.signHeader(&certified)
	m.Samples = append(m.Samples, sample{Tip: certified.Encode()})
}

func (m *mutator) editEntry(kind certificate.RequestKind, reason certificate.Reason, edit func(*certificate.Entry)) {
	index := m.findEntry(func(entry *certificate.Entry) bool {
		return entry.Request != nil && entry.Request.Kind == kind && entry.Decision.Reason == reason
	})
	entry := mustSucceed(certificate.ParseEntry(m.Log[index]))
	edit(entry)
	m.Log[index] = entry.Encode()
}

func (m *mutator) editQueries(kind queryKind, edit func(*query)) {
	for i := range m.Queries {
		if m.Queries[i].Kind == kind {
			edit(&m.Queries[i])
		}
	}
}

// replaceDecision edits the first entry that decided action for oldReason.
func (m *mutator) replaceDecision(action string, oldReason certificate.Reason, outcome certificate.Outcome, reason certificate.Reason, validitySeconds uint32) {
	index := m.findEntry(func(entry *certificate.Entry) bool {
		return entry.Request != nil && entry.Request.Action == action && entry.Decision.Reason == oldReason
	})
	entry := mustSucceed(certificate.ParseEntry(m.Log[index]))
	entry.Decision = certificate.Decision{Outcome: outcome, Reason: reason, ValiditySeconds: validitySeconds}
	m.Log[index] = entry.Encode()
}

func (m *mutator) overturnDenial(kind certificate.RequestKind, reason certificate.Reason) {
	m.editEntry(kind, reason, func(entry *certificate.Entry) {
		entry.Decision.Outcome, entry.Decision.Reason = certificate.OutcomeAccepted, certificate.ReasonPermitted
		if kind == certificate.RequestAction {
			entry.Decision.Outcome, entry.Decision.ValiditySeconds = certificate.OutcomeApproved, 60
		}
	})
}
