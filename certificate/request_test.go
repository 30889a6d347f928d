package certificate_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func TestSignatureCoversEveryByteAndTheCouncil(t *testing.T) {
	p256 := require.Value(keys.NewSigner(require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	for _, signer := range []*keys.Signer{newExampleSigner(), p256} {
		key, request := require.Value(certificate.NewPrincipalKey(signer.Public())), newExampleApproval().Request
		if err := request.Sign(exampleCouncilID, signer); err != nil {
			t.Fatal(err)
		}
		if request.KeyID != key.ID() || key.Fingerprint() != signer.Fingerprint() || !key.Verify(request.SigningBytes(exampleCouncilID), request.Signature) {
			t.Fatalf("%s: the request does not verify under its key", key)
		}
		if key.Verify(request.SigningBytes(certificate.Hash{}), request.Signature) {
			t.Errorf("%s: the signature verifies for another council", key)
		}
		for offset := range request.Encode() {
			altered := request.Encode()
			altered[offset] ^= 1
			if parsed, err := certificate.ParseRequest(altered); err == nil && key.Verify(parsed.SigningBytes(exampleCouncilID), parsed.Signature) {
				t.Errorf("%s: the signature verifies with byte %d altered", key, offset)
			}
		}
	}
}

func TestNewPrincipalKeyRefusesOtherCurves(t *testing.T) {
	if _, err := certificate.NewPrincipalKey(require.Value(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)).Public()); err == nil {
		t.Error("a P-384 key was accepted")
	}
}

func TestDigestIgnoresOnlyTheKeyAndTheCertificate(t *testing.T) {
	request := certificate.Request{Kind: certificate.RequestRedeem, Target: newExampleApproval().Request.AsTarget(), Certificate: []byte("old")}
	retry := request
	retry.KeyID, retry.Signature, retry.Certificate = 1, certificate.Signature{1}, []byte("fresh")
	if retry.Digest() != request.Digest() {
		t.Error("a retry has another digest")
	}
	retry.Target.Digest[0] ^= 1
	if retry.Digest() == request.Digest() {
		t.Error("a request for another target has the same digest")
	}
}

func TestRequestSizeLimitIsExact(t *testing.T) {
	request := signExampleRequest(certificate.Request{Kind: certificate.RequestUpload, Payload: []byte{0}})
	request.Payload = make([]byte, 1+certificate.MaxRequestSize-len(request.Encode()))
	if _, err := certificate.ParseRequest(request.Encode()); err != nil || request.Validate() != nil {
		t.Fatalf("a request of exactly %d bytes: %v, %v", certificate.MaxRequestSize, err, request.Validate())
	}
	request.Payload = append(request.Payload, 0)
	if _, err := certificate.ParseRequest(request.Encode()); !errors.Is(err, certificate.ErrRequestTooLarge) || !errors.Is(request.Validate(), certificate.ErrRequestTooLarge) {
		t.Errorf("one byte more: %v, %v", err, request.Validate())
	}
	request.Payload = make([]byte, 1<<20)
	if err := request.Validate(); !errors.Is(err, certificate.ErrRequestTooLarge) {
		t.Errorf("a payload that overflows its length prefix: %v", err)
	}
}

func TestLargestDecisionFitsInAnEntry(t *testing.T) {
	name := strings.Repeat("n", certificate.MaxNameSize)
	entry := certificate.AppendRequestEntry(nil, certificate.EntryRequest, 0, make([]byte, certificate.MaxEncodedRequestSize), &certificate.Decision{
		Effects:      slices.Repeat([]certificate.Effect{{Key: strings.Repeat("k", certificate.MaxEffectKeySize)}}, certificate.MaxEffectCount),
		PolicyIDs:    slices.Repeat([]string{name}, certificate.MaxPolicyIDCount),
		Requirements: slices.Repeat([]certificate.Requirement{{Role: name}}, certificate.MaxReviewerCount),
		Reviewers:    slices.Repeat([]string{name}, certificate.MaxReviewerCount),
	})
	if len(entry) > certificate.MaxEntrySize {
		t.Errorf("the largest entry has %d bytes, the limit is %d", len(entry), certificate.MaxEntrySize)
	}
}

func TestContextKeepsTypes(t *testing.T) {
	context := require.Value(certificate.ParseContextJSON([]byte(`{"max": 9223372036854775807, "min": -9223372036854775808, "text": "20", "list": [true, {}]}`)))
	expected := map[string]any{"max": int64(math.MaxInt64), "min": int64(math.MinInt64), "text": "20", "list": []any{true, map[string]any{}}}
	if actual := context.Map(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("Map returned %#v, expected %#v", actual, expected)
	}
	if again := require.Value(certificate.NewContext(expected)); again != context {
		t.Errorf("NewContext gave %s, expected %s", again, context)
	}
}

func TestParseContextJSONNamesTheProblem(t *testing.T) {
	for text, expected := range map[string]string{
		`{"percent": 20.5}`:          `field "percent": 20.5 is not a 64-bit integer`,
		`{"n": 9223372036854775808}`: "not a 64-bit integer",
		`{"n": [{"inner": null}]}`:   `field "inner"`,
		`{"": 1}`:                    "field name",
		`[1]`:                        "not a JSON object",
		`{} {}`:                      "text after",
		`{"n": 20, "n": 100}`:        `key "n" is given twice`,
		`{"n": [[[[[[[[1]]]]]]]]}`:   "nested more than 8",
		`{"n": "` + strings.Repeat("x", 70000) + `"}`:  "request too large",
		`{"n": [` + strings.Repeat("1,", 9000) + `1]}`: "request too large",
	} {
		if _, err := certificate.ParseContextJSON([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40s: error %v, expected %q", text, err, expected)
		}
	}
	deepest := newExampleApproval().Request
	deepest.Context = require.Value(certificate.ParseContextJSON([]byte(`{"n": [[[[[[[1]]]]]]]}`)))
	if _, err := certificate.ParseRequest(deepest.Encode()); err != nil {
		t.Errorf("a context of depth 8: %v", err)
	}
}

func TestPeekEntryDoesNotAllocate(t *testing.T) {
	entry := newExampleApproval()
	encoded, expected := entry.Encode(), entry.Request.Key()
	allocationCount := testing.AllocsPerRun(100, func() {
		if summary, err := certificate.PeekEntry(encoded); err != nil || summary.Key() != expected {
			t.Fatalf("PeekEntry returned key %s and error %v, expected key %s", summary.Key(), err, expected)
		}
	})
	if allocationCount > 0 {
		t.Errorf("PeekEntry makes %v allocations", allocationCount)
	}
}

func FuzzParseEntry(f *testing.F) {
	for _, vector := range append(listValidEntries(f), listInvalidEntries()...) {
		f.Add([]byte(vector.Entry))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := certificate.ParseEntry(data)
		if err != nil {
			return
		}
		if !bytes.Equal(entry.Encode(), data) {
			t.Fatalf("%x is not the canonical encoding %x", data, entry.Encode())
		}
		summary := require.Value(certificate.PeekEntry(data))
		if entry.Request != nil && (summary.Key() != entry.Request.Key() || summary.Outcome != entry.Decision.Outcome ||
			summary.HasEffects != (len(entry.Decision.Effects) > 0) || summary.BreakGlass != entry.Request.BreakGlass) {
			t.Fatalf("summary %+v disagrees with entry %+v", summary, entry)
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	for _, vector := range listValidEntries(f) {
		if vector.Fields.Request != nil {
			f.Add(vector.Fields.Request.Encode())
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request, err := certificate.ParseRequest(data)
		if err != nil {
			return
		}
		if !bytes.Equal(request.Encode(), data) || request.Validate() != nil {
			t.Fatalf("%x encodes again as %x, with error %v", data, request.Encode(), request.Validate())
		}
		if context, err := certificate.NewContext(request.Context.Map()); err != nil || context != request.Context {
			t.Fatalf("context %s encodes again as %s, with error %v", request.Context, context, err)
		}
	})
}

func FuzzParseChangeSet(f *testing.F) {
	f.Add(require.Value(newExampleChangeSet(f).Encode()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if changes, err := certificate.ParseChangeSet(data); err == nil && !bytes.Equal(require.Value(changes.Encode()), data) {
			t.Fatalf("%x is not canonical", data)
		}
	})
}

// Parsing validates each member's keys, which took a second for a change set of the largest size.
func TestProposalOfManyMembershipsIsRefusedEarly(t *testing.T) {
	change := certificate.Change{Kind: certificate.ChangeSetMembership, Membership: chaintest.New(t, 32).Council.Membership()}
	encoded := require.Value(slices.Repeat(certificate.ChangeSet{change}, 65).Encode())
	if _, err := certificate.ParseProposal(append(encoded, 0)); err == nil || !strings.Contains(err.Error(), "more than 2048 members") {
		t.Errorf("ParseProposal returned %v, expected the limit on members before the malformed last byte", err)
	}
	if _, err := certificate.ParseChangeSet(encoded); err != nil {
		t.Errorf("ParseChangeSet returned %v, expected no limit", err)
	}
}
