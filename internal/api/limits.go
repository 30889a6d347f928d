package api

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/state"
)

// All work is paid for by the connection before it is done. Work that proves to be
// a principal's own, a new request or a read, is then refunded and charged to that
// principal. So what a connection keeps paying for is overhead and refused input.
// journal/api-port.md has the reasons.

// Costs are in bytes. A unit is that of state.Machine.GetCost: 1 KiB, or 100 µs of one core.
const (
	unit     = 1 << 10
	unitTime = 100 * time.Microsecond
	// callCost covers the headers and the handler of a call, and messageCost one read above TLS.
	callCost    = unit
	messageCost = unit / 8
	// frameOverhead is the refund for the frames around a call or a message, at two reads each.
	frameOverhead = 4 * messageCost
	// turnCost is that of a TLS handshake, and the most that one turn draws from a fairBudget.
	// It is also added for an invalid signature, which spoils a batch, and for an HTTP/2 stream of
	// an unsigned connection, which holds a goroutine and buffers if it stalls.
	turnCost = 4 * unit
)

// Budgets, in cost a second.
const (
	// unsignedRate is for all connections that have shown no valid signature, and
	// signedRate for all others. Each has a burst of a quarter of a second.
	unsignedRate = 2000 * unit
	signedRate   = 5000 * unit
	// A new connection has initialCredit, for its first requests. Credit returns to
	// that level at idleRate, which pays for the pings of an idle stream.
	initialCredit = 32 * unit
	idleRate      = unit / 4
	// principalRate is twice the incident load of the whole council. The burst is one second.
	principalRate = 4000 * unit
	// A principal's ordinary actions leave principalReserve of the burst to its other
	// requests, and its reads leave twice that.
	principalReserve = state.MaxInputCost * unit
	// remoteRate, a third of a 100 Mbit/s link, is for the read responses that all members
	// of a site send to clients whose round trip is at least remoteRoundTrip.
	remoteRate      = 4 << 20
	remoteRoundTrip = 2 * time.Millisecond
	// These limit the cost, in units, of the denials that suspended keys, which may be stolen, add to the log through one member.
	suspendedPerSecond = 20
	suspendedBurst     = 100
)

const (
	// maxOpenCount bounds the connections, and separately the calls in progress.
	maxOpenCount = 4096
	// maxAccountCount bounds the principals that have a limiter. One without has its whole burst.
	maxAccountCount = 1 << 14
	// slotTimeout bounds the wait of a read for its principal's budget, and for a slot.
	slotTimeout = time.Second
)

// account is the budget of one principal at this member.
type account struct {
	principal string
	limiter   *rate.Limiter
}

// accountTable is safe for concurrent use.
type accountTable struct{ cache *lru.Cache[string, *account] }

func newAccountTable() accountTable { return accountTable{newCache[*account](maxAccountCount)} }

func newCache[V any](size int) *lru.Cache[string, V] {
	cache, _ := lru.New[string, V](size) // fails only for a size below 1
	return cache
}

// get must be called only for a principal whose signature has been verified.
func (t accountTable) get(principal string) *account {
	if found, ok := t.cache.Get(principal); ok {
		return found
	}
	created := &account{principal, rate.NewLimiter(principalRate, principalRate)}
	if found, ok, _ := t.cache.PeekOrAdd(principal, created); ok {
		return found
	}
	return created
}

// getBalance charges nothing, so principal may be an unverified name.
func (t accountTable) getBalance(principal string, now time.Time) int {
	if found, ok := t.cache.Peek(principal); ok {
		return int(found.limiter.TokensAt(now))
	}
	return principalRate
}

// charge takes cost even if that leaves a debt. A negative cost is a refund.
func (a *account) charge(cost int) { a.limiter.ReserveN(time.Now(), min(cost, principalRate)) }

// waitForBalance reports whether the balance is enough for a read within slotTimeout.
func (a *account) waitForBalance(ctx context.Context) bool {
	delay := time.Duration((2*principalReserve - a.limiter.Tokens()) / principalRate * float64(time.Second))
	if delay <= 0 || delay > slotTimeout {
		return delay <= 0
	}
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
