package bls

import (
	"crypto/ed25519"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/bulwark-council/bulwark/certificate"
)

const quorumSize = 21

var message = (&certificate.Statement{Kind: certificate.KindCommit, Epoch: 1, Height: 7}).SigningBytes(certificate.Hash{1})

func signQuorum(t testing.TB) (aggregate Signature, votes []Signature, signers []Identity) {
	for i := range quorumSize {
		signer := Identity{byte(i)}
		votes, signers = append(votes, SignMessage(signer, message)), append(signers, signer)
	}
	aggregate, ok := AggregateSignatures(votes)
	if !ok {
		t.Fatal("AggregateSignatures rejected valid votes")
	}
	return aggregate, votes, signers
}

func TestAggregateNeedsItsMessageAndSigners(t *testing.T) {
	aggregate, _, signers := signQuorum(t)
	if !VerifyAggregate(signers, message, aggregate) {
		t.Error("a valid aggregate is rejected")
	}
	if VerifyAggregate(signers, message[1:], aggregate) || VerifyAggregate(signers[1:], message, aggregate) {
		t.Error("an aggregate is accepted for another message or other signers")
	}
	if _, ok := AggregateSignatures([]Signature{{}}); ok || VerifyAggregate(signers, message, Signature{}) {
		t.Error("a signature that is not a curve point is accepted")
	}
}

func TestSignatureMatchesLibrary(t *testing.T) {
	expected := new(blst.P1Affine).Sign(deriveKeyPair(Identity{}).secret, message, domain).Compress()
	if actual := SignMessage(Identity{}, message); actual != Signature(expected) {
		t.Errorf("signature is %x, expected %x", actual, expected)
	}
}

// BenchmarkBLS times each operation with warm caches, and the two cached operations apart.
func BenchmarkBLS(b *testing.B) {
	aggregate, votes, signers := signQuorum(b)
	runBenchmark := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
	runBenchmark("hash", func() { blst.HashToG1(message, domain) })
	runBenchmark("decompress", func() { new(blst.P1Affine).Uncompress(aggregate[:]) })
	runBenchmark("sign", func() { SignMessage(signers[0], message) })
	runBenchmark("aggregate", func() { AggregateSignatures(votes) })
	runBenchmark("verify", func() { VerifyAggregate(signers, message, aggregate) })
}

func BenchmarkEd25519(b *testing.B) {
	var key ed25519.PrivateKey
	checks := make([]certificate.SignatureCheck, quorumSize)
	for i := range checks {
		_, key, _ = ed25519.GenerateKey(nil)
		checks[i] = certificate.SignatureCheck{
			Key: certificate.PublicKeyOf(key), Message: message, Signature: certificate.Signature(ed25519.Sign(key, message)),
		}
	}
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			ed25519.Sign(key, message)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			if slices.Contains(certificate.VerifyBatch(checks), false) {
				b.Fatal("QC is invalid")
			}
		}
		b.ReportMetric(quorumSize*ed25519.SignatureSize, "signature-bytes")
	})
}
