package api

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// connection is a client's socket below TLS. It is not read while it is in debt,
// so a flood waits in its sender's socket.
type connection struct {
	net.Conn
	listener *meteredListener
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
	isRemote bool
	// isSigned reports that the connection has shown a valid signature of an active key.
	isSigned atomic.Bool
	// drawing admits one goroutine of the connection to a fairBudget at a time, and guards drawnCost.
	drawing semaphore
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

func newConnection(listener *meteredListener, conn net.Conn) *connection {
	c := &connection{Conn: nonblock.Wrap(conn), listener: listener, isRemote: isRemote(conn), drawing: make(semaphore, 1), credit: admission.NewCredit(time.Now())}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.spend(c.lifetime, 0) != nil {
		return 0, net.ErrClosed
	}
	if !c.isSigned.Load() {
		buffer = buffer[:min(len(buffer), max(c.addCredit(0), turnCost))]
	}
	length, err := c.Conn.Read(buffer)
	if length > 0 {
		c.addCredit(-length)
	}
	return length, err
}

func (c *connection) Close() error {
	c.cancel()
	c.listener.remove(c)
	return c.Conn.Close()
}

// addCredit adds a refund or a negative charge, and returns the balance.
func (c *connection) addCredit(amount int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.credit.Add(amount, time.Now())
}

// spend charges cost, and waits until the connection has no debt.
func (c *connection) spend(ctx context.Context, cost int) error {
	if c.addCredit(-cost) >= 0 {
		return nil
	}
	select {
	case c.drawing <- struct{}{}:
		defer c.drawing.release()
	case <-ctx.Done():
		return ctx.Err()
	}
	for c.addCredit(0) < 0 {
		budget := c.listener.unsignedBudget
		if c.isSigned.Load() {
			budget = c.listener.signedBudget
		}
		c.drawnCost += turnCost
		if err := budget.draw(ctx, c.listener.getOwner(c), c.drawnCost, turnCost); err != nil {
			return err
		}
		c.addCredit(turnCost)
	}
	return nil
}

// trySpend is spend for work that a signed connection does without if it would
// have to wait, because the requests of other principals may be behind it.
func (c *connection) trySpend(cost int) bool {
	if c.listener.signedBudget.tryDraw(cost) || c.addCredit(-cost) >= 0 {
		return true
	}
	c.addCredit(cost)
	return false
}

// transfer refunds a cost that proved to be the work of payer. The caller charges payer.
func (c *connection) transfer(payer *admission.Account, cost int) {
	c.isSigned.Store(true)
	c.listener.offerOwner(c, payer.GetPrincipal())
	c.addCredit(cost)
}

type semaphore chan struct{}

func (s semaphore) tryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s semaphore) release() { <-s }
