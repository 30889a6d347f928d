package listener

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/auth"
)

// Call is one HTTP request. As its http.ResponseWriter, it charges for the response.
type Call struct {
	http.ResponseWriter
	Context    context.Context
	Connection *Connection

	// reader pays for a read once its token is verified. It is nil for other calls.
	reader *admission.Account
	// Token is the verified read token of reader.
	Token *auth.Token
	// IsBulk reports that package logserver limits the response, in place of the reader's budget.
	IsBulk bool
	// AuthorizeWrite, unless nil, must succeed before each part of the response.
	AuthorizeWrite func(context.Context) error
	// IsAnswering reports that the further responses answer submissions, whose cost includes them.
	IsAnswering atomic.Bool
	// isTruncated reports that a part of the response was dropped: its reader lost access, or the call ended while it waited for a budget.
	isTruncated atomic.Bool
	// overhead is what the connection has paid for the call, until a principal takes it over.
	overhead int
}

type (
	connectionKey struct{}
	callKey       struct{}
)

// addConnection is an http.Server.ConnContext. The context ends when the connection is closed, so
// the calls of an evicted connection leave every queue.
func addConnection(ctx context.Context, conn net.Conn) context.Context {
	metered := conn.(*plaintextConn).metered //nolint:forcetypeassert // Listener accepts no other
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(metered.lifetime, cancel)
	return context.WithValue(ctx, connectionKey{}, metered)
}

// GetCall returns the call of a context that Handler has passed on.
func GetCall(ctx context.Context) *Call {
	found, _ := ctx.Value(callKey{}).(*Call) // Handler adds it to every request
	return found
}

func (c *Call) getOwner() owner {
	if c.reader != nil {
		return owner{principal: c.reader.GetPrincipal()}
	}
	return c.Connection.listener.getOwner(c.Connection)
}

// transferOverhead has payer take over the cost of the call itself, the first time.
func (c *Call) transferOverhead(payer *admission.Account) {
	if c.overhead > 0 {
		payer.Charge(c.overhead, time.Now())
		c.Connection.transfer(payer, c.overhead)
		c.overhead = 0
	}
}

// AsPayer returns the call as the connection that package admission charges.
func (c *Call) AsPayer() admission.Connection { return payingCall{c} }

// SetReader has reader pay for the rest of the call. It returns false if reader stays over its budget for SlotTimeout.
func (c *Call) SetReader(reader *admission.Account) bool {
	if !waitForBalance(c.Context, reader) {
		return false
	}
	c.reader = reader
	c.transferOverhead(reader)
	return true
}

// GetReaderName returns the principal whose read token the call has shown.
func (c *Call) GetReaderName() string { return c.reader.GetPrincipal() }

// SpendOverhead charges the connection for cost, which a principal takes over together with size bytes that were read.
func (c *Call) SpendOverhead(cost, size int) error {
	if err := c.Connection.Spend(c.Context, cost); err != nil {
		return err
	}
	c.overhead += cost + size
	return nil
}

// payingCall is the admission.Connection of a call.
type payingCall struct{ call *Call }

func (p payingCall) IsSigned() bool { return p.call.Connection.IsSigned.Load() }

func (p payingCall) MarkSigned() { p.call.Connection.IsSigned.Store(true) }

func (p payingCall) AddCredit(amount int) { p.call.Connection.AddCredit(amount) }

func (p payingCall) TrySpend(cost int) bool { return p.call.Connection.trySpend(cost) }

func (p payingCall) Transfer(payer *admission.Account, cost int) {
	p.call.transferOverhead(payer)
	p.call.Connection.transfer(payer, cost)
}

func (c *Call) chargeTime(duration time.Duration) {
	cost := int(duration * admission.Unit / unitTime)
	if c.reader != nil {
		c.reader.Charge(cost, time.Now())
	} else { // the lookup of a retry may have waited for a commit, which is no work
		c.Connection.AddCredit(-min(cost, admission.InitialCredit))
	}
}

func (c *Call) Write(data []byte) (int, error) {
	if c.AuthorizeWrite != nil {
		if err := c.AuthorizeWrite(c.Context); err != nil {
			c.isTruncated.Store(true)
			return 0, err
		}
	}
	switch {
	case c.IsAnswering.Load():
		return c.ResponseWriter.Write(data)
	case c.reader == nil:
		if err := c.Connection.Spend(c.Context, len(data)); err != nil {
			c.isTruncated.Store(true)
			return 0, err
		}
	case c.IsBulk:
		c.Connection.AddCredit(len(data) / 16) // for the reader's window updates
	default:
		c.reader.Charge(len(data), time.Now())
	}
	if !c.Connection.isRemote || !c.Connection.IsSigned.Load() {
		return c.ResponseWriter.Write(data)
	}
	return c.writeRemote(data)
}

// writeRemote sends data in small parts, since a burst would delay the votes on the same link.
func (c *Call) writeRemote(data []byte) (length int, err error) {
	budget := c.Connection.listener.getRemoteBudget()
	for part := range slices.Chunk(data, admission.TurnCost) {
		if err := budget.draw(c.Context, c.getOwner(), length, len(part)); err != nil {
			c.isTruncated.Store(true)
			return length, err
		}
		partLength, err := c.ResponseWriter.Write(part)
		if length += partLength; err != nil {
			return length, err
		}
	}
	return length, nil
}

// Flush implements http.Flusher.
func (c *Call) Flush() { _ = http.NewResponseController(c.ResponseWriter).Flush() } // the next Write reports a failure

// Unwrap serves http.ResponseController.
func (c *Call) Unwrap() http.ResponseWriter { return c.ResponseWriter }
