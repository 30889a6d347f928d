// Package deadline is the rule by which an input is committed, or the leader replaced, whatever becomes of the batches, the
// manifests and the inline path. It is deterministic, and its times are monotonic.
//
// An origin offers its oldest input to every member once that is overdue. A member times one offered input at a time, and forwards it to the
// leader, whose cuts have a field for one such input (package ordering). A block takes that input before any other (package state).
// A member reports a missed deadline in its heartbeats, and complains once a quorum reports one.
//
// Invariants, while a quorum of honest members is connected:
//
//  1. A timer ends only when the committed state has its input, or no longer allows it. Only another
//     view restarts it, and none that starts an epoch under the same leader.
//  2. A timer waits for a limited number of blocks, and for a limited time on each. That number covers
//     the window of cuts and a turn for every member, so it does not depend on the load.
//  3. A member reports a missed deadline only for an input that has passed state.Machine.CheckOverdue since the deadline.
//  4. A complaint needs the reports of a quorum, so that f + 1 honest members have each forwarded an input in vain, or ten times the deadline.
//  5. A member holds one offer of each origin, and checks one at a time, outside the consensus goroutine. The origin pays for each check.
//
// docs/protocol.md has the values.
package deadline
