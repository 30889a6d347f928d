package client_test

import (
	"fmt"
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
