package console

import (
	"net/http"
	"testing"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func TestSearchKeepsARowWhoseStatusIsUnknown(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		apitest.Submit(t, c, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
		apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{Handler: http.NotFoundHandler(), HandlerPath: bulwarkv1connect.CouncilServiceGetHistoryProcedure})
		}
		console := &Console{client: c, signer: apitest.NewSigner("eng-0000"), finalViews: require.Value(lru.New[uint64, entryView](1))}
		for term, expectedCount := range map[string]int{"unused": 2, "denied": 1, "absent-term": 0} {
			found := require.Value(console.scanEntries(apitest.NewContext(t), client.SearchFilter{IncludesCandidates: true}, []string{term}, 0))
			require.Equal(t, "row count for "+term, len(found.Entries), expectedCount)
		}
	})
}
