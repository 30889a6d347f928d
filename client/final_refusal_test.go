package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// keyScenario is a key of engineer that members refuse with reason after prepare, and accept after activation.
type keyScenario struct {
	signer     client.Signer
	reason     bulwarkv1.Reason
	prepare    certificate.ChangeSet
	activation certificate.Change
}

func listKeyScenarios() map[string]keyScenario {
	newcomer := apitest.NewSigner("unregistered")
	secondKey := client.NewSigner(engineer.Principal(), newcomer)
	keys := []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(newcomer.Public()))}
	changeKey := func(kind certificate.ChangeKind) certificate.Change {
		return certificate.Change{Kind: kind, Name: engineer.Principal(), Keys: keys}
	}
	return map[string]keyScenario{
		"unknown principal": {newcomer, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, nil, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: newcomer.Principal(), Roles: []string{"engineer"}, Keys: keys,
		}},
		"unknown key": {secondKey, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, nil, changeKey(certificate.ChangeAddKeys)},
		"suspended key": {
			secondKey, bulwarkv1.Reason_REASON_REVOKED,
			certificate.ChangeSet{changeKey(certificate.ChangeAddKeys), changeKey(certificate.ChangeSuspend)}, changeKey(certificate.ChangeResume),
		},
	}
}

// runKeyScenarios runs test for each scenario and each of the offsets of the client's clock.
func runKeyScenarios(t *testing.T, clockOffsets []time.Duration, test func(*testing.T, *apitest.Council, *client.Client, keyScenario)) {
	for name, scenario := range listKeyScenarios() {
		for _, clockOffset := range clockOffsets {
			t.Run(fmt.Sprintf("%s with the clock offset %s", name, clockOffset), func(t *testing.T) {
				apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
					if scenario.prepare != nil {
						council.Govern(scenario.prepare...)
					}
					c, offset := connectWithClockOffset(council)
					offset.Store(int64(clockOffset))
					test(t, council, c, scenario)
				})
			})
		}
	}
}

func TestFaultyMemberCannotOrderRefusedRequest(t *testing.T) {
	runKeyScenarios(t, []time.Duration{-20 * time.Second, 0, 10 * time.Second}, func(t *testing.T, council *apitest.Council, c *client.Client, scenario keyScenario) {
		request := require.Value(c.Sign(scenario.signer, apitest.NewOpening(20)))
		_, err := c.SubmitSigned(apitest.NewContext(t), request)
		checkRefusal(t, "SubmitSigned", err, scenario.reason)
		council.Govern(scenario.activation)
		// A member that has kept the signed bytes passes them to the leader.
		if err := council.Enqueue(require.Value(state.NewRequestInput(request.Encode()))); !errors.Is(err, state.ErrIDBeforeActivation) {
			t.Errorf("ordering the refused request returned %v, expected ErrIDBeforeActivation", err)
		}
		_, err = c.SubmitSigned(apitest.NewContext(t), request)
		checkRefusal(t, "the retry", err, bulwarkv1.Reason_REASON_EXPIRED)
	})
}

func TestNewKeyWorksAtOnceWhateverTheClock(t *testing.T) {
	runKeyScenarios(t, []time.Duration{-50 * time.Second, -5 * time.Second, 0, 50 * time.Second}, func(t *testing.T, council *apitest.Council, c *client.Client, scenario keyScenario) {
		council.Govern(scenario.activation)
		requireResult(t, certificate.OutcomeApproved)(c.Submit(apitest.NewContext(t), scenario.signer, apitest.NewOpening(20)))
	})
}

// SubmitSigned signs no second request, and neither does a released client.
func TestNewKeyWorksWithoutSecondSignatureIfTheClockIsSlightlyBehind(t *testing.T) {
	runKeyScenarios(t, []time.Duration{-state.ActivationTolerance + time.Millisecond}, func(t *testing.T, council *apitest.Council, c *client.Client, scenario keyScenario) {
		council.Govern(scenario.activation)
		requireResult(t, certificate.OutcomeApproved)(c.SubmitSigned(apitest.NewContext(t), require.Value(c.Sign(scenario.signer, apitest.NewOpening(20)))))
	})
}

func TestRequestThatCanStillBeApprovedIsNotRefused(t *testing.T) {
	runKeyScenarios(t, []time.Duration{3 * time.Minute}, func(t *testing.T, council *apitest.Council, c *client.Client, scenario keyScenario) {
		request := require.Value(c.Sign(scenario.signer, apitest.NewOpening(20)))
		_, err := c.SubmitSigned(apitest.NewContext(t), request)
		if !errors.Is(err, client.ErrUnknownOutcome) || !strings.Contains(err.Error(), "ahead of the council's time") {
			t.Errorf("got %v, expected an unknown outcome that names the ID's time", err)
		}
		council.Govern(scenario.activation)
		requireResult(t, certificate.OutcomeApproved)(council.Connect(client.Options{}).SubmitSigned(apitest.NewContext(t), request))
	})
}

func TestDryRunRefusesAnIDThatIsOlderThanItsKey(t *testing.T) {
	runKeyScenarios(t, []time.Duration{-20 * time.Second}, func(t *testing.T, council *apitest.Council, c *client.Client, scenario keyScenario) {
		council.Govern(scenario.activation)
		request := apitest.NewOpening(20)
		// Submit would sign again with a later ID.
		require.Equal(t, "the outcome without an ID", require.Value(c.DryRun(apitest.NewContext(t), scenario.signer, request)).Decision.Outcome, certificate.OutcomeApproved)
		request.ID = c.NewRequestID()
		_, err := c.DryRun(apitest.NewContext(t), scenario.signer, request)
		checkRefusal(t, "DryRun", err, bulwarkv1.Reason_REASON_EXPIRED)
	})
}
