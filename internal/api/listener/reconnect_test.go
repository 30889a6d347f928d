package listener

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// Each connection pays for its handshake, spends its initial credit and closes.
func TestReconnectionsStayWithinTheUnsignedBudget(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		listener, totalCost := newTestListener(), 0
		for startedAt := time.Now(); time.Since(startedAt) < time.Second; totalCost += admission.TurnCost + admission.InitialCredit {
			serverSide, _ := connectFrom(listener, "192.0.2.1")
			_, err := paceHandshake(&tls.ClientHelloInfo{Conn: serverSide})
			require.NoError(t, err)
			require.NoError(t, serverSide.Spend(t.Context(), admission.InitialCredit))
			require.NoError(t, serverSide.Close())
		}
		const maxCost = admission.UnsignedRate + admission.UnsignedRate/4 + admission.TurnCost + admission.InitialCredit // one second, the burst and the last connection
		var err error
		if totalCost > maxCost {
			err = fmt.Errorf("unsigned connections spent %d units in 1s, expected at most %d", totalCost/admission.Unit, maxCost/admission.Unit)
		}
		require.ExpectFailure(t, "unsigned connections spent", err)
	})
}
