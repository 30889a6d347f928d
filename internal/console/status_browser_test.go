package console

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// pageFixture is a browser with the console of a council of four members.
type pageFixture struct {
	browser
	council *apitest.Council
	client  *client.Client
	url     string
}

func openPage(t *testing.T, reader string) pageFixture {
	t.Helper()
	b, council := startBrowser(t), apitest.Start(t, 4)
	url, _ := startConsole(t, council, reader)
	b.runActions(chromedp.EmulateViewport(1280, 900), chromedp.Navigate(url))
	return pageFixture{b, council, council.Connect(client.Options{}), url}
}

func (p pageFixture) submitRequest(principal string, request certificate.Request, expected certificate.Outcome) *client.Result {
	p.t.Helper()
	return apitest.Submit(p.t, p.client, principal, request, expected)
}

func (p pageFixture) approveRequest(reviewer string, pending *client.Result) *client.Result {
	p.t.Helper()
	return p.submitRequest(reviewer, certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: true}, certificate.OutcomeAccepted)
}

func (p pageFixture) useApproval(principal string, kind certificate.RequestKind, approval *client.Result, resource string) *client.Result {
	p.t.Helper()
	return p.submitRequest(principal, *require.Value(certificate.NewUseRequest(kind, approval.Certificate, resource)), certificate.OutcomeAccepted)
}

func (p pageFixture) openEntry(result *client.Result) {
	p.t.Helper()
	p.runActions(chromedp.Navigate(p.url + "?entry=" + formatIndex(result)[1:]))
}

func checkTextOmits(t *testing.T, text string, unexpected ...string) {
	t.Helper()
	for _, part := range unexpected {
		if strings.Contains(text, part) {
			t.Errorf("%q occurs in %q", part, text)
		}
	}
}

func newFleetRequest(names ...string) certificate.Request {
	return certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet(names))}
}

func TestValuesAreShownAndFoundAsTypedInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	for _, value := range []string{"R&D", "<5 bar", `12"`, `D:\scada`} {
		context := require.Value(certificate.NewContext(map[string]any{"note": value}))
		result := p.submitRequest("eng-0000", certificate.Request{Action: "pump.start", Resource: "pump/1", Context: context}, certificate.OutcomeApproved)
		p.search(value)
		p.waitForRows(result)
		p.waitForText("#decisions", value)
	}
	attributes := require.Value(certificate.NewContext(map[string]any{"path": `E:\Q&A`}))
	p.council.Govern(certificate.Change{Kind: certificate.ChangePutResource, Name: "valve/1", Attributes: attributes})
	p.search(`governance E:\Q&A`)
	p.clickElement("#decisions button")
	p.waitForText("#details pre", `E:\Q&A`)
}

