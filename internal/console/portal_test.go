package console

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	testOrigin    = "https://north.example"
	passkeyPolicy = `
@id("gates") @passkeys("true")
permit (principal in Role::"engineer", action == Action::"floodgate.open", resource) when { context.percent <= 100 };
@id("firmware") @passkeys("true") @reviewers("1 engineer")
permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("pumps")
permit (principal in Role::"engineer", action == Action::"pump.start", resource);`
)

var gateForm = actionForm{Action: apitest.OpenAction, Resources: apitest.GateResource, Parameters: "percent=20"}

// visitor is one browser with one passkey.
type visitor struct {
	t       *testing.T
	portal  *Portal
	passkey *authenticatortest.Authenticator
	header  http.Header
}

// runWithPortal gives eng-0000 and eng-0001 a passkey each.
func runWithPortal(t *testing.T, test func(t *testing.T, council *apitest.Council, first, second *visitor)) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		portal := NewPortal(testOrigin, func() *client.Client { return council.Connect(client.Options{}) }, slog.New(slog.DiscardHandler))
		defer portal.Close()
		changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: passkeyPolicy}}
		var visitors []*visitor
		for _, name := range []string{"eng-0000", "eng-0001"} {
			passkey := authenticatortest.NewPasskey(name, testOrigin)
			visitors = append(visitors, &visitor{t, portal, passkey, http.Header{"Origin": {testOrigin}}})
			changes = append(changes, certificate.Change{Kind: certificate.ChangeAddKeys, Name: name, Keys: []certificate.PrincipalKey{passkey.Key}})
		}
		council.Govern(changes...)
		test(t, council, visitors[0], visitors[1])
	})
}

// call posts body, or gets path if body is nil, and requires the status and a text in the response.
func (v *visitor) call(path string, body any, expectedStatus int, expectedText string) []byte {
	v.t.Helper()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request := httptest.NewRequestWithContext(v.t.Context(), method, testOrigin+path, bytes.NewReader(require.Value(json.Marshal(body))))
	request.Header = v.header.Clone()
	response := httptest.NewRecorder()
	v.portal.ServeHTTP(response, request)
	if response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
		v.t.Fatalf("%s %s: got %d %.500s, expected %d with %q", method, path, response.Code, response.Body, expectedStatus, expectedText)
	}
	if cookie, err := http.ParseSetCookie(response.Header().Get("Set-Cookie")); err == nil && cookie.Value != "" {
		v.header.Set("Cookie", cookie.Name+"="+cookie.Value)
	}
	return response.Body.Bytes()
}

// signDraft posts form to path, and signs the challenge in the response.
func (v *visitor) signDraft(path string, form any) assertionBody {
	v.t.Helper()
	var view challengeView
	require.NoError(v.t, json.Unmarshal(v.call(path, form, http.StatusOK, "challenge"), &view))
	assertion, signature := v.passkey.GetAssertion(certificate.Hash(view.Challenge))
	return assertionBody{Challenge: view.Challenge, AuthenticatorData: assertion.AuthenticatorData, ClientDataJSON: assertion.ClientDataJSON, Signature: signature}
}

func (v *visitor) signChallenge() assertionBody {
	return v.signDraft("/api/sign-in/challenge", struct{}{})
}

func (v *visitor) signIn() {
	v.t.Helper()
	v.call("/api/sign-in", v.signChallenge(), http.StatusOK, "principal")
}

func (v *visitor) submitAction(form actionForm, expectedOutcome string) (index string) {
	v.t.Helper()
	var view submissionView
	require.NoError(v.t, json.Unmarshal(v.call("/api/submit", v.signDraft("/api/drafts/action", form), http.StatusOK, expectedOutcome), &view))
	return view.Index
}

func TestPortalReadsOnlyAsThePersonWhoSignedIn(t *testing.T) {
	runWithPortal(t, func(t *testing.T, _ *apitest.Council, first, second *visitor) {
		for _, path := range []string{"/api/overview", "/api/pending", "/api/search", "/api/entries/1", "/api/identity"} {
			first.call(path, nil, http.StatusUnauthorized, "Sign in")
		}
		first.signIn()
		second.signIn()
		entryPath := "/api/entries/" + first.submitAction(gateForm, "approved")
		first.call(entryPath, nil, http.StatusOK, apitest.GateResource)
		first.call("/api/search", nil, http.StatusOK, apitest.GateResource)
		second.call(entryPath, nil, http.StatusBadRequest, "You may not read this")
		if found := second.call("/api/search", nil, http.StatusOK, ""); bytes.Contains(found, []byte(apitest.GateResource)) {
			t.Errorf("the search of another engineer gives %s", found)
		}
		second.call("/api/overview", nil, http.StatusOK, `"principal":"eng-0001"`)

		first.header.Set("Sec-Fetch-Site", "same-site")
		first.call(entryPath, nil, http.StatusForbidden, testOrigin)
		first.call("/", nil, http.StatusOK, "Sign in")
		first.header.Del("Sec-Fetch-Site")
		first.header.Set("Origin", "https://south.example")
		first.call("/api/drafts/action", gateForm, http.StatusForbidden, testOrigin)
	})
}

