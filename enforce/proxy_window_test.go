package enforce_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A dry run has the time of the last block, which an idle council makes once a second.
func TestProxyReadsTheBodyFromTheStartOfTheUseWindow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@max_delay("1h") permit (principal, action, resource);`})
		handler, request := f.newUnconnectedProxy(), *require.Value(certificate.ParseEntry(f.approveProgram(nil).Entry)).Request
		start := time.Now().Add(10*time.Second + 300*time.Millisecond)
		request.ID, request.NotBefore = certificate.RequestID{}, certificate.TimestampOf(start)
		approval := apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomeApproved).Certificate
		f.checkUpload(handler, http.StatusForbidden, approval, programPath, 1, failingBody)
		time.Sleep(time.Until(start))
		f.checkUpload(handler, http.StatusBadRequest, approval, programPath, 1, failingBody)
	})
}

func TestProxyReadsTheBodyFromTheEndOfALease(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `permit (principal, action, resource);
@lease("acquire") permit (principal, action == Action::"lease.acquire", resource);`})
		handler, approval := f.newUnconnectedProxy(), f.approveProgram(nil)
		lease := apitest.Submit(t, f.client, "eng-0001", certificate.Request{Action: "lease.acquire", Resource: "pump", ValiditySeconds: 10}, certificate.OutcomeApproved)
		f.checkUpload(handler, http.StatusForbidden, approval, programPath, 1, failingBody)
		time.Sleep(time.Until(lease.Entry.ExpiresAt().Time().Add(-200 * time.Millisecond)))
		apitest.Submit(t, f.client, "eng-0001", apitest.NewOpening(20), certificate.OutcomeApproved) // the last block for a second
		time.Sleep(time.Until(lease.Entry.ExpiresAt().Time()))
		f.checkUpload(handler, http.StatusBadRequest, approval, programPath, 1, failingBody)
	})
}
