package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The member has voted for the request and its cancellation, so another client can hold both certificates.
func TestSubmitReturnsNoPendingEntryThatAVotedBlockDecides(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := f.signRequest(engineer, apitest.NewFirmwarePush())
		cancellation := f.signRequest(engineer, certificate.Request{Kind: certificate.RequestCancel, Target: request.AsTarget()})
		f.IsHalted.Store(true)
		f.HasVotedAhead.Store(true)
		f.checkError(f.Enqueue(require.Value(state.NewRequestInput(request.Encode()))))
		defer time.AfterFunc(300*time.Millisecond, func() { f.IsHalted.Store(false) }).Stop()
		f.checkError(f.Enqueue(require.Value(state.NewRequestInput(cancellation.Encode()))))
		if status, body := f.submitJSON(request.Encode()); status != http.StatusOK || !strings.Contains(body, `"denied"`) {
			t.Errorf("got status %d and %.40s ... %s, expected the denial", status, body, body[max(len(body)-200, 0):])
		}
	})
}
