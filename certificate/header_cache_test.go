package certificate_test

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestWarmHeaderCacheAcceptsNothingElse(t *testing.T) {
	chain := newExampleChain(t, 4)
	valid, councilID, membership := chain.Prove(2).CertifiedHeader, chain.Council.ID(), chain.Council.Membership()
	var cache certificate.HeaderCache
	require.NoError(t, cache.Verify(&valid, councilID, membership))
	for name, alter := range map[string]func(*certificate.CertifiedHeader){
		"root":             func(c *certificate.CertifiedHeader) { c.Header.Root[0]++ },
		"view":             func(c *certificate.CertifiedHeader) { c.QC.View++ },
		"signature":        func(c *certificate.CertifiedHeader) { c.QC.Signatures[1][0]++ },
		"order of signers": func(c *certificate.CertifiedHeader) { slices.Reverse(c.QC.Signers) },
	} {
		altered := valid
		altered.QC.Signers, altered.QC.Signatures = slices.Clone(valid.QC.Signers), slices.Clone(valid.QC.Signatures)
		alter(&altered)
		for range 2 {
			if cache.Verify(&altered, councilID, membership) == nil {
				t.Errorf("accepted another %s", name)
			}
		}
	}
	if cache.Verify(&valid, certificate.Hash{1}, membership) == nil || cache.Verify(&valid, councilID, chain.NewMembership(1, 4)) == nil {
		t.Error("accepted the header under another council ID or membership")
	}
}
