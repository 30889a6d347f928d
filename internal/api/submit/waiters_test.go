package submit

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// The pool holds one request for each principal and ID. A second one, as with another key, waits for the same entry.
func TestRefusalIsFinalOnlyForTheRequestThatThePoolHeld(t *testing.T) {
	held := statetest.New(t, 4, 1, certificate.LatestRules).NewRequest(statetest.RequestSpec{Time: chaintest.GenesisTime})
	table, first, second := NewWaiterTable(), newOutbox(), newOutbox()
	table.add(waiter{Ticket: ticket{outbox: first, key: held.Key(), signature: held.Request().Signature}})
	table.add(waiter{Ticket: ticket{outbox: second, key: held.Key(), signature: certificate.Signature{1}}})
	table.refuse(held, state.ErrInactiveKey, outcome{refusal: prover.ExplainError(state.ErrInactiveKey)})
	require.Equal(t, "the reason for the held request", first.take()[0].refusal.GetReason(), bulwarkv1.Reason_REASON_REVOKED)
	require.Equal(t, "the reason for the other request", second.take()[0].refusal.GetReason(), bulwarkv1.Reason_REASON_NOT_READY)
}
