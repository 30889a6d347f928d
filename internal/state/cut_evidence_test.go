package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTwoCutsConvictUnderEveryRulesVersion(t *testing.T) {
	t.Parallel()
	for rules := certificate.Rules1; rules <= certificate.LatestRules; rules++ {
		h := newHarnessWithRules(t, rules)
		evidence := h.newEvidence(1, 1)
		cut := certificate.Statement{Kind: certificate.KindPrepare, View: 1<<certificate.CutViewBits | 2, Height: 1}
		evidence.First = h.chain.Sign(1, cut)
		cut.Hash[0]++
		evidence.Second = h.chain.Sign(1, cut)
		require.Equal(t, fmt.Sprint("the entry count under rules version ", rules), len(h.commit(blockInterval, NewEvidenceInput(evidence))), 1)
		h.switchToLatestRules()
		require.Equal(t, fmt.Sprint("whether a replay convicts under rules version ", rules), h.replayer.IsConvicted(evidence.Key), true)
	}
}
