package api_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestExcludedApproverReadsNoDecisionThatIsLoggedDuringItsCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		pending := apitest.Submit(t, f.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		f.Govern(newRegistration("former", "engineer"))
		require.Value(f.client.Review(apitest.NewContext(t), apitest.NewSigner("former"), pending.Entry.Request, true, ""))
		f.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "former"})
		time.Sleep(time.Second) // until the member has applied the change
		readHistory := f.Members[0].Server.StartHistoryCall(t, "former")
		require.Equal(t, "the entry count before the decision", len(readHistory(pending.Certificate.Index)), 2)
		f.approveRequest(pending, "eng-0001", "eng-0002")
		require.Equal(t, "the entry count after the decision", len(readHistory(pending.Certificate.Index)), 0)
	})
}
