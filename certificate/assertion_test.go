package certificate_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const portalOrigin = "https://portal.example"

// passkeyCase makes a passkey misbehave, unless expectedError is empty.
type passkeyCase struct {
	name          string
	modify        func(*authenticatortest.Authenticator)
	expectedError string
}

func listPasskeyCases() []passkeyCase {
	type authenticator = authenticatortest.Authenticator
	replaceClientData := func(old, replacement string) func(*authenticator) {
		return func(a *authenticator) { a.ClientDataFormat = strings.Replace(a.ClientDataFormat, old, replacement, 1) }
	}
	sortKeys := func(replacements ...string) func(*authenticator) {
		const sorted = `{"challenge":"%s","crossOrigin":false,"origin":"` + portalOrigin + `","type":"webauthn.get"}`
		return func(a *authenticator) { a.ClientDataFormat = strings.NewReplacer(replacements...).Replace(sorted) }
	}
	return []passkeyCase{
		{"unchanged", func(*authenticator) {}, ""},
		{"further fields", replaceClientData("false}", `false,"other":"text"}`), ""},
		{"without crossOrigin", replaceClientData(`,"crossOrigin":false`, ""), ""},
		{"registration", replaceClientData("webauthn.get", "webauthn.create"), "another type"},
		{"longer challenge", replaceClientData("%s", "%sAA"), "another challenge"},
		{"subdomain", replaceClientData("https://", "https://login."), "another origin"},
		{"longer origin", replaceClientData(portalOrigin, portalOrigin+".test"), "another origin"},
		{"other port", replaceClientData(portalOrigin, portalOrigin+":8443"), "another origin"},
		{"frame", replaceClientData("false", "true"), "in a frame"},
		{"later crossOrigin", replaceClientData(`"crossOrigin":false`, `"a":1,"crossOrigin":true`), "in a frame"},
		{"without client data", func(a *authenticator) { a.ClientDataFormat = "" }, "another type"},
		{"oversized client data", replaceClientData("false}", `false,"a":"`+strings.Repeat("a", certificate.MaxClientDataSize)+`"}`), "the limit is"},
		{"parent relying party", func(a *authenticator) { a.RelyingPartyID = "example" }, "another relying party"},
		{"user not verified", func(a *authenticator) { a.Flags = certificate.FlagUserPresent }, "without verifying"},
		{"user not present", func(a *authenticator) { a.Flags = certificate.FlagUserVerified }, "without a touch"},
		{"other key", func(a *authenticator) { a.Key = authenticatortest.NewPasskey("other", portalOrigin).Key }, "does not verify"},
		{"escaped slashes", replaceClientData("https://", `https:\/\/`), ""},
		{"further key without crossOrigin", replaceClientData(`"crossOrigin":false`, `"androidPackageName":"com.android.chrome"`), ""},
		{"sorted keys", sortKeys(), ""},
		{"sorted keys of a registration", sortKeys("webauthn.get", "webauthn.create"), "another type"},
		{"sorted keys and a longer challenge", sortKeys("%s", "%sAA"), "another challenge"},
		{"sorted keys and a subdomain", sortKeys("https://", "https://login."), "another origin"},
		{"sorted keys in a frame", sortKeys("false", "true"), "in a frame"},
		{"sorted keys and a top origin", sortKeys(`"crossOrigin":false`, `"topOrigin":"https://other.example"`), "in a frame"},
		{"sorted keys and two origins", sortKeys(`"origin"`, `"origin":"https://other.example","origin"`), "twice"},
		{"sorted keys and a nested origin", sortKeys(`"origin"`, `"a":{"origin"`, `,"type"`, `},"type"`), "not supported"},
		{"sorted keys and a line break", sortKeys("}", "}\n"), "not supported"},
	}
}

func TestVerifyWithAssertionChecksEachField(t *testing.T) {
	for _, test := range listPasskeyCases() {
		passkey, message := authenticatortest.NewPasskey("ann", portalOrigin), []byte("message")
		test.modify(passkey)
		signature, assertion, err := passkey.SignWithAssertion(message)
		require.NoError(t, err)
		err = passkey.Key.VerifyWithAssertion(message, signature, assertion)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: VerifyWithAssertion returned %v, expected an error with %q", test.name, err, test.expectedError)
		}
	}
}

func TestRequestWithAnAssertionRoundTripsAndBindsEveryByte(t *testing.T) {
	for _, signer := range []*authenticatortest.Authenticator{authenticatortest.NewPasskey("ann", portalOrigin), authenticatortest.NewFIDOKey("ann")} {
		var councilID certificate.Hash
		request := certificate.Request{Kind: certificate.RequestAction, ID: certificate.MakeRequestID(time.Unix(1e9, 0), [10]byte{}), Principal: "ann", Action: "open", Resource: "gate"}
		digest := request.Digest()
		require.NoError(t, request.Sign(councilID, signer))
		require.Equal(t, "digest", request.Digest(), digest)
		isAuthentic := func(encoded []byte) bool {
			parsed, err := certificate.ParseRequest(encoded)
			return err == nil && bytes.Equal(parsed.Encode(), encoded) && signer.Key.VerifyWithAssertion(parsed.SigningBytes(councilID), parsed.Signature, parsed.Assertion) == nil
		}
		encoded := request.Encode()
		require.Equal(t, "is authentic", isAuthentic(encoded), true)
		for offset := range encoded {
			altered := bytes.Clone(encoded)
			altered[offset] ^= certificate.FlagUserVerified
			if isAuthentic(altered) {
				t.Errorf("key %s: the request is authentic after a change of byte %d", signer.Key.Describe(), offset)
			}
		}
		request.Assertion = nil
		require.Equal(t, "is authentic without its assertion", isAuthentic(request.Encode()), false)
	}
}

func TestValidateOrigin(t *testing.T) {
	for origin, isValid := range map[string]bool{
		portalOrigin: true, "https://a-1.b.example:8443": true, "http://localhost:8080": true, "http://north.localhost": true,
		"http://portal.example": false, "https://Portal.example": false, portalOrigin + "/": false, portalOrigin + ":443": false, portalOrigin + ".": false,
		"https://10.0.0.1": false, `https://a","b`: false, "https://user@portal.example": false, "": false, portalOrigin + "\n": false,
	} {
		require.Equal(t, origin+" is valid", certificate.ValidateOrigin(origin) == nil, isValid)
	}
}

func TestPasskeyTextRoundTrips(t *testing.T) {
	key := authenticatortest.NewPasskey("ann", portalOrigin).Key
	parsed, comment, err := certificate.ParsePasskey(key.String() + " ann's phone")
	require.NoError(t, err)
	require.Equal(t, "key", parsed, key)
	require.Equal(t, "comment", comment, "ann's phone")
	other := authenticatortest.NewPasskey("ann", "https://other.example").Key
	if other.ID() == key.ID() || other.Fingerprint() == key.Fingerprint() {
		t.Errorf("the passkeys of two origins have the same ID or the same fingerprint %s", key.Fingerprint())
	}
}
