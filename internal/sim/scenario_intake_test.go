package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The cost estimate of a governance request parses its change set, so a leader that receives one must not make it. The simulator
// does not charge for that, so this test counts allocations, and must not run in parallel with others.
func TestUnsignedChangeSetsAreNotParsedOnTheConsensusGoroutine(t *testing.T) {
	const changeCount = 2400
	r := startLivenessRun(t, &Strategy{MemberCount: 31, Byzantine: "last", RequestRate: 1, LinkMegabits: 1000})
	var changes certificate.ChangeSet
	for i := range changeCount {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeDeleteResource, Name: fmt.Sprintf("é%04d", i)})
	}
	request := r.signRequest(must(certificate.NewGovernanceRequests(changes, ""))[0], r.clients.proposer)
	request.Signature = certificate.Signature{} // the attacker needs only an administrator's name and key ID
	message := makeForwards(slices.Repeat([]*state.Input{makeInput(request)}, wire.MaxInlineSize))[0]
	target, frame := r.getLeader().process, wire.Encode(message)
	var duration time.Duration
	var allocationCount uint64
	for _, sender := range r.byzantine {
		decoded := must(wire.Decode(frame))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		startedAt := time.Now()
		target.replica.Receive(target.readClocks(), sender.id, decoded)
		duration += time.Since(startedAt)
		runtime.ReadMemStats(&after)
		allocationCount += after.Mallocs - before.Mallocs
	}
	if perInput := int(allocationCount) / len(r.byzantine) / len(message.Inputs); perInput > changeCount/10 {
		t.Errorf("one frame of unsigned inputs from each of %d peers took %s in Replica.Receive, with %d allocations an input; expected no parsing of change sets",
			len(r.byzantine), roundDuration(duration), perInput)
	}
}
