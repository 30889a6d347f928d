package check_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var origin = chaintest.GenesisTime.Time()

// fixture is a correct run of a 4-member council that tests then falsify.
type fixture struct {
	chain    *chaintest.Chain
	requests []*certificate.Request
	records  []*record.Record
	report   check.Report
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{chain: chaintest.New(t, 4, (&certificate.Entry{Kind: certificate.EntryGenesis}).Encode())}
	generator := workload.NewGenerator(1)
	for i := range 3 {
		principal, sent := generator.DrawPrincipal(), chaintest.GenesisTime.Add(time.Duration(i)*time.Second)
		request := generator.DrawRequest(principal, origin)
		if err := request.Sign(f.chain.Council.ID(), principal); err != nil {
			t.Fatal(err)
		}
		decision := certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted}
		entry := (&certificate.Entry{Kind: certificate.EntryRequest, Time: sent, Request: &request, Decision: decision}).Encode()
		block := f.chain.Append(time.Second, entry)
		f.requests = append(f.requests, &request)
		f.records = append(f.records, &record.Record{
			Principal: request.Principal, ID: request.ID, Action: request.Action, Resource: request.Resource, Context: request.Context,
			Site: "north", Scheduled: sent, Completed: sent.Add(100 * time.Millisecond), Outcome: record.Approved,
			Decision: &record.Decision{Index: block.FirstIndex(), LeafHash: merkle.HashLeaf(entry), LogSize: block.LogSize, Root: block.Root},
		})
	}
	return f
}

// requireViolation requires a violation that contains expected, or none if expected is empty.
func requireViolation(t *testing.T, report *check.Report, expected string) {
	t.Helper()
	violations := report.ListViolations()
	if expected == "" && len(violations) > 0 || !strings.Contains(strings.Join(violations, "\n"), expected) {
		t.Errorf("violations are %q, expected %q", violations, expected)
	}
}

func TestCertificateCheckFindsEachForgery(t *testing.T) {
	for expected, forge := range map[string]func(*fixture, *certificate.Certificate){
		"":                  func(*fixture, *certificate.Certificate) {},
		"inclusion proof":   func(_ *fixture, c *certificate.Certificate) { c.Proof[0][0]++ },
		"invalid signature": func(_ *fixture, c *certificate.Certificate) { c.QC.Signatures[2][0]++ },
		"are not a quorum": func(_ *fixture, c *certificate.Certificate) {
			c.QC.Signers, c.QC.Signatures = c.QC.Signers[:2], c.QC.Signatures[:2]
		},
		"is repeated": func(_ *fixture, c *certificate.Certificate) {
			c.QC.Signers[2], c.QC.Signatures[2] = c.QC.Signers[1], c.QC.Signatures[1]
		},
		"the prepare QC": func(f *fixture, c *certificate.Certificate) {
			c.CertifiedHeader = f.chain.Certify(certificate.KindPrepare, c.Header)
		},
		"is not a commit QC for the header": func(_ *fixture, c *certificate.Certificate) { c.Header.Time++ },
		"another council":                   func(_ *fixture, c *certificate.Certificate) { c.Header.CouncilID[0]++ },
		"does not lead from membership": func(f *fixture, c *certificate.Certificate) {
			c.Header.MembershipHash[0]++
			c.CertifiedHeader = f.chain.Certify(certificate.KindCommit, c.Header)
		},
		"is not a member":           func(_ *fixture, c *certificate.Certificate) { c.QC.Signers[2] = 9 },
		"signatures of":             func(_ *fixture, c *certificate.Certificate) { c.QC.Signatures = c.QC.Signatures[:2] },
		"does not hold the request": func(f *fixture, _ *certificate.Certificate) { f.requests[0].Resource += "x" },
	} {
		f := newFixture(t)
		candidate := f.chain.Prove(1)
		forge(f, candidate)
		var certificates check.Certificates
		certificates.Add(f.chain.Council, f.requests[0], candidate, &f.report)
		certificates.VerifySignatures(f.chain.Council.ID(), &f.report)
		requireViolation(t, &f.report, expected)
	}
}

func TestHistoryCheckFindsEachConflict(t *testing.T) {
	for expected, falsify := range map[string]func(first, second *record.Record){
		"": func(first, second *record.Record) {
			second.Principal, second.ID, second.Outcome, second.Decision = first.Principal, first.ID, record.Conflict, nil
		},
		"has two certified entries": func(first, second *record.Record) { second.Principal, second.ID = first.Principal, first.ID },
		"is certified for both":     func(first, second *record.Record) { second.Index = first.Index },
		"is certified with roots":   func(first, second *record.Record) { second.LogSize = first.LogSize },
		"refused as a conflict":     func(_, second *record.Record) { second.Outcome, second.Decision = record.Conflict, nil },
	} {
		f := newFixture(t)
		falsify(f.records[0], f.records[1])
		check.History(f.records, &f.report)
		requireViolation(t, &f.report, expected)
	}
}

