package state

import "time"

const (
	// maxChangeSetWork leaves room within MaxInputCost for the entry of the largest request.
	maxChangeSetWork = (MaxInputCost - 4) * unitWork
	// changeByteWork bounds the work for each byte of a change set.
	changeByteWork = 2 * time.Microsecond
)

// estimateChangeSetBySize bounds checking and applying a change set without reading it.
func estimateChangeSetBySize(size int) time.Duration {
	return min(3*rowWork+time.Duration(size)*changeByteWork, maxChangeSetWork)
}
