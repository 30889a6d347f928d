package approvals

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Each acceptance outdates the logged checks of all other proposals, also after their approvals were admitted.
func TestConcurrentApprovalsOfProposalsAreAllAccepted(t *testing.T) {
	const proposalCount = 8
	c, ctx := startCouncil(t), counciltest.NewContext(t)
	connection, proposer := c.Connect("admin-0")
	_, reviewer := c.Connect("admin-1")
	var proposals []*certificate.Request
	for i := range proposalCount {
		changes := certificate.ChangeSet{{Kind: certificate.ChangePutResource, Name: fmt.Sprint("meter/", i)}}
		request := require.Value(certificate.NewGovernanceRequests(changes, ""))[0]
		proposals = append(proposals, require.Value(connection.Submit(ctx, proposer, *request)).Entry.Request)
	}
	errs := make([]error, proposalCount)
	var reviews sync.WaitGroup
	for i, proposal := range proposals {
		reviews.Go(func() { _, errs[i] = connection.Review(ctx, reviewer, proposal, true, "") })
	}
	reviews.Wait()
	require.NoError(t, errors.Join(errs...))
	for _, proposal := range proposals {
		require.Equal(t, "the outcome", require.Value(connection.Get(ctx, reviewer, "admin-0", proposal.ID)).Entry.Decision.Outcome, certificate.OutcomeAccepted)
	}
}
