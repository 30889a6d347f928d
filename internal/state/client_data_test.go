package state

import (
	"errors"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestClientDataInAnotherSerializationNeedsRules6(t *testing.T) {
	t.Parallel()
	passkey := newPasskey("ann", northPortal)
	h := newHarnessWithRules(t, certificate.Rules5, setPolicy(signingKeyPolicy))
	h.applyChanges(addAuthenticators("ann", passkey))
	h.submitAtPortal(northPortal, "ann", newAction("open", gate), certificate.ReasonReviewRequired)

	passkey.ClientDataFormat = strings.ReplaceAll(passkey.ClientDataFormat, "/", `\/`)
	input := h.signWithAuthenticator(passkey, "ann", newAction("open", gate))
	// A member that has switched may relay it to one that has not, and is no forger.
	if _, err := h.leader.Check(input, h.now()); err == nil || IsForged(err) || !strings.Contains(err.Error(), "needs rules version 6") {
		t.Errorf("Check returned %v, expected a refusal that names the rules version", err)
	}
	require.Equal(t, "the number of entries under version 5", len(h.commit(blockInterval, input)), 0)

	h.switchToRules(certificate.Rules6)
	h.submitInput(h.signWithAuthenticator(passkey, "ann", newAction("open", gate)), certificate.ReasonReviewRequired)
}

func TestRequestThatWasRefusedForItsClientDataStaysRefusedAfterTheSwitch(t *testing.T) {
	t.Parallel()
	passkey := newPasskey("ann", northPortal)
	h := newHarnessWithRules(t, certificate.Rules5, setPolicy(signingKeyPolicy))
	h.applyChanges(addAuthenticators("ann", passkey))
	standard := h.signWithAuthenticator(passkey, "ann", newAction("open", gate))
	passkey.ClientDataFormat = strings.ReplaceAll(passkey.ClientDataFormat, "/", `\/`)
	refused := h.signWithAuthenticator(passkey, "ann", newAction("open", gate))
	h.advanceToRefusalTime(refused, ErrUnsupportedClientData)

	h.switchToRules(certificate.Rules6)
	if _, err := h.leader.Check(refused, h.now()); !errors.Is(err, ErrIDBeforeActivation) {
		t.Errorf("Check returned %v, expected %v", err, ErrIDBeforeActivation)
	}
	require.Equal(t, "the number of entries of the refused request", len(h.commit(blockInterval, refused)), 0)
	h.submitInput(standard, certificate.ReasonReviewRequired)
}