func TestFrozenRequestIsBlockedInChromium(t *testing.T) {
	p := openPage(t, "eng-0001")
	pending := p.submitRequest("eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	p.submitRequest("manager-0", certificate.Request{Action: "freeze.start", Resource: "rtu/north"}, certificate.OutcomeApproved)
	checkTextOmits(t, p.waitForText("#pending", "blocked"), "any review", "waits for you", "--approve")
	p.openEntry(pending)
	checkTextOmits(t, p.waitForText("#details", "Policies\nchange-freeze"), "firmware-push")
}

func TestLeasedRequestsAreBlockedInChromium(t *testing.T) {
	p := openPage(t, "eng-0001")
	pending := p.submitRequest("eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	fleet := p.submitRequest("eng-0001", newFleetRequest("pump/north/1", "pump/north/2"), certificate.OutcomeApproved)
	for _, resource := range []string{pending.Entry.Request.Resource, "pump/north/1", "pump/north/2"} {
		p.submitRequest("eng-0002", certificate.Request{Action: "lease.acquire", Resource: resource}, certificate.OutcomeApproved)
	}
	checkTextOmits(t, p.waitForText("#pending", "blocked"), "any review", "waits for you")
	p.search("blocked")
	p.waitForRows(fleet, pending)
	checkTextOmits(t, p.waitForText("#decisions", "blocked"), "approved")
}

func TestPendingEntryNamesThePoliciesOfItsDecisionInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	pending := p.submitRequest("eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	p.council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@id("later-permit") @reviewers("1 engineer") permit (principal, action, resource);`})
	p.approveRequest("eng-0001", pending)
	p.openEntry(pending)
	checkTextOmits(t, p.waitForText("#details", "approved: "), "firmware-push")
	p.waitForText("#details", "later-permit")
}

func TestFleetIsFoundByItsCountsInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	fleet := p.submitRequest("eng-0000", newFleetRequest("pump/a", "pump/b", "pump/c"), certificate.OutcomeApproved)
	p.useApproval("device-0", certificate.RequestRedeem, fleet, "pump/a")
	p.search("unused")
	p.waitForRows(fleet)
	p.search("revoked")
	p.waitForRows()
	p.useApproval("eng-0000", certificate.RequestRevoke, fleet, "pump/b")
	p.search("pump/c revoked")
	p.waitForRows(fleet)
}

func TestRevocationOfAFleetOmitsRedeemedResourcesInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	fleet := p.submitRequest("eng-0000", newFleetRequest("pump/a", "pump/b", "pump/c"), certificate.OutcomeApproved)
	p.useApproval("device-0", certificate.RequestRedeem, fleet, "pump/a")
	p.openEntry(p.useApproval("eng-0000", certificate.RequestRevoke, fleet, ""))
	p.waitForText("#details", "Redeemed\npump/a\nRevoked\npump/b\npump/c\n")
}

func TestUncountedReviewIsMarkedInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	pending := p.submitRequest("eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	p.approveRequest("eng-0001", pending)
	p.openEntry(pending)
	checkTextOmits(t, p.waitForText("#details ol", "still needs 1"), "not counted")
	suspension := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: "eng-0001"}}, ""))[0]
	p.submitRequest("admin-0", *suspension, certificate.OutcomeAccepted)
	p.waitForText("#details ol", "still needs 2", "eng-0001 reviewed: approve; not counted: the reviewer is suspended")
}

func TestHistoryLinksOnlyReadableEntriesInChromium(t *testing.T) {
	p := openPage(t, "eng-0001")
	pending := p.submitRequest("eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	otherReview, ownReview := p.approveRequest("eng-0002", pending), p.approveRequest("eng-0001", pending)
	p.openEntry(pending)
	p.waitForText("#details ol", formatIndex(otherReview), "eng-0002 reviewed")
	checkTextOmits(t, p.waitForText("#details ol button", formatIndex(pending)), formatIndex(otherReview))
	p.clickElement(selectButton("details", ownReview))
	p.waitForText("#details", ownReview.ID.String())
}

func TestReviewedRequestIsOnOnePageInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	oldest := p.submitRequest("eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	pending := p.submitRequest("eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	for range pageLength - 3 { // two reviews and the decision complete the first page
		p.submitRequest("eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	}
	p.approveRequest("eng-0001", pending)
	lastReview := p.approveRequest("eng-0002", pending)
	p.search("")
	// A search that times out leaves the button disabled until the next refresh.
	p.waitForText("#decisions button", formatIndex(lastReview))
	p.waitUntil("document.getElementById('older').ariaDisabled === 'false'")
	p.clickElement("#older")
	p.waitForRows(oldest)
}

func TestStatusDescribesTheUseInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	revoked := p.submitRequest("eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	p.useApproval("eng-0000", certificate.RequestRevoke, revoked, "")
	p.openEntry(revoked)
	checkTextOmits(t, p.waitForText("#details", "revoked: "), "is permitted")
	p.openEntry(p.submitRequest("manager-0", certificate.Request{Action: "freeze.start", Resource: "rtu/north"}, certificate.OutcomeApproved))
	checkTextOmits(t, p.waitForText("#details", "freeze active: ")+p.waitForText("#decisions", "freeze.start"), "unused", "not used")
	p.waitForText("#details", "took effect")
}
