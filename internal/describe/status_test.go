package describe

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestUseOfAFleet(t *testing.T) {
	fleet := &certificate.Request{Kind: certificate.RequestAction, Action: "pump.start", Resources: require.Value(certificate.NewResourceSet([]string{"a", "b"}))}
	for _, test := range []struct {
		// steps has "+" for a redemption and "-" for a revocation, each followed by its resource.
		steps          string
		isExpired      bool
		expectedUse    Use
		expectedCounts string
		isOpen         bool
	}{
		{"", false, UseUnused, "0 redeemed, 0 revoked, 2 unused", true},
		{"", true, UseExpired, "0 redeemed, 0 revoked, 2 unused", false},
		{"-a", false, UseUnused, "0 redeemed, 1 revoked, 1 unused", true},
		{"-a", true, UseExpired, "0 redeemed, 1 revoked, 1 unused", false},
		{"-a -b", false, UseRevoked, "0 redeemed, 2 revoked, 0 unused", false},
		{"-", true, UseRevoked, "0 redeemed, 2 revoked, 0 unused", false},
		{"+a", false, UsePartlyRedeemed, "1 redeemed, 0 revoked, 1 unused", true},
		{"+a", true, UsePartlyRedeemed, "1 redeemed, 0 revoked, 1 unused", false},
		{"+a -b", false, UsePartlyRedeemed, "1 redeemed, 1 revoked, 0 unused", false},
		{"+b -", false, UsePartlyRedeemed, "1 redeemed, 1 revoked, 0 unused", false},
		{"+a +b -", true, UseRedeemed, "2 redeemed, 0 revoked, 0 unused", false},
	} {
		applied := NewStatus(fleet, nil)
		for step := range strings.FieldsSeq(test.steps) {
			kind := map[byte]certificate.RequestKind{'+': certificate.RequestRedeem, '-': certificate.RequestRevoke}[step[0]]
			applied.Apply(&certificate.Entry{Request: &certificate.Request{Kind: kind, Action: fleet.Action, Resource: step[1:]}})
		}
		status := NewStatus(fleet, nil)
		require.NoError(t, status.SetStates(applied.EncodeStates()))
		status.IsExpired = test.isExpired
		if counts := status.GetFleetUse().FormatCounts(); status.GetUse() != test.expectedUse || counts != test.expectedCounts || status.IsOpen() != test.isOpen {
			t.Errorf("%+v gives %s with %s, and IsOpen is %t", test, status.GetUse(), counts, status.IsOpen())
		}
	}
	for _, states := range [][]byte{nil, {0}, {0, 0, 0}, {0, stateRevokedWithWhole + 1}} {
		if NewStatus(fleet, nil).SetStates(states) == nil {
			t.Errorf("SetStates accepted %v for 2 resources", states)
		}
	}
}
