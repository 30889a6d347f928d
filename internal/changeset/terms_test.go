package changeset

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
)

func TestDiffMarksAnAttestationThatTheProposalDoesNotProve(t *testing.T) {
	keys := []certificate.PrincipalKey{authenticatortest.NewFIDOKey("ann").Key}
	text := FormatChange(&certificate.Change{Kind: certificate.ChangeSetKeyClass, Name: "ann", Keys: keys, KeyClass: certificate.KeyClassHardware, IsAttested: true})
	if !strings.Contains(text, "WITHOUT A VALID PROOF") {
		t.Errorf("FormatChange returned %q, expected a mark", text)
	}
}

func TestDiffMarksPrivilegesThatAGrantOrAPeriodGives(t *testing.T) {
	keys, period := []certificate.PrincipalKey{authenticatortest.NewFIDOKey("ann").Key}, certificate.Period{StartsAt: 10, ExpiresAt: 20}
	current := Current{principals: map[string]client.Principal{"ann": {Name: "ann", Period: period, Grants: []certificate.RoleGrant{{Role: "admin", Period: period}}}}}
	newGrant := func(expiresAt certificate.Timestamp) []certificate.RoleGrant {
		return []certificate.RoleGrant{{Role: "admin", Period: certificate.Period{StartsAt: 10, ExpiresAt: expiresAt}}}
	}
	for _, test := range []struct {
		change   certificate.Change
		expected GainKind
	}{
		{certificate.Change{Kind: certificate.ChangeSetGrants, Grants: newGrant(0)}, GainRole},
		{certificate.Change{Kind: certificate.ChangeSetGrants, Grants: newGrant(21)}, GainRole},
		{certificate.Change{Kind: certificate.ChangeSetGrants, Grants: newGrant(19)}, ""},
		{certificate.Change{Kind: certificate.ChangeSetPeriod, Period: certificate.Period{ExpiresAt: 20}}, GainPeriod},
		{certificate.Change{Kind: certificate.ChangeSetPeriod, Period: certificate.Period{StartsAt: 10, ExpiresAt: 19}}, ""},
		{certificate.Change{Kind: certificate.ChangeSetKeyPeriod, Keys: keys}, GainPeriod},
		{certificate.Change{Kind: certificate.ChangeAddKeys, Keys: keys}, GainKey},
		{certificate.Change{Kind: certificate.ChangePutPrincipal, Keys: keys}, GainKey},
		{certificate.Change{Kind: certificate.ChangeResume}, GainResume},
	} {
		test.change.Name = "ann"
		// An unchanged value of the same principal must not hide the mark.
		unchanged := certificate.ChangeSet{{Kind: certificate.ChangePutPrincipal, Name: "ann"}, {Kind: certificate.ChangeSetPeriod, Name: "ann", Period: period}}
		for _, changes := range []certificate.ChangeSet{{test.change}, append(unchanged, test.change)} {
			var actual GainKind
			for _, gain := range NewDiff(current.fillMissing(changes), nil).Gains {
				actual += gain.Kind
			}
			if actual != test.expected {
				t.Errorf("%s has the gain %q as change %d, expected %q", FormatChange(&test.change), actual, len(changes), test.expected)
			}
		}
	}
}

func TestSecondPeriodOfAnAdministratorIsMarked(t *testing.T) {
	period := certificate.Period{ExpiresAt: 20}
	current := Current{principals: map[string]client.Principal{"ann": {Name: "ann", Roles: []string{"admin"}, Period: period}}}
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPeriod, Name: "ann", Period: period}, {Kind: certificate.ChangeSetPeriod, Name: "ann"}}
	if text := NewDiff(current.fillMissing(changes), nil).Text; !strings.Contains(text, "NEW PERIOD FOR admin") {
		t.Errorf("the diff is %q, expected a mark", text)
	}
}
