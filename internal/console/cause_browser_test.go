package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestLeaseShowsItsStateAndItsHolderInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	fleet := p.submitRequest("eng-0000", newFleetRequest("pump/north/a", "pump/north/b"), certificate.OutcomeApproved)
	lease := p.submitRequest("eng-0002", certificate.Request{Action: "lease.acquire", Resource: "pump/north/b"}, certificate.OutcomeApproved)
	p.useApproval("eng-0002", certificate.RequestRevoke, lease, "")
	denial := p.submitRequest("device-0", *require.Value(certificate.NewUseRequest(certificate.RequestRedeem, fleet.Certificate, "pump/north/b")), certificate.OutcomeDenied)
	p.waitForText("#decisions", "lease active", "partly blocked", "1 blocked")
	p.checkLayout("lease")
	p.openEntry(denial)
	p.waitForText("#details", "denied: eng-0002 holds a lease")
	p.openEntry(fleet)
	p.waitForText("#details", "eng-0002 holds a lease", "Blocked by a lease\npump/north/b\n")
	p.checkLayout("partly-blocked")
	p.submitRequest("eng-0002", certificate.Request{Action: "lease.release", Resource: "pump/north/b"}, certificate.OutcomeApproved)
	p.runActions(chromedp.Navigate(p.url + "?query=lease+ended"))
	p.waitForRows(lease)
}

func TestUrgentReviewIsFirstAndMarkedInChromium(t *testing.T) {
	p, urgent := openPage(t, "eng-0001"), apitest.NewFirmwarePush()
	p.council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "eng-0002", Roles: []string{"engineer", certificate.RoleResponder}})
	p.submitRequest("eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
	urgent.Urgent = true
	p.submitRequest("eng-0002", urgent, certificate.OutcomePending)
	p.waitForText("#pending tbody:first-of-type", "eng-0002", "urgent")
	p.waitForText("#pending tbody:last-of-type", "eng-0000")
	p.checkLayout("urgent")
}

func TestLinkOnAnotherSiteOpensThePageInChromium(t *testing.T) {
	p := openPage(t, "auditor-0")
	approval := p.submitRequest("eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	p.openEntry(approval)
	p.waitForText("#details", approval.ID.String())
	address := p.evaluate("location.href")
	chat := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "<html><a href=%q>link</a></html>", address)
	}))
	defer chat.Close()
	p.runActions(chromedp.Navigate(chat.URL))
	p.evaluate("setTimeout(() => document.querySelector('a').click()) && ''")
	p.waitForText("#details", approval.ID.String())
}

func TestAnotherSiteOpensOnlyThePage(t *testing.T) {
	url, _ := startConsole(t, apitest.Start(t, 4), "auditor-0")
	root := url[:strings.LastIndex(strings.TrimSuffix(url, "/"), "/")+1]
	for _, test := range []struct {
		address, destination string
		expected             int
	}{
		{url, "document", http.StatusOK},
		{root + "?entry=1", "document", http.StatusOK},
		{root, "iframe", http.StatusForbidden},
		{root + "other-secret/", "document", http.StatusForbidden},
		{url + "api/overview", "document", http.StatusForbidden},
	} {
		status, _ := fetchPage(t, test.address, func(request *http.Request) {
			request.Header.Set("Sec-Fetch-Site", "cross-site")
			request.Header.Set("Sec-Fetch-Dest", test.destination)
		})
		require.Equal(t, "the status of the "+test.destination+" "+test.address, status, test.expected)
	}
}

func TestSearchForAnIndexAlsoFindsItsText(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, request := council.Connect(client.Options{}), apitest.NewOpening(20)
		indexed := apitest.Submit(t, c, "eng-0000", request, certificate.OutcomeApproved)
		request.Justification = "ticket " + formatIndex(indexed)
		ticket := apitest.Submit(t, c, "eng-0001", request, certificate.OutcomeApproved)
		request.Justification += "0"
		apitest.Submit(t, c, "eng-0001", request, certificate.OutcomeApproved)
		// eng-0001 may not read the entry at that index.
		for reader, expected := range map[string]string{"auditor-0": formatIndex(indexed) + formatIndex(ticket), "eng-0001": formatIndex(ticket)} {
			console := &Console{client: c, signer: apitest.NewSigner(reader), finalViews: require.Value(lru.New[uint64, entryView](1))}
			found := require.Value(console.searchEntries(httptest.NewRequestWithContext(apitest.NewContext(t), http.MethodGet, "/?query=%23"+formatIndex(indexed)[1:], nil)))
			rows := ""
			for _, view := range found.(*searchView).Entries {
				rows += view.Index
			}
			require.Equal(t, "the rows of "+reader, rows, expected)
		}
	})
}
