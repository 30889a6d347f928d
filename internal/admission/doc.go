// Package admission decides which submissions a member's API port accepts, and who pays for them.
//
// It has no goroutine, lock, socket or clock of its own: each method takes the current time, and none blocks.
// Package api drives it with real connections, and package sim with simulated ones.
//
// All work is paid for by the connection before it is done. Work that proves to be a principal's own, a new
// request or a read, is then refunded and charged to that principal. So what a connection keeps paying for
// is overhead and refused input. journal/api-port.md has the reasons.
//
// The driver takes the submissions of a message through these steps:
//
//  1. [Gate.Screen] refuses what it can without verifying a signature.
//  2. The connection pays [Candidate.GetConnectionCost] from its [Credit]. While it is in debt, it
//     waits in a [FairQueue] for turns at a budget that all connections share.
//  3. The driver verifies the signatures.
//  4. [Gate.CheckFullCost] and [Gate.Charge] have the principal pay.
//  5. [Table.Add] registers the wait for the replica's commit or refusal.
package admission
