// Package failover decides which members get a client's submissions and reads. It has five rules:
//
//  1. A call has as many attempts running as it needs answers, at the best members (route.go).
//  2. A late submission goes to the whole pool by a timeout that no other member can extend, and sooner to a member whose
//     report shows it to be overdue (copies.go, report.go). A member that refuses it gets it again after a backoff (backoff.go).
//  3. Windows bound the copies at each member (copy_window.go), the backlog of an overload (retries.go), and the calls of the client (window.go).
//     In an overload the submissions go in batches (stream.go).
//  4. A member that does not answer a probe is frozen, and its connection is soon replaced (liveness.go).
//     Another stands in for it once calls wait (spares.go).
//  5. Members are ranked by their latency and the lag that they report, and penalized for a call that needed another member (selector.go).
//
// A [Router] is a deterministic state machine. It has no goroutine, lock, socket, clock or
// source of randomness of its own, and iterates over no map. Package client drives it
// with real connections, and package sim with simulated ones.
//
// Each exported method is an event, and takes the current time. Effects leave through
// four interfaces: [Driver] for the client, [Connection] for a member, [Sender] for a stream
// and [Caller] for a call. An effect must not block or call the Router; its result is a later event.
// Calls have no timers: [Router.Tick] advances those that are late.
//
// The driver runs a submission in these steps, and a read without the window:
//
//  1. [Window.Acquire], unless the request is urgent. If that fails, it waits for Caller.Wake.
//  2. [Router.StartCall].
//  3. For each answer that [Router.ReceiveAnswer] or Caller.FailAttempt has delivered,
//     it verifies the answer and passes the result to [Router.RecordAnswer].
//  4. [Window.Release] and [Router.FinishCall], however the call has ended.
//
// The Router sees no request, signature or certificate, and verifies nothing.
package failover