func TestSignInNeedsAFreshVerifiedAssertionOfARegisteredPasskey(t *testing.T) {
	runWithPortal(t, func(_ *testing.T, _ *apitest.Council, first, second *visitor) {
		signed := first.signChallenge()
		first.call("/api/sign-in", signed, http.StatusOK, "eng-0000")
		second.call("/api/sign-in", signed, http.StatusBadRequest, "no longer has this challenge")
		signed.Challenge = second.signChallenge().Challenge
		second.call("/api/sign-in", signed, http.StatusBadRequest, "signed another challenge")
		signed = second.signChallenge()
		signed.Signature = []byte{0x30, 6, 2, 1, 0, 2, 1, 0} // r and s are 0
		second.call("/api/sign-in", signed, http.StatusBadRequest, "not registered")
		second.call("/api/sign-in", assertionBody{}, http.StatusBadRequest, "challenge has 0 bytes")

		second.passkey.Flags = certificate.FlagUserPresent
		second.call("/api/sign-in", second.signChallenge(), http.StatusBadRequest, "without verifying its user")
		second.passkey = authenticatortest.NewPasskey("eng-0001", "https://south.example")
		second.call("/api/sign-in", second.signChallenge(), http.StatusBadRequest, "another relying party")
		second.passkey = authenticatortest.NewPasskey("stranger", testOrigin)
		second.call("/api/sign-in", second.signChallenge(), http.StatusBadRequest, "not registered")
		second.call("/api/identity", nil, http.StatusUnauthorized, "")
	})
}

func TestSessionEndsWithItsKeyItsGrantOrASignOut(t *testing.T) {
	runWithPortal(t, func(t *testing.T, council *apitest.Council, first, second *visitor) {
		first.signIn()
		first.call("/api/sign-out", struct{}{}, http.StatusOK, "")
		first.call("/api/identity", nil, http.StatusUnauthorized, "") // the visitor has kept its cookie
		for range 2 * maxPrincipalSessionCount {
			first.signIn()
		}
		require.Equal(t, "the number of sessions", len(first.portal.sessions.sessions), maxPrincipalSessionCount)

		second.signIn()
		council.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: "eng-0001", Keys: []certificate.PrincipalKey{second.passkey.Key}})
		second.call("/api/pending", nil, http.StatusBadRequest, "suspended or revoked")
		time.Sleep(keyCheckInterval)
		second.call("/api/overview", nil, http.StatusUnauthorized, "suspended or revoked")

		first.call("/api/pending", nil, http.StatusOK, "")
		for _, session := range first.portal.sessions.sessions {
			require.Equal(t, "the hours left in a session", time.Until(session.expiresAt).Round(time.Hour), 8*time.Hour)
			session.expiresAt = time.Now()
		}
		first.call("/api/pending", nil, http.StatusUnauthorized, "")
	})
}

func TestPortalSubmitsOnlyWhatThePasskeySigned(t *testing.T) {
	runWithPortal(t, func(t *testing.T, council *apitest.Council, first, second *visitor) {
		first.signIn()
		second.signIn()
		signed, other := first.signDraft("/api/drafts/action", gateForm), first.signDraft("/api/drafts/action", gateForm)
		second.call("/api/submit", signed, http.StatusBadRequest, "no longer has this request")
		other.ClientDataJSON, other.Signature = signed.ClientDataJSON, signed.Signature
		first.call("/api/submit", other, http.StatusBadRequest, "signed another challenge")
		answer := first.call("/api/submit", signed, http.StatusOK, "approved")
		first.call("/api/submit", signed, http.StatusOK, string(answer))

		// The portal has supplied the request's signature, so it cannot supply a review.
		index := first.submitAction(actionForm{Action: "firmware.push", Resources: "rtu/north/0001"}, "pending")
		second.call("/api/drafts/response", map[string]string{"index": index, "response": "approve"}, http.StatusBadRequest, "which is the limit")
		first.call("/api/drafts/response", map[string]string{"index": index, "response": "approve"}, http.StatusBadRequest, "would not count")

		// Its session cannot sign, and members refuse a signature that is meant for something else.
		session := first.portal.sessions.findSession(strings.TrimPrefix(first.header.Get("Cookie"), sessionCookieName+"="))
		c := council.Connect(client.Options{})
		if _, err := c.Submit(apitest.NewContext(t), session.signer, apitest.NewOpening(20)); err == nil {
			t.Error("a read session signed a request")
		}
		forged := require.Value(c.Sign(client.NewSigner("eng-0000", first.passkey), apitest.NewOpening(20)))
		forged.Context = apitest.NewOpening(99).Context
		if _, err := c.SubmitSigned(apitest.NewContext(t), forged); err == nil {
			t.Error("the council took an assertion of other parameters")
		}
	})
}

