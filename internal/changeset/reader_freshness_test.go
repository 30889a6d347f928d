package changeset

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// checkStaleValueIsIgnored has the nearest f + 1 members answer path with stale, as a Byzantine
// member and a lagging one can. change would restore that stale value, so it must not be redundant.
func checkStaleValueIsIgnored[Request, Response any](t *testing.T, path string, stale *Response, change certificate.Change) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		var staleCount atomic.Int32
		handler := connect.NewUnaryHandlerSimple(path, func(context.Context, *Request) (*Response, error) {
			if staleCount.Add(1) > 2 {
				council.Members[1].SetFault(apitest.Fault{}) // the lagging member has caught up
			}
			return stale, nil
		})
		for i, member := range council.Members {
			member.SetFault(apitest.Fault{HandlerPath: path, Handler: handler})
			if i >= 2 {
				member.SetFault(apitest.Fault{ResponseDelay: 50 * time.Millisecond})
			}
		}
		reader := Reader{council.Connect(client.Options{}), apitest.NewSigner("admin-0"), newContextFunction(t)}
		_, isRedundant := require.Value(reader.FetchCurrent(certificate.ChangeSet{change})).Complete(change)
		require.Equal(t, "isRedundant", isRedundant, false)
		require.Equal(t, "whether f + 1 members gave the stale value", staleCount.Load() >= 2, true)
	})
}

func TestStaleMembersMakeNoChangeRedundant(t *testing.T) {
	t.Run("settings", func(t *testing.T) {
		checkStaleValueIsIgnored[bulwarkv1.GetPolicyRequest](t, bulwarkv1connect.CouncilServiceGetPolicyProcedure,
			&bulwarkv1.GetPolicyResponse{Threshold: 3}, certificate.Change{Kind: certificate.ChangeSetThreshold, Value: 3})
	})
	t.Run("principal", func(t *testing.T) {
		checkStaleValueIsIgnored[bulwarkv1.ListPrincipalsRequest](t, bulwarkv1connect.CouncilServiceListPrincipalsProcedure,
			&bulwarkv1.ListPrincipalsResponse{Principals: []*bulwarkv1.Principal{{Name: "eng-0000", Status: "active", Attributes: "{}"}}},
			certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "eng-0000"})
	})
	t.Run("resource", func(t *testing.T) {
		checkStaleValueIsIgnored[bulwarkv1.ListResourcesRequest](t, bulwarkv1connect.CouncilServiceListResourcesProcedure,
			&bulwarkv1.ListResourcesResponse{Resources: []*bulwarkv1.Resource{{Name: "pump/1", Attributes: "{}"}}},
			certificate.Change{Kind: certificate.ChangePutResource, Name: "pump/1"})
	})
}
