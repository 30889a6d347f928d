package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// The consensus goroutine must not verify a large block.
func TestInvalidBlockDoesNotBlockTheConsensusGoroutine(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 0)
	s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
	s.runFor(200 * time.Millisecond)
	var entries [][]byte
	template, blockTime := *s.createAction(s.clients.engineers[0]), s.getTrueTime()
	for range certificate.MaxBlockEntryCount {
		request, random := template, s.drawHash() // Another ID makes the signature invalid.
		request.ID = certificate.MakeRequestID(blockTime.Time(), [10]byte(random[:]))
		decision := certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNoPermit}
		entries = append(entries, certificate.AppendRequestEntry(nil, certificate.EntryRequest, blockTime, request.Encode(), &decision))
	}
	proposal, _ := s.adversary.forgeProposal(s.nodes[0], 0, s.checker.getTip(), blockTime, entries...)
	member := s.nodes[1].process
	member.replica.Receive(member.readClocks(), 0, proposal)
	const maxSignatureCount = 512
	countBefore := s.verifiedCount
	must(member.replica.Advance(member.readClocks()))
	if signatureCount := s.verifiedCount - countBefore; signatureCount > maxSignatureCount {
		t.Errorf("Advance verified %d signatures for an invalid block of %d entries, expected at most %d", signatureCount, len(entries), maxSignatureCount)
	}
}