func TestOutageCheckFindsCertificatesWithoutAQuorum(t *testing.T) {
	// Members 0 and 2 are at the clients' site. Record 1 is sent and certified inside the faults.
	inject := func(fault faults.Fault, members ...certificate.MemberID) *faults.Injection {
		return &faults.Injection{Fault: fault, Members: members, Began: origin.Add(50 * time.Millisecond), Ended: origin.Add(2050 * time.Millisecond)}
	}
	endEarly := func(injection *faults.Injection) *faults.Injection {
		injection.Ended = origin.Add(500 * time.Millisecond)
		return injection
	}
	kill, partition := faults.Fault{Kind: faults.Kill}, faults.Fault{Kind: faults.Partition}
	withClients := faults.Fault{Kind: faults.Partition, WithClients: true}
	for name, testCase := range map[string]struct {
		injections  []*faults.Injection
		isViolation bool
	}{
		"one killed":               {[]*faults.Injection{inject(kill, 0)}, false},
		"two flood":                {[]*faults.Injection{inject(faults.Fault{Kind: faults.Flood}, 0, 1)}, false},
		"one cut off":              {[]*faults.Injection{inject(partition, 0)}, false},
		"other clients cut off":    {[]*faults.Injection{inject(withClients, 1)}, false},
		"two killed":               {[]*faults.Injection{inject(kill, 0, 1)}, true},
		"even split":               {[]*faults.Injection{inject(partition, 0, 1)}, true},
		"all isolated":             {[]*faults.Injection{inject(partition, 0, 1, 2, 3)}, true},
		"one killed, one cut off":  {[]*faults.Injection{inject(kill, 0), inject(partition, 1)}, true},
		"a shorter fault as well":  {[]*faults.Injection{inject(kill, 0, 1), endEarly(inject(kill, 2))}, true},
		"one of two returns early": {[]*faults.Injection{inject(kill, 0), endEarly(inject(kill, 1))}, false},
		"cut off with the clients": {[]*faults.Injection{inject(withClients, 0)}, true},
	} {
		f := newFixture(t)
		check.Outages(f.records, f.chain.Council.Membership(), testCase.injections, &f.report)
		violations := slices.Compact(f.report.ListViolations())
		if isReported := len(violations) > 0; isReported != testCase.isViolation ||
			slices.ContainsFunc(violations, func(text string) bool { return !strings.Contains(text, f.records[1].ID.String()) }) {
			t.Errorf("%s: violations are %q", name, violations)
		}
	}
}

func newLog(member certificate.MemberID, firstIndex uint64, entries [][]byte) check.MemberLog {
	return check.MemberLog{
		Member: member, FirstIndex: firstIndex, Size: uint64(len(entries)),
		ReadEntries: func(start, end uint64) ([][]byte, error) { return entries[start:end], nil },
	}
}

func (f *fixture) encodeEvidence(member certificate.MemberID) []byte {
	first := certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 1}
	second := first
	second.Hash[0]++
	evidence := &certificate.Evidence{
		Key: f.chain.Council.Membership().Members()[member].SigningKey, First: f.chain.Sign(member, first), Second: f.chain.Sign(member, second),
	}
	return (&certificate.Entry{Kind: certificate.EntryEvidence, Time: chaintest.GenesisTime.Add(time.Minute), Evidence: evidence}).Encode()
}

// editEntry returns one member's log, with the entry at index edited.
func editEntry(entries [][]byte, index int, edit func(*certificate.Entry)) []check.MemberLog {
	entry := require.Value(certificate.ParseEntry(entries[index]))
	edit(entry)
	entries[index] = entry.Encode()
	return []check.MemberLog{newLog(0, 0, entries)}
}

