package client_test

import (
	"errors"
	"testing"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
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

func TestReadFromFaultyAndStaleMemberIsRefused(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		// Both have the keys of the genesis. The log of stale lacks the forged entry.
		forger, stale := apitest.Start(t, 4), council
		forged := requestApproval(t, forger.Connect(client.Options{}))
		requestApproval(t, stale.Connect(client.Options{}))
		stale.Members[1].SetFault(newCouncilFault(&bulwarkv1.GetCouncilResponse{IsVoting: true}))
		stale.Members[2].Stop()
		stale.Members[3].Stop()
		c := (&leakedCouncil{stale, forger}).connectWithFaulty(t, 0)
		_, getErr := c.Get(newShortContext(t), engineer, engineer.Principal(), forged.ID)
		_, proveErr := c.Prove(newShortContext(t), engineer, forged.Certificate.Index)
		_, _, historyErr := c.GetWithHistory(newShortContext(t), engineer, engineer.Principal(), forged.ID)
		for method, err := range map[string]error{"Get": getErr, "Prove": proveErr, "GetWithHistory": historyErr} {
			if !errors.Is(err, client.ErrUnknownOutcome) {
				t.Errorf("%s returned %v, expected %v", method, err, client.ErrUnknownOutcome)
			}
		}
	})
}
