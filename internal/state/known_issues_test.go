package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// If the requirements depend on a condition, only an evaluation tells whether a fleet has enough reviews, and no input pays for it.
func TestReviewedFleetsDoNotDelayThePeriodicRecheck(t *testing.T) {
	require.ExpectFailure(t, "the request is pending 1m after the freeze", checkRecheckBesideFleets(t, newFleet("open", gate)))
}
