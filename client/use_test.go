package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

type countingUseSigner struct {
	client.Signer
	signatureCount int
}

func (s *countingUseSigner) Sign(message []byte) ([64]byte, error) {
	s.signatureCount++
	return s.Signer.Sign(message)
}

func TestClientCitesAnApprovalOnceTheCouncilTakesCitations(t *testing.T) {
	apitest.RunWithRules(t, 4, certificate.Rules4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		approve := func() *client.Result {
			return apitest.Submit(t, c, engineer.Principal(), apitest.NewOpening(20), certificate.OutcomeApproved)
		}
		redeem := func(approval *client.Result, expectsCitation bool, expectedSignatureCount int, expectedEntryCount uint64) {
			t.Helper()
			device, logSize := &countingUseSigner{Signer: apitest.NewSigner("device-0")}, council.LogSize()
			use := requireResult(t, certificate.OutcomeAccepted)(c.Redeem(apitest.NewContext(t), device, approval.Certificate, certificate.RequestID{}))
			require.Equal(t, "whether the use has a citation", use.Entry.Request.HasCitation(), expectsCitation)
			require.Equal(t, "the signature count", device.signatureCount, expectedSignatureCount)
			require.Equal(t, "the entry count", use.Certificate.Index+1-logSize, expectedEntryCount)
		}
		redeem(approve(), false, 2, 1)
		redeem(approve(), false, 1, 1)
		earlier := approve()
		council.SwitchToLatestRules()
		time.Sleep(90 * time.Second)
		redeem(earlier, true, 1, 2) // a member adds a proof
		redeem(approve(), true, 1, 1)

		revocation := requireResult(t, certificate.OutcomeAccepted)(c.Revoke(apitest.NewContext(t), engineer, approve().Certificate, ""))
		require.Equal(t, "whether the revocation has a citation", revocation.Entry.Request.HasCitation(), true)
	})
}
