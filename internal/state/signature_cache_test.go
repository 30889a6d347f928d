package state

import (
	"errors"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestSignatureCacheHoldsOnlyTheVerifiedKeyMessageAndSignature(t *testing.T) {
	h, cache := newHarness(t), new(signatureCache)
	valid, _ := h.leader.Directory().findBatchCheck(require.Value(NewRequestInput(h.sign("ann", openGate).Bytes())))
	if cache.verifyBatch([]certificate.SignatureCheck{valid}); !cache.contains(&valid) || !cache.verifyAll([]certificate.SignatureCheck{valid}) {
		t.Fatal("a verified signature is not in the cache")
	}
	otherKey, otherMessage, otherSignature := valid, valid, valid
	otherKey.Key[0]++
	otherMessage.Message = valid.Message[1:]
	otherSignature.Signature[40]++
	for index, forged := range []certificate.SignatureCheck{otherKey, otherMessage, otherSignature} {
		if cache.verifyBatch([]certificate.SignatureCheck{forged})[0] || cache.verifyAll([]certificate.SignatureCheck{valid, forged}) {
			t.Errorf("forged check %d was accepted", index)
		}
	}
}

func TestBlockCannotReuseAVerifiedSignatureForOtherContent(t *testing.T) {
	h := newHarness(t)
	input := require.Value(NewRequestInput(h.sign("ann", openGate).Bytes()))
	require.NoError(t, h.voter.Authenticate([]*Input{input})[0])
	altered, blockContext := *input.Request(), h.getNextContext(blockInterval)
	altered.Resource += "0"
	entry := certificate.AppendRequestEntry(nil, certificate.EntryRequest, blockContext.Time, altered.Encode(), new(accept(0)))
	if _, err := h.voter.Execute(nil, blockContext, h.voter.Preverify([][]byte{entry})); !errors.Is(err, ErrBadSignature) {
		t.Errorf("Execute returned %v, expected ErrBadSignature", err)
	}
}
