package client_test

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestHistoryListsOnlyTheCountedReviews(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx, reviewer := council.Connect(client.Options{}), apitest.NewContext(t), apitest.NewSigner("eng-0001")
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		checkVerdicts := func(expected ...string) {
			t.Helper()
			var actual []string
			for _, review := range require.Value(c.GetHistory(ctx, auditor, pending)).ListCountedReviews() {
				actual = append(actual, review.Entry.Request.Verdict())
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("the counted reviews have the verdicts %q, expected %q", actual, expected)
			}
		}
		require.Value(c.Review(ctx, reviewer, pending.Entry.Request, true, ""))
		council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: reviewer.Principal()})
		checkVerdicts()
		council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: reviewer.Principal(), Roles: []string{"engineer"}})
		checkVerdicts("approve")
		require.Value(c.Review(ctx, reviewer, pending.Entry.Request, false, ""))
		checkVerdicts("deny")
	})
}
