package client_test

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// These members run no scan of their logs, so only the admission of the redemption can prove the surplus approver.
func TestMemberProvesTheApproversBeforeItAdmitsARedemption(t *testing.T) {
	single, fleet := apitest.NewFirmwarePush(), apitest.NewFirmwarePush()
	fleet.Resource, fleet.Resources = "", require.Value(certificate.NewResourceSet([]string{single.Resource}))
	for name, request := range map[string]certificate.Request{"single": single, "fleet": fleet} {
		t.Run(name, func(t *testing.T) {
			apitest.RunWithRules(t, 4, certificate.Rules3, func(t *testing.T, council *apitest.Council) {
				council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `permit (principal, action, resource);
@reviewers("1 engineer, 1 manager") permit (principal, action == Action::"firmware.push", resource);`})
				c, ctx, device := council.Connect(client.Options{}), apitest.NewContext(t), apitest.NewSigner("device-0")
				pending := apitest.Submit(t, c, engineer.Principal(), request, certificate.OutcomePending)
				for _, reviewer := range []string{"eng-0001", "eng-0002", "manager-0"} {
					requireResult(t, certificate.OutcomeAccepted)(c.Review(ctx, apitest.NewSigner(reviewer), pending.Entry.Request, true, ""))
				}
				approval := requireResult(t, certificate.OutcomeApproved)(c.Get(ctx, engineer, engineer.Principal(), pending.ID))
				require.Equal(t, "the reviewers", fmt.Sprint(approval.Entry.Decision.Reviewers), "[eng-0001 manager-0]")
				council.SwitchToLatestRules()
				suspension := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: "eng-0002"}}, ""))
				apitest.Submit(t, c, "admin-0", *suspension[0], certificate.OutcomeAccepted)

				denial := requireResult(t, certificate.OutcomeDenied)(c.RedeemResource(ctx, device, approval.Certificate, single.Resource, certificate.RequestID{}))
				require.Equal(t, "the inactive reviewers", fmt.Sprint(denial.Entry.Decision.Reviewers), "[eng-0002]")
				council.Govern(certificate.Change{Kind: certificate.ChangeResume, Name: "eng-0002"})
				requireResult(t, certificate.OutcomeAccepted)(c.RedeemResource(ctx, device, approval.Certificate, single.Resource, certificate.RequestID{}))
			})
		})
	}
}
