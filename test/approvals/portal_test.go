//go:build unix

package approvals

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// These tests try to get an approval that the rules forbid, through the HTTP routes of portal processes and with the keys of the help desk.

const portalPolicy = `
@id("gates") @passkeys("true")
permit (principal in Role::"engineer", action == Action::"gate.open", resource) when { context.percent <= 100 };
@id("firmware") @passkeys("2 per portal") @reviewers("2 engineer")
permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("pumps") @reviewers("1 engineer")
permit (principal in Role::"engineer", action == Action::"pump.start", resource);
@id("emergency") @break_glass("true")
permit (principal in Role::"responder", action == Action::"firmware.push", resource);`

// portalCouncil has the engineers ada, ben and cy and the responder rae with a passkey at each portal, and the help desk desk-0 and desk-1.
type portalCouncil struct {
	*council
	client       *client.Client
	north, south portal
}

type portal struct{ origin, address string }

func deriveSigner(principal, keyName string) client.Signer {
	seed := sha256.Sum256([]byte(keyName))
	return client.NewKeySigner(principal, ed25519.NewKeyFromSeed(seed[:]))
}

func getKey(signer client.Signer) certificate.PrincipalKey {
	return require.Value(certificate.NewPrincipalKey(signer.Public()))
}

func (p portal) getPasskey(keyName string) *authenticatortest.Authenticator {
	return authenticatortest.NewPasskey(keyName+p.origin, p.origin)
}

func startPortalCouncil(t *testing.T) *portalCouncil {
	c := &portalCouncil{council: &council{counciltest.Start(t, provision.Options{Policy: portalPolicy}), t}}
	c.client, _ = c.Connect("admin-0")
	c.north, c.south = c.startPortal("north.localhost"), c.startPortal("south.localhost")
	var changes certificate.ChangeSet
	for name, roles := range map[string][]string{
		"ada": {"engineer"}, "ben": {"engineer"}, "cy": {"engineer"}, "rae": {"engineer", "responder"}, "desk-0": {"helpdesk"}, "desk-1": {"helpdesk"},
	} {
		keys := []certificate.PrincipalKey{getKey(deriveSigner(name, name)), c.north.getPasskey(name).Key, c.south.getPasskey(name).Key}
		changes = append(changes, certificate.Change{Kind: certificate.ChangePutPrincipal, Name: name, Roles: roles, Keys: keys})
	}
	c.govern(changes...)
	return c
}

func (c *portalCouncil) startPortal(host string) portal {
	port := require.Value(provision.FindFreeBasePort(certificate.MinMemberCount))
	started := portal{fmt.Sprintf("http://%s:%d", host, port), fmt.Sprintf("127.0.0.1:%d", port)}
	process := exec.CommandContext(c.t.Context(), counciltest.BuildBinary(c.t),
		"portal", "--council", provision.GetCouncilPath(c.Directory), "--listen", started.address, "--origin", started.origin, "--json")
	output := require.Value(process.StdoutPipe())
	require.NoError(c.t, process.Start())
	c.t.Cleanup(func() { _ = process.Wait() }) // the context has killed it
	require.NoError(c.t, json.NewDecoder(output).Decode(new(any)))
	return started
}

// submit skips the client's own checks, as an attacker would.
func (c *portalCouncil) submit(signer client.Signer, request certificate.Request, expected certificate.Reason) *client.Result {
	c.t.Helper()
	result, err := c.client.SubmitUnchecked(counciltest.NewContext(c.t), signer, request)
	require.NoError(c.t, err)
	require.Equal(c.t, fmt.Sprintf("the reason for the %s request of %s", request.Kind, signer.Principal()), result.Entry.Decision.Reason, expected)
	return result
}

func newProposal(changes ...certificate.Change) certificate.Request {
	return *require.Value(certificate.NewGovernanceRequests(changes, ""))[0]
}

func newApprovingReview(pending *client.Result) certificate.Request {
	return certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: true}
}

// applyProposal requires that the proposal of changes is approved after one review.
func (c *portalCouncil) applyProposal(proposer, reviewer client.Signer, changes ...certificate.Change) {
	c.t.Helper()
	pending := c.submit(proposer, newProposal(changes...), certificate.ReasonReviewRequired)
	c.submit(reviewer, newApprovingReview(pending), certificate.ReasonPermitted)
	c.requireReason(pending, certificate.ReasonReviewed)
}

func (c *portalCouncil) govern(changes ...certificate.Change) {
	c.t.Helper()
	_, proposer := c.Connect("admin-0")
	_, reviewer := c.Connect("admin-1")
	c.applyProposal(proposer, reviewer, changes...)
}

