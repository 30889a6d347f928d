package listener

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// Connection is a client's socket below TLS. It is not read while it is in debt,
// so a flood waits in its sender's socket.
type Connection struct {
	nonblock.BufferedConn
	listener *Listener
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
	isRemote bool
	// IsSigned reports that the connection has shown a valid signature of an active key.
	IsSigned atomic.Bool
	// drawing admits one goroutine of the connection to a fairBudget at a time, and guards drawnCost.
	drawing Semaphore
	// drawnCost is the total from the shared budgets. It puts handshakes and new
	// connections ahead of the floods from its own address.
	drawnCost int

	mutex  sync.Mutex
	credit admission.Credit

	// These are guarded by listener.mutex. holding is nil once the connection is closed.
	owner     owner
	holding   *holding
	callCount int
	usedAt    time.Time
}

func newConnection(listener *Listener, conn net.Conn) *Connection {
	c := &Connection{listener: listener, isRemote: isRemote(conn), drawing: make(Semaphore, 1), credit: admission.NewCredit(time.Now())}
	c.Conn = nonblock.Wrap(conn)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *Connection) Read(buffer []byte) (int, error) {
	if c.Spend(c.lifetime, 0) != nil {
		return 0, net.ErrClosed
	}
	if !c.IsSigned.Load() {
		buffer = buffer[:min(len(buffer), max(c.AddCredit(0), admission.TurnCost))]
	}
	length, err := c.Conn.Read(buffer)
	if length > 0 {
		c.AddCredit(-length)
		c.listener.reads.pass()
	}
	return length, err
}

// Close also ends the calls that wait for a budget.
func (c *Connection) Close() error {
	c.cancel()
	c.listener.remove(c)
	return c.Conn.Close()
}

// AddCredit adds a refund or a negative charge, and returns the balance.
func (c *Connection) AddCredit(amount int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.credit.Add(amount, time.Now())
}

// Spend charges cost, and waits until the connection has no debt.
func (c *Connection) Spend(ctx context.Context, cost int) error {
	if c.AddCredit(-cost) >= 0 {
		return nil
	}
	select {
	case c.drawing <- struct{}{}:
		defer c.drawing.Release()
	case <-ctx.Done():
		return ctx.Err()
	}
	for c.AddCredit(0) < 0 {
		budget := c.listener.unsignedBudget
		if c.IsSigned.Load() {
			budget = c.listener.signedBudget
		}
		c.drawnCost += admission.TurnCost
		if err := budget.draw(ctx, c.listener.getOwner(c), c.drawnCost, admission.TurnCost); err != nil {
			return err
		}
		c.AddCredit(admission.TurnCost)
	}
	return nil
}

// trySpend is spend for work that a signed connection does without if it would
// have to wait, because the requests of other principals may be behind it.
func (c *Connection) trySpend(cost int) bool {
	if c.listener.signedBudget.tryDraw(cost) || c.AddCredit(-cost) >= 0 {
		return true
	}
	c.AddCredit(cost)
	return false
}

// transfer refunds a cost that proved to be the work of payer. The caller charges payer.
func (c *Connection) transfer(payer *admission.Account, cost int) {
	c.IsSigned.Store(true)
	c.listener.offerOwner(c, payer.GetPrincipal())
	c.AddCredit(cost)
}
