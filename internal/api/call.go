package api

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/auth"
)

// call is one HTTP request. As its http.ResponseWriter, it charges for the response.
type call struct {
	http.ResponseWriter
	ctx        context.Context
	server     *Server
	connection *connection

	// reader pays for a read once its token is verified. It is nil for other calls.
	reader *admission.Account
	// token is the verified read token of reader.
	token *auth.Token
	// isBulk reports that package logserver limits the response, in place of the reader's budget.
	isBulk bool
	// authorizeWrite, unless nil, must succeed before each part of the response.
	authorizeWrite func(context.Context) error
	// isAnswering reports that the further responses answer submissions, whose cost includes them.
	isAnswering atomic.Bool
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
	metered := conn.(*plaintextConn).metered //nolint:forcetypeassert // meteredListener accepts no other
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(metered.lifetime, cancel)
	return context.WithValue(ctx, connectionKey{}, metered)
}

func getCall(ctx context.Context) *call {
	found, _ := ctx.Value(callKey{}).(*call) // serveHTTP adds it to every request
	return found
}

func (c *call) getOwner() owner {
	if c.reader != nil {
		return owner{principal: c.reader.GetPrincipal()}
	}
	return c.connection.listener.getOwner(c.connection)
}

// transferOverhead has payer take over the cost of the call itself, the first time.
func (c *call) transferOverhead(payer *admission.Account) {
	if c.overhead > 0 {
		payer.Charge(c.overhead, time.Now())
		c.connection.transfer(payer, c.overhead)
		c.overhead = 0
	}
}

// payingCall is the admission.Connection of a call.
type payingCall struct{ call *call }

func (p payingCall) IsSigned() bool { return p.call.connection.isSigned.Load() }

func (p payingCall) MarkSigned() { p.call.connection.isSigned.Store(true) }

func (p payingCall) AddCredit(amount int) { p.call.connection.addCredit(amount) }

func (p payingCall) TrySpend(cost int) bool { return p.call.connection.trySpend(cost) }

func (p payingCall) Transfer(payer *admission.Account, cost int) {
	p.call.transferOverhead(payer)
	p.call.connection.transfer(payer, cost)
}

func (c *call) chargeTime(duration time.Duration) {
	cost := int(duration * unit / unitTime)
	if c.reader != nil {
		c.reader.Charge(cost, time.Now())
	} else { // the lookup of a retry may have waited for a commit, which is no work
		c.connection.addCredit(-min(cost, admission.InitialCredit))
	}
}

func (c *call) Write(data []byte) (int, error) {
	if c.authorizeWrite != nil {
		if err := c.authorizeWrite(c.ctx); err != nil {
			c.isTruncated.Store(true)
			return 0, err
		}
	}
	switch {
	case c.isAnswering.Load():
		return c.ResponseWriter.Write(data)
	case c.reader == nil:
		if err := c.connection.spend(c.ctx, len(data)); err != nil {
			c.isTruncated.Store(true)
			return 0, err
		}
	case c.isBulk:
		c.connection.addCredit(len(data) / 16) // for the reader's window updates
	default:
		c.reader.Charge(len(data), time.Now())
	}
	if !c.connection.isRemote || !c.connection.isSigned.Load() {
		return c.ResponseWriter.Write(data)
	}
	return c.writeRemote(data)
}

// writeRemote sends data in small parts, since a burst would delay the votes on the same link.
func (c *call) writeRemote(data []byte) (length int, err error) {
	budget := c.server.getRemoteBudget()
	for part := range slices.Chunk(data, turnCost) {
		if err := budget.draw(c.ctx, c.getOwner(), length, len(part)); err != nil {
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

// getRemoteBudget returns this member's equal part of its site's remoteRate.
func (s *Server) getRemoteBudget() *fairBudget {
	membership, siteSize := s.config.Council().Membership(), 0
	self, isMember := membership.Find(s.config.Self)
	for _, member := range membership.Members() {
		if !isMember || member.Site == self.Site {
			siteSize++
		}
	}
	s.remoteBudget.limiter.SetLimit(rate.Limit(remoteRate / siteSize))
	return s.remoteBudget
}

func (c *call) Flush() { _ = http.NewResponseController(c.ResponseWriter).Flush() } // the next Write reports a failure

func (c *call) Unwrap() http.ResponseWriter { return c.ResponseWriter }
