//go:build unix

package console

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (p *balancedPortal) openEntry(result *client.Result) {
	p.runActions(chromedp.Navigate(fmt.Sprintf("%s/?entry=%d", p.origin, result.Certificate.Index)))
}

func (p *balancedPortal) waitForButtons(expectedIDs string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("[...document.querySelectorAll('#response button')].filter((button) => button.checkVisibility()).map((button) => button.id).join() === %q", expectedIDs))
}

func TestPortalOffersOnlyResponsesThatCountInChromium(t *testing.T) {
	p := startBalancedPortal(t, "eng-0001")
	c, passkey := p.council.Connect(client.Options{}), authenticatortest.NewPasskey("eng-0000", p.origin)
	p.council.Govern(certificate.Change{Kind: certificate.ChangeAddKeys, Name: "eng-0000", Keys: []certificate.PrincipalKey{passkey.Key}})

	// The reader's portal has supplied the request's signature.
	p.openEntry(require.Value(c.Submit(apitest.NewContext(t), client.NewSigner("eng-0000", passkey), apitest.NewFirmwarePush())))
	p.waitForText("#response-note", "would not count", "use another portal or another key")
	p.waitForText("#details-fields", "bulwark review")
	p.waitForButtons("deny")
	p.checkLayout("note")

	p.openEntry(apitest.Submit(t, c, "eng-0001", apitest.NewFirmwarePush(), certificate.OutcomePending))
	p.waitForText("#response-note", "bulwark cancel")
	p.waitForButtons("")

	p.clickElement("#details-close")
	p.sendRequest("firmware.push", "rtu/north/0002", "")
	p.waitForButtons("cancel")
	p.clickElement("#cancel")
	p.waitForText("#details-fields", "Status\ncancelled")
}

func TestPortalShowsALateDenialAndLimitsTheJustificationInChromium(t *testing.T) {
	p := startBalancedPortal(t, "eng-0000")
	p.evaluate(`(() => {
		const sign = navigator.credentials.get.bind(navigator.credentials), touch = new Promise((resolve) => { window.touchPasskey = resolve; });
		navigator.credentials.get = (options) => touch.then(() => sign(options));
	})()`)
	p.sendRequest("pump.start", "pump/east/1", "")
	p.waitForText("#request-status", "Confirm with your passkey")
	p.clickElement("#request-close")
	p.evaluate("touchPasskey()")
	p.waitForText("#late-status", "Denied in entry")
	p.clickElement("#new-request")
	p.waitUntil("document.getElementById('request-status').textContent + document.getElementById('late-status').textContent === ''")

	const selector = "#request [name=justification]"
	for letterCount, expected := range map[int]string{600: "This text has 1200 bytes", 512: ""} {
		p.fillField(selector, strings.Repeat("я", letterCount))
		p.evaluate(fmt.Sprintf("document.querySelector(%q).dispatchEvent(new Event('input'))", selector))
		message, _, _ := strings.Cut(p.evaluate(fmt.Sprintf("document.querySelector(%q).validationMessage", selector)), ",")
		require.Equal(t, "the message of the field", message, expected)
	}
}

func TestFleetSummaryAndLinksInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	names := []string{"rtu/reservoir/1"}
	for i := range 30 {
		names = append(names, fmt.Sprintf("rtu/%s/%d", []string{"north", "north", "south"}[i%3], i))
	}
	fleet := certificate.Request{Action: "firmware.push", Resources: require.Value(certificate.NewResourceSet(names)), Justification: "first line\r\n\nsecond\x1b line"}
	pending := p.submitRequest("eng-0000", fleet, certificate.OutcomePending)
	freeze := p.submitRequest("manager-0", certificate.Request{Action: "freeze.start", Resource: "pump/north"}, certificate.OutcomeApproved)
	p.waitForText("#pending", "31 resources in 3 groups: rtu/reservoir/1, 10 in rtu/south, 20 in rtu/north")

	// A link to a search shows its results at the top. A freeze covers the resources below it.
	p.runActions(chromedp.Navigate(p.url + "?query=pump/north/7"))
	p.waitForRows(freeze)
	p.waitUntil("document.getElementById('search').offsetTop < document.getElementById('summary').offsetTop")
	p.search("pump/northwest/7")
	p.waitForText("#decisions", "No entry")

	// Back does not reopen a closed entry.
	p.clickElement(selectButton("pending", pending))
	p.waitForText("#details-fields", "rtu/reservoir/1\n10 in rtu/south\n20 in rtu/north", "first line\nsecond\\x1b line")
	p.clickElement("#details-close")
	p.waitUntil("location.search === '?query=pump%2Fnorthwest%2F7'")
	p.evaluate("new Promise((resolve) => { addEventListener('popstate', resolve); history.back(); })")
	require.Equal(t, "whether the entry is open after Back", p.evaluate("document.getElementById('details').open"), "false")
}
