package console

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// restartPortal gives v a new portal whose clients have options.
func (v *visitor) restartPortal(council *apitest.Council, options client.Options) {
	v.portal = NewPortal(testOrigin, func() *client.Client { return council.Connect(options) }, slog.New(slog.DiscardHandler))
	v.t.Cleanup(v.portal.Close)
}

// newRetryForm returns gateForm with the ID of a draft that was never submitted.
func (v *visitor) newRetryForm() actionForm {
	var view draftView
	require.NoError(v.t, json.Unmarshal(v.call("/api/drafts/action", gateForm, http.StatusOK, "id"), &view))
	form := gateForm
	form.ID = view.ID
	return form
}

func TestFormWithItsIDGetsTheSameEntryAfterARestart(t *testing.T) {
	runWithPortal(t, func(t *testing.T, council *apitest.Council, first, _ *visitor) {
		first.signIn()
		form := first.newRetryForm()
		index := first.submitAction(form, "approved")
		time.Sleep(2 * certificate.RequestWindow)
		first.restartPortal(council, client.Options{})
		first.signIn()
		require.Equal(t, "the index of the repetition", first.submitAction(form, "approved"), index)
	})
}

func TestOnlyAnExpiryEndsTheUnknownOutcomeOfARetry(t *testing.T) {
	runWithPortal(t, func(_ *testing.T, council *apitest.Council, first, _ *visitor) {
		first.signIn()
		form := first.newRetryForm()
		time.Sleep(2 * certificate.RequestWindow)
		first.submitAction(form, `"refused","explanation":"The request expired before`)

		retry, firstAttempt := first.signDraft("/api/drafts/action", first.newRetryForm()), first.signDraft("/api/drafts/action", gateForm)
		council.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: "eng-0000", Keys: []certificate.PrincipalKey{first.passkey.Key}})
		first.call("/api/submit", retry, http.StatusBadRequest, "does not show what became of the first attempt")
		first.call("/api/submit", firstAttempt, http.StatusOK, `"refused"`)
	})
}

func TestSignInWorksWhateverThePortalsClock(t *testing.T) {
	runWithPortal(t, func(_ *testing.T, council *apitest.Council, first, _ *visitor) {
		var offset atomic.Int64
		offset.Store(int64(-5 * time.Minute))
		first.restartPortal(council, client.Options{Clock: func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }})
		for _, next := range []time.Duration{-time.Hour, 9 * time.Hour, 0, 0} {
			first.signIn()
			first.submitAction(gateForm, "approved")
			offset.Store(int64(next))
		}
	})
}
