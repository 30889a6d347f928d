package certificate_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

const (
	entriesPagePath    = "../docs/formats-entries.md"
	entryVectorsPath   = "../docs/test-vectors-entries.json"
	exampleEntryOffset = 12 // of the request in an entry
)

var exampleCouncilID = certificate.Hash(sha256.Sum256([]byte("council")))

type entryVector struct {
	Name       string             `json:"name"`
	Valid      bool               `json:"valid"`
	Entry      hexBytes           `json:"entry"`
	IsApproval bool               `json:"is_approval,omitzero"`
	RequestKey string             `json:"request_key,omitzero"`
	Digest     certificate.Hash   `json:"digest,omitzero"`
	Fields     *certificate.Entry `json:"fields,omitzero"`
}

func newExampleSigner() *keys.Signer {
	seed := sha256.Sum256([]byte("eng-0000"))
	return require.Value(keys.NewSigner(ed25519.NewKeyFromSeed(seed[:])))
}

func signExampleRequest(request certificate.Request) *certificate.Request {
	request.Principal, request.ID = "eng-0000", certificate.MakeRequestID(chaintest.GenesisTime.Time(), [10]byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
	return require.Value(&request, request.Sign(exampleCouncilID, newExampleSigner()))
}

func newExampleEntry(request certificate.Request, decision certificate.Decision) *certificate.Entry {
	decision.PolicyDigest = sha256.Sum256([]byte("policy"))
	return &certificate.Entry{Kind: certificate.EntryRequest, Time: chaintest.GenesisTime.Add(time.Second), Request: signExampleRequest(request), Decision: decision}
}

func newExampleApproval() *certificate.Entry {
	return newExampleEntry(
		certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001", Context: require.Value(certificate.NewContext(map[string]any{"percent": 20}))},
		certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted, ValiditySeconds: 900, PolicyIDs: []string{"floodgate-open"}})
}

func newExampleChangeSet(t testing.TB) certificate.ChangeSet {
	key := []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(newExampleSigner().Public()))}
	attributes := require.Value(certificate.NewContext(map[string]any{"site": "north"}))
	return certificate.ChangeSet{
		{Kind: certificate.ChangeSetPolicy, Policy: "permit (principal, action, resource);"},
		{Kind: certificate.ChangePutPrincipal, Name: "eng-0000", Roles: []string{"engineer"}, Attributes: attributes, Keys: key},
		{Kind: certificate.ChangeAddKeys, Name: "eng-0000", Keys: key},
		{Kind: certificate.ChangeSuspend, Name: "eng-0000"},
		{Kind: certificate.ChangeResume, Name: "eng-0000"},
		{Kind: certificate.ChangeRevoke, Name: "eng-0000", Keys: key},
		{Kind: certificate.ChangePutResource, Name: "dam", Attributes: attributes},
		{Kind: certificate.ChangeDeleteResource, Name: "dam"},
		{Kind: certificate.ChangeSetThreshold, Value: 3},
		{Kind: certificate.ChangeSetMembership, Membership: chaintest.New(t, 4, []byte("entry 0")).NewMembership(1, 4)},
		{Kind: certificate.ChangeSetSnapshotPeriod, Value: 60000},
	}
}

