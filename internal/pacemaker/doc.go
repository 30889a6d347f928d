// Package pacemaker decides when a member gives up on its leader, and which view it asks for.
// It derives the leader's deadlines from the measurements of package peers. Nothing in
// it can break safety. It is deterministic, and its times are monotonic.
//
// Invariants, while a quorum of honest members is connected:
//
//  1. Byzantine members cannot move a timeout outside the range that honest members' delays give,
//     except that a proven leader can add half of T, for a hundredth of the time.
//  2. An honest member complains about no correct leader, because f Byzantine members
//     need only one honest complaint to replace it.
//  3. A seal brings back no leader that was replaced.
//  4. Timeouts grow only after f + 1 failed views in a row.
//  5. No member asks to skip a view whose leader is honest and votes, except in a handover.
//
// docs/protocol.md derives the bounds on a request's wait from these.
package pacemaker
