package admission

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Verdict is the result of Gate.Screen.
type Verdict uint8

// Both refusals reach the client as a refusal for overload.
const (
	Admitted Verdict = iota
	Overloaded
	OverBudget
)

// Connection is the payer of a submission until its principal is known. No method blocks.
type Connection interface {
	// IsSigned reports that MarkSigned or Transfer has been called.
	IsSigned() bool
	// MarkSigned records that the connection has shown a valid signature of an active key.
	MarkSigned()
	// AddCredit adds a refund or a negative charge.
	AddCredit(amount int)
	// TrySpend takes cost from the shared budget or the credit, and reports false if that would need a wait.
	TrySpend(cost int) bool
	// Transfer refunds a cost that proved to be the work of payer, who has been charged.
	Transfer(payer *Account, cost int)
}

// Waiters is a Table, or a wrapper that locks it.
type Waiters interface {
	HasSubmission(key certificate.RequestKey) bool
	IsShed(principal string, now time.Time) bool
}

// Gate checks the budgets of submissions. It is safe for concurrent use if Waiters is.
type Gate struct {
	Machine  *state.Machine
	Accounts Accounts
	Waiters  Waiters
}

// Candidate is a submission on its way through a Gate.
type Candidate struct {
	Input *state.Input
	// IsNew reports that the request names an active key, and is not ordered, waiting, expired or, once
	// verified, too costly. Only then does its principal pay, since anyone who has seen a request can send it again.
	IsNew bool
	// IsCharged reports that the principal has paid.
	IsCharged bool
	// size is that of the encoded request. totalCost adds execution to intakeCost once the signature is verified.
	size, intakeCost, totalCost int
}

// NewCandidate returns the candidate for a request of size bytes.
func NewCandidate(input *state.Input, size int) Candidate {
	return Candidate{Input: input, size: size, intakeCost: size + getSignatureCost(input.Request())}
}

// GetIntakeCost returns the cost of the request's bytes and signatures.
func (c *Candidate) GetIntakeCost() int { return c.intakeCost }

// GetConnectionCost returns what conn must pay for c after Screen, beyond the bytes that it has paid for.
func (c *Candidate) GetConnectionCost(conn Connection, isRefused bool) int {
	switch {
	case isRefused:
		return MessageCost - c.size*7/8 // parsing costs far less than the price of the bytes
	case c.IsNew:
		return getSignatureCost(c.Input.Request())
	case !conn.IsSigned():
		return getRetryCost(c.Input.Request())
	}
	return 0
}

// Screen refuses next if its cost cannot be paid. It charges the principal nothing, since the signature may be forged.
// earlierCosts holds what the earlier candidates of the message will cost each principal, and Screen adds to it.
func (g *Gate) Screen(conn Connection, next *Candidate, earlierCosts map[string]int, councilTime certificate.Timestamp, now time.Time) Verdict {
	request := next.Input.Request()
	next.IsNew = GetSignerStatus(g.Machine.Directory(), request) == state.StatusActive &&
		!g.Waiters.HasSubmission(next.Input.Key()) && g.Machine.IsNewRequest(next.Input, councilTime)
	if !next.IsNew {
		if conn.IsSigned() && !conn.TrySpend(getRetryCost(request)) {
			return Overloaded
		}
		return Admitted
	}
	if isSheddable(request) && g.Waiters.IsShed(request.Principal, now) {
		return Overloaded
	}
	next.totalCost = next.Input.GetMinCost() * Unit
	if !g.canAfford(request, earlierCosts[request.Principal]+next.totalCost, now) {
		return OverBudget
	}
	earlierCosts[request.Principal] += next.totalCost
	return Admitted
}

func (g *Gate) canAfford(request *certificate.Request, cost int, now time.Time) bool {
	if isSheddable(request) {
		cost += principalReserve
	}
	return g.Accounts.getBalance(request.Principal, now) >= cost
}

// isSheddable reports whether request certainly has no claim on reserved capacity.
func isSheddable(request *certificate.Request) bool {
	return request.Kind == certificate.RequestAction && !request.Urgent
}

// CheckFullCost estimates an authentic request, and reports false if its principal cannot afford it.
// Anyone can send a refused request again, so the connection pays for that estimate.
func (g *Gate) CheckFullCost(conn Connection, next *Candidate, now time.Time) bool {
	const estimateShare = 8 // of the cost, for the estimate's own time
	if !next.IsNew {
		return true
	}
	cost, err := g.Machine.CheckCost(next.Input)
	next.IsNew, next.totalCost = err == nil, cost*Unit // the replica refuses a request that is too costly
	if next.IsNew && g.canAfford(next.Input.Request(), next.totalCost, now) {
		return true
	}
	conn.AddCredit(-next.totalCost / estimateShare)
	return !next.IsNew
}

// Charge has the principal pay for the intake of an authentic request whose key is active, and returns
// the rest of the cost. It reports false if other connections have spent the principal's balance.
func (g *Gate) Charge(conn Connection, next *Candidate, now time.Time) (payment Payment, isAffordable bool) {
	request := next.Input.Request()
	if !next.IsNew {
		conn.MarkSigned()
		return Payment{}, true
	}
	if g.Waiters.HasSubmission(next.Input.Key()) { // a copy was verified at the same time
		conn.AddCredit(-TurnCost / 2)
		return Payment{}, true
	}
	payer, spentCost := g.Accounts.Get(request.Principal), min(next.totalCost, next.intakeCost)
	isAffordable = g.canAfford(request, next.totalCost, now)
	payer.Charge(spentCost, now)
	next.IsCharged = true
	conn.Transfer(payer, next.intakeCost+MessageCost/4) // with the tag
	return Payment{payer, next.totalCost - spentCost}, isAffordable
}

// GetSignerStatus returns the status of the request's principal or key, whichever is less active.
func GetSignerStatus(directory *state.Directory, request *certificate.Request) state.Status {
	if principal, found := directory.FindPrincipal(request.Principal); found {
		if i := slices.IndexFunc(principal.Keys, func(key state.Key) bool { return key.ID == request.KeyID }); i >= 0 {
			return max(principal.Status, principal.Keys[i].Status)
		}
	}
	return state.StatusRevoked
}
