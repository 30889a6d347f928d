package check_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const validitySeconds = 60

// useFixture is a log of approvals and uses, with the records of clients that were told what it holds.
type useFixture struct {
	chain   *chaintest.Chain
	now     certificate.Timestamp
	records []*record.Record
	// single approves gate/1, fleet approves gate/1 and gate/2, and denied is a denial of gate/1.
	single, fleet, denied *certificate.Request
	// citation is that of single, and is in every use that is not of the fleet.
	citation certificate.Citation
}

func newUseFixture(t *testing.T) *useFixture {
	f := &useFixture{chain: chaintest.New(t, 4, (&certificate.Entry{Kind: certificate.EntryGenesis}).Encode()), now: chaintest.GenesisTime}
	f.single = f.addAction(certificate.Request{Resource: "gate/1"}, certificate.OutcomeApproved)
	f.fleet = f.addAction(certificate.Request{Resources: require.Value(certificate.NewResourceSet([]string{"gate/1", "gate/2"}))}, certificate.OutcomeApproved)
	f.denied = f.addAction(certificate.Request{Resource: "gate/1"}, certificate.OutcomeDenied)
	f.citation = certificate.Citation{Index: 1, Entry: f.chain.Entries[1]}
	return f
}

func (f *useFixture) addEntry(request *certificate.Request, decision certificate.Decision) *record.Record {
	f.now = f.now.Add(time.Second)
	request.ID = certificate.NewRequestID(f.now.Time())
	entry := (&certificate.Entry{Kind: certificate.EntryRequest, Time: f.now, Request: request, Decision: decision}).Encode()
	block := f.chain.Append(time.Second, entry)
	added := &record.Record{
		Principal: request.Principal, ID: request.ID, Resource: request.Resource, Resources: request.Resources,
		Scheduled: f.now, Completed: f.now, Outcome: record.Outcome(decision.Outcome.String()),
		Decision: &record.Decision{Index: block.FirstIndex(), LeafHash: merkle.HashLeaf(entry), LogSize: block.LogSize, Root: block.Root, ValiditySeconds: validitySeconds},
	}
	f.records = append(f.records, added)
	return added
}

func (f *useFixture) addAction(request certificate.Request, outcome certificate.Outcome) *certificate.Request {
	request.Kind, request.Principal, request.Action = certificate.RequestAction, "eng-0000", "gate.open"
	f.addEntry(&request, certificate.Decision{Outcome: outcome, Reason: certificate.ReasonPermitted, ValiditySeconds: validitySeconds})
	return &request
}

// addUse logs a use that is accepted if reason is certificate.ReasonPermitted, and is otherwise denied.
func (f *useFixture) addUse(kind certificate.RequestKind, cited *certificate.Request, resource string, reason certificate.Reason) *record.Record {
	request := &certificate.Request{Kind: kind, Principal: "device-0000", Target: cited.AsTarget(), Certificate: f.citation.Encode()}
	if cited.IsFleet() {
		request.Action, request.Resource, request.Certificate = cited.Action, resource, nil
	}
	decision := certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: reason}
	if reason == certificate.ReasonPermitted {
		decision.Outcome = certificate.OutcomeAccepted
	}
	added := f.addEntry(request, decision)
	added.Use = &record.Use{Approval: record.Key{Principal: cited.Principal, ID: cited.ID}, Index: added.Index}
	added.Class, added.Resource, added.Decision = record.Contested, resource, nil
	if kind == certificate.RequestRevoke {
		added.Class = record.Revoke
	}
	return added
}

func (f *useFixture) acceptRedemption(cited *certificate.Request, resource string) *record.Record {
	return f.addUse(certificate.RequestRedeem, cited, resource, certificate.ReasonPermitted)
}

func (f *useFixture) acceptRevocation(cited *certificate.Request, resource string) {
	f.addUse(certificate.RequestRevoke, cited, resource, certificate.ReasonPermitted)
}

