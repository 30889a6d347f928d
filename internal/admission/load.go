package admission

import "time"

// A member tells clients how long the council's requests wait. They send it a copy only of a
// request that has waited longer, and so is withheld. journal/load-reports.md has the reasons.
const (
	// The council is stalled if a request has waited for minStallDuration without any commit.
	minStallDuration = 300 * time.Millisecond
	// refusalMemory is the time for which the member reports an overload after it has refused a request for one.
	refusalMemory = 300 * time.Millisecond
	// maxSpareDelay is the delay from which the member has no spare capacity.
	maxSpareDelay = 500 * time.Millisecond
	// ReportInterval separates the driver's checks whether a stall or an overload has ended.
	ReportInterval = 20 * time.Millisecond
)

// Load is what the replica knows about the council.
type Load struct {
	// Delay is the longest time for which a request at an honest member may have waited for its turn in a committed block.
	Delay time.Duration
	// IsOverloaded reports a run of full blocks.
	IsOverloaded bool
}

// loadHistory is the part of a Table that load reports need.
type loadHistory struct {
	committedAt time.Time
	// refusedAt is the time of the replica's last refusal for an overload that was not the principal's own.
	refusedAt time.Time
}

// GetCommitTime returns the time of the last Resolve.
func (h *loadHistory) GetCommitTime() time.Time { return h.committedAt }

// Report is the answer to a client's query. It says nothing about any principal.
type Report struct {
	Delay                   time.Duration
	IsStalled, IsOverloaded bool
}

// MakeReport adds to load what the commits and the refusals have shown.
func (h *loadHistory) MakeReport(load Load, now time.Time) Report {
	return Report{
		Delay:        load.Delay,
		IsStalled:    min(load.Delay, now.Sub(h.committedAt)) >= minStallDuration,
		IsOverloaded: load.IsOverloaded || now.Sub(h.refusedAt) < refusalMemory,
	}
}

// IsCongested reports whether the driver owes the receiver of r another report, as soon as that would show neither a stall nor an overload.
func (r Report) IsCongested() bool { return r.IsStalled || r.IsOverloaded }

// HasSpareCapacity reports whether r allows the field has_spare_capacity, for which released clients ask.
func (r Report) HasSpareCapacity() bool { return !r.IsCongested() && r.Delay < maxSpareDelay }
