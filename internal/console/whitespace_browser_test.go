package console

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The portal shows its reviewers the same rows and dialog.
func TestSignedSpacesAreShownInChromium(t *testing.T) {
	const command = "rm -r /tmp/a  b"
	p := openPage(t, "auditor-0")
	request := apitest.NewFirmwarePush()
	request.Context, request.Justification = require.Value(certificate.NewContext(map[string]any{"command": command})), "two  spaces"
	pending := p.submitRequest("eng-0000", request, certificate.OutcomePending)
	p.waitForText("#pending", command)
	p.clickElement(selectButton("pending", pending))
	p.waitForText("#details", command, request.Justification)
	p.checkLayout("dialog")
}
