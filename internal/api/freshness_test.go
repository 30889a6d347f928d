package api_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestMemberWithoutRecentBlockListsNoEvidence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.IsHalted.Store(true)
		time.Sleep(4 * time.Second)
		_, err := f.connectReader("eng-0000").ListEvidence(apitest.NewContext(t), &bulwarkv1.ListEvidenceRequest{})
		require.Equal(t, "the refusal", getReason(err), bulwarkv1.Reason_REASON_NOT_READY)
	})
}

func TestPageWithStartNameWaitsForVotedBlocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		suspension := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: "eng-0000"}}, ""))[0]
		f.IsHalted.Store(true)
		f.HasVotedAhead.Store(true)
		f.checkError(f.Enqueue(require.Value(state.NewRequestInput(f.signRequest(apitest.NewSigner("admin-0"), *suspension).Encode()))))
		defer time.AfterFunc(500*time.Millisecond, func() { f.IsHalted.Store(false) }).Stop()
		page := require.Value(f.connectReader("admin-0").ListPrincipals(apitest.NewContext(t), &bulwarkv1.ListPrincipalsRequest{StartName: "eng-0000"}))
		require.Equal(t, "the status", page.GetPrincipals()[0].GetStatus(), "suspended")
	})
}
