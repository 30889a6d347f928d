package console

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const getFocusKey = "document.activeElement.dataset.focus"

func formatIndex(result *client.Result) string { return fmt.Sprintf("#%d", result.Certificate.Index) }

func selectButton(table string, result *client.Result) string {
	return fmt.Sprintf(`#%s [data-focus="%s"]`, table, formatIndex(result))
}

// waitForRows waits until the table of decisions has exactly the rows of expected.
func (b browser) waitForRows(expected ...*client.Result) {
	b.t.Helper()
	indexes := make([]string, len(expected))
	for i, result := range expected {
		indexes[i] = formatIndex(result)
	}
	b.waitUntil(fmt.Sprintf(`[...document.querySelectorAll("#decisions[aria-busy=false] button")].map((button) => button.textContent).join() === %q`, strings.Join(indexes, ",")))
}

func TestRequestHistoryInChromium(t *testing.T) {
	runAtBothWidths(t, func(t *testing.T, b browser) {
		council := apitest.Start(t, 4)
		c, push := council.Connect(client.Options{}), apitest.NewFirmwarePush()
		push.Justification = "fixes the watchdog"
		pending := apitest.Submit(t, c, "eng-0000", push, certificate.OutcomePending)
		own := apitest.Submit(t, c, "eng-0001", apitest.NewFirmwarePush(), certificate.OutcomePending)
		pageURL, _ := startConsole(t, council, "eng-0001")
		b.runActions(chromedp.Navigate(pageURL))

		// Only another's request waits for the reader.
		b.waitForText("#waiting-count", "1 waiting for you")
		if command, expected := b.waitForText("#pending code", "review"), "bulwark review --principal eng-0000 --id "+pending.ID.String()+" --approve"; command != expected {
			t.Errorf("the commands are %q, expected %q", command, expected)
		}
		b.waitForRows(own, pending)
		b.checkLayout("waiting")

		// The table refreshes by itself, and keeps the focus.
		b.runActions(chromedp.Focus(selectButton("pending", pending)))
		require.Value(c.Review(apitest.NewContext(t), apitest.NewSigner("eng-0002"), pending.Entry.Request, true, "read the release notes"))
		b.waitForText("#pending", "1 engineer")
		b.runActions(chromedp.KeyEvent(kb.Enter))
		b.waitForText("#details", "eng-0000 requested; needs 2 engineer", "eng-0002 reviewed: approve", "read the release notes", "still needs 1 engineer", "--deny")
		b.checkLayout("pending")

		// So does the open request, up to its use.
		require.Value(c.Review(apitest.NewContext(t), apitest.NewSigner("eng-0001"), pending.Entry.Request, true, ""))
		b.waitForText("#details", "approved: the required reviewers approved", "not used yet")
		approval := require.Value(c.Get(apitest.NewContext(t), apitest.NewSigner("eng-0000"), "eng-0000", pending.ID))
		require.Value(c.Redeem(apitest.NewContext(t), apitest.NewSigner("device-0"), approval.Certificate, certificate.RequestID{}))
		b.waitForText("#details", "redeemed: the request was approved, and the approval has been used", "device-0 redeemed")
		b.checkLayout("redeemed")

		// The file is the approval's, although the pending entry was opened, and the signers are those of the file.
		downloaded := require.Value(certificate.ParseCertificate(b.downloadFile("#details a", "entry-"+formatIndex(approval)[1:]+".cert")))
		require.Equal(t, "the index of the downloaded certificate", downloaded.Index, approval.Certificate.Index)
		b.waitForText("#details-certificate", "the outcome approved", fmt.Sprintf("height %d,", downloaded.Header.Height),
			strings.NewReplacer("[", "members: ", " ", ", ", "]", "\n").Replace(fmt.Sprintf("%d", downloaded.QC.Signers)))

		// The pending entry is no longer shown as pending.
		b.runActions(chromedp.KeyEvent(kb.Escape))
		b.waitUntil("location.search === '' && document.activeElement.id === 'pending'")
		b.search(formatIndex(pending))
		if text := b.waitForText("#decisions", "redeemed"); strings.Contains(text, "pending") || strings.Contains(text, "approved") {
			t.Errorf("the used request is shown as %q", text)
		}
		b.search("PENDING")
		b.waitForRows(own)
	})
}

