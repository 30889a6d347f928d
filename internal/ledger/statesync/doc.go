// Package statesync transfers committed history between members.
// docs/catch-up.md describes it.
//
// A Server answers peers from a ledger. A Client brings a ledger up to the peers'
// tip (CatchUp) and fills the missing or damaged parts of its history (Repair).
//
// Invariants:
//
//  1. A block from a peer is stored only if it is, or parent hashes link it to, a
//     header that the latest membership committed or the seal of a known membership
//     change. The same holds for a tip, a seal and a snapshot's digest.
//  2. Frames are verified while their source is still known, so a failure is
//     attributed to the peer that caused it.
package statesync
