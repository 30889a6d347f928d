package submit

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/state"
)

// These limit the cost, in units, of the denials that suspended keys, which may be stolen, add to the log through one member.
const (
	suspendedPerSecond = 20
	suspendedBurst     = 100
)

// Half of suspendedBurst is reserved for the principals that stay within this share, in units of cost.
const (
	denialSharePerSecond = 1
	denialShareBurst     = 4
)

// denialLimiter limits the requests of suspended signers by their cost.
type denialLimiter struct {
	mutex sync.Mutex
	total *rate.Limiter
	// shares is indexed by principal.
	shares *lru.Cache[string, *rate.Limiter]
}

func newDenialLimiter() *denialLimiter {
	shares, _ := lru.New[string, *rate.Limiter](admission.MaxAccountCount) // the size is positive
	return &denialLimiter{total: rate.NewLimiter(suspendedPerSecond, suspendedBurst), shares: shares}
}

// admitInput reports whether the authentic input may be ordered, and then charges for it, which may leave a debt.
func (l *denialLimiter) admitInput(input *state.Input) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, cost := time.Now(), min(input.GetMinCost(), suspendedBurst)
	share, found := l.shares.Get(input.Principal())
	if !found {
		share = rate.NewLimiter(denialSharePerSecond, suspendedBurst) // a limiter charges no more than its burst
		l.shares.Add(input.Principal(), share)
	}
	switch balance := l.total.TokensAt(now); {
	case balance-float64(cost) >= suspendedBurst/2:
	case balance >= 1 && suspendedBurst-share.TokensAt(now) <= denialShareBurst-1:
		share.ReserveN(now, cost)
	default:
		return false
	}
	l.total.ReserveN(now, cost)
	return true
}
