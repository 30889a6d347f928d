package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestListOfLeasesSpansPagesAndOmitsExpiredOnes(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const leaseCount = 600
		c, reader := council.Connect(client.Options{}), apitest.NewSigner("eng-0001")
		var names []string
		for i := range leaseCount {
			names = append(names, fmt.Sprintf("pump/east/%04d", i))
		}
		fleet := certificate.Request{Action: "lease.acquire", Resources: require.Value(certificate.NewResourceSet(names)), ValiditySeconds: 10}
		apitest.Submit(t, c, "eng-0000", fleet, certificate.OutcomeApproved)
		apitest.Submit(t, c, "eng-0002", certificate.Request{Action: "lease.acquire", Resource: "pump/west/0001"}, certificate.OutcomeApproved)
		leases := require.Value(c.ListLeases(apitest.NewContext(t), reader, "pump/east"))
		require.Equal(t, "the number of leases", len(leases), leaseCount)
		for i, lease := range leases {
			require.Equal(t, "a lease", lease.Resource+" "+lease.Holder, names[i]+" eng-0000")
		}
		time.Sleep(15 * time.Second)
		require.Equal(t, "the number of leases after the expiry", len(require.Value(c.ListLeases(apitest.NewContext(t), reader, ""))), 1)
	})
}

func TestListOfLeasesEndsWhileEveryBlockChangesThem(t *testing.T) {
	checkListsDuringAcquisitions(t, 5, func(c *client.Client, ctx context.Context, signer client.Signer) (int, error) {
		leases, err := c.ListLeases(ctx, signer, "")
		return len(leases), err
	})
}

func TestListOfLeasesWithoutABlockTimeEndsWhileEveryBlockChangesThem(t *testing.T) {
	checkListsDuringAcquisitions(t, 2, (*client.Client).CountLeasesWithoutBlockTime)
}

// The one-way delays to the sites differ by more than a block, so no quorum ever has the same tip.
func checkListsDuringAcquisitions(t *testing.T, listCount int, countLeases func(*client.Client, context.Context, client.Signer) (int, error)) {
	apitest.Run(t, 5, func(t *testing.T, council *apitest.Council) {
		const acquisitionInterval, acquisitionCount = 5 * time.Millisecond, 400
		c, writer := council.Connect(client.Options{}), council.Connect(client.Options{})
		var group sync.WaitGroup
		defer group.Wait()
		var certifiedCount atomic.Int64
		for index := range acquisitionCount {
			group.Go(func() {
				time.Sleep(time.Duration(index) * acquisitionInterval)
				request := certificate.Request{Action: "lease.acquire", Resource: fmt.Sprintf("pump/east/%04d", index)}
				if result, err := writer.Submit(apitest.NewContext(t), apitest.NewSigner("eng-0000"), request); err != nil || result.Entry.Decision.Outcome != certificate.OutcomeApproved {
					t.Errorf("the lease of %s is not approved: %v", request.Resource, err)
				}
				certifiedCount.Add(1)
			})
		}
		time.Sleep(300 * time.Millisecond)
		for range listCount {
			minCount := int(certifiedCount.Load())
			leaseCount := require.Value(countLeases(c, apitest.NewContext(t), apitest.NewSigner("eng-0001")))
			if leaseCount < minCount || leaseCount == acquisitionCount {
				t.Fatalf("the list has %d leases, expected at least the %d certified ones, and an answer before all %d are acquired", leaseCount, minCount, acquisitionCount)
			}
		}
	})
}
