package member

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// minPreverifiedQCInterval is somewhat less than the least time between an honest origin's manifests.
const minPreverifiedQCInterval = 40 * time.Millisecond

// qcCache lets a leader verify each origin's manifest QC on the goroutine that reads that origin's connection. Those 250 QCs
// a second would take a sixth of the consensus goroutine's time, just before the cuts. It changes no result. The zero value is empty.
type qcCache struct {
	// validChecks has the checks of each origin's last valid QC.
	validChecks [certificate.MaxMemberCount]atomic.Pointer[[]certificate.SignatureCheck]
	// nextQCAt has the time from which each origin's next QC is verified.
	nextQCAt [certificate.MaxMemberCount]time.Duration
}

// preverify verifies qc, unless its origin exceeds the rate of manifests. Calls for one origin must not be concurrent.
func (c *qcCache) preverify(now time.Duration, councilID certificate.Hash, membership *certificate.Membership, qc *wire.ManifestQC) {
	if len(qc.Signatures) != membership.QuorumSize() || now < c.nextQCAt[qc.Origin] {
		return
	}
	c.nextQCAt[qc.Origin] = now + minPreverifiedQCInterval
	if checks := ordering.ListChecks(councilID, membership, qc.Hash(), qc.Signatures); certificate.VerifyAll(checks) {
		c.validChecks[qc.Origin].Store(&checks)
	}
}

// verifyBatch gives the results of certificate.VerifyBatch. It is safe for concurrent use.
func (c *qcCache) verifyBatch(checks []certificate.SignatureCheck) []bool {
	if c.contains(checks) {
		return slices.Repeat([]bool{true}, len(checks))
	}
	return certificate.VerifyBatch(checks)
}

func (c *qcCache) contains(checks []certificate.SignatureCheck) bool {
	isEqual := func(a, b certificate.SignatureCheck) bool {
		return a.Signature == b.Signature && a.Key == b.Key && bytes.Equal(a.Message, b.Message)
	}
	for origin := range c.validChecks {
		if valid := c.validChecks[origin].Load(); valid != nil && slices.EqualFunc(*valid, checks, isEqual) {
			return true
		}
	}
	return false
}
