package state

import (
	"errors"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestInactiveKeyCannotUseTheIDOfAnActiveOne(t *testing.T) {
	for _, kind := range []certificate.ChangeKind{certificate.ChangeRevoke, certificate.ChangeSuspend} {
		h := newHarness(t, changeKeys(kind, "ann", "ann"))
		genuine := h.signWith(deriveSigner("ann-2"), "ann", openGate)
		copied := h.sign("ann", *genuine.Request())

		blockContext, denial := h.getNextContext(blockInterval), deny(certificate.ReasonKeyInactive)
		denial.PolicyDigest = h.leader.Directory().Policy().Digest()
		entry := certificate.AppendRequestEntry(nil, certificate.EntryRequest, blockContext.Time, copied.Bytes(), &denial)
		if _, err := h.voter.Execute(nil, blockContext, h.voter.Preverify([][]byte{entry})); !errors.Is(err, ErrInactiveKey) {
			t.Errorf("after %s, Execute returned %v for a block that denies the copy, expected ErrInactiveKey", kind, err)
		}
		h.requireRefusal(copied, ErrInactiveKey)
		h.submitInput(genuine, permitted)
	}
}

func TestMemberRefusesARevokedKeyUnderRules3(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3, changeKeys(certificate.ChangeRevoke, "ann", "ann"))
	input := h.sign("ann", openGate)
	if _, err := h.leader.Check(input, h.now()); !errors.Is(err, ErrInactiveKey) {
		t.Errorf("Check returned %v, expected ErrInactiveKey", err)
	}
	h.requireReason(h.commit(blockInterval, input)[0], certificate.ReasonKeyInactive)
}
