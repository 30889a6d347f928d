package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// Members of the first release have no GetHistory.
func TestGetWithHistoryReportsAnUnimplementedMethod(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{Handler: http.NotFoundHandler(), HandlerPath: bulwarkv1connect.CouncilServiceGetHistoryProcedure})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, _, err := c.GetWithHistory(ctx, engineer, "eng-0000", pending.ID)
		if !errors.Is(err, client.ErrUnknownOutcome) || !strings.Contains(err.Error(), "earlier release") {
			t.Errorf("GetWithHistory returned %v, expected ErrUnknownOutcome with the members' release as its hint", err)
		}
	})
}
