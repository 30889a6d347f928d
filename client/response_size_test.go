package client_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestPrincipalsWithTheMostGrantsAreListed(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const operatorCount = 60
		var grants []certificate.RoleGrant
		for shift := range certificate.MaxGrantCount {
			start := certificate.TimestampOf(time.Now().Truncate(time.Second)).Add(time.Duration(1+shift) * 24 * time.Hour)
			grants = append(grants, certificate.RoleGrant{Role: "duty", Period: certificate.Period{StartsAt: start, ExpiresAt: start.Add(time.Hour)}})
		}
		var changes []certificate.Change
		for i := range operatorCount {
			name := fmt.Sprintf("operator-%02d", i)
			changes = append(changes, certificate.Change{Kind: certificate.ChangePutPrincipal, Name: name}, certificate.Change{Kind: certificate.ChangeSetGrants, Name: name, Grants: grants})
		}
		council.Govern(changes...)
		principals, err := council.Connect(client.Options{}).ListPrincipals(apitest.NewContext(t), auditor)
		require.NoError(t, err)
		operators := slices.DeleteFunc(principals, func(principal client.Principal) bool { return !slices.Equal(principal.Grants, grants) })
		require.Equal(t, "the number of principals with every grant", len(operators), operatorCount)
	})
}

func TestResourcesWithTheLargestAttributesAreListed(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const resourceCount = 96 // JSON has six bytes for each of these characters, so the list exceeds one response
		attributes := require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("\x01", 32000)}))
		var changes []certificate.Change
		for i := range resourceCount {
			changes = append(changes, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprintf("large/%02d", i), Attributes: attributes})
		}
		council.Govern(changes...)
		resources, err := council.Connect(client.Options{}).ListResources(apitest.NewContext(t), auditor, "large/")
		require.NoError(t, err)
		require.Equal(t, "the number of resources", len(resources), resourceCount)
	})
}

func TestFullBatchOfTheLargestFleetsHasHistories(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const batchSize, failureCount = 64, 16
		c, accepted := council.Connect(client.Options{}), requireResult(t, certificate.OutcomeAccepted)
		var names []string
		for i := range certificate.MaxFleetSize {
			names = append(names, fmt.Sprintf("pump/%04d", i))
		}
		request := certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet(names))}
		fleet := apitest.Submit(t, c, "eng-0000", request, certificate.OutcomeApproved)
		for _, name := range names[:failureCount] {
			redemption := accepted(c.RedeemWithResult(apitest.NewContext(t), device, fleet.Certificate, name, certificate.RequestID{}))
			report := certificate.ResultReport{RedemptionIndex: redemption.Certificate.Index, ExitCode: math.MinInt32}
			accepted(c.ReportResult(apitest.NewContext(t), device, fleet.Entry.Request, name, report))
		}
		histories, err := c.GetHistories(apitest.NewContext(t), engineer, slices.Repeat([]*client.Result{fleet}, batchSize))
		require.NoError(t, err)
		require.Equal(t, "the number of failures", histories[batchSize-1].Fleet.FailedCount, failureCount)
	})
}

func TestListOfAProposalsProblemsIsBounded(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const parentCount, attributeCount = 30, 100
		values := map[string]any{}
		for i := range attributeCount {
			values[fmt.Sprint("a", i)] = true
		}
		attributes := require.Value(certificate.NewContext(values))
		var parents, children certificate.ChangeSet
		for i := range parentCount {
			parents = append(parents, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprint("site-", i), Attributes: attributes})
			children = append(children, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprint("site-", i, "/pump")})
		}
		council.Govern(parents...)
		request := certificate.Request{Kind: certificate.RequestGovernance, Payload: require.Value(children.Encode())}
		_, err := council.Connect(client.Options{}).Submit(apitest.NewContext(t), apitest.NewSigner("admin-0"), request)
		if err == nil || !strings.Contains(err.Error(), "NOT INHERITED") || !strings.HasSuffix(err.Error(), " more") {
			t.Errorf("got the error %.300v, expected the first problems and the number of the others", err)
		}
	})
}