func TestDeniedAttemptsAndBlockedRequestsInChromium(t *testing.T) {
	runAtBothWidths(t, func(t *testing.T, b browser) {
		council := apitest.Start(t, 4)
		c := council.Connect(client.Options{})
		propose := func(expected certificate.Outcome, change certificate.Change) *client.Result {
			return apitest.Submit(t, c, "admin-0", *require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{change}, ""))[0], expected)
		}
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		review := require.Value(c.Review(apitest.NewContext(t), apitest.NewSigner("eng-0000"), pending.Entry.Request, true, ""))
		approval := apitest.Submit(t, c, "eng-0001", apitest.NewOpening(20), certificate.OutcomeApproved)
		revocation := require.Value(c.Revoke(apitest.NewContext(t), apitest.NewSigner("admin-0"), approval.Certificate, ""))
		propose(certificate.OutcomeAccepted, certificate.Change{Kind: certificate.ChangeSuspend, Name: "eng-0001"})
		redemption := require.Value(c.Redeem(apitest.NewContext(t), apitest.NewSigner("device-0"), approval.Certificate, certificate.RequestID{}))
		proposal := propose(certificate.OutcomePending, certificate.Change{Kind: certificate.ChangePutResource, Name: "valve/1"})
		council.Govern(certificate.Change{Kind: certificate.ChangePutResource, Name: "valve/1"})
		pageURL, _ := startConsole(t, council, "auditor-0")

		for attempt, verb := range map[*client.Result]string{review: "review", revocation: "revoke", redemption: "redeem"} {
			b.runActions(chromedp.Navigate(pageURL + "?entry=" + formatIndex(attempt)[1:]))
			principal := attempt.Entry.Request.Principal
			text := b.waitForText("#details ol", "requested", principal+" tried to "+verb, "denied: "+attempt.Entry.DescribeReason())
			if regexp.MustCompile(principal + " (reviewed|revoked|redeemed)").MatchString(text) {
				t.Errorf("a denied attempt to %s is shown as %q", verb, text)
			}
			b.checkLayout(verb)
		}

		b.runActions(chromedp.Navigate(pageURL))
		b.waitForText("#pending", "stale")
		b.waitForText("#decisions", "blocked")
		b.checkLayout("table")
		for status, expected := range map[string]*client.Result{"stale": proposal, "blocked": approval} {
			b.search(status)
			b.waitForRows(expected)
			if text := b.waitForText("#decisions", status); strings.Contains(text, "approved") || strings.Contains(text, "pending") {
				t.Errorf("a %s request is shown as %q", status, text)
			}
		}
		b.runActions(chromedp.Navigate(pageURL + "?entry=" + formatIndex(approval)[1:]))
		b.waitForText("#details", "cannot be redeemed now", "suspended")
		b.checkLayout("blocked")
	})
}

func TestSearchInChromium(t *testing.T) {
	runAtBothWidths(t, func(t *testing.T, b browser) {
		council := apitest.Start(t, 4)
		c := council.Connect(client.Options{})
		submit := func(percent int64, justification string) *client.Result {
			request := apitest.NewOpening(percent)
			request.Justification = justification
			return require.Value(c.Submit(apitest.NewContext(t), apitest.NewSigner("eng-0000"), request))
		}
		early := submit(37, "Hochwasser in Zürich")
		time.Sleep(time.Until(early.Entry.Time.Time().Truncate(time.Second).Add(time.Second))) // the range has whole seconds
		denied, revoked := submit(120, ""), submit(20, "")
		revocation := require.Value(c.Revoke(apitest.NewContext(t), apitest.NewSigner("eng-0000"), revoked.Certificate, ""))
		pageURL, _ := startConsole(t, council, "auditor-0")
		b.runActions(chromedp.Navigate(pageURL))
		b.waitForRows(revocation, revoked, denied, early)
		b.waitForText("#pending", "No request that you may read awaits review")

		for query, expected := range map[string][]*client.Result{
			"ZÜRICH": {early}, `{"PERCENT":37}`: {early}, "Unused": {early}, "Denied": {denied}, "floodgate revoked": {revocation, revoked},
			"the request is permitted floodgate-open eng-0000 hochwasser in zürich floodgate/north": {early},
			"ENG-0000 " + denied.ID.String(): {denied},
		} {
			b.search(query)
			b.waitForRows(expected...)
		}

		// A time range is part of the URL, and so survives a reload and the back button.
		earlyTime := early.Entry.Time.Time().UTC().Format("2006-01-02T15:04:05")
		b.evaluate(fmt.Sprintf("document.getElementById('until').value = %q", earlyTime))
		b.search("floodgate")
		b.waitForRows(early)
		b.runActions(chromedp.Reload())
		b.waitForRows(early)
		b.waitUntil("document.getElementById('query').value === 'floodgate'")
		b.evaluate("document.getElementById('since').value = '2099-01-01T00:00'")
		b.search("floodgate")
		b.waitForText("#search-status", "the time range ends before it starts")
		b.checkLayout("error")
		b.evaluate("history.back()")
		b.waitForRows(early)

		// New decisions appear by themselves, and the focus stays on its row.
		b.runActions(chromedp.Navigate(pageURL + "?query=" + url.QueryEscape("floodgate unused")))
		b.waitForRows(early)
		b.runActions(chromedp.Focus(selectButton("decisions", early)))
		b.waitForRows(submit(21, ""), early)
		if focused := b.evaluate(getFocusKey); focused != formatIndex(early) {
			t.Errorf("the focus is on %s, expected %s", focused, formatIndex(early))
		}

		// A search that waits says so.
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{IsFrozen: true})
		}
		b.clickElement("#search-form button")
		b.waitForText("#search-status", "Searching")
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{})
		}
		b.waitUntil("document.getElementById('search-status').textContent === ''")
	})
}

