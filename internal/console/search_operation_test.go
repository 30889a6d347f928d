package console

import (
	"errors"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func runWithPartlyLeasedFleet(t *testing.T, test func(*testing.T, *apitest.Council, *client.Client)) {
	const leasePolicy = `permit (principal, action, resource); @lease("acquire") permit (principal, action, resource in Resource::"breaker");`
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: leasePolicy})
		c, resources := council.Connect(client.Options{}), require.Value(certificate.NewResourceSet([]string{"breaker/1", "pump/1"}))
		apitest.Submit(t, c, "eng-0000", certificate.Request{Action: "work.start", Resources: resources}, certificate.OutcomeApproved)
		test(t, council, c)
	})
}

func searchText(t *testing.T, console *Console, term string) *searchView {
	filter := client.SearchFilter{Terms: []string{term}, IncludesCandidates: true}
	return require.Value(console.scanEntries(apitest.NewContext(t), filter, filter.Terms, 0))
}

func TestSearchOmitsAFleetWhoseLeaseIsOnOtherResources(t *testing.T) {
	runWithPartlyLeasedFleet(t, func(t *testing.T, council *apitest.Council, c *client.Client) {
		console := newConsole(c, apitest.NewSigner("auditor-0"), nil, 1)
		checkSearch := func(term string, expectedCount int, expectsWarning bool) {
			t.Helper()
			found := searchText(t, console, term)
			require.Equal(t, "the row count for "+term, len(found.Entries), expectedCount)
			require.Equal(t, "whether the search for "+term+" doubts a row", strings.Contains(found.Warning, "may be on other resources"), expectsWarning)
		}
		checkSearch("pump/1/valve", 0, false)
		checkSearch("breaker/1/coil", 1, false)
		checkSearch("pump/1", 1, false)

		council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: "permit (principal, action, resource);"})
		checkSearch("breaker/1/coil", 1, true)
	})
}

// Only administrators and auditors can read the policy, which alone says where the lease was.
func TestEngineersSearchOmitsAFleetWhoseLeaseIsOnOtherResources(t *testing.T) {
	runWithPartlyLeasedFleet(t, func(t *testing.T, _ *apitest.Council, c *client.Client) {
		console := newConsole(c, apitest.NewSigner("eng-0000"), nil, 1)
		for term, expectedCount := range map[string]int{"pump/1/valve": 0, "breaker/1/coil": 1, "pump/1": 1} {
			require.Equal(t, "the row count for "+term, len(searchText(t, console, term).Entries), expectedCount)
		}
	})
}

// No member keeps an earlier policy.
func TestSearchOmitsAFleetWhoseLeaseAnEarlierPolicyHadOnOtherResources(t *testing.T) {
	runWithPartlyLeasedFleet(t, func(t *testing.T, council *apitest.Council, c *client.Client) {
		council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: "permit (principal, action, resource);"})
		var err error
		if found := searchText(t, newConsole(c, apitest.NewSigner("eng-0000"), nil, 1), "pump/1/valve"); len(found.Entries) > 0 {
			err = errors.New("the search lists the fleet: " + found.Warning)
		}
		require.ExpectFailure(t, "may be on other resources", err)
	})
}
