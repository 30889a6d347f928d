// Package statesync restores a member's state at start-up, and transfers
// committed history between members. docs/catch-up.md describes it.
//
// A Ledger is the log store, the state machine and the known membership changes
// of one data directory. It uses no socket and leaves no goroutine running. A
// Server answers peers from a Ledger. A Client brings a Ledger up to the peers'
// tip (CatchUp) and fills the missing or damaged parts of its history (Repair).
//
// Invariants:
//
//  1. A block from a peer is stored only if it is, or parent hashes link it to, a
//     header that the latest membership committed or the seal of a known membership
//     change. The same holds for a tip, a seal and a snapshot's digest.
//  2. Frames are verified while their source is still known, so a failure is
//     attributed to the peer that caused it.
//  3. A crash at any point leaves a directory that OpenLedger accepts. If the
//     state cannot be rebuilt from it, HasState is false until CatchUp returns.
//  4. A membership change is stored after the blocks that were appended before it was known.
package statesync
