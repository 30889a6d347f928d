package console

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestResultsInChromium(t *testing.T) {
	runAtBothWidths(t, func(t *testing.T, b browser) {
		council, device := apitest.Start(t, 4), apitest.NewSigner("device-0")
		council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@attempts("3") permit (principal, action, resource);`})
		c := council.Connect(client.Options{})
		runAction := func(approval *client.Result, resource string, exitCode int32) *client.Result {
			redemption := require.Value(c.RedeemWithResult(apitest.NewContext(t), device, approval.Certificate, resource, certificate.RequestID{}))
			report := certificate.ResultReport{RedemptionIndex: redemption.Certificate.Index, HasSucceeded: exitCode == 0, ExitCode: exitCode}
			return require.Value(c.ReportResult(apitest.NewContext(t), device, approval.Entry.Request, resource, report))
		}
		runAction(apitest.Submit(t, c, "eng-0000", apitest.NewOpening(10), certificate.OutcomeApproved), "", 0)
		single := apitest.Submit(t, c, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
		singleFailure := runAction(single, "", 7)
		resources := require.Value(certificate.NewResourceSet([]string{"pump/1", "pump/<b>2", "pump/3"}))
		fleet := apitest.Submit(t, c, "eng-0000", certificate.Request{Action: "pump.start", Resources: resources}, certificate.OutcomeApproved)
		runAction(fleet, "pump/1", 0)
		fleetFailure := runAction(fleet, "pump/<b>2", 9)
		pageURL, _ := startConsole(t, council, "auditor-0")
		b.runActions(chromedp.Navigate(pageURL))

		b.search("failed")
		b.waitForRows(fleetFailure, fleet, singleFailure, single)
		b.waitForText("#decisions", "partly failed", "1 succeeded", "1 failed")
		b.clickElement(selectButton("decisions", fleet))
		b.waitForText("#details", "Failed\npump/<b>2 (exit code 9, attempts left: 2)", "1 succeeded, 1 failed, 0 unreported", "Attempts allowed\n3")
		b.checkLayout("results")
		b.clickElement("#details-close")
		b.clickElement(selectButton("decisions", single))
		b.waitForText("#details", "failed with exit code 7, 2 attempts left", "device-0 reported that the action on "+apitest.GateResource+" failed with exit code 7")
	})
}

func TestAcknowledgmentInChromium(t *testing.T) {
	runAtBothWidths(t, func(t *testing.T, b browser) {
		council := apitest.Start(t, 4)
		council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@break_glass("true") permit (principal, action, resource);`})
		c, request := council.Connect(client.Options{}), certificate.Request{Action: "breaker.open", Resource: "breaker/1", BreakGlass: true, Justification: "fire"}
		used := apitest.Submit(t, c, "eng-0000", request, certificate.OutcomeApproved)
		pageURL, _ := startConsole(t, council, "auditor-0")
		b.runActions(chromedp.Navigate(pageURL))
		b.search("unacknowledged")
		b.waitForRows(used)
		b.clickElement(selectButton("decisions", used))
		b.waitForText("#details", "Acknowledgment\ndue by ", "bulwark acknowledge")
		b.checkLayout("acknowledgment")
		require.Value(c.Acknowledge(apitest.NewContext(t), apitest.NewSigner("admin-0"), used.Entry.Request, "<b>seen"))
		b.waitForText("#details", "Acknowledgment\nby admin-0 at ", ": <b>seen", "admin-0 acknowledged")
	})
}
