package api_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// One entry that a released client cannot parse would fail its whole listing, and stop its notifier.
func TestListingsOmitRules5RequestsUnlessAsked(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		councilClient, auditor, request := council.Connect(client.Options{}), apitest.NewSigner("auditor-0"), apitest.NewFirmwarePush()
		request.NotBefore = certificate.TimestampOf(time.Now().Add(time.Hour))
		apitest.Submit(t, councilClient, "eng-0000", request, certificate.OutcomePending)
		httpClient, baseURL, err := councilClient.HTTPClient(auditor, 0)
		require.NoError(t, err)
		member, ctx := bulwarkv1connect.NewCouncilServiceClient(httpClient, baseURL), apitest.NewContext(t)
		for isIncluded, expectedCount := range map[bool]int{false: 0, true: 1} {
			pending := require.Value(member.ListPending(ctx, &bulwarkv1.ListPendingRequest{IncludesRules5Requests: isIncluded}))
			found := require.Value(member.Search(ctx, &bulwarkv1.SearchRequest{IncludesRules5Requests: isIncluded}))
			events := require.Value(member.ListEvents(ctx, &bulwarkv1.ListEventsRequest{EndIndex: council.LogSize(), IncludesRules5Requests: isIncluded}))
			require.Equal(t, "counts", [3]int{len(pending.GetCertificates()), len(found.GetCertificates()), len(events.GetCertificates())}, [3]int{expectedCount, expectedCount, expectedCount})
		}
		require.Equal(t, "count of the client's pending requests", len(require.Value(councilClient.ListPending(ctx, auditor))), 1)
		require.Equal(t, "count of the client's events", len(require.Value(councilClient.ListEvents(ctx, auditor, 0, council.LogSize()))), 1)
	})
}
