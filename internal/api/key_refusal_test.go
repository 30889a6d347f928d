package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// A request of an unknown key needs no valid signature, and one with an ID in the future waits for the longest time.
func TestUnknownKeysDelayNoOtherRefusalOrRetry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		unregistered := apitest.NewSigner("unregistered")
		secondKey, keys := client.NewSigner(engineer.Principal(), unregistered), []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(unregistered.Public()))}
		f.Govern(certificate.Change{Kind: certificate.ChangeAddKeys, Name: engineer.Principal(), Keys: keys})
		logged, refused := f.signRequest(secondKey, apitest.NewOpening(20)), f.signRequest(unregistered, apitest.NewOpening(20))
		require.Value(f.client.SubmitSigned(apitest.NewContext(t), logged))
		suspension := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: engineer.Principal(), Keys: keys}}, ""))[0]
		apitest.Submit(t, f.client, "admin-0", *suspension, certificate.OutcomeAccepted)
		time.Sleep(state.ActivationTolerance + time.Second)

		future := apitest.NewOpening(20)
		future.ID = certificate.NewRequestID(time.Now().Add(time.Minute))
		flood, other := newFixture(t, f.Council).openRawStream(), f.openRawStream()
		const floodSize = 1100 // more than the member lets wait
		go flood.send(slices.Repeat([][]byte{f.signRequest(unregistered, future).Encode()}, floodSize)...)
		time.Sleep(4500 * time.Millisecond) // the budget has let them all in, and the first still waits
		other.send(logged.Encode(), refused.Encode(), f.signRequest(unregistered, apitest.NewOpening(20)).Encode())
		// The last refusal is not final yet, and no slot is free to wait for that.
		expected := []bulwarkv1.Reason{bulwarkv1.Reason_REASON_UNSPECIFIED, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, bulwarkv1.Reason_REASON_NOT_READY}
		if reasons := other.receive(len(expected)); !slices.Equal(reasons, expected) {
			t.Errorf("got %v during the flood, expected %v", reasons, expected)
		}
		require.Equal(t, "the count of temporary refusals", countReason(flood.receive(floodSize), bulwarkv1.Reason_REASON_NOT_READY), floodSize)
	})
}
