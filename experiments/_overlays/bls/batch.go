package certificate

import (
	"bytes"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulwark-council/bulwark/experiments/bls"
)

var batchPool = sync.Pool{New: func() any { return voi.NewBatchVerifier() }}

// VerifyBatch verifies votes as BLS signatures and all other messages as Ed25519
// signatures. No caller mixes the two in one batch.
func VerifyBatch(checks []SignatureCheck) []bool {
	if len(checks) > 0 && isVoteMessage(checks[0].Message) {
		results := make([]bool, len(checks))
		for i, check := range checks {
			results[i] = bls.VerifyAggregate([]bls.Identity{check.Key}, check.Message, bls.Signature(check.Signature[:]))
		}
		return results
	}
	if len(checks) == 1 {
		return []bool{VerifySignature(checks[0].Key, checks[0].Message, checks[0].Signature)}
	}
	batch, _ := batchPool.Get().(*voi.BatchVerifier)
	for i := range checks {
		expandedKeys.AddWithOptions(batch, checks[i].Key[:], checks[i].Message, checks[i].Signature[:], zip215)
	}
	_, results := batch.Verify(nil)
	batchPool.Put(batch.Reset())
	return results
}

func isVoteMessage(message []byte) bool {
	return bytes.HasPrefix(message, []byte("bulwark/prepare/")) || bytes.HasPrefix(message, []byte("bulwark/commit/"))
}
