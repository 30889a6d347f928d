// Package state is the council's deterministic state machine: it turns ordered
// inputs into log entries, and log entries into state.
//
// A leader calls Build, a voter calls Execute, and both call Commit once the
// block is final. Catch-up and restart call ApplyBlock, which trusts the
// outcomes in the entries. All three change state through the same code.
//
// Invariants:
//
//  1. The state is a pure function of the blocks. No clock, map order or error
//     text reaches an entry.
//  2. A published Directory never changes. A block works on a copy that shares
//     all the data that it does not modify.
//  3. A (principal, ID) has at most one EntryRequest and one final decision.
//  4. A key is never removed from its principal or given to another, so a
//     signature that verifies against committed state verifies permanently.
//  5. Memory does not grow with the number of decisions: IDs, uses, quotas,
//     leases, freezes, uploads, change records and pending requests all expire.
package state