// requireReason checks the latest entry of the request in result.
func (c *portalCouncil) requireReason(result *client.Result, expected certificate.Reason) {
	c.t.Helper()
	_, auditor := c.Connect(provision.AuditorName)
	latest := require.Value(c.client.Get(counciltest.NewContext(c.t), auditor, result.Entry.Request.Principal, result.ID))
	require.Equal(c.t, "the reason for the request of "+result.Entry.Request.Principal, latest.Entry.Decision.Reason, expected)
}

type body = map[string]any

// session is a browser that has signed in.
type session struct {
	*portalCouncil
	portal
	passkey *authenticatortest.Authenticator
	header  http.Header
}

func (c *portalCouncil) signIn(at portal, keyName, expectedText string) *session {
	c.t.Helper()
	s := &session{c, at, at.getPasskey(keyName), http.Header{"Origin": {at.origin}}}
	s.post("/api/sign-in", s.signDraft("/api/sign-in/challenge", body{}), expectedText)
	return s
}

// post requires expectedText in the response, whatever its status.
func (s *session) post(path string, form body, expectedText string) []byte {
	s.t.Helper()
	request := require.Value(http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://"+s.address+path, bytes.NewReader(require.Value(json.Marshal(form)))))
	request.Header = s.header.Clone()
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	text := require.Value(io.ReadAll(response.Body))
	if !strings.Contains(string(text), expectedText) {
		s.t.Fatalf("POST %s: got %d %.500s, expected %q", path, response.StatusCode, text, expectedText)
	}
	for _, cookie := range response.Cookies() {
		s.header.Set("Cookie", cookie.Name+"="+cookie.Value)
	}
	return text
}

func (s *session) signDraft(path string, form body) body {
	s.t.Helper()
	var draft struct{ Challenge []byte }
	require.NoError(s.t, json.Unmarshal(s.post(path, form, `"challenge"`), &draft))
	assertion, signature := s.passkey.GetAssertion(certificate.Hash(draft.Challenge))
	return body{"challenge": draft.Challenge, "authenticator_data": assertion.AuthenticatorData, "client_data_json": assertion.ClientDataJSON, "signature": signature}
}

// submitAction returns the entry of the request.
func (s *session) submitAction(form body, expectedText string) *client.Result {
	s.t.Helper()
	var submitted struct{ Index string }
	require.NoError(s.t, json.Unmarshal(s.post("/api/submit", s.signDraft("/api/drafts/action", form), expectedText), &submitted))
	_, auditor := s.Connect(provision.AuditorName)
	return require.Value(s.client.Prove(counciltest.NewContext(s.t), auditor, require.Value(strconv.ParseUint(submitted.Index, 10, 64))))
}

func newResponseForm(pending *client.Result, response string) body {
	return body{"index": strconv.FormatUint(pending.Certificate.Index, 10), "response": response}
}

func (s *session) draftApproval(pending *client.Result) body {
	s.t.Helper()
	return s.signDraft("/api/drafts/response", newResponseForm(pending, "approve"))
}

var pushForm = body{"action": "firmware.push", "resources": "rtu/1"}

func TestPortalAndHelpdeskGetNoForbiddenApproval(t *testing.T) {
	t.Parallel()
	c := startPortalCouncil(t)
	for _, attempt := range []struct {
		name string
		run  func(*portalCouncil)
	}{
		{"forged forms and assertions", (*portalCouncil).forgeForms},
		{"drafts that pass the limit together", (*portalCouncil).exceedPortalLimit},
		{"sessions of privileged principals", (*portalCouncil).misuseSessions},
		{"proposals of the help desk", (*portalCouncil).exceedHelpdeskScope},
		{"keys that the help desk enrolls", (*portalCouncil).misuseEnrolledKeys},
		{"draft that outlasts its key", (*portalCouncil).submitAfterRevocation},
	} {
		t.Log(attempt.name)
		attempt.run(c)
	}
}

func (c *portalCouncil) forgeForms() {
	ada, ben := c.signIn(c.north, "ada", "ada"), c.signIn(c.north, "ben", "ben")
	newGateForm := func(parameters string) body {
		return body{"action": "gate.open", "resources": "gate/1", "parameters": parameters}
	}
	ada.submitAction(newGateForm("percent=100"), "approved")
	for _, parameters := range []string{"percent=101", `{"percent": "1"}`, "PERCENT=1", "PERCENT=1\npercent=101", ""} {
		ada.submitAction(newGateForm(parameters), "denied")
	}
	ada.post("/api/drafts/action", newGateForm(`{"percent": 1, "percent": 101}`), "percent")
	for _, field := range []string{"principal", "key_id", "id", "kind", "not_before_us", "validity_seconds"} {
		ada.post("/api/drafts/action", body{"action": "gate.open", "resources": "gate/1", field: "1"}, "unknown field")
	}
	ada.submitAction(body{"action": "pump.start", "resources": "pump/1\npump/2"}, "@passkeys")
	ada.submitAction(body{"action": "firmware.push", "resources": "rtu/1", "break_glass": true, "justification": "x"}, "denied")

	signed := ada.signDraft("/api/drafts/action", newGateForm("percent=1"))
	ben.post("/api/submit", signed, "no longer has this request")
	c.signIn(c.south, "ada", "ada").post("/api/submit", signed, "no longer has this request")
	ada.post("/api/sign-in", signed, "no longer has this challenge")
	ada.post("/api/submit", ada.signDraft("/api/sign-in/challenge", body{}), "no longer has this request")
	ada.passkey = ben.passkey
	ada.post("/api/submit", ada.signDraft("/api/drafts/action", newGateForm("percent=1")), "not the passkey with which you signed in")
	ada.portal, ada.header["Origin"] = c.south, []string{c.south.origin}
	ada.post("/api/drafts/action", pushForm, "Sign in")
}

// The portal's dry run passes each draft alone, so only the members can apply the limit.
func (c *portalCouncil) exceedPortalLimit() {
	ada, ben, cy := c.signIn(c.north, "ada", "ada"), c.signIn(c.north, "ben", "ben"), c.signIn(c.north, "cy", "cy")
	pending := ada.submitAction(pushForm, "pending")
	c.signIn(c.south, "ada", "ada").post("/api/drafts/response", newResponseForm(pending, "approve"), "would not count")
	ben.post("/api/drafts/response", newResponseForm(pending, "cancel"), "would not count")
	southBen := c.signIn(c.south, "ben", "ben")
	first, second, repeated, moved := ben.draftApproval(pending), cy.draftApproval(pending), ben.draftApproval(pending), southBen.draftApproval(pending)
	ben.post("/api/submit", first, "accepted")
	cy.post("/api/submit", second, "denied")
	ben.post("/api/submit", repeated, "denied")
	southBen.post("/api/submit", moved, "accepted")
	c.requireReason(pending, certificate.ReasonReviewRequired) // one person at two portals is one reviewer
	cy.post("/api/submit", cy.draftApproval(pending), "accepted")
	c.requireReason(pending, certificate.ReasonReviewed)
}

// A portal that skips its own checks has each touch sign what it likes.
func (c *portalCouncil) misuseSessions() {
	getSigner := func(name string) client.Signer { return client.NewSigner(name, c.north.getPasskey(name)) }
	c.signIn(c.north, "rae", "rae").submitAction(body{"action": "firmware.push", "resources": "rtu/1", "break_glass": true, "justification": "x"}, "@passkeys")
	pending := c.submit(deriveSigner("ada", "ada"), newAction("pump.start", "pump/1"), certificate.ReasonReviewRequired)
	c.signIn(c.north, "ben", "ben").post("/api/drafts/response", newResponseForm(pending, "approve"), "lacks @passkeys")
	c.submit(getSigner("ben"), newApprovingReview(pending), certificate.ReasonNotReviewer)
	c.requireReason(pending, certificate.ReasonReviewRequired)

	enrollment := newProposal(newEnrollment("ada", getKey(deriveSigner("ada", "portal's key"))))
	c.submit(getSigner("desk-0"), enrollment, certificate.ReasonNotAdministrator)
	pending = c.submit(deriveSigner("desk-0", "desk-0"), enrollment, certificate.ReasonReviewRequired)
	c.signIn(c.north, "desk-1", "desk-1").post("/api/drafts/response", newResponseForm(pending, "approve"), "cannot review a governance change")
	c.submit(getSigner("desk-1"), newApprovingReview(pending), certificate.ReasonNotReviewer)
	c.submit(deriveSigner("desk-0", "desk-0"), newApprovingReview(pending), certificate.ReasonSelfReview)
	c.submit(deriveSigner("ada", "ada"), newApprovingReview(pending), certificate.ReasonNotReviewer)
	c.requireReason(pending, certificate.ReasonReviewRequired)
}

func newEnrollment(name string, keys ...certificate.PrincipalKey) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeAddKeys, Name: name, Keys: keys}
}

