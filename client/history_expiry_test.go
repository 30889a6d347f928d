package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestHistoryReportsAnExpiryOnlyOnceTheLogHasReachedIt(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		approval := apitest.Submit(t, c, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
		council.LeaderClockLag.Store(int64(1500 * time.Millisecond))
		expiresAt := approval.Entry.ExpiresAt()
		time.Sleep(time.Until(expiresAt.Time()))
		require.Equal(t, "use", require.Value(c.GetHistory(apitest.NewContext(t), engineer, approval)).Use, client.UseExpired)
		if remaining := expiresAt.Sub(council.Store().Tip().Header.Time); remaining > 0 {
			t.Errorf("the history is final, and the log is %s before the expiry", remaining)
		}
	})
}
