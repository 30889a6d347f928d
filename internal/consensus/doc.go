// Package consensus is the voting core of a member: pipelined PBFT with a stable
// leader, view changes, epochs, the rollback check and evidence.
//
// A Core has no goroutine, timer, socket or disk, and decides nothing by how long
// it has waited. Its caller reports messages, calls Settle and Vote, and after each
// call takes the results from TakeEvent.
// The caller chooses when to change the view and which block to build, and carries
// the signatures that package signer releases. No choice of the caller can break safety.
//
// Receive only validates and records. Vote derives every signature from the
// recorded state, so the order in which messages arrive does not matter, and a
// restarted member needs no separate path to resume.
//
// Invariants:
//
//  1. Every signature comes from package signer, which enforces the voting rules.
//  2. A member votes only for a block that it has executed, and stores the block
//     with its uncommitted ancestors first.
//  3. A QC, new view or block is used or forwarded only after it is verified.
//  4. Peer input never panics, and the memory that it can occupy is bounded.
//  5. The QC that sealed an epoch is durable before the member signs anything in the next one.
//  6. Between two calls of Settle, a Core executes blocks of less than twice
//     state.MaxBlockCost, and leaves their client signatures to its caller.
//  7. A block that a QC certifies stays cached until its height is committed.
//  8. A process signs no prepare vote or new view where an earlier one may have, whatever its WAL lacks.
//
// docs/protocol.md describes the protocol.
package consensus
