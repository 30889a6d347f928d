// Package consensus is the deterministic core of a member: pipelined PBFT with
// a stable leader, view changes, epochs, recovery and evidence.
//
// A Replica has no goroutine, clock, socket or file of its own. Its caller
// reports events (Receive, Submit, SetConnected, and the Finish methods)
// and then calls Advance, which acts on them and may return a WAL batch to
// write. The caller also calls Advance at Deadline. Effects go to a Host. The
// same events at the same times always give the same effects.
//
// Event handlers only validate and record. Advance derives every vote from the
// recorded state, so the order in which messages arrive does not matter, and a
// restarted member needs no separate path to resume.
//
// Invariants:
//
//  1. Every signature comes from package signer, which enforces the voting rules.
//  2. A member votes only for a block that it has executed, and stores the block
//     with its uncommitted ancestors first.
//  3. A QC, new view or block is used or passed on only after it is verified.
//  4. Peer input never panics, and the memory that it can occupy is bounded.
//  5. The log store holds the QC that sealed an epoch durably before the member
//     signs anything in the next one.
//
// docs/protocol.md describes the protocol.
package consensus
