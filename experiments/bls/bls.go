// Package bls implements BLS12-381 multisignatures with blst, for the overlay
// _overlays/bls. Signatures are in G1 and public keys are in G2.
//
// It is for measurement only: a secret key is derived from a public Identity,
// so that no key has to be distributed and anyone can sign for any member.
package bls

import (
	lru "github.com/hashicorp/golang-lru/v2"
	blst "github.com/supranational/blst/bindings/go"
)

// SignatureSize is the size in bytes of a compressed signature or aggregate.
const SignatureSize = 48

// cacheCapacity exceeds the member count and the number of votes in flight.
const cacheCapacity = 1024

// Identity is a member's Ed25519 public key.
type Identity = [32]byte

// Signature is a compressed signature or aggregate.
type Signature = [SignatureSize]byte

type keyPair struct {
	secret *blst.SecretKey
	public *blst.P2Affine
}

var (
	domain           = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	negatedGenerator = new(blst.P2).Sub(blst.P2Generator()).ToAffine()

	deriveKeyPair = memoize(func(identity Identity) keyPair {
		secret := blst.KeyGen(identity[:])
		return keyPair{secret, new(blst.P2Affine).From(secret)}
	})
	hashToCurve = memoize(func(message string) *blst.P1 { return blst.HashToG1([]byte(message), domain) })
	// decompressSignature returns nil for a signature that is not a curve point.
	decompressSignature = memoize(func(signature Signature) *blst.P1Affine { return new(blst.P1Affine).Uncompress(signature[:]) })
)

func memoize[K comparable, V any](compute func(K) V) func(K) V {
	cache, _ := lru.New[K, V](cacheCapacity) // fails only for a capacity below 1
	return func(key K) V {
		value, found := cache.Get(key)
		if !found {
			value = compute(key)
			cache.Add(key, value)
		}
		return value
	}
}

// SignMessage returns the signature of signer on message.
func SignMessage(signer Identity, message []byte) Signature {
	return Signature(hashToCurve(string(message)).Mult(deriveKeyPair(signer).secret).Compress())
}

// AggregateSignatures returns the sum of signatures, or false if one is not a
// curve point. Only the sum is checked for subgroup membership, by VerifyAggregate.
func AggregateSignatures(signatures []Signature) (Signature, bool) {
	var sum blst.P1
	for _, signature := range signatures {
		point := decompressSignature(signature)
		if point == nil {
			return Signature{}, false
		}
		sum.AddAssign(point)
	}
	return Signature(sum.Compress()), true
}

// VerifyAggregate reports whether all of signers signed message. It costs one
// Miller loop over two pairs and one final exponentiation, on the caller's thread.
func VerifyAggregate(signers []Identity, message []byte, aggregate Signature) bool {
	point := decompressSignature(aggregate)
	if len(signers) == 0 || point == nil || !point.SigValidate(true) {
		return false
	}
	var publicKey blst.P2
	for _, signer := range signers {
		publicKey.AddAssign(deriveKeyPair(signer).public)
	}
	pairing := blst.PairingCtx(true, nil)
	blst.PairingRawAggregate(pairing, negatedGenerator, point)
	blst.PairingRawAggregate(pairing, publicKey.ToAffine(), hashToCurve(string(message)).ToAffine())
	product, one := blst.PairingAsFp12(pairing), blst.Fp12One()
	product.FinalExp()
	return product.Equals(&one)
}
