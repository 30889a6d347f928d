package certificate_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/bulwark-council/bulwark/certificate"
)

// signChecks returns count valid checks, whose keys drawKey chooses by index.
func signChecks(count int, drawKey func() uint64) []certificate.SignatureCheck {
	checks := make([]certificate.SignatureCheck, count)
	for i := range checks {
		seed := sha256.Sum256(fmt.Append(nil, drawKey()))
		key, message := ed25519.NewKeyFromSeed(seed[:]), fmt.Appendf(nil, "%230d", i)
		checks[i] = certificate.SignatureCheck{Key: certificate.PublicKeyOf(key), Message: message, Signature: certificate.Signature(ed25519.Sign(key, message))}
	}
	return checks
}

func addToScalar(check *certificate.SignatureCheck, addend *scalar.Scalar) {
	s, _ := scalar.NewFromBytesModOrder(check.Signature[32:])
	_ = s.Add(s, addend).ToBytes(check.Signature[32:])
}

// VerifyAll must accept exactly the batches of which the library accepts every signature.
func TestVerifyAllAgreesWithSingleVerification(t *testing.T) {
	random, vectors := rand.New(rand.NewPCG(1, 2)), loadVectors()
	valid := signChecks(400, func() uint64 { return random.Uint64N(6) })
	alterations := []func(first, second *certificate.SignatureCheck){
		func(_, _ *certificate.SignatureCheck) {},
		func(first, _ *certificate.SignatureCheck) { first.Signature[random.IntN(64)] ^= 1 << random.IntN(8) },
		func(first, _ *certificate.SignatureCheck) { first.Key[random.IntN(32)] ^= 1 << random.IntN(8) },
		func(first, second *certificate.SignatureCheck) { first.Key = second.Key },
		func(first, second *certificate.SignatureCheck) { *first = *second },
		// The errors of these two cancel if the coefficients of the signatures are equal.
		func(first, second *certificate.SignatureCheck) {
			first.Signature, second.Signature = second.Signature, first.Signature
		},
		func(first, second *certificate.SignatureCheck) {
			addToScalar(first, scalar.One())
			addToScalar(second, scalar.New().Neg(scalar.One()))
		},
		func(first, second *certificate.SignatureCheck) {
			points := vectors.SmallOrderPoints
			*first = certificate.SignatureCheck{Key: points[random.IntN(len(points))]}
			copy(first.Signature[:], points[random.IntN(len(points))][:])
			*second = *first
		},
	}
	for _, vector := range vectors.Signatures {
		alterations = append(alterations, func(first, second *certificate.SignatureCheck) {
			*first = certificate.SignatureCheck{Key: vector.Key, Message: vector.Message, Signature: certificate.Signature(vector.Signature)}
			*second = *first
		})
	}
	// The library changes its algorithm above 190 terms.
	for _, size := range []int{1, 2, 9, 200} {
		for range min(40, 600/size) {
			for index, alter := range alterations {
				checks := slices.Clone(valid[random.IntN(len(valid)-size):][:size])
				first, second := &checks[random.IntN(size)], &checks[random.IntN(size)]
				alter(first, second)
				expected := certificate.VerifySignature(first.Key, first.Message, first.Signature) &&
					certificate.VerifySignature(second.Key, second.Message, second.Signature)
				if certificate.VerifyAll(checks) != expected {
					t.Fatalf("alteration %d in a batch of %d: expected %t for %x and %x", index, size, expected, *first, *second)
				}
			}
		}
	}
	if certificate.VerifyAll(nil) {
		t.Error("an empty batch is valid")
	}
}

func BenchmarkVerifyAll(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	nextKey := uint64(0)
	for _, keys := range []struct {
		name  string
		draw  func() uint64
		sizes []int
	}{
		{"quorum", func() uint64 { nextKey++; return nextKey % 21 }, []int{21}},
		{"zipf", rand.NewZipf(random, 1.05, 1, 3999).Uint64, []int{2, 20, 128, 256, 512, 1024}},
		{"ten", func() uint64 { return random.Uint64N(10) }, []int{20, 128, 256, 512, 1024}},
	} {
		checks := signChecks(4096, keys.draw)
		for _, size := range keys.sizes {
			b.Run(fmt.Sprintf("%s/%d", keys.name, size), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					if start := i % (len(checks) / size) * size; !certificate.VerifyAll(checks[start : start+size]) {
						b.Fatal("a valid batch failed")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/signature")
			})
		}
	}
}
