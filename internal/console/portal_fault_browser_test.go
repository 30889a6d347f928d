//go:build unix

package console

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/webauthn"
	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/enrollment"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// submissionFault is the status with which a load balancer answers a submission, after it has passed it on if isForwarded.
type submissionFault struct {
	status      int
	isForwarded bool
}

// balancedPortal is a portal in this process behind a load balancer, and a phone that has signed in there.
type balancedPortal struct {
	browser
	council *apitest.Council
	origin  string
	portal  atomic.Pointer[Portal]
	// faults apply to the next submissions.
	faults chan submissionFault
}

func startBalancedPortal(t *testing.T, principal string) *balancedPortal {
	p := &balancedPortal{browser: startBrowser(t), council: apitest.Start(t, 4), faults: make(chan submissionFault, 1)}
	server := httptest.NewUnstartedServer(p)
	p.origin = fmt.Sprintf("http://north.localhost:%d", server.Listener.Addr().(*net.TCPAddr).Port)
	p.restartPortal()
	server.Start()
	t.Cleanup(server.Close)
	p.addAuthenticator()
	p.runActions(chromedp.Navigate(p.origin))
	p.fillField("#enroll input", principal)
	p.clickElement("#enroll button")
	p.waitForText("#enrollment-fingerprint", "SHA256:")
	p.runActions(chromedp.Reload()) // the enrollment must outlast that
	p.waitForText("#enrollment-fingerprint", "SHA256:")
	enrolled := require.Value(enrollment.Parse(p.evaluate("document.getElementById('enrollment-file').textContent")))
	p.council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: passkeyPolicy},
		certificate.Change{Kind: certificate.ChangeAddKeys, Name: principal, Keys: []certificate.PrincipalKey{enrolled.Key}})
	p.signIn()
	return p
}

// addAuthenticator makes the browser a phone whose owner confirms every use of a passkey.
func (b browser) addAuthenticator() {
	b.runActions(chromedp.EmulateViewport(390, 844))
	require.Value(chromedp.Call(b.ctx, webauthn.Enable, webauthn.EnableParams{}))
	require.Value(chromedp.Call(b.ctx, webauthn.AddVirtualAuthenticator, webauthn.AddVirtualAuthenticatorParams{Options: &webauthn.VirtualAuthenticatorOptions{
		Protocol: "ctap2", Transport: "internal", HasResidentKey: true, HasUserVerification: true, IsUserVerified: true, AutomaticPresenceSimulation: true,
	}}))
}

func (p *balancedPortal) restartPortal() {
	portal := NewPortal(p.origin, func() *client.Client { return p.council.Connect(client.Options{}) }, slog.New(slog.DiscardHandler))
	p.t.Cleanup(portal.Close)
	p.portal.Store(portal)
}

func (p *balancedPortal) signIn() {
	p.waitForReload("document.getElementById('sign-in').checkVisibility()")
	p.clickElement("#sign-in button")
	p.waitUntil("document.getElementById('new-request').checkVisibility()")
}

func (p *balancedPortal) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path != "/api/submit" || len(p.faults) == 0 {
		p.portal.Load().ServeHTTP(writer, request)
		return
	}
	fault := <-p.faults
	if fault.isForwarded {
		p.portal.Load().ServeHTTP(httptest.NewRecorder(), request)
	}
	http.Error(writer, http.StatusText(fault.status), fault.status)
}

// countEntries returns the number of entries whose text has all of terms.
func (p *balancedPortal) countEntries(terms ...string) int {
	c := p.council.Connect(client.Options{})
	return len(require.Value(c.SearchWithFilter(apitest.NewContext(p.t), apitest.NewSigner("auditor-0"), client.SearchFilter{Terms: terms}, 0)).Results)
}

func TestFormWithAnUnknownOutcomeIsApprovedOnceInChromium(t *testing.T) {
	p := startBalancedPortal(t, "eng-0000")
	for _, fault := range []submissionFault{{http.StatusGatewayTimeout, true}, {http.StatusTooManyRequests, false}} {
		p.faults <- fault
		p.sendRequest("floodgate.open", "floodgate/north/0042", "percent=20")
		p.waitForText("#request-status", "The outcome is unknown", http.StatusText(fault.status))
	}
	require.WaitUntil(t, time.Minute, "the first submission is approved", func() bool { return p.countEntries("floodgate/north/0042") == 1 })

	p.restartPortal()
	p.signIn()
	p.waitForText("#unknown-outcomes", "is unknown", "floodgate.open floodgate/north/0042")
	p.checkLayout("unknown")
	p.clickElement("#unknown-outcomes button")
	p.waitUntil("document.querySelector('#request [name=parameters]').value === 'percent=20'")
	p.sendRequest("floodgate.open ", "floodgate/north/0042\n", "percent=20")
	p.waitForText("#details-fields", "approved", "floodgate/north/0042")
	require.Equal(t, "the number of approvals after a restart", p.countEntries("floodgate/north/0042"), 1)

	// Once its outcome is known, the same form is a new request.
	p.waitUntil("document.getElementById('unknown-outcomes').hidden")
	p.clickElement("#details-close")
	p.sendRequest("floodgate.open", "floodgate/north/0042", "percent=20")
	p.waitForText("#details-fields", "approved")
	require.Equal(t, "the number of approvals after a second request", p.countEntries("floodgate/north/0042"), 2)
}

func TestUnknownOutcomeOfAReviewCanBeResolvedInChromium(t *testing.T) {
	p := startBalancedPortal(t, "eng-0001")
	pending := apitest.Submit(t, p.council.Connect(client.Options{}), "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	p.runActions(chromedp.Navigate(fmt.Sprintf("%s/?entry=%d", p.origin, pending.Certificate.Index)))
	p.faults <- submissionFault{http.StatusBadGateway, false}
	p.clickElement("#approve")
	p.waitForText("#response-status", "The outcome is unknown")

	// The answer to the repetition is lost too, and the history then shows the review.
	p.faults <- submissionFault{http.StatusGatewayTimeout, true}
	p.clickElement("#retry")
	p.waitForText("#details-fields", "approved", "eng-0001")
	p.waitForText("#response-status", "Your approval is logged")
	p.waitUntil("document.getElementById('response').hidden && document.getElementById('unknown-outcomes').hidden")
}

func TestFormWithOtherValuesIsNoRetryInChromium(t *testing.T) {
	const parameters = "{\n\"percent\": 20,\n\"inlet\": [\n%d\n],\n\"outlet\": [\n%d\n]\n}"
	p := startBalancedPortal(t, "eng-0000")
	p.faults <- submissionFault{http.StatusGatewayTimeout, true}
	p.sendRequest("floodgate.open", "floodgate/north/0042", fmt.Sprintf(parameters, 1, 2))
	p.waitForText("#request-status", "The outcome is unknown")

	// The lines are the same, in another order.
	p.sendRequest("floodgate.open", "floodgate/north/0042", fmt.Sprintf(parameters, 2, 1))
	checkTextOmits(t, p.waitForText("#details-fields", "approved", `"inlet":`), `"inlet":[1]`)
	p.waitForText("#unknown-outcomes", "is unknown")
}
