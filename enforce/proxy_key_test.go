package enforce_test

import (
	"net/http"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestProxyWithARevokedKeyAnswersForbidden(t *testing.T) {
	f := startProxy(t)
	changeKey := func(kind certificate.ChangeKind, seed string) certificate.Change {
		key := require.Value(certificate.NewPrincipalKey(apitest.NewSigner(seed).Public()))
		return certificate.Change{Kind: kind, Name: "device-0", Keys: []certificate.PrincipalKey{key}}
	}
	f.Govern(changeKey(certificate.ChangeAddKeys, "replacement"), changeKey(certificate.ChangeRevoke, "device-0"))
	approval := f.approveAction("floodgate.open", `{"percent": 20}`, "floodgate/north/0001")
	f.checkStatus(http.StatusForbidden, approval, "POST /gates/north/0001/open?percent=20", "")
	f.checkStatus(http.StatusForbidden, approval, "PUT /gates/north/0001", `{"percent": 20}`)
}
