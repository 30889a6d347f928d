package notify

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOnlyEvidenceLoggedBeforeTheRotationIsAConviction(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport, councilClient := &receiver{}, council.Connect(client.Options{})
		notifier := newNotifier(t, council, "auditor-0", transport)
		startNotifier(t, notifier)()
		late := council.Equivocate(3)
		require.Value(councilClient.SubmitEvidence(apitest.NewContext(t), apitest.NewSigner("auditor-0"), council.Equivocate(2)))
		council.RotateKeys()
		if require.Value(councilClient.SubmitEvidence(apitest.NewContext(t), apitest.NewSigner("auditor-0"), late)).Evidence() == nil {
			t.Fatal("the evidence against a retired key was denied")
		}
		startNotifier(t, notifier)
		time.Sleep(5 * time.Second)
		transport.checkEvents(t, slices.Concat([]certificate.Event{certificate.EventMemberConvicted}, reviewEvents)...)
	})
}

func TestEvidenceWithAViewChangeIsPostedAsARollback(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport, councilClient := &receiver{}, council.Connect(client.Options{})
		notifier := newNotifier(t, council, "auditor-0", transport)
		startNotifier(t, notifier)()
		for _, kind := range []certificate.StatementKind{certificate.KindViewChange, certificate.KindPrepare} {
			require.Value(councilClient.SubmitEvidence(apitest.NewContext(t), apitest.NewSigner("auditor-0"), council.SignConflict(2, kind)))
		}
		startNotifier(t, notifier)
		time.Sleep(5 * time.Second)
		transport.checkEvents(t, certificate.EventMemberRollback, certificate.EventMemberConvicted)
	})
}
