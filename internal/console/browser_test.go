package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// browserTimeout bounds one command to the browser. A limit on the whole test would include the build and the council's start.
const browserTimeout = 3 * time.Minute

type browser struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser skips the test if there is no Chromium, unless BULWARK_TEST_CHROMIUM names one.
// It makes the test parallel, since most of its time is spent waiting for the page's timers.
func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) browser {
	t.Helper()
	t.Parallel()
	path, err := exec.LookPath(cmp.Or(os.Getenv("BULWARK_TEST_CHROMIUM"), "chromium"))
	if err != nil && os.Getenv("BULWARK_TEST_CHROMIUM") == "" {
		t.Skip("chromium is not on PATH, and BULWARK_TEST_CHROMIUM is not set")
	} else if err != nil {
		t.Fatal(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 900), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(time.Minute))
	options = append(options, extraOptions...)
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	// The browser lives as long as the context of its first command.
	defer time.AfterFunc(browserTimeout, cancelAllocator).Stop()
	require.NoError(t, chromedp.Do(ctx))
	b := browser{t, ctx}
	t.Cleanup(func() {
		if t.Failed() {
			text, err := runAction(b, chromedp.Evaluate[string]("document.visibilityState + '\\n' + document.body.innerText"))
			t.Logf("the page (error: %v) is %.5000s", err, text)
		}
	})
	return b
}

