// Package ledger owns a member's committed state: the log store, the state
// machine, the snapshot and the known membership changes of one data directory.
// It uses no socket and leaves no goroutine running. Below it, package logstore
// has the log's files, archive their copy in S3, and statesync their transfer between members.
//
// Invariants:
//
//  1. A crash at any point leaves a directory that Open accepts. If the state
//     cannot be rebuilt from it, HasState is false until catch-up has restored it.
//  2. A membership change is stored after the blocks that were appended before it was known.
package ledger
