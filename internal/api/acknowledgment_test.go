package api_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A principal has room for 64 large uses.
func TestListingOfUnacknowledgedUsesSaysWhatItOmits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@break_glass("true") permit (principal, action == Action::"push", resource);`})
		parameters := require.Value(certificate.NewContext(map[string]any{"padding": strings.Repeat("x", 2048)}))
		request := certificate.Request{Action: "push", Resource: "rtu/1", Context: parameters, BreakGlass: true, Justification: "flood"}
		var indexes []uint64
		for range 66 {
			indexes = append(indexes, apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomeApproved).Certificate.Index)
		}
		omitted := []client.DisplacedUses{{Principal: "eng-0000", Count: 2, FirstIndex: indexes[0], LastIndex: indexes[1]}}
		for principal, expected := range map[string][]client.DisplacedUses{"auditor-0": omitted, "eng-0000": omitted, "eng-0001": nil} {
			_, displaced, err := f.client.ListUnacknowledgedAndDisplaced(apitest.NewContext(t), apitest.NewSigner(principal))
			if err != nil || !slices.Equal(displaced, expected) {
				t.Errorf("%s gets the displaced uses %v and the error %v, expected %v", principal, displaced, err, expected)
			}
		}
	})
}
