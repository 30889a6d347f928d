// Package evidence finds proof that a member signed two conflicting statements.
//
// A statement is settled if it agrees with the committed log: a vote for a block
// that was built in its view and then committed, or a cosignature of a
// committed root. Two settled statements never conflict. So every member retains
// all statements and broadcasts those that do not settle, and one half of any
// conflicting pair meets the other. Without a fault everything settles, and
// nothing is sent.
//
// Invariants:
//
//  1. A statement is accepted first-hand if the member has verified it in order to
//     act on it, if its sender has fewer than maxBacklog unsettled ones waiting, or if
//     it is its sender's vote for a current round. Every accepted statement settles
//     or is broadcast, whatever else arrives.
//  2. Gossip is compared and retained, but not broadcast again, unless it comes
//     from its signer.
//  3. A signature is verified only before it is broadcast, or when it meets a
//     different one. Each verification is paid for by a position in the sender's backlog,
//     by a slot of a current round or by a token of the sender's limiters, or it convicts.
//  4. The detector never decides what consensus receives, so it cannot delay a vote.
//  5. An unsettled statement that had an effect on the member is pinned: the caller
//     stores it, and only MaxPinnedCount later ones of that kind evict it.
//
// The package has no goroutine, clock, socket or disk. Times are monotonic
// durations that the caller passes.
package evidence
