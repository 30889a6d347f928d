// Package replica joins the deterministic parts of a member: the voting core (package
// consensus), the peers' liveness (peers), the timers (pacemaker), the inputs (mempool), their way
// into blocks (ordering), the rule for overdue ones (deadline) and the routes (relay). It adds the heartbeats and the repair of lost messages.
//
// A Replica has no goroutine, clock, socket or file of its own. Its caller
// reports events (Receive, Submit, SetConnected, and the Finish methods)
// and then calls Advance, which acts on them and may return a WAL batch to
// write. The caller also calls Advance at Deadline. Effects go to a Host. The
// same events at the same times always give the same effects.
package replica
