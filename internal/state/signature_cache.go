package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
)

// signatureCacheSize is the number of slots, which take 56 bytes each.
const signatureCacheSize = 1 << 14

// verifiedSignatures serves every Machine, since a signature's validity depends on no state.
var verifiedSignatures signatureCache

// signatureCache is a direct-mapped set of valid signatures, which is safe for concurrent use. A member
// verifies a request from a client or a rebroadcast, and gets the same bytes again in a block.
type signatureCache [signatureCacheSize]atomic.Pointer[cachedSignature]

type cachedSignature struct {
	// prefix is the start of the signature, so that a miss needs no digest.
	prefix uint64
	digest certificate.Hash
}

func getSignaturePrefix(check *certificate.SignatureCheck) uint64 {
	return binary.LittleEndian.Uint64(check.Signature[:])
}

func hashCheck(check *certificate.SignatureCheck) (digest certificate.Hash) {
	hash := sha256.New()
	hash.Write(check.Key[:])
	hash.Write(check.Signature[:])
	hash.Write(check.Message)
	hash.Sum(digest[:0])
	return digest
}

func (c *signatureCache) contains(check *certificate.SignatureCheck) bool {
	prefix := getSignaturePrefix(check)
	cached := c[prefix%signatureCacheSize].Load()
	return cached != nil && cached.prefix == prefix && cached.digest == hashCheck(check)
}

func (c *signatureCache) add(check *certificate.SignatureCheck) {
	prefix := getSignaturePrefix(check)
	c[prefix%signatureCacheSize].Store(&cachedSignature{prefix, hashCheck(check)})
}

// verifyBatch is certificate.VerifyBatch, and adds the valid signatures.
func (c *signatureCache) verifyBatch(checks []certificate.SignatureCheck) []bool {
	results := certificate.VerifyBatch(checks)
	for i, isValid := range results {
		if isValid {
			c.add(&checks[i])
		}
	}
	return results
}

// verifyAll reports whether every signature is in c or valid. It adds none, and modifies checks.
func (c *signatureCache) verifyAll(checks []certificate.SignatureCheck) bool {
	checks = slices.DeleteFunc(checks, func(check certificate.SignatureCheck) bool { return c.contains(&check) })
	if len(checks) == 1 {
		return certificate.VerifyBatch(checks)[0] // one signature is faster outside a batch
	}
	return len(checks) == 0 || certificate.VerifyAll(checks)
}