func runAction[T any](b browser, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, browserTimeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (b browser) runActions(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if _, err := runAction(b, chromedp.Steps(steps...)); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) evaluate(expression string) string {
	b.t.Helper()
	text, err := runAction(b, chromedp.Evaluate[string]("Promise.resolve("+expression+").then(String)", chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatalf("%s: %v", expression, err)
	}
	return text
}

// waitForText waits until the elements that selector matches show all of expected.
func (b browser) waitForText(selector string, expected ...string) string {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		text := b.evaluate(fmt.Sprintf("[...document.querySelectorAll(%q)].map((element) => element.innerText).join()", selector))
		if !slices.ContainsFunc(expected, func(part string) bool { return !strings.Contains(text, part) }) {
			return text
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("%s shows %q, expected %q", selector, text, expected)
		}
	}
}

func (b browser) search(query string) {
	b.t.Helper()
	b.evaluate(fmt.Sprintf("document.getElementById('query').value = %q", query))
	b.clickElement("#search-form button")
	b.waitUntil("document.getElementById('decisions').ariaBusy === 'false'")
}

// aimScript returns the centre of the element that a selector matches, and records in window.clickResult what the
// next press hits. If an update has moved the element by then, the page does not get that click.
const aimScript = `((selector) => {
	const findCentre = () => {
		const box = document.querySelector(selector).getClientRects()[0];
		return (box.x + box.width / 2) + " " + (box.y + box.height / 2);
	};
	document.querySelector(selector).scrollIntoView({ block: "center" });
	const centre = findCentre(), options = { capture: true, once: true };
	window.clickResult = "no event";
	addEventListener("pointerdown", ({ target }) => {
		window.clickResult = target.closest(selector) ? "hit" : findCentre() === centre ? "covered by " + target.tagName : "moved";
	}, options);
	addEventListener("click", (event) => {
		if (window.clickResult === "hit") return;
		event.preventDefault();
		event.stopPropagation();
	}, options);
	return centre;
})(%q)`

// clickElement clicks the first element that selector matches with the mouse, and fails if another covers it.
func (b browser) clickElement(selector string) {
	b.t.Helper()
	b.pressMouse(selector)()
}

// pressMouse is the first half of clickElement, and returns the second.
func (b browser) pressMouse(selector string) (release func()) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
	for deadline := time.Now().Add(browserTimeout); ; {
		var x, y float64
		require.Value(fmt.Sscan(b.evaluate(fmt.Sprintf(aimScript, selector)), &x, &y))
		b.runActions(chromedp.MouseEvent("mousePressed", x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
		release = func() {
			b.runActions(chromedp.MouseEvent("mouseReleased", x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
		}
		switch result := b.evaluate("window.clickResult"); {
		case result == "hit":
			return release
		case result == "moved" && time.Now().Before(deadline):
			release()
		default:
			b.t.Fatalf("a click on %s: %s", selector, result)
		}
	}
}

// waitUntil waits until the JavaScript expression is true.
func (b browser) waitUntil(expression string) {
	b.t.Helper()
	require.WaitUntil(b.t, time.Minute, expression, func() bool { return b.evaluate(expression) == "true" })
}

// downloadFile clicks the link that selector matches, and returns the file that the browser saves as name.
func (b browser) downloadFile(selector, name string) (data []byte) {
	b.t.Helper()
	directory := b.t.TempDir()
	ctx, cancel := context.WithTimeout(b.ctx, browserTimeout)
	defer cancel()
	require.Value(chromedp.CallBrowser(ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: directory}))
	b.clickElement(selector)
	require.WaitUntil(b.t, time.Minute, "the browser has saved "+name, func() bool {
		data, _ = os.ReadFile(filepath.Join(directory, name))
		return len(data) > 0
	})
	return data
}

// checkLayout fails if anything needs horizontal scrolling. It saves a screenshot
// in the directory BULWARK_TEST_SCREENSHOTS, if that is set.
func (b browser) checkLayout(name string) {
	b.t.Helper()
	const listWide = `[document.documentElement, ...document.querySelectorAll(".table, dialog, pre")]
		.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.id || element.tagName)`
	if wide := b.evaluate(listWide); wide != "" {
		b.t.Errorf("%s: %s scrolls horizontally", name, wide)
	}
	if directory := os.Getenv("BULWARK_TEST_SCREENSHOTS"); directory != "" {
		capture := chromedp.FullScreenshot(100)
		if b.evaluate("document.querySelector('dialog[open]') !== null") == "true" {
			capture = chromedp.CaptureScreenshot()
		}
		path := filepath.Join(directory, strings.ReplaceAll(b.t.Name(), "/", "-")+"-"+name+".png")
		require.NoError(b.t, os.WriteFile(path, require.Value(runAction(b, capture)), 0o600))
	}
}

// runAtBothWidths runs test in a desktop's window and in a phone's.
func runAtBothWidths(t *testing.T, test func(*testing.T, browser)) {
	t.Parallel()
	for name, width := range map[string]int64{"desktop": 1280, "phone": 390} {
		t.Run(name, func(t *testing.T) {
			b := startBrowser(t)
			b.runActions(chromedp.EmulateViewport(width, 900))
			test(t, b)
		})
	}
}

func TestPageInChromium(t *testing.T) {
	b, council := startBrowser(t), apitest.Start(t, 10)
	c := council.Connect(client.Options{})
	const markup = `<img src=x onerror="document.title='injected'">`
	hostile := certificate.Request{Action: markup, Resource: "gate"}
	var err error
	hostile.Context, err = certificate.NewContext(map[string]any{"serial": int64(9007199254740993), "unit": "gate\u202e1000"})
	if err != nil {
		t.Fatal(err)
	}
	approval := apitest.Submit(t, c, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	apitest.Submit(t, c, "eng-0001", hostile, certificate.OutcomeDenied)
	apitest.Submit(t, c, "eng-0002", apitest.NewFirmwarePush(), certificate.OutcomePending)

	url, stop := startConsole(t, council, "auditor-0")
	b.runActions(chromedp.Navigate(url))
	b.waitForText("#summary", "Deciding", "10 of 10 members healthy, quorum 7", "3 more faults", "Member 0")
	b.waitForText(".site h2", apitest.Sites...)
	b.waitForText("#pending", "eng-0002", "firmware.push", "2 engineer")
	b.waitForText("#evidence", "No member has been convicted")
	b.waitForText("#rate-value", "/s")

	// A user's text stays text, and a 64-bit integer keeps its digits.
	b.waitForText("#decisions", markup, `gate\u202e1000`, "9007199254740993", "approved", "denied")
	if title := b.evaluate("document.title"); title != "Bulwark Council" {
		t.Errorf("the title is %q", title)
	}

	b.search("eng-9999")
	b.waitForText("#decisions", "No entry that you may read matches")
	b.search("floodgate approved")
	if text := b.waitForText("#decisions", apitest.GateResource); strings.Contains(text, "denied") {
		t.Errorf("the search for approvals shows %q", text)
	}
	b.search("#99999")
	b.waitForText("#decisions", "No entry that you may read matches")
	b.search("eng-0000 " + approval.ID.String())
	b.waitForText("#decisions", apitest.GateResource)
	b.clickElement("#decisions tbody button")
	b.waitForText("#details", approval.ID.String(), "7 members: 0, 1, 2, 3, 4, 5, 6", "floodgate-open", approval.Certificate.Proof[0].String())
	b.clickElement("#details-close")

	if _, err := c.SubmitEvidence(apitest.NewContext(t), apitest.NewSigner("eng-0000"), council.Equivocate(4)); err != nil {
		t.Fatal(err)
	}
	council.Members[8].SetFault(apitest.Fault{IsSyncing: true})
	council.Members[9].Stop()
	b.waitForText("#evidence", "member 4", "conflicting prepare")
	b.waitForText("#sites", "convicted", "syncing", "unreachable")
	b.search("conflicting PREPARE")
	b.waitForText("#decisions", "member 4")
	b.waitForText("#summary", "0 more faults")
	council.Members[0].Stop()
	council.IsHalted.Store(true)
	b.waitForText("#summary", "Not deciding", "No quorum", "no live member has enough support")

	const listOthers = "performance.getEntriesByType('resource').map((entry) => entry.name).filter((name) => !name.startsWith(location.origin + '/'))"
	if others := b.evaluate(listOthers); others != "" {
		t.Errorf("the page loaded %s", others)
	}
	stop()
	b.waitForText("#alert", "out of date")
	b.waitForText("#search-status", "does not answer")
}

func TestProposalsInChromium(t *testing.T) {
	b, council := startBrowser(t), apitest.Start(t, 4)
	c := council.Connect(client.Options{})
	council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "ada", Roles: []string{"manager"}})

	const lastLine = `permit (principal, action, resource); // <b>last</b>`
	largePolicy := strings.Repeat("// a comment\n", certificate.PartSize/10) + lastLine
	requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: largePolicy}}, ""))
	uploads, proposal := requests[:len(requests)-1], requests[len(requests)-1]
	proposal.ID = c.NewRequestID()
	for i, upload := range uploads {
		upload.ID = changeset.DeriveUploadID(proposal.ID, i)
		apitest.Submit(t, c, "admin-0", *upload, certificate.OutcomeAccepted)
	}
	apitest.Submit(t, c, "admin-0", *proposal, certificate.OutcomePending)

	for _, reader := range []string{"admin-1", "auditor-0"} {
		url, _ := startConsole(t, council, reader)
		b.runActions(chromedp.Navigate(url))
		b.waitForText("#decisions", `put-principal "ada" roles ["manager"]`)
		b.waitForText("#pending", "changes in 2 uploaded parts")
		b.clickElement("#pending tbody button")
		b.waitForText("#details", "set-policy", "+"+lastLine, `- rule "floodgate-open"`)
		b.clickElement("#details-close")
		b.search("<B>LAST</b>")
		b.waitForText("#decisions", "changes in 2 uploaded parts")
	}
}

func TestOtherSiteCannotReadInChromium(t *testing.T) {
	b := startBrowser(t)
	url, _ := startConsole(t, apitest.Start(t, 4), "auditor-0")
	otherSite := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<html></html>") }))
	defer otherSite.Close()
	// Even with the secret, and in the mode that needs no CORS header.
	tryFetch := fmt.Sprintf("fetch(%q, {mode: 'no-cors'}).then(() => 'loaded', () => 'blocked')", url+"api/overview")
	for page, expected := range map[string]string{url: "loaded", otherSite.URL: "blocked"} {
		b.runActions(chromedp.Navigate(page))
		if result := b.evaluate(tryFetch); result != expected {
			t.Errorf("a fetch from %s was %s, expected %s", page, result, expected)
		}
	}
}
