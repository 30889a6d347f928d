package consensus

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// EventKind says what an Event reports, and which of its fields are set.
type EventKind uint8

// The kinds of event.
const (
	// EventPenalty reports that Member sent what no honest member sends, for which Cause is the
	// reason. The caller then makes Host.IsIgnoring hold for a while.
	EventPenalty EventKind = iota + 1
	// EventQC reports a verified QC that the member did not have.
	EventQC
	// EventExecution reports the Layer of a valid Block that the member has built or executed.
	EventExecution
	// EventCommit reports a Commit whose blocks are now in the log and the state machine.
	EventCommit
	// EventView reports a later view of the same epoch.
	EventView
	// EventEpoch reports the first view after a seal that the Core has committed.
	EventEpoch
	// EventResumedEpoch reports the first view of the epoch in which the log ends, after Resume.
	EventResumedEpoch
)

// Event is one result of a Core's work. It is a value, so that reporting it allocates nothing.
type Event struct {
	Kind   EventKind
	Member certificate.MemberID
	Cause  string

	Block  *certificate.Block
	QC     *certificate.QC
	Layer  *state.Layer
	Commit *Commit
}

// Commit is a run of consecutive blocks of one epoch, finalized by one QC.
type Commit struct {
	Blocks []*certificate.Block
	// ArrivalTimes has the monotonic time at which each block reached this member.
	ArrivalTimes []time.Duration
	QC           *certificate.QC
	// Membership is the one that voted on the blocks.
	Membership *certificate.Membership
	Ordered    []state.Ordered
}

func (c *Core) emitEvent(event Event) { c.events = append(c.events, event) }

func (c *Core) hasEvent(kind EventKind) bool {
	return slices.ContainsFunc(c.events, func(event Event) bool { return event.Kind == kind })
}

// TakeEvent returns the oldest event, and runs steps of unfinished work until there is one. After each call
// that changes the Core, the caller takes events until there is none. No step starts while an
// event is waiting, so the caller handles an event in the state in which its step ended.
func (c *Core) TakeEvent() (event Event, found bool) {
	for len(c.events) == 0 {
		if !c.runStep() {
			return Event{}, false
		}
	}
	event = c.events[0]
	c.events = slices.Delete(c.events, 0, 1)
	if event.Kind == EventPenalty {
		c.getPeer(event.Member).hasQueuedPenalty = false
	}
	return event, true
}
