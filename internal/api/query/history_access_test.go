package query_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestExcludedApproverReadsNoDecisionThatIsLoggedDuringItsCall(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		connected := council.Connect(client.Options{})
		pending := apitest.Submit(t, connected, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		key := require.Value(certificate.NewPrincipalKey(apitest.NewSigner("former").Public()))
		council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "former", Roles: []string{"engineer"}, Keys: []certificate.PrincipalKey{key}})
		require.Value(connected.Review(apitest.NewContext(t), apitest.NewSigner("former"), pending.Entry.Request, true, ""))
		council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "former"})
		time.Sleep(time.Second) // until the member has applied the change
		readHistory := council.Members[0].Server.Queries.StartHistoryCall(t, "former")
		require.Equal(t, "the entry count before the decision", len(readHistory(pending.Certificate.Index)), 2)
		for _, reviewer := range []string{"eng-0001", "eng-0002"} {
			review := certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: true}
			apitest.Submit(t, connected, reviewer, review, certificate.OutcomeAccepted)
		}
		require.Equal(t, "the entry count after the decision", len(readHistory(pending.Certificate.Index)), 0)
	})
}