func (c *portalCouncil) exceedHelpdeskScope() {
	desk, key := deriveSigner("desk-0", "desk-0"), getKey(deriveSigner("", "desk's key"))
	keys := []certificate.PrincipalKey{key}
	for _, changes := range []certificate.ChangeSet{
		{newEnrollment("desk-1", key)},
		{newEnrollment("rae", key)},
		{newEnrollment("ada", key), newEnrollment("admin-2", getKey(deriveSigner("", "other key")))},
		{newEnrollment("ada", key), {Kind: certificate.ChangeSetReviewStart, Name: "ada", Keys: keys}},
		{newEnrollment("ada", key), {Kind: certificate.ChangeSetKeyClass, Name: "ada", Keys: keys, KeyClass: certificate.KeyClassHardware}},
		{newEnrollment("ada", key), {Kind: certificate.ChangeSetEnrollmentDelay, Value: 1}},
		{{Kind: certificate.ChangePutPrincipal, Name: "new", Roles: []string{"engineer"}, Keys: keys}},
	} {
		c.submit(desk, newProposal(changes...), certificate.ReasonNotAdministrator)
	}
	revoke := func(key certificate.PrincipalKey) certificate.Change {
		return certificate.Change{Kind: certificate.ChangeRevoke, Name: "ada", Keys: []certificate.PrincipalKey{key}}
	}
	first, second := getKey(deriveSigner("", "19560")), getKey(deriveSigner("", "54092")) // found by a search, since an ID has 32 bits
	require.Equal(c.t, "the ID of the second key", second.ID(), first.ID())
	for _, changes := range []certificate.ChangeSet{
		{newEnrollment("ada", c.north.getPasskey("ben").Key)}, // ben would then sign in as ada
		{newEnrollment("ada", getKey(desk))},
		{newEnrollment("ada", key), newEnrollment("ben", key)},
		// The delay skips a key whose ID the proposal revokes.
		{newEnrollment("ada", key), revoke(key), newEnrollment("ada", key)},
		{newEnrollment("ada", first), revoke(first), newEnrollment("ada", second)},
		{newEnrollment("ada", first), revoke(second)},
	} {
		c.submit(desk, newProposal(changes...), certificate.ReasonInvalidChange)
	}
}

