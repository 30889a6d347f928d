package console

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestFleetInChromium(t *testing.T) {
	runAtBothWidths(t, func(t *testing.T, b browser) {
		council, names := apitest.Start(t, 4), []string{"pump/east/<b>1"}
		for i := range certificate.MaxFleetSize - 1 {
			names = append(names, fmt.Sprintf("pump/north/%04d", i))
		}
		c := council.Connect(client.Options{})
		other := apitest.Submit(t, c, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
		fleet := apitest.Submit(t, c, "eng-0000", certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet(names))}, certificate.OutcomeApproved)
		redemption := require.Value(c.RedeemResource(apitest.NewContext(t), apitest.NewSigner("device-0"), fleet.Certificate, names[7], certificate.RequestID{}))
		pageURL, _ := startConsole(t, council, "auditor-0")
		b.runActions(chromedp.Navigate(pageURL))
		b.waitForRows(redemption, fleet, other)

		b.search("PUMP/north/1234")
		b.waitForRows(fleet)
		b.waitForText("#decisions", "2000 resources", "partly redeemed", "1 redeemed", "1999 unused")
		b.clickElement(selectButton("decisions", fleet))
		b.waitForText("#details", "Redeemed\n"+names[7], "Unused\npump/east/<b>1\npump/north/0000\n", "pump/north/1234", "1 redeemed, 0 revoked, 1999 unused")
		b.checkLayout("fleet")
	})
}
