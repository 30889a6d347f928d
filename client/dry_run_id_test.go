package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestDryRunRefusesAnExpiredID(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, request := council.Connect(client.Options{}), apitest.NewOpening(40)
		for _, offset := range []time.Duration{-2 * certificate.RequestWindow, 2 * certificate.RequestWindow} {
			request.ID = certificate.NewRequestID(time.Now().Add(offset))
			_, err := c.DryRun(apitest.NewContext(t), engineer, request)
			if refusal, ok := errors.AsType[*client.RefusalError](err); !ok || refusal.Reason != bulwarkv1.Reason_REASON_EXPIRED {
				t.Errorf("an ID with the offset %s gave %v, expected REASON_EXPIRED", offset, err)
			}
		}
		request.ID = c.NewRequestID()
		require.Equal(t, "outcome", require.Value(c.DryRun(apitest.NewContext(t), engineer, request)).Decision.Outcome, certificate.OutcomeApproved)
	})
}

func TestDryRunOfALoggedIDPredictsTheRetry(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		approval := require.Value(c.Submit(apitest.NewContext(t), engineer, apitest.NewOpening(40)))
		redemption := *require.Value(certificate.NewUseRequest(certificate.RequestRedeem, approval.Certificate, ""))
		redemption.ID = require.Value(c.Submit(apitest.NewContext(t), device, redemption)).ID
		time.Sleep(2 * certificate.RequestWindow)
		require.Equal(t, "outcome", require.Value(c.DryRun(apitest.NewContext(t), device, redemption)).Decision.Outcome, certificate.OutcomeAccepted)
		conflicting := apitest.NewOpening(41)
		conflicting.ID = approval.ID
		if _, err := c.DryRun(apitest.NewContext(t), engineer, conflicting); !errors.Is(err, client.ErrConflict) {
			t.Errorf("other content under a logged ID gave %v, expected ErrConflict", err)
		}
	})
}
