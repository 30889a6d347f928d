package consensus

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestEventsAreTakenInOrderWithoutAllocation(t *testing.T) {
	core, qc := new(Core), new(certificate.QC)
	events := []Event{{Kind: EventView}, {Kind: EventQC, QC: qc}, {Kind: EventPenalty, Member: 3, Cause: "a cause"}}
	allocationCount := testing.AllocsPerRun(100, func() {
		for _, event := range events {
			core.emitEvent(event)
		}
		for _, expected := range events {
			if event, found := core.TakeEvent(); event != expected || !found {
				t.Fatalf("TakeEvent returned %+v and %t, expected %+v", event, found, expected)
			}
		}
	})
	if event, found := core.TakeEvent(); found {
		t.Errorf("TakeEvent returned %+v after the last event", event)
	}
	if allocationCount > 0 {
		t.Errorf("%d events took %g allocations, expected 0", len(events), allocationCount)
	}
}