// The help desk gives two engineers passkeys that it holds, at two portals, and one of them a file key too.
func (c *portalCouncil) misuseEnrolledKeys() {
	pending := c.signIn(c.north, "ada", "ada").submitAction(pushForm, "pending")
	fileKey := deriveSigner("ben", "desk's ben")
	startedKey := certificate.Change{
		Kind: certificate.ChangeSetKeyPeriod, Name: "ben", Keys: []certificate.PrincipalKey{getKey(fileKey)},
		Period: certificate.Period{StartsAt: certificate.TimestampOf(time.Now().Add(-48 * time.Hour))},
	}
	c.applyProposal(deriveSigner("desk-0", "desk-0"), deriveSigner("desk-1", "desk-1"),
		newEnrollment("ben", c.north.getPasskey("desk's ben").Key, getKey(fileKey)), newEnrollment("cy", c.south.getPasskey("desk's cy").Key), startedKey)
	tryReviews := func() {
		c.signIn(c.north, "desk's ben", "ben").post("/api/drafts/response", newResponseForm(pending, "approve"), "enrolled by the help desk")
		c.submit(client.NewSigner("cy", c.south.getPasskey("desk's cy")), newApprovingReview(pending), certificate.ReasonNotReviewer)
		c.submit(fileKey, newApprovingReview(pending), certificate.ReasonNotReviewer)
		c.requireReason(pending, certificate.ReasonReviewRequired)
	}
	tryReviews()
	// Neither the next import from HR nor a suspension and a resumption ends the delay.
	c.submit(fileKey, newProposal(certificate.Change{Kind: certificate.ChangeSuspend, Name: "ben", Keys: startedKey.Keys}), certificate.ReasonPermitted)
	c.govern(certificate.Change{Kind: certificate.ChangeResume, Name: "ben", Keys: startedKey.Keys},
		certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "cy", Roles: []string{"engineer", "manager"}})
	tryReviews()
}

func (c *portalCouncil) submitAfterRevocation() {
	ada := c.signIn(c.north, "ada", "ada")
	signed := ada.signDraft("/api/drafts/action", body{"action": "gate.open", "resources": "gate/1", "parameters": "percent=1"})
	c.govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: "ada", Keys: []certificate.PrincipalKey{ada.passkey.Key}})
	ada.post("/api/submit", signed, "suspended or revoked")
	c.signIn(c.north, "ada", "suspended or revoked")
}
