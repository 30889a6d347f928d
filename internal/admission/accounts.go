package admission

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// principalRate, in cost a second, is twice the incident load of the whole council. The burst is one second.
	principalRate = 4000 * Unit
	// A principal's ordinary actions leave principalReserve of the burst to its other
	// requests, and its reads leave twice that.
	principalReserve = state.MaxInputCost * Unit
	// MaxAccountCount bounds the principals that have a limiter. One without has its whole burst.
	MaxAccountCount = 1 << 14
)

// Account is the budget of one principal at this member. It is safe for concurrent use.
type Account struct {
	principal string
	limiter   *rate.Limiter
}

// Accounts holds the accounts of the most recent principals. It is safe for concurrent use.
type Accounts struct{ cache *lru.Cache[string, *Account] }

// NewAccounts returns a table in which every principal has its whole burst.
func NewAccounts() Accounts {
	cache, _ := lru.New[string, *Account](MaxAccountCount) // fails only for a size below 1
	return Accounts{cache}
}

// Get must be called only for a principal whose signature has been verified.
func (t Accounts) Get(principal string) *Account {
	if found, ok := t.cache.Get(principal); ok {
		return found
	}
	created := &Account{principal, rate.NewLimiter(principalRate, principalRate)}
	if found, ok, _ := t.cache.PeekOrAdd(principal, created); ok {
		return found
	}
	return created
}

// getBalance charges nothing, so principal may be an unverified name.
func (t Accounts) getBalance(principal string, now time.Time) int {
	if found, ok := t.cache.Peek(principal); ok {
		return int(found.limiter.TokensAt(now))
	}
	return principalRate
}

// GetPrincipal returns the owner of a.
func (a *Account) GetPrincipal() string { return a.principal }

// Charge takes cost even if that leaves a debt. A negative cost is a refund.
func (a *Account) Charge(cost int, now time.Time) { a.limiter.ReserveN(now, min(cost, principalRate)) }

// GetReadDelay returns the time until the balance is enough for a read, which is negative if it is already.
func (a *Account) GetReadDelay(now time.Time) time.Duration {
	return time.Duration((2*principalReserve - a.limiter.TokensAt(now)) / principalRate * float64(time.Second))
}

// Payment is the cost of executing a request, which its principal gets back if the request is refused. A retry has the zero value.
type Payment struct {
	payer *Account
	cost  int
}

// Collect charges the principal, once Table.Add has accepted the request.
func (p Payment) Collect(now time.Time) {
	if p.cost > 0 {
		p.payer.Charge(p.cost, now)
	}
}

func (p Payment) refund(now time.Time) {
	if p.cost > 0 {
		p.payer.Charge(-p.cost, now)
	}
}
