package console

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCopiedAddressHasNoSecretInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	approval := p.submitRequest("eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	p.search("floodgate")
	address := p.evaluate("location.href")
	if strings.Contains(address, path.Base(p.url)) {
		t.Fatalf("the address %s contains the secret", address)
	}
	p.runActions(chromedp.Navigate(address))
	p.waitForRows(approval)

	// Another user's browser has not stored the secret.
	p.evaluate("localStorage.clear()")
	p.runActions(chromedp.Navigate(address))
	for _, selector := range []string{"#alert", "#pending-status", "#search-status"} {
		p.waitForText(selector, "Open the exact URL")
	}
	checkTextOmits(t, p.waitForText("body"), "eng-0000", "auditor-0")
}

func TestListsRefreshAfterAnOutageInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	p.waitForText("#state", "Deciding")
	p.waitForText("#pending, #decisions", "No request", "No entry")
	// During the outage each read of a list takes an hour on the page's clock, and fails once the page shows the outage.
	p.evaluate(`(() => {
		const realFetch = fetch, getTime = performance.now.bind(performance);
		Object.assign(window, { isOutage: true, failureCounts: { pending: 0, search: 0 } });
		performance.now = () => getTime() + 3600e3 * (failureCounts.pending + failureCounts.search);
		window.fetch = async (url, options) => {
			const list = /api\/(pending|search)/.exec(url)?.[1];
			if (!list || !isOutage) return realFetch(url, options);
			do await new Promise((resolve) => setTimeout(resolve, 50));
			while (isOutage && document.getElementById("state").textContent === "Deciding");
			failureCounts[list]++;
			return new Response("Too few members answered in time.", { status: 504 });
		};
	})()`)
	p.council.IsHalted.Store(true)
	p.waitUntil("failureCounts.pending >= 4 && failureCounts.search >= 4")
	p.evaluate("window.isOutage = false")
	p.council.IsHalted.Store(false)
	p.waitForRows(p.submitRequest("eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending))
	p.waitForText("#pending", "firmware.push")
}

func TestFleetKeepsItsScrollPositionAndFitsItsRowInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	var names []string
	for i := range 400 {
		names = append(names, fmt.Sprintf("pump/north-east-reservoir/station/%04d", i))
	}
	request := newFleetRequest(names...)
	request.Urgent, request.Context = true, require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("x", 60)}))
	fleet := p.submitRequest("eng-0000", request, certificate.OutcomeApproved)
	p.useApproval("device-0", certificate.RequestRedeem, fleet, names[0])
	p.useApproval("eng-0000", certificate.RequestRevoke, fleet, names[1])
	p.waitForText("#decisions", "398 unused")
	p.checkLayout("row")

	p.clickElement(selectButton("decisions", fleet))
	p.waitForText("#details", "398 unused")
	const scrollTop = `document.querySelector('[data-focus="unused"]').scrollTop`
	p.evaluate(scrollTop + " = 1000")
	p.useApproval("device-0", certificate.RequestRedeem, fleet, names[399])
	p.waitForText("#details", "397 unused")
	require.Equal(t, "scrollTop", p.evaluate(scrollTop), "1000")
}

func TestClickSurvivesARefreshInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	approval := p.submitRequest("eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	p.waitForRows(approval)
	// A refresh that empties the table arrives during the press. No timer of 500 ms or more fires, so the press is that short for the page.
	p.evaluate(`(() => {
		const realFetch = fetch, realSetTimeout = setTimeout;
		window.fetch = (url, options) => !url.includes("api/search") ? realFetch(url, options) : new Promise((resolve) => {
			for (let timerID = setTimeout(() => {}); timerID > 0; timerID--) clearTimeout(timerID);
			Object.assign(window, { setTimeout: (callback, delay) => delay < 500 ? realSetTimeout(callback, delay) : 0, isRefreshWaiting: true });
			document.querySelector("#decisions button").addEventListener("pointerdown", () => resolve({ ok: true, text: () => '{"entries": []}' }));
		});
	})()`)
	p.waitUntil("window.isRefreshWaiting")
	release := p.pressMouse(selectButton("decisions", approval))
	time.Sleep(1500 * time.Millisecond) // a busy machine can delay the release beyond MAX_CLICK_MILLISECONDS
	release()
	require.Equal(t, "the dialog's title", p.evaluate("document.getElementById('details-title').textContent"), "Entry "+formatIndex(approval))
}