// listValidEntries returns an entry of every kind, with a request of every kind.
func listValidEntries(t testing.TB) []entryVector {
	approval, chain := newExampleApproval(), newExampleChain(t, 4)
	target, evidence := approval.Request.AsTarget(), newExampleEvidence(chain)
	accepted := certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted, RelatedIndex: 7}
	firmware := certificate.Request{Kind: certificate.RequestAction, Action: "firmware.push", Resource: "rtu/süd/0001", ValiditySeconds: 60, Context: require.Value(certificate.ParseContextJSON(
		[]byte(`{"image": {"sha256": "ab12", "size": -1}, "reboot": true, "signed": false, "slots": ["a", 2, []]}`)))}
	emergency := firmware
	emergency.Urgent, emergency.BreakGlass, emergency.Justification = true, true, "flood warning"
	final := newExampleEntry(firmware, certificate.Decision{
		Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonReviewed, ValiditySeconds: 60, Reviewers: []string{"eng-0001", "eng-0002"}, RelatedIndex: 7,
		Effects: []certificate.Effect{{Kind: certificate.EffectQuota, Key: "firmware-push:rtu/süd", Seconds: 3600}},
	})
	final.Kind = certificate.EntryDecision
	rejoin := chain.Sign(2, certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1, Hash: exampleCouncilID})
	var vectors []entryVector
	add := func(name string, entry *certificate.Entry) {
		vector := entryVector{Name: name, Valid: true, Entry: entry.Encode(), IsApproval: entry.IsApproval(), Fields: entry}
		if entry.Request != nil {
			vector.RequestKey, vector.Digest = entry.Request.Key().String(), entry.Request.Digest()
		}
		vectors = append(vectors, vector)
	}
	add("approval", approval)
	add("denial", newExampleEntry(firmware, certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNoPermit}))
	add("pending", newExampleEntry(firmware, certificate.Decision{
		Outcome: certificate.OutcomePending, Reason: certificate.ReasonReviewRequired, ValiditySeconds: 86400, Requirements: []certificate.Requirement{{Role: "engineer", Count: 2}},
	}))
	add("final decision", final)
	add("break-glass", newExampleEntry(emergency, certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonBreakGlass, ValiditySeconds: 60}))
	for _, request := range []certificate.Request{
		{Kind: certificate.RequestReview, Target: target, Approve: true},
		{Kind: certificate.RequestCancel, Target: target},
		{Kind: certificate.RequestRedeem, Target: target, Certificate: chain.Prove(2).Encode()},
		{Kind: certificate.RequestRevoke, Target: target, Certificate: chain.Prove(2).Encode()},
		{Kind: certificate.RequestGovernance, Parts: []certificate.Hash{certificate.HashPart([]byte("part"))}},
		{Kind: certificate.RequestUpload, Payload: []byte("part")},
		{Kind: certificate.RequestEvidence, Payload: evidence.Encode()},
	} {
		add(request.Kind.String()+" request", newExampleEntry(request, accepted))
	}
	citation := certificate.Citation{Index: accepted.RelatedIndex, Entry: approval.Encode()}
	add("redemption with a citation", newExampleEntry(certificate.Request{Kind: certificate.RequestRedeem, Target: target, Certificate: citation.Encode()}, accepted))
	add("evidence", &certificate.Entry{Kind: certificate.EntryEvidence, Time: approval.Time, Evidence: evidence})
	add("rejoin", &certificate.Entry{Kind: certificate.EntryRejoin, Time: approval.Time, Rejoin: &rejoin})
	add("snapshot", &certificate.Entry{Kind: certificate.EntrySnapshot, Time: approval.Time, Snapshot: certificate.SnapshotDigest{LogSize: 5, Digest: exampleCouncilID}})
	add("genesis", &certificate.Entry{Kind: certificate.EntryGenesis, Time: approval.Time, Payload: require.Value(newExampleChangeSet(t).Encode())})
	readiness := chain.Sign(2, certificate.ReadinessStatement(chain.Council.Membership(), certificate.Rules2))
	add("readiness", &certificate.Entry{Kind: certificate.EntryReadiness, Time: approval.Time, Readiness: &readiness})
	verification := chain.Sign(2, certificate.LogVerificationStatement(chain.Council.Membership(), 0, true))
	add("log verification", &certificate.Entry{Kind: certificate.EntryStatement, Time: approval.Time, Statement: &verification})
	add("inheritance", &certificate.Entry{Kind: certificate.EntryInheritance, Time: approval.Time, Payload: require.Value(newExampleInheritancePart().Encode())})
	add("proof", &certificate.Entry{Kind: certificate.EntryProof, Time: approval.Time, Payload: chain.Prove(2).Encode()})
	add("stale proposal", newExampleEntry(*require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{
		{Kind: certificate.ChangeSetRules, Value: 2},
		{Kind: certificate.ChangeSetLeaderOrder, Sites: []string{"east", "north"}, Previous: &certificate.Previous{Exists: true, Sites: []string{"west"}}},
		{Kind: certificate.ChangeSetPolicy, Policy: "// new", Previous: &certificate.Previous{Exists: true, Policy: "// old"}},
		{Kind: certificate.ChangePutPrincipal, Name: "eng-0000", Previous: &certificate.Previous{Exists: true, Roles: []string{"engineer"}, Attributes: approval.Request.Context}},
		{Kind: certificate.ChangePutResource, Name: "dam", Previous: &certificate.Previous{}},
		{Kind: certificate.ChangeSetThreshold, Value: 3, Previous: &certificate.Previous{Exists: true, Value: 2}},
	}, ""))[0], certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonStaleProposal}))
	fleet := newExampleFleet("rtu/north/0001.example", "rtu/north/0002.example", "rtu/süd", "rtu/süd/ä", "rtu/süd/ö", "rtu/süd/ɶ")
	add("fleet approval", fleet)
	use := certificate.Request{Kind: certificate.RequestRevoke, Target: fleet.Request.AsTarget(), Action: fleet.Request.Action}
	add("fleet revocation", newExampleEntry(use, accepted))
	use.Kind, use.Resource = certificate.RequestRedeem, "rtu/süd"
	add("fleet redemption", newExampleEntry(use, accepted))
	use.Resource = "rtu/west"
	add("fleet redemption of another resource", newExampleEntry(use, certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonResourceNotApproved}))
	retriable := newExampleApproval()
	retriable.Decision.Attempts = 3
	add("approval with attempts", retriable)
	awaiting, failed := accepted, accepted
	awaiting.ValiditySeconds, failed.Attempts = uint32(certificate.ResultPeriod.Seconds()), 2
	add("redemption that announces a result", newExampleEntry(
		certificate.Request{Kind: certificate.RequestRedeem, Target: target, Certificate: citation.Encode(), Justification: certificate.ResultAnnouncement}, awaiting))
	used := newExampleEntry(emergency, certificate.Decision{
		Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonBreakGlass, ValiditySeconds: 60, Attempts: 2,
		Acknowledgment: &certificate.AcknowledgmentTerm{Seconds: 86400, Roles: []string{"attempts", "engineer"}},
	})
	add("break-glass that needs an acknowledgment", used)
	add("acknowledgment", newExampleEntry(certificate.Request{Kind: certificate.RequestAcknowledge, Target: used.Request.AsTarget()}, accepted))
	for _, role := range []string{"acknowledgment in 060 s", "acknowledgment in 4294967296 s"} {
		retriable = newExampleApproval()
		retriable.Decision.Requirements = []certificate.Requirement{{Role: "attempts", Count: 3}, {Role: role, Count: 1}}
		add("requirements that are no terms: "+role, retriable)
	}
	add("failure that leaves attempts", newExampleResult(failed))
	add("result of another principal", newExampleResult(certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNotRedeemer}))
	return vectors
}

