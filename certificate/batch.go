package certificate

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// coefficientSize is the size in bytes of a signature's random coefficient.
const coefficientSize = 16

var (
	keyPoints keyCache[curve.ExpandedEdwardsPoint]
	basePoint = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
)

// VerifyBatch is the VerifyFunc for the ZIP-215 rules. It gives the results of
// VerifySignature at half the cost or less, unless a signature is invalid.
func VerifyBatch(checks []SignatureCheck) []bool {
	if len(checks) > 1 && VerifyAll(checks) {
		return slices.Repeat([]bool{true}, len(checks))
	}
	results := make([]bool, len(checks))
	for i := range checks {
		results[i] = VerifySignature(checks[i].Key, checks[i].Message, checks[i].Signature)
	}
	return results
}

// VerifyAll reports whether checks is not empty and every signature is valid. Unlike VerifyBatch,
// it does not search for the invalid ones, so a failure takes no longer than a success.
//
// It tests the batch equation of ZIP-215, with a random z for each signature (R, s) and its challenge h:
//
//	8 (sum of z R + sum over the keys A of (sum of z h) A - (sum of z s) B) = 0
//
// The library's batch has a term of A for each signature, and those terms are two thirds of its product.
func VerifyAll(checks []SignatureCheck) bool {
	memory := acquireBatchMemory(len(checks))
	defer memory.release()
	// Term 0 is that of B, and each distinct key has one after it.
	keyTerms := append(memory.keyTerms[:0], basePoint)
	keyCoefficients, termIndexes := memory.keyCoefficients.values, memory.termIndexes
	commitments, coefficients, random := memory.commitments.values, memory.coefficients.values, memory.random
	rand.Read(random)
	for i := range checks {
		check, z := &checks[i], &coefficients[i]
		index, isKnown := termIndexes[check.Key]
		if !isKnown {
			index = len(keyTerms)
			termIndexes[check.Key], keyTerms = index, append(keyTerms, decompressKey(&check.Key))
		}
		var s, h scalar.Scalar
		_, commitmentErr := commitments[i].SetCompressedY((*curve.CompressedEdwardsY)(check.Signature[:32]))
		if _, err := s.SetCanonicalBytes(check.Signature[32:]); err != nil || commitmentErr != nil || keyTerms[index] == nil {
			return false
		}
		var zBytes [scalar.ScalarSize]byte
		copy(zBytes[:coefficientSize], random[coefficientSize*i:])
		challenge := hashChallenge(check)
		_, _ = z.SetBits(zBytes[:]) // these fail only for another length
		_, _ = h.SetBytesModOrderWide(challenge[:])
		keyCoefficients[0].Sub(&keyCoefficients[0], s.Mul(&s, z))
		keyCoefficients[index].Add(&keyCoefficients[index], h.Mul(&h, z))
	}
	return len(checks) > 0 && curve.NewEdwardsPoint().ExpandedMultiscalarMulVartime(
		memory.keyCoefficients.pointers[:len(keyTerms)], keyTerms, memory.coefficients.pointers, memory.commitments.pointers).IsSmallOrder()
}

// hashChallenge returns SHA-512(R || A || message).
func hashChallenge(check *SignatureCheck) (challenge [sha512.Size]byte) {
	digest := sha512.New()
	digest.Write(check.Signature[:32])
	digest.Write(check.Key[:])
	digest.Write(check.Message)
	digest.Sum(challenge[:0])
	return challenge
}

// decompressKey returns nil if key is not a point of the curve.
func decompressKey(key *PublicKey) *curve.ExpandedEdwardsPoint {
	compressed := (*curve.CompressedEdwardsY)(key)
	expanded := keyPoints.Get(compressed)
	if expanded == nil {
		point, err := curve.NewEdwardsPoint().SetCompressedY(compressed)
		if err != nil {
			return nil
		}
		expanded = curve.NewExpandedEdwardsPoint(point)
		keyPoints.Put(compressed, expanded)
	}
	return expanded
}
