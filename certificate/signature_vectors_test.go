package certificate_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

type requestSignatureVector struct {
	Name    string                   `json:"name"`
	Key     certificate.PrincipalKey `json:"key"`
	Request hexBytes                 `json:"request"`
	Digest  certificate.Hash         `json:"digest"`
	Valid   bool                     `json:"valid"`
}

func listRequestSignatureVectors() (vectors []requestSignatureVector) {
	add := func(name string, signer certificate.RequestSigner, isValid bool, modify func(*certificate.Request)) {
		request := *newExampleApproval().Request
		require.Value(request, request.Sign(exampleCouncilID, signer))
		if modify != nil {
			modify(&request)
		}
		vectors = append(vectors, requestSignatureVector{name, require.Value(certificate.GetSignerKey(signer)), request.Encode(), request.Digest(), isValid})
	}
	for _, test := range listPasskeyCases() {
		passkey := authenticatortest.NewPasskey("ann", portalOrigin)
		test.modify(passkey)
		add("passkey: "+test.name, passkey, test.expectedError == "", nil)
	}
	fidoKey := authenticatortest.NewFIDOKey("ann")
	add("key in a file", newExampleSigner(), true, nil)
	add("key in a file: with an assertion", newExampleSigner(), false, func(r *certificate.Request) { r.Assertion = certificate.NewPlaceholderAssertion(fidoKey.Key) })
	add("FIDO key", fidoKey, true, nil)
	add("FIDO key: other action", fidoKey, false, func(r *certificate.Request) { r.Action += "2" })
	add("FIDO key: without its assertion", fidoKey, false, func(r *certificate.Request) { r.Assertion = nil })
	add("FIDO key: with client data", fidoKey, false, func(r *certificate.Request) { r.Assertion.ClientDataJSON = []byte("{}") })
	add("FIDO key: short authenticator data", fidoKey, false, func(r *certificate.Request) { r.Assertion.AuthenticatorData = r.Assertion.AuthenticatorData[:36] })
	add("FIDO key: added user verification", fidoKey, false, func(r *certificate.Request) { r.Assertion.AuthenticatorData[32] |= certificate.FlagUserVerified })
	fidoKey.Flags = 0
	add("FIDO key: without a touch", fidoKey, false, nil)
	return vectors
}

// TestRequestSignatureVectors fails on any change to the format of assertions. The TypeScript verifier reads its fixture.
func TestRequestSignatureVectors(t *testing.T) {
	var lines []string
	for _, vector := range listRequestSignatureVectors() {
		request, err := certificate.ParseRequest(vector.Request)
		if err == nil {
			err = vector.Key.VerifyWithAssertion(request.SigningBytes(exampleCouncilID), request.Signature, request.Assertion)
		}
		if (err == nil) != vector.Valid {
			t.Errorf("%s: the verification returned %v, expected valid=%t", vector.Name, err, vector.Valid)
		}
		lines = append(lines, "    "+string(require.Value(json.Marshal(vector))))
	}
	require.MatchFixture(t, "../docs/test-vectors-signatures.json",
		fmt.Appendf(nil, "{\n  \"council_id\": %q,\n  \"requests\": [\n%s\n  ]\n}\n", exampleCouncilID, strings.Join(lines, ",\n")))
}
