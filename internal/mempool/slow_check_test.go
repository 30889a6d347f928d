package mempool

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestRequestBehindASlowChangeSetCheckIsNotLate(t *testing.T) {
	h := startHarness(t)
	synctest.Test(t, func(t *testing.T) {
		h.machine = require.Value(state.New(h.council.Council, h.council.Entries, state.Options{}))
		proposal := h.makeLargeProposal(1)
		h.receiveAll(1, wire.ForwardTimedBroadcast, proposal)
		h.proposeInputs(proposal)
		h.timeRequests(1, requestSpec{})
		h.now += 2 * time.Second // this member's check of the proposed change set has not ended
		var err error
		if wait, _ := h.CheckTimers(); wait > 2*lateTimeout {
			err = fmt.Errorf("the timer has run for %s, beyond the extended deadline", wait)
		}
		require.ExpectFailure(t, "beyond the extended deadline", err)
	})
}
