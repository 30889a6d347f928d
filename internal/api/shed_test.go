package api_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestRetryOfDecidedRequestIsAnsweredWhileItsPrincipalIsShed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		submitRequest := func(request *certificate.Request) error {
			_, err := f.grpc.Submit(apitest.NewContext(t), &bulwarkv1.SubmitRequest{Request: request.Encode()})
			return err
		}
		decided := f.signRequest(engineer, apitest.NewOpening(20))
		require.NoError(t, submitRequest(decided))
		for _, age := range []time.Duration{0, certificate.RequestWindow + time.Minute} {
			time.Sleep(age)
			f.Members[0].SetFault(apitest.Fault{Refusal: mempool.ErrBacklog})
			for _, name := range []string{"the mempool's reason", "the API port's reason"} {
				require.Equal(t, name, getReason(submitRequest(f.signRequest(engineer, apitest.NewOpening(20)))), bulwarkv1.Reason_REASON_OVERLOADED)
				f.Members[0].SetFault(apitest.Fault{})
			}
			require.NoError(t, submitRequest(decided))
		}
	})
}
