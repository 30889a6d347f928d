package api_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func (f *fixture) rotateKeysRepeatedly(count int) {
	for range count {
		f.RotateKeys()
		require.Value(f.client.UpdateCouncil(apitest.NewContext(f.t)))
	}
}

func TestCallerCanOmitTheTransitions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.rotateKeysRepeatedly(2)
		httpClient, url, err := f.client.HTTPClient(engineer, 0)
		f.checkError(err)
		ctx, member, request := apitest.NewContext(t), bulwarkv1connect.NewCouncilServiceClient(httpClient, url), f.signRequest(engineer, apitest.NewOpening(20))
		for isOmitted, expectedCount := range map[bool]int{false: 2, true: 0} {
			submitted := require.Value(member.Submit(ctx, &bulwarkv1.SubmitRequest{Request: request.Encode(), OmitTransitions: isOmitted}))
			for name, response := range map[string]interface{ GetCertificate() []byte }{
				"Submit": submitted,
				"Get":    require.Value(member.Get(ctx, &bulwarkv1.GetRequest{Principal: request.Principal, Id: request.ID.String(), OmitTransitions: isOmitted})),
				"Prove":  require.Value(member.Prove(ctx, &bulwarkv1.ProveRequest{Index: submitted.GetSummary().GetIndex(), OmitTransitions: isOmitted})),
			} {
				if count := len(require.Value(certificate.ParseCertificate(response.GetCertificate())).Transitions); count != expectedCount {
					t.Errorf("%s with omit_transitions %t gave %d transitions, expected %d", name, isOmitted, count, expectedCount)
				}
			}
		}
		// The client omits them, and its result still verifies from its pinned membership.
		f.checkError(certificate.NewVerifier(f.Pinned).Verify(require.Value(f.client.Get(ctx, engineer, request.Principal, request.ID)).Certificate))
	})
}

// Anyone can repeat a request of 200 bytes that they have seen.
func TestConnectionPaysForTheTransitionsOfItsSubmissions(t *testing.T) {
	const signedRate, burst = 5000 << 10, 2 << 20
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.rotateKeysRepeatedly(30)
		message := &bulwarkv1.SubmitRequest{Request: f.signRequest(engineer, apitest.NewOpening(20)).Encode()}
		require.Value(f.grpc.Submit(apitest.NewContext(t), message))
		startedAt := time.Now()
		var size atomic.Int64
		var group sync.WaitGroup
		for range 16 {
			group.Go(func() {
				for range 25 {
					response, _ := f.grpc.Submit(apitest.NewContext(t), message) // it may be refused for the budget
					size.Add(int64(len(response.GetCertificate())))
				}
			})
		}
		group.Wait()
		if limit := burst + int64(time.Since(startedAt).Seconds()*signedRate); size.Load() == 0 || size.Load() > limit {
			t.Errorf("the retries got %d bytes in %v, expected 1 to %d", size.Load(), time.Since(startedAt), limit)
		}
	})
}