func TestPortalNamesTheCauseOfABadForm(t *testing.T) {
	runWithPortal(t, func(_ *testing.T, _ *apitest.Council, first, _ *visitor) {
		first.signIn()
		for expected, form := range map[string]actionForm{
			"given twice":           {Action: "a", Resources: "r", Parameters: "x=1\nx=2"},
			"NAME=VALUE":            {Action: "a", Resources: "r", Parameters: "=1"},
			`resource ""`:           {Action: "a", Resources: " \n"},
			"needs a justification": {Action: "a", Resources: "r", IsBreakGlass: true},
			"has a comma":           {Action: "a", Resources: "valve/1, valve/2"},
			"line 2: \"valve/*\" has a space, comment, wildcard": {Action: "a", Resources: "pump/1\nvalve/*"},
			"too large": {Action: "a", Resources: strings.Repeat("r", maxBodySize)},
		} {
			first.call("/api/drafts/action", form, http.StatusBadRequest, expected)
		}
		first.call("/api/drafts/response", map[string]string{"index": "1", "response": "maybe"}, http.StatusBadRequest, "approve, deny or cancel")
		first.call("/api/enrollment", map[string]string{"principal": "a b"}, http.StatusBadRequest, "ASCII letters")
		first.call("/api/enrollment", map[string]string{"principal": "ada"}, http.StatusBadRequest, "no ECDSA P-256 public key")
	})
}

func TestRecoveryFindsTheSigningPasskey(t *testing.T) {
	for i := range 200 {
		passkey := authenticatortest.NewPasskey(fmt.Sprint(i), testOrigin)
		assertion, encoded := passkey.GetAssertion(certificate.Hash{byte(i)})
		if candidates := recoverPasskeys(testOrigin, require.Value(passkey.Key.ParseWebAuthnSignature(encoded)), assertion); !slices.Contains(candidates, passkey.Key) {
			t.Fatalf("passkey %d is not among %v", i, candidates)
		}
	}
}

func TestTypeDeclarationsMatchTheViews(t *testing.T) {
	views := map[string]any{
		"EntryText": entryView{}.Text, "EntryView": entryView{}, "StepView": stepView{}, "FleetView": client.FleetUse{}, "FailureView": describe.Failure{}, "CertificateView": certificateView{},
		"DetailsView": detailsView{}, "SearchView": searchView{}, "Sample": sample{}, "MemberView": memberView{}, "SiteView": siteView{}, "Overview": overview{},
		"IdentityView": identityView{}, "EnrollmentView": enrollmentView{}, "ChallengeView": challengeView{}, "DraftView": draftView{}, "ResponsesView": responsesView{}, "AssertionBody": assertionBody{}, "SubmissionView": submissionView{},
	}
	declarations := regexp.MustCompile(`interface (\w+)[^{]*\{([^}]*)\}`).FindAllStringSubmatch(string(require.Value(os.ReadFile("views.d.ts"))), -1)
	require.Equal(t, "the number of interfaces", len(declarations), len(views))
	for _, declaration := range declarations {
		var names []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(views[declaration[1]])) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			names = append(names, name)
		}
		for _, field := range regexp.MustCompile(`(\w+)\??:`).FindAllStringSubmatch(declaration[2], -1) {
			if !slices.Contains(names, field[1]) {
				t.Errorf("%s declares the field %s, which its view lacks", declaration[1], field[1])
			}
		}
	}
}

func TestSuspensionOfTheLastViewerDoesNotShowToOthers(t *testing.T) {
	runWithPortal(t, func(_ *testing.T, council *apitest.Council, first, second *visitor) {
		first.signIn()
		second.signIn()
		second.call("/api/overview", nil, http.StatusOK, "")
		time.Sleep(2*pollInterval + pollInterval/2)
		first.call("/api/overview", nil, http.StatusOK, "")
		council.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: "eng-0000", Keys: []certificate.PrincipalKey{first.passkey.Key}}) // before the next poll
		for range 3 {
			time.Sleep(pollInterval)
			second.call("/api/overview", nil, http.StatusOK, `"reader_error":"","member_count":4,"quorum_size":3,"healthy_count":4`)
		}
		first.call("/api/overview", nil, http.StatusUnauthorized, "suspended or revoked")
	})
}

func TestSignInWithoutMembersSaysWhatRemainsPossible(t *testing.T) {
	runWithPortal(t, func(_ *testing.T, council *apitest.Council, first, _ *visitor) {
		signed := first.signChallenge()
		for _, member := range council.Members[1:] {
			member.Stop()
		}
		first.call("/api/sign-in", signed, http.StatusGatewayTimeout, "too few members to sign you in")
	})
}

func TestRevocationEndsTheOverviewAtOnce(t *testing.T) {
	runWithPortal(t, func(_ *testing.T, council *apitest.Council, first, _ *visitor) {
		first.signIn()
		council.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: "eng-0000", Keys: []certificate.PrincipalKey{first.passkey.Key}})
		first.call("/api/overview", nil, http.StatusUnauthorized, "suspended or revoked")
	})
}
