package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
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

func TestUnconfirmedClockStepBlocksNoRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.ClockStep.Store(int64(10 * time.Second))
		time.Sleep(15 * time.Second)
		for _, member := range f.Members {
			httpClient, url, err := f.client.HTTPClient(engineer, member.ID)
			f.checkError(err)
			_, err = bulwarkv1connect.NewCouncilServiceClient(httpClient, url).ListPending(apitest.NewContext(t), &bulwarkv1.ListPendingRequest{})
			f.checkError(err)
		}
	})
}

func TestClockStepBackRenewsNoToken(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		token := require.Value(f.client.IssueReadToken(engineer, 0))
		f.ClockStep.Store(int64(-time.Hour))
		time.Sleep(time.Second)
		status, _ := f.postJSON(bulwarkv1connect.CouncilServiceListPendingProcedure, "application/json", token, []byte("{}"))
		require.Equal(t, "the status", status, http.StatusBadRequest)
	})
}

func TestSlowLeaderClockBlocksNoReadAtSigners(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.LeaderClockLag.Store(int64(2950 * time.Millisecond))
		time.Sleep(5 * time.Second)
		for range 20 {
			time.Sleep(130 * time.Millisecond)
			_, err := f.connectReader("eng-0000").ListPending(apitest.NewContext(t), &bulwarkv1.ListPendingRequest{})
			f.checkError(err)
		}
	})
}

func TestMemberWithoutRecentBlockReportsKeyOwnerButNoRoles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.IsHalted.Store(true)
		time.Sleep(4 * time.Second)
		_, err := f.connectReader("eng-0000").GetIdentity(apitest.NewContext(t), &bulwarkv1.GetIdentityRequest{})
		require.Equal(t, "the refusal", getReason(err), bulwarkv1.Reason_REASON_NOT_READY)
		require.Equal(t, "the owner", require.Value(f.client.GetKeyOwner(apitest.NewContext(t), engineer)), "eng-0000")
	})
}

func TestTokenDatedByLogThatIsAheadIsValidDuringHalt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.LogLead.Store(int64(10 * time.Minute))
		time.Sleep(2 * time.Second)
		councilClient := f.Connect(client.Options{})
		f.checkError(councilClient.CheckClock(apitest.NewContext(t)))
		require.Equal(t, "the lead of the client's clock", time.Until(councilClient.Now()).Round(time.Minute), 10*time.Minute)
		token := require.Value(councilClient.IssueReadToken(engineer, 0))
		fetchStatusCode := func() int {
			status, _ := f.postJSON(bulwarkv1connect.CouncilServiceGetStatusProcedure, "application/json", token, []byte("{}"))
			return status
		}
		f.IsHalted.Store(true)
		time.Sleep(45 * time.Second)
		require.Equal(t, "the status within the token's window", fetchStatusCode(), http.StatusOK)
		time.Sleep(2 * time.Minute)
		require.Equal(t, "the status after the token's window", fetchStatusCode(), http.StatusBadRequest)
	})
}