func newExampleResult(decision certificate.Decision) *certificate.Entry {
	report := certificate.ResultReport{RedemptionIndex: 8, ExitCode: -2}
	return newExampleEntry(*require.Value(certificate.NewResultRequest(newExampleApproval().Request, "", report)), decision)
}

func newExampleFleet(resources ...string) *certificate.Entry {
	return newExampleEntry(
		certificate.Request{Kind: certificate.RequestAction, Action: "firmware.push", Resources: require.Value(certificate.NewResourceSet(resources))},
		certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted, ValiditySeconds: 900})
}

// listInvalidFleets returns fleet approvals whose resource list breaks one rule each.
func listInvalidFleets() (vectors []entryVector) {
	add := func(name, list string) {
		entry := newExampleFleet("x")
		request := bytes.Replace(entry.Request.Encode(), []byte("\x00\x04\x00\x00\x01x"), append([]byte{byte(len(list) >> 8), byte(len(list))}, list...), 1)
		vectors = append(vectors, entryVector{Name: name, Entry: certificate.AppendRequestEntry(nil, entry.Kind, entry.Time, request, &entry.Decision)})
	}
	add("no resource", "")
	add("empty resource", "\x00\x00\x00")
	add("truncated resource", "\x00\x00\x02a")
	add("repeated resource", "\x00\x00\x01a\x01\x00\x00")
	add("unsorted resources", "\x00\x00\x01b\x00\x00\x01a")
	add("overlapping prefix and suffix", "\x00\x00\x01a\x01\x01\x01b")
	add("prefix inside a character", "\x00\x00\x02ä\x01\x00\x02ö")
	add("suffix inside a character", "\x00\x00\x02ä\x00\x01\x02ö")
	add("control character in a fleet's resource", "\x00\x00\x01a\x01\x00\x01\n")
	add("resource of 256 bytes", "\x00\x00\xff"+strings.Repeat("a", 255)+"\xff\x00\x01a")
	var list []byte
	for i := range certificate.MaxFleetSize + 1 {
		list = append(list, 0, 0, 2, byte('0'+i/64), byte('0'+i%64))
	}
	add("2,001 resources", string(list))
	return vectors
}

