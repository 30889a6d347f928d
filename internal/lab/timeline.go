package lab

import (
	"slices"
	"time"
)

const (
	// maxDrainTime is the longest wait that P7 allows, so a request that is outstanding after it has missed every target.
	maxDrainTime = 5 * time.Second
	// calibrationTime is what the measurement of the capacity needs, with its backlog and settlingTime.
	calibrationTime = 8 * time.Second
	// stopDelay keeps the handover of a leader that stops out of the counts of a machine whose clock is behind.
	stopDelay = time.Second
	// shutdownTime is when the last member has been killed, if it ignores SIGTERM.
	shutdownTime = 5 * time.Second
)

// Timeline holds the wall-clock times of one run on several machines. Each machine computes the same one,
// so they need no messages of their own.
type Timeline struct {
	// Start is when the load and the fault schedule start.
	Start time.Time
	// FaultsEnd is when the faults that are still active end.
	FaultsEnd time.Time
	// End is when every member must have recovered, and the clients give up.
	End time.Time
}

// NewTimeline plans a run of load. From setupStart, the machines have setupTime to start the members and
// connect the clients. After the last fault, the members have recoveryTime.
func NewTimeline(load *Load, setupStart time.Time, setupTime, recoveryTime time.Duration) Timeline {
	start := setupStart.Add(setupTime)
	if slices.ContainsFunc(load.Faults, hasCapacityFactor) {
		start = start.Add(calibrationTime)
	}
	faultsEnd := start.Add(load.getDuration() + min(load.Timeout, maxDrainTime))
	if load.RedeemFraction > 0 {
		faultsEnd = faultsEnd.Add(2 * load.getMaxRedeemDelay()) // the last request's reviews, and then its use
	}
	if load.ReportsResults {
		faultsEnd = faultsEnd.Add(load.getMaxRedeemDelay())
	}
	return Timeline{Start: start, FaultsEnd: faultsEnd, End: faultsEnd.Add(recoveryTime)}
}

// GetNextSetupStart returns the time from which no member of this run is alive. The members of the next run
// have the same keys and addresses, and would otherwise copy the old log.
func (t Timeline) GetNextSetupStart() time.Time { return t.End.Add(stopDelay + shutdownTime) }