func TestLogCheckFindsEachDefect(t *testing.T) {
	type logs = []check.MemberLog
	for expected, falsify := range map[string]func(f *fixture, entries [][]byte) logs{
		"": func(_ *fixture, e [][]byte) logs {
			return logs{newLog(0, 2, e), newLog(1, 0, e[:3]), newLog(2, 0, e[:1])}
		},
		"log of member 1: entry 1 differs": func(_ *fixture, e [][]byte) logs {
			return logs{newLog(0, 0, e), newLog(1, 0, [][]byte{e[0], e[2]})}
		},
		"no member stores":              func(_ *fixture, e [][]byte) logs { return logs{newLog(0, 2, e), newLog(1, 0, e[:1])} },
		"the longest log has 3 entries": func(_ *fixture, e [][]byte) logs { return logs{newLog(0, 0, e[:3])} },
		"hold another entry there":      func(_ *fixture, e [][]byte) logs { e[1], e[2] = e[2], e[1]; return logs{newLog(0, 0, e)} },
		"at indexes 1 and 5":            func(_ *fixture, e [][]byte) logs { return logs{newLog(0, 0, append(e, e[1]))} },
		"is not the root of the logs":   func(f *fixture, e [][]byte) logs { f.records[0].Root[0]++; return logs{newLog(0, 0, e)} },
		"which no client sent":          func(f *fixture, e [][]byte) logs { f.records = f.records[1:]; return logs{newLog(0, 0, e)} },
		"honest member 2 is convicted":  func(f *fixture, e [][]byte) logs { return logs{newLog(0, 0, append(e, f.encodeEvidence(2)))} },
		"member 3 a second time":        func(_ *fixture, e [][]byte) logs { return logs{newLog(0, 0, append(e, e[4]))} },
		"and is not convicted":          func(_ *fixture, e [][]byte) logs { return logs{newLog(0, 0, e[:4])} },
		"the votes do not conflict": func(_ *fixture, e [][]byte) logs {
			return editEntry(e, 4, func(entry *certificate.Entry) { entry.Evidence.Second = entry.Evidence.First })
		},
		"is not the signing key of member 3": func(f *fixture, e [][]byte) logs {
			return editEntry(e, 4, func(entry *certificate.Entry) {
				entry.Evidence.Key = f.chain.Council.Membership().Members()[0].SigningKey
			})
		},
		"is older than its predecessor": func(_ *fixture, e [][]byte) logs {
			return editEntry(e, 4, func(entry *certificate.Entry) { entry.Time = chaintest.GenesisTime })
		},
		"after the time in its ID": func(_ *fixture, e [][]byte) logs {
			return editEntry(e, 3, func(entry *certificate.Entry) { entry.Time = entry.Time.Add(6 * time.Minute) })
		},
		"which was never pending": func(_ *fixture, e [][]byte) logs {
			return editEntry(e, 3, func(entry *certificate.Entry) { entry.Kind = certificate.EntryDecision })
		},
		"at indexes 3 and 5": func(_ *fixture, e [][]byte) logs {
			return editEntry(append(e, e[3]), 5, func(entry *certificate.Entry) { entry.Kind = certificate.EntryDecision })
		},
		"P3: entry 5:":      func(_ *fixture, e [][]byte) logs { return logs{newLog(0, 0, append(e, []byte("malformed")))} },
		"invalid signature": func(_ *fixture, e [][]byte) logs { e[4][len(e[4])-40]++; return logs{newLog(0, 0, e)} },
	} {
		f := newFixture(t)
		ledger := check.Logs(f.chain.Council, falsify(f, append(f.chain.Entries, f.encodeEvidence(3))), &f.report)
		ledger.CheckDecisions(f.records, &f.report)
		ledger.CheckProvenance(f.records, &f.report)
		ledger.CheckConvictions([]certificate.MemberID{3}, true, &f.report)
		requireViolation(t, &f.report, expected)
	}
}

func TestLogCheckAcceptsEvidenceAgainstRetiredKey(t *testing.T) {
	f := newFixture(t)
	request := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetMembership, Membership: f.chain.NewMembership(1, 4)}}, ""))[0]
	request.Principal, request.ID = "admin-0", f.requests[0].ID
	decision := certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted}
	rotation := certificate.Entry{Kind: certificate.EntryRequest, Time: chaintest.GenesisTime.Add(10 * time.Second), Request: request, Decision: decision}
	ledger := check.Logs(f.chain.Council, []check.MemberLog{newLog(0, 0, append(f.chain.Entries, rotation.Encode(), f.encodeEvidence(3)))}, &f.report)
	requireViolation(t, &f.report, "")
	require.Equal(t, "the membership count", len(ledger.ListMemberships()), 2)
	require.Equal(t, "the conviction count", len(ledger.Convictions), 1)
}

func TestReportIsBounded(t *testing.T) {
	var report check.Report
	for range 1000 {
		report.Addf(check.P1, "example")
	}
	if violations := report.ListViolations(); len(violations) != 11 || violations[10] != "P1: 990 more violations" {
		t.Errorf("violations are %q, expected 10 and a count", violations)
	}
}

func TestQuorumSize(t *testing.T) {
	if sizes := []int{check.GetQuorumSize(4), check.GetQuorumSize(6), check.GetQuorumSize(31)}; !slices.Equal(sizes, []int{3, 4, 21}) {
		t.Errorf("the quorums of 4, 6 and 31 members are %v, expected 3, 4 and 21", sizes)
	}
}
