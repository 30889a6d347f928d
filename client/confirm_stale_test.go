package client_test

import (
	"errors"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// connectToFaultyAndStale returns a forged approval, and a client that reaches
// only faulty member 0 and member 1, which reports that it has no recent block.
func connectToFaultyAndStale(t *testing.T, council *apitest.Council) (*client.Client, *client.Result) {
	leaked := startLeakedCouncil(t, council, false)
	forged := requestApproval(t, leaked.forger.Connect(client.Options{}))
	leaked.forger.Members[1].SetFault(newCouncilFault(&bulwarkv1.GetCouncilResponse{IsVoting: true}))
	council.Members[2].Stop()
	council.Members[3].Stop()
	return leaked.connectWithFaulty(t, 0, 1), forged
}

func TestFaultyAndStaleMemberConfirmNoDecision(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, forged := connectToFaultyAndStale(t, council)
		_, submitErr := c.SubmitSigned(newShortContext(t), forged.Entry.Request)
		_, waitErr := c.Wait(newShortContext(t), engineer, engineer.Principal(), forged.ID)
		_, updateErr := c.UpdateCouncil(newShortContext(t))
		for method, err := range map[string]error{"SubmitSigned": submitErr, "Wait": waitErr, "UpdateCouncil": updateErr} {
			if !errors.Is(err, client.ErrUnknownOutcome) {
				t.Errorf("%s returned %v, expected %v", method, err, client.ErrUnknownOutcome)
			}
		}
		if confirmation := c.GetConfirmation(); !confirmation.Time.IsZero() {
			t.Errorf("got a confirmation at %s, expected none", confirmation.Time)
		}
	})
}

// The client receives what it would from a halted council with two survivors.
func TestReadFromFaultyAndStaleMemberIsRefused(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, forged := connectToFaultyAndStale(t, council)
		var failure error
		if result, err := c.Get(newShortContext(t), engineer, engineer.Principal(), forged.ID); err == nil {
			failure = certificate.NewVerifier(council.Latest()).Verify(result.Certificate)
		}
		require.ExpectFailure(t, "superseded membership", failure)
	})
}
