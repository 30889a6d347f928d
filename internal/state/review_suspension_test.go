package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A redemption checks only the reviewers that the decision names.

func TestApprovalWithoutRequirementsNamesItsApprover(t *testing.T) {
	for name, request := range reviewedRequests {
		h := newHarness(t)
		h.review("bob", h.submit("ann", request, reviewRequired), true, 0)
		h.applyChanges(setPolicy(`permit (principal, action, resource);`))
		require.Equal(t, "the reviewers for "+name, fmt.Sprint(h.commit(blockInterval)[0].Decision.Reviewers), "[bob]")
	}
}

func TestApprovalNamesItsSurplusApprover(t *testing.T) {
	h := newHarness(t, requireReviewers("1 engineer, 1 manager"), putPrincipal("dee", "manager"))
	pending := h.submit("ann", pushFirmware, reviewRequired)
	h.review("bob", pending, true, 0)
	h.review("cy", pending, true, 0)
	var err error
	if reviewers := h.submit("dee", newReview(pending, true), permitted).final.Decision.Reviewers; !slices.Equal(reviewers, []string{"bob", "cy", "dee"}) {
		err = fmt.Errorf("the reviewers %q omit an approver", reviewers)
	}
	require.ExpectFailure(t, "omit an approver", err)
}