func listInvalidEntries() (vectors []entryVector) {
	valid := newExampleApproval().Encode()
	add := func(name string, entry []byte) { vectors = append(vectors, entryVector{Name: name, Entry: entry}) }
	setByte := func(name string, offset int, value byte) {
		add(name, slices.Replace(slices.Clone(valid), offset, offset+1, value))
	}
	modify := func(name string, change func(*certificate.Entry)) {
		entry := newExampleApproval()
		change(entry)
		add(name, entry.Encode())
	}
	add("truncated", valid[:len(valid)-1])
	add("trailing byte", append(slices.Clone(valid), 0))
	setByte("entry version 2", 0, 2)
	setByte("entry kind 9", 1, 9)
	setByte("time above 2^63", 2, 0x80)
	setByte("request version 2 with a single resource", exampleEntryOffset, 2)
	setByte("request version 3", exampleEntryOffset, 3)
	setByte("request kind 11", exampleEntryOffset+1, 11)
	setByte("unknown flag", bytes.Index(valid, []byte("eng-0000"))+8+4, 4)
	setByte("context type 6", bytes.Index(valid, []byte("percent"))+7, 6)
	setByte("field name not UTF-8", bytes.Index(valid, []byte("percent")), 0xff)
	modify("UUID version 4", func(e *certificate.Entry) { e.Request.ID[6] = 0x40 })
	modify("space in the principal", func(e *certificate.Entry) { e.Request.Principal = "eng 0000" })
	modify("empty action", func(e *certificate.Entry) { e.Request.Action = "" })
	modify("control character in the resource", func(e *certificate.Entry) { e.Request.Resource += "\u009b" })
	modify("break-glass without justification", func(e *certificate.Entry) { e.Request.BreakGlass, e.Request.Justification = true, " \n" })
	modify("outcome 5", func(e *certificate.Entry) { e.Decision.Outcome = 5 })
	modify("reason 0", func(e *certificate.Entry) { e.Decision.Reason = 0 })
	modify("accepted action", func(e *certificate.Entry) { e.Decision.Outcome = certificate.OutcomeAccepted })
	modify("17 policy IDs", func(e *certificate.Entry) { e.Decision.PolicyIDs = slices.Repeat([]string{"p"}, 17) })
	modify("pending final decision", func(e *certificate.Entry) {
		e.Kind, e.Decision.Outcome = certificate.EntryDecision, certificate.OutcomePending
	})
	modify("approved cancellation", func(e *certificate.Entry) {
		e.Request.Target, e.Request.Kind = e.Request.AsTarget(), certificate.RequestCancel
	})
	review := newExampleEntry(certificate.Request{Kind: certificate.RequestReview, Target: newExampleApproval().Request.AsTarget()}, certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNotPending}).Encode()
	add("review of version 2", slices.Replace(review, exampleEntryOffset, exampleEntryOffset+1, 2))
	modify("fleet redemption without a resource", func(e *certificate.Entry) {
		e.Request.Target, e.Request.Kind, e.Request.Resource = e.Request.AsTarget(), certificate.RequestRedeem, ""
		e.Decision.Outcome = certificate.OutcomeAccepted
	})
	result := newExampleResult(certificate.Decision{Outcome: certificate.OutcomeAccepted, Reason: certificate.ReasonPermitted})
	add("result of version 2", slices.Replace(result.Encode(), exampleEntryOffset, exampleEntryOffset+1, 2))
	add("result whose succeeded is 2", bytes.Replace(result.Encode(), []byte("\x00\xff\xff\xff\xfe"), []byte("\x02\xff\xff\xff\xfe"), 1))
	result.Request.Resource = ""
	add("result without a resource", result.Encode())
	twoFields := newExampleApproval()
	twoFields.Request.Context = require.Value(certificate.NewContext(map[string]any{"field1": true, "field2": true}))
	add("repeated field name", bytes.Replace(twoFields.Encode(), []byte("field2"), []byte("field1"), 1))
	add("unsorted field names", bytes.Replace(twoFields.Encode(), []byte("field2"), []byte("field0"), 1))
	return vectors
}

