package member

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// makeManifestQC returns a valid QC of origin, whose signers are the first three of four members.
func makeManifestQC(chain *chaintest.Chain, origin certificate.MemberID, sequence uint64) *wire.ManifestQC {
	qc := &wire.ManifestQC{Manifest: wire.Manifest{Origin: origin, Sequence: sequence}}
	for _, signer := range chain.Council.Membership().Members()[:3] {
		signature := ed25519.Sign(chain.PrivateKey(signer.SigningKey), wire.GetOrderingBytes(chain.Council.ID(), qc.Hash()))
		qc.Signatures = append(qc.Signatures, wire.MemberSignature{Signer: signer.ID, Signature: certificate.Signature(signature)})
	}
	return qc
}

// preverifyQC returns the checks of qc.
func preverifyQC(cache *qcCache, now time.Duration, chain *chaintest.Chain, qc *wire.ManifestQC) []certificate.SignatureCheck {
	cache.preverify(now, chain.Council.ID(), chain.Council.Membership(), qc)
	return ordering.ListChecks(chain.Council.ID(), chain.Council.Membership(), qc.Hash(), qc.Signatures)
}

func TestQCCacheVouchesOnlyForTheVerifiedChecks(t *testing.T) {
	chain, cache := chaintest.New(t, 4), new(qcCache)
	checks := preverifyQC(cache, 0, chain, makeManifestQC(chain, 2, 1))
	require.Equal(t, "the valid QC is cached", cache.contains(checks), true)
	for field, alter := range map[string]func(*certificate.SignatureCheck){
		"key":       func(check *certificate.SignatureCheck) { check.Key = checks[0].Key },
		"message":   func(check *certificate.SignatureCheck) { check.Message = check.Message[1:] },
		"signature": func(check *certificate.SignatureCheck) { check.Signature[40]++ },
	} {
		altered := slices.Clone(checks)
		alter(&altered[2])
		if results := cache.verifyBatch(altered); !slices.Equal(results, []bool{true, true, false}) {
			t.Errorf("with another %s in the last check the results are %v, expected only that to fail", field, results)
		}
	}
	forged := makeManifestQC(chain, 3, 1)
	forged.Signatures[1].Signature[40]++
	require.Equal(t, "the forged QC is cached", cache.contains(preverifyQC(cache, 0, chain, forged)), false)
}

func TestQCCacheVerifiesAtTheRateOfManifests(t *testing.T) {
	chain, cache := chaintest.New(t, 4), new(qcCache)
	verifiedCount := 0
	for sequence := range uint64(100) {
		now := time.Duration(sequence) * 10 * time.Millisecond
		if cache.contains(preverifyQC(cache, now, chain, makeManifestQC(chain, 2, sequence))) {
			verifiedCount++
		}
	}
	require.Equal(t, "QCs verified in one second", verifiedCount, 25)
}