func TestOlderPagesInChromium(t *testing.T) {
	b, council := startBrowser(t), apitest.Start(t, 4)
	c := council.Connect(client.Options{})
	var newestFirst []*client.Result
	for range pageLength + 2 {
		newestFirst = append([]*client.Result{apitest.Submit(t, c, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)}, newestFirst...)
	}
	pageURL, _ := startConsole(t, council, "auditor-0")
	b.runActions(chromedp.Navigate(pageURL))
	b.waitForRows(newestFirst[:pageLength]...)
	b.clickElement("#older")
	b.waitForRows(newestFirst[pageLength:]...)
	b.clickElement("#newest")
	b.waitForRows(newestFirst[:pageLength]...)
}

func TestUserTextStaysInItsFieldInChromium(t *testing.T) {
	runAtBothWidths(t, func(t *testing.T, b browser) {
		council := apitest.Start(t, 4)
		stackedMarks := strings.Repeat("\u0301\u0316", 25)
		request := certificate.Request{
			Action: "valve.a" + stackedMarks, Resource: "שער/17/2", Justification: "فتح البوابة 3" + stackedMarks + strings.Repeat("x", 300),
			Context: require.Value(certificate.NewContext(map[string]any{"gate": "שער צפון", "level": []any{"مفتوح", int64(20), int64(90)}})),
		}
		result := apitest.Submit(t, council.Connect(client.Options{}), "eng-0000", request, certificate.OutcomeDenied)
		pageURL, _ := startConsole(t, council, "auditor-0")
		b.runActions(chromedp.Navigate(pageURL))
		b.waitForRows(result)
		b.checkLayout("table")
		b.clickElement(selectButton("decisions", result))
		b.waitForText("#details", "שער צפון")
		b.checkLayout("details")

		// On each line of a name or of parameters, every ASCII character is to the right of the one before.
		const listReordered = `[...document.querySelectorAll("#decisions td, #details dd")].filter((cell) => /17|level/.test(cell.textContent) && /שער/.test(cell.textContent))
			.map((cell) => {
				const walker = document.createTreeWalker(cell, NodeFilter.SHOW_TEXT), range = new Range(), boxes = [];
				while (walker.nextNode()) for (const match of walker.currentNode.data.matchAll(/[!-~]/g)) {
					range.setStart(walker.currentNode, match.index);
					range.setEnd(walker.currentNode, match.index + 1);
					boxes.push(range.getClientRects()[0]);
				}
				return boxes.some((box, i) => i > 0 && box.top === boxes[i - 1].top && box.left < boxes[i - 1].left);
			})`
		if reordered := b.evaluate(listReordered); reordered != "false,false,false,false" {
			t.Errorf("which of the four fields are reordered: %s", reordered)
		}
		const listOverflows = `[...document.querySelectorAll("td, td *, dd, dd *")]
			.filter((element) => [...element.childNodes].some((node) => node.data?.includes("\u0316"))).map((element) => getComputedStyle(element).overflowY)`
		if overflows := b.evaluate(listOverflows); overflows != "clip,clip,clip" {
			t.Errorf("the fields with combining marks have the overflow %s", overflows)
		}
	})
}

func TestPastMembershipChangeAndSuspendedReaderInChromium(t *testing.T) {
	runAtBothWidths(t, func(t *testing.T, b browser) {
		council := apitest.Start(t, 7)
		members := council.Pinned.Membership().Members()
		council.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(1, members[:6]))},
			certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "eng-0002", Roles: []string{"admin"}, Previous: &certificate.Previous{Exists: true, Roles: []string{"engineer"}}})
		pageURL, _ := startConsole(t, council, "auditor-0")
		b.runActions(chromedp.Navigate(pageURL + "?query=gains+admin"))
		b.waitForText("#decisions", "2 changes [GAINS admin], starting with set-membership")
		b.clickElement("#decisions button")
		if diff := b.waitForText("#details pre", "- member 6", `GAINS admin: "eng-0002"`); strings.Contains(diff, "+ member") {
			t.Errorf("the removal of one member is shown as %s", diff)
		}
		b.checkLayout("diff")
		b.clickElement("#details-close")

		suspension := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: "auditor-0"}}, ""))[0]
		apitest.Submit(t, council.Connect(client.Options{}), "admin-0", *suspension, certificate.OutcomeAccepted)
		b.waitForText("#alert", "suspended")
		b.waitForText("#search-status", "suspended")
		if text := b.waitForText("main", "Deciding", "Unknown"); strings.Contains(text, "No quorum") || strings.Contains(text, "unreachable") {
			t.Errorf("a suspended reader sees an outage: %s", text)
		}
		b.checkLayout("suspended")
	})
}
