package admission

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// Costs are in bytes.
const (
	// Unit is that of state.Machine.GetCost: 1 KiB, or 100 µs of one core.
	Unit = 1 << 10
	// MessageCost covers one read above TLS.
	MessageCost = Unit / 8
	// QueryCost covers the answer to a query frame, and its write.
	QueryCost = 2 * MessageCost
	// FrameOverhead is the refund for the frames around a call or a message, at two reads each.
	FrameOverhead = 4 * MessageCost
	// TurnCost is that of a TLS handshake, and the most that one turn draws from a shared budget.
	// It is also added for an invalid signature, which spoils a batch, and for an HTTP/2 stream of
	// an unsigned connection, which holds a goroutine and buffers if it stalls.
	TurnCost = 4 * Unit
)

// Budgets, in cost a second.
const (
	// UnsignedRate is for all connections that have shown no valid signature, and
	// SignedRate for all others. Each has a burst of a quarter of a second.
	UnsignedRate = 2000 * Unit
	SignedRate   = 5000 * Unit
	// A new connection has InitialCredit, for its first requests. Credit returns to
	// that level at idleRate, which pays for the pings of an idle stream.
	InitialCredit = 32 * Unit
	idleRate      = Unit / 4
	// maxCredit holds the refund of a full message, so that a gateway's next one does not wait.
	maxCredit = 1024 * Unit
)

// Credit is the balance of one connection.
type Credit struct {
	balance    int
	refilledAt time.Time
}

// NewCredit returns the balance of a connection that is accepted now.
func NewCredit(now time.Time) Credit { return Credit{InitialCredit, now} }

// Add adds a refund or a negative charge, and returns the balance.
func (c *Credit) Add(amount int, now time.Time) int {
	if seconds := now.Sub(c.refilledAt) / time.Second; seconds > 0 {
		c.refilledAt = c.refilledAt.Add(seconds * time.Second)
		c.balance = max(c.balance, min(c.balance+int(seconds)*idleRate, InitialCredit))
	}
	c.balance = min(c.balance+amount, maxCredit)
	return c.balance
}

// getSignatureCost counts the signature of request, and those of a certificate that it cites.
func getSignatureCost(request *certificate.Request) int {
	const signaturesPerUnit = 3
	unitCount := 1
	if !request.HasCitation() {
		unitCount += len(request.Certificate) / len(certificate.Signature{}) / signaturesPerUnit
	}
	if request.Assertion != nil { // it is verified outside a batch
		unitCount++
	}
	return Unit * unitCount
}

func getRetryCost(request *certificate.Request) int { return getSignatureCost(request) + TurnCost/2 }
