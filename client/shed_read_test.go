package client_test

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func TestReadPassesOverAMemberThatRefusesItForOverload(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		refusalCount := 0
		council.Members[0].SetFault(apitest.Fault{HandlerPath: bulwarkv1connect.CouncilServiceGetIdentityProcedure, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			refusalCount++
			_ = connect.NewErrorWriter().Write(w, r, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_OVERLOADED, "too many calls").AsError())
		})})
		startedAt := time.Now()
		_, err := council.Connect(client.Options{Site: apitest.HomeSite}).GetIdentity(apitest.NewContext(t), engineer)
		require.NoError(t, err)
		if elapsed := time.Since(startedAt); refusalCount == 0 || elapsed > time.Second {
			t.Errorf("the read took %s beside %d refusals, expected at most 1s beside at least 1", elapsed, refusalCount)
		}
	})
}
