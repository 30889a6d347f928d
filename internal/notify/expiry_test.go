package notify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newPeriod(startOffset, expiryOffset time.Duration) certificate.Period {
	now := certificate.TimestampOf(time.Now())
	return certificate.Period{StartsAt: now.Add(startOffset), ExpiresAt: now.Add(expiryOffset)}
}

func newGrantChange(name, role string, period certificate.Period) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetGrants, Name: name, Grants: []certificate.RoleGrant{{Role: role, Period: period}}}
}

func TestNotifierWarnsOnceOfEachExpiry(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const day = 24 * time.Hour
		managerKey := require.Value(certificate.NewPrincipalKey(apitest.NewSigner("manager-0").Public()))
		council.Govern(
			certificate.Change{Kind: certificate.ChangeSetPeriod, Name: "eng-0000", Period: newPeriod(0, day)},
			certificate.Change{Kind: certificate.ChangeSetPeriod, Name: "device-0", Period: newPeriod(0, expiryLeadTime+day)},
			certificate.Change{Kind: certificate.ChangeSetKeyPeriod, Name: "manager-0", Keys: []certificate.PrincipalKey{managerKey}, Period: newPeriod(0, 2*day)},
			newGrantChange("eng-0001", "on-call", newPeriod(0, 3*day)), newGrantChange("eng-0002", "on-call", newPeriod(3*day, 4*day)))
		for principal, expectedTexts := range map[string][]string{
			"auditor-0": {"the principal `eng-0000` expires", "of `manager-0` expires", "no principal holds the role `on-call`"},
			"eng-0000":  {"the principal `eng-0000` expires"},
			"eng-0002":  nil,
		} {
			transport := new(receiver)
			notifier := newNotifier(t, council, principal, transport)
			for range 2 { // a restart posts nothing again
				stop := startNotifier(t, notifier)
				time.Sleep(3 * time.Second)
				stop()
			}
			transport.checkEvents(t, slices.Repeat([]certificate.Event{eventAccessExpiring}, len(expectedTexts))...)
			if !slices.EqualFunc(transport.messages, expectedTexts, func(m receivedMessage, text string) bool { return strings.Contains(m.Text, text) }) {
				t.Errorf("%s got %+v, expected the texts %q", principal, transport.messages, expectedTexts)
			}
		}
	})
}

func TestNotifierContinuesAfterTheEndOfAShift(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const shiftLength = 2 * time.Second
		council.Govern(newGrantChange("eng-0001", "on-call", newPeriod(0, shiftLength)))
		transport := new(receiver)
		startNotifier(t, newNotifier(t, council, "eng-0001", transport))
		time.Sleep(shiftLength)
		createReview(t, council.Connect(client.Options{}))
		time.Sleep(2 * time.Second)
		transport.checkEvents(t, reviewEvents...)
	})
}