// TestEntryVectors fails on any change to the format of requests, entries or
// change sets. The files under docs/ are its golden fixtures.
func TestEntryVectors(t *testing.T) {
	vectors := slices.Concat(listValidEntries(t), listInvalidEntries(), listInvalidFleets())
	for _, vector := range vectors {
		entry, err := certificate.ParseEntry(vector.Entry)
		if (err == nil) != vector.Valid {
			t.Errorf("%s: ParseEntry returned %v, expected valid=%t", vector.Name, err, vector.Valid)
		} else if vector.Valid && !bytes.Equal(require.Value(json.Marshal(entry)), require.Value(json.Marshal(vector.Fields))) {
			t.Errorf("%s: parsed %+v, expected %+v", vector.Name, entry, vector.Fields)
		}
	}
	var reasons strings.Builder
	for reason := certificate.Reason(1); !strings.HasPrefix(reason.String(), "unknown"); reason++ {
		fmt.Fprintf(&reasons, "%2d  %-24s %s\n", reason, reason, reason.Description())
	}
	wrapHex := func(data []byte) (text string) {
		for line := range slices.Chunk(data, 48) {
			text += hex.EncodeToString(line) + "\n"
		}
		return text
	}
	page := string(require.Value(os.ReadFile(entriesPagePath)))
	for label, content := range map[string]string{
		"text reasons":       reasons.String(),
		"hex signed-message": wrapHex(newExampleApproval().Request.SigningBytes(exampleCouncilID)),
		"hex entry":          wrapHex(newExampleApproval().Encode()),
	} {
		page = regexp.MustCompile("(?s)```"+label+"\n.*?```\n").ReplaceAllLiteralString(page, "```"+label+"\n"+content+"```\n")
	}
	lines := make([]string, len(vectors))
	for i, vector := range vectors {
		lines[i] = "    " + string(require.Value(json.Marshal(vector)))
	}
	for path, expected := range map[string]string{entriesPagePath: page, entryVectorsPath: "{\n  \"entries\": [\n" + strings.Join(lines, ",\n") + "\n  ]\n}\n"} {
		if *updateVectors {
			require.Value(path, os.WriteFile(path, []byte(expected), 0o644))
		} else if string(require.Value(os.ReadFile(path))) != expected {
			t.Errorf("%s differs from the code; if the format change is intended, run with -update-vectors", path)
		}
	}
}