func TestUseChecksFindEachViolation(t *testing.T) {
	const noApproval = "no earlier entry approves that request"
	for name, testCase := range map[string]struct {
		plant func(*useFixture)
		// These are the expected violations by the responses alone, and by the log.
		inResponses, inLog string
	}{
		"valid uses": {plant: func(f *useFixture) {
			f.acceptRedemption(f.single, "gate/1")
			f.addUse(certificate.RequestRedeem, f.single, "gate/1", certificate.ReasonAlreadyRedeemed)
			f.addUse(certificate.RequestRevoke, f.single, "", certificate.ReasonAlreadyRedeemed)
			f.acceptRedemption(f.fleet, "gate/1")
			f.acceptRevocation(f.fleet, "")
			f.addUse(certificate.RequestRedeem, f.fleet, "gate/2", certificate.ReasonApprovalRevoked)
		}},
		"second use": {func(f *useFixture) {
			f.acceptRedemption(f.single, "gate/1")
			f.acceptRedemption(f.single, "gate/1")
		}, "entry 4 had redeemed it", "entry 4 had redeemed it"},
		"second use of a fleet's resource": {func(f *useFixture) {
			f.acceptRedemption(f.fleet, "gate/1")
			f.acceptRedemption(f.fleet, "gate/2")
			f.acceptRedemption(f.fleet, "gate/2")
		}, "entry 5 had redeemed it", "entry 5 had redeemed it"},
		"use after a revocation": {func(f *useFixture) {
			f.acceptRevocation(f.single, "")
			f.acceptRedemption(f.single, "gate/1")
		}, "entry 4 had revoked it", "entry 4 had revoked it"},
		"use after the revocation of a fleet": {func(f *useFixture) {
			f.acceptRevocation(f.fleet, "")
			f.acceptRedemption(f.fleet, "gate/2")
		}, "entry 4 had revoked it", "entry 4 had revoked it"},
		"use after the revocation of a fleet's resource": {func(f *useFixture) {
			f.acceptRevocation(f.fleet, "gate/2")
			f.acceptRedemption(f.fleet, "gate/2")
		}, "entry 4 had revoked it", "entry 4 had revoked it"},
		"revocation after a use": {func(f *useFixture) {
			f.acceptRedemption(f.single, "gate/1")
			f.acceptRevocation(f.single, "")
		}, "entry 4 had redeemed it", "entry 4 had redeemed it"},
		"use of a denial": {func(f *useFixture) { f.acceptRedemption(f.denied, "gate/1") }, noApproval, noApproval},
		"use of a request that was never logged": {func(f *useFixture) {
			f.single.ID[15]++
			f.acceptRedemption(f.single, "gate/1")
		}, noApproval, noApproval},
		"use with other parameters": {func(f *useFixture) {
			f.single.Action = "gate.close"
			f.acceptRedemption(f.single, "gate/1")
		}, "", noApproval},
		"citation of another index": {func(f *useFixture) {
			f.citation.Index++
			f.acceptRedemption(f.single, "gate/1")
		}, "", "cites a leaf that the log does not hold"},
		"denied citation of a future index": {func(f *useFixture) {
			f.citation.Index = 1 << 40
			f.addUse(certificate.RequestRedeem, f.single, "gate/1", certificate.ReasonNoPermit)
		}, "", "cites a leaf that the log does not hold"},
		"use for another resource": {func(f *useFixture) { f.acceptRedemption(f.fleet, "gate/3") }, `does not name resource "gate/3"`, `does not name resource "gate/3"`},
		"use at the expiry": {func(f *useFixture) {
			f.now = f.records[0].Completed.Add((validitySeconds - 1) * time.Second)
			f.acceptRedemption(f.single, "gate/1")
		}, "", "had expired"},
		"use long after the expiry": {func(f *useFixture) {
			f.now = f.now.Add(2 * validitySeconds * time.Second)
			f.acceptRedemption(f.single, "gate/1")
		}, "had expired", "had expired"},
		"denial of an unused approval": {func(f *useFixture) {
			f.acceptRedemption(f.fleet, "gate/1")
			f.addUse(certificate.RequestRedeem, f.fleet, "gate/2", certificate.ReasonAlreadyRedeemed)
		}, "", "but no entry had used it"},
		"device acts on a denial": {func(f *useFixture) {
			f.acceptRedemption(f.single, "gate/1")
			f.addUse(certificate.RequestRedeem, f.single, "gate/1", certificate.ReasonAlreadyRedeemed).Outcome = record.Accepted
		}, "entry 4 had redeemed it", "the logs hold no such use"},
		"device is denied an accepted use": {func(f *useFixture) { f.acceptRedemption(f.single, "gate/1").Outcome = record.Denied }, "", "but the logs accept it"},
		"use that no device sent": {func(f *useFixture) {
			f.acceptRedemption(f.single, "gate/1")
			f.records = f.records[:3]
		}, "", "which no client sent"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUseFixture(t)
			testCase.plant(f)
			var responseReport, logReport check.Report
			check.History(f.records, &responseReport)
			requireViolation(t, &responseReport, testCase.inResponses)
			ledger := check.Logs(f.chain.Council, []check.MemberLog{newLog(0, 0, f.chain.Entries)}, &logReport)
			ledger.CheckDecisions(f.records, &logReport)
			ledger.CheckProvenance(f.records, &logReport)
			requireViolation(t, &logReport, testCase.inLog)
		})
	}
}
