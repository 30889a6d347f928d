// Package failover decides which members get a client's submissions and reads:
// the first member, copies, retries, their budget, penalties, the pool of streams and the window.
//
// A [Router] is a deterministic state machine. It has no goroutine, lock, socket, clock or
// source of randomness of its own, and iterates over no map. Package client drives it
// with real connections, and package sim with simulated ones.
//
// Each exported method is an event, and takes the current time. Effects leave through
// four interfaces: [Driver] for the client, [Connection] for a member, [Sender] for a stream
// and [Caller] for a call. An effect must not block or call the Router; its result is a later event.
//
// The driver runs a submission in these steps, and a read without the window:
//
//  1. [Window.Acquire], unless the request is urgent. If that fails, it waits for Caller.Wake.
//  2. [Router.StartCall], which returns the delay of the call's timer.
//  3. For each answer that [Router.ReceiveAnswer] or Caller.FailAttempt has delivered,
//     it verifies the answer and passes the result to [Router.RecordAnswer].
//  4. Unless that has ended the call, [Router.AdvanceCall], which restarts the timer. It also
//     runs when the timer expires, after Caller.Wake, and as [Call.NeedsMember] says.
//  5. [Window.Release] and [Router.FinishCall], however the call has ended.
//
// The Router sees no request, signature or certificate, and verifies nothing.
package failover
