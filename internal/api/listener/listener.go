// Package listener accepts the connections of the API port, and limits what each connection and each call may use.
// Package admission defines the costs, and says who pays for what.
package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// Listener accepts every connection, and serves TLS. When connections or calls reach
// MaxOpenCount it closes a connection of the owner that has the most, so no owner
// can keep another out by holding them.
type Listener struct {
	net.Listener
	// AnswerQuery must be set before Accept if the TLS configuration offers queryframe.Protocol.
	AnswerQuery queryframe.Handler

	reads                        readGate
	tlsConfig                    *tls.Config
	gauge                        prometheus.Gauge
	unsignedBudget, signedBudget *fairBudget
	remoteBudget                 *fairBudget
	// countSiteMembers returns the number of members that share remoteRate.
	countSiteMembers func() int
	// maxConnectionCount is below MaxOpenCount if the process has few descriptors.
	maxConnectionCount int

	mutex                      sync.Mutex
	holdings                   map[owner]*holding
	connectionCount, callCount int
}

// holding is what one owner has open.
type holding struct {
	connections []*Connection
	callCount   int
}

// New wraps listener. gauge counts its connections, and countSiteMembers returns the number of members at this member's site.
func New(listener net.Listener, tlsConfig *tls.Config, gauge prometheus.Gauge, countSiteMembers func() int) *Listener {
	tlsConfig.GetConfigForClient = paceHandshake
	return &Listener{
		Listener: listener, tlsConfig: tlsConfig, gauge: gauge, holdings: map[owner]*holding{},
		unsignedBudget:     newFairBudget(admission.UnsignedRate, admission.UnsignedRate/4),
		signedBudget:       newFairBudget(admission.SignedRate, admission.SignedRate/4),
		remoteBudget:       newFairBudget(remoteRate, 4*admission.TurnCost),
		countSiteMembers:   countSiteMembers,
		maxConnectionCount: min(MaxOpenCount, disk.CountSpareDescriptors()/2),
	}
}

// Accept skips the connections that their clients have closed. After a long pause the
// kernel holds thousands, whose handshakes would use unsignedBudget ahead of new clients.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if !nonblock.IsClosedByPeer(conn) {
			return newPlaintextConn(l.addConnection(conn), l.tlsConfig), nil
		}
		_ = conn.Close() // nothing was sent
	}
}

// getRemoteBudget returns this member's equal part of its site's remoteRate.
func (l *Listener) getRemoteBudget() *fairBudget {
	l.remoteBudget.limiter.SetLimit(rate.Limit(remoteRate / l.countSiteMembers()))
	return l.remoteBudget
}

// getAddressOwner counts an IPv6 /64 network as one address, and so all networks other than IP.
func getAddressOwner(remote net.Addr) owner {
	parsed, _ := netip.ParseAddrPort(remote.String())
	address := parsed.Addr().Unmap()
	if address.Is6() {
		address = netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return owner{address: address}
}

func (l *Listener) addConnection(conn net.Conn) *Connection {
	added := newConnection(l, conn)
	l.mutex.Lock()
	var evicted *Connection
	if l.connectionCount == l.maxConnectionCount {
		evicted = l.selectEvictedLocked(func(held *holding) int { return len(held.connections) })
		l.removeLocked(evicted)
	}
	l.addLocked(added, getAddressOwner(conn.RemoteAddr()))
	l.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close() // fails only if it is closed already
	}
	return added
}

// selectEvictedLocked takes the owner with the highest count, and of its connections the
// one with the most calls, and then the one that has gone longest without a principal's work.
func (l *Listener) selectEvictedLocked(getCount func(*holding) int) *Connection {
	var largest *holding
	for _, held := range l.holdings {
		if largest == nil || getCount(held) > getCount(largest) {
			largest = held
		}
	}
	return slices.MaxFunc(largest.connections, func(a, b *Connection) int {
		return cmp.Or(cmp.Compare(a.callCount, b.callCount), b.usedAt.Compare(a.usedAt))
	})
}

func (l *Listener) addLocked(c *Connection, key owner) {
	if l.holdings[key] == nil {
		l.holdings[key] = new(holding)
	}
	c.owner, c.holding, c.usedAt = key, l.holdings[key], time.Now()
	c.holding.connections = append(c.holding.connections, c)
	c.holding.callCount += c.callCount
	l.connectionCount, l.callCount = l.connectionCount+1, l.callCount+c.callCount
	l.gauge.Set(float64(l.connectionCount))
}

func (l *Listener) removeLocked(c *Connection) {
	held := c.holding
	if held == nil {
		return
	}
	held.connections = slices.DeleteFunc(held.connections, func(other *Connection) bool { return other == c })
	if len(held.connections) == 0 {
		delete(l.holdings, c.owner)
	}
	held.callCount -= c.callCount
	c.holding, l.connectionCount, l.callCount = nil, l.connectionCount-1, l.callCount-c.callCount
	l.gauge.Set(float64(l.connectionCount))
}

func (l *Listener) remove(c *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeLocked(c)
}

func (l *Listener) getOwner(c *Connection) owner {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return c.owner
}

// offerOwner records that c carried work of principal. A connection belongs to the
// least loaded of its principals, so a hostile one does not endanger a gateway.
func (l *Listener) offerOwner(c *Connection, principal string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.usedAt = time.Now()
	if c.holding == nil || c.owner.principal == principal {
		return
	}
	getLoad := func(held *holding) int {
		if held == nil {
			return 0
		}
		return len(held.connections) + held.callCount
	}
	if key := (owner{principal: principal}); c.owner.principal == "" || getLoad(l.holdings[key])+1+c.callCount < getLoad(c.holding) {
		l.removeLocked(c)
		l.addLocked(c, key)
	}
}

// startCall reports whether c may start a call, which endCall must then end.
func (l *Listener) startCall(c *Connection) bool {
	l.mutex.Lock()
	var evicted *Connection
	if l.callCount >= MaxOpenCount {
		if evicted = l.selectEvictedLocked(func(held *holding) int { return held.callCount }); evicted.owner == c.owner && c.owner.principal != "" {
			l.mutex.Unlock()
			return false // the principal itself holds the most
		}
		l.removeLocked(evicted)
	}
	isOpen := c.holding != nil
	if isOpen {
		l.addCallsLocked(c, 1)
	}
	l.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close() // fails only if it is closed already
	}
	return isOpen
}

func (l *Listener) endCall(c *Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.holding != nil {
		l.addCallsLocked(c, -1)
	}
}

func (l *Listener) addCallsLocked(c *Connection, count int) {
	c.callCount, c.holding.callCount, l.callCount = c.callCount+count, c.holding.callCount+count, l.callCount+count
}

// paceHandshake is a tls.Config.GetConfigForClient that keeps the configuration. It
// runs after the client's hello and before any key exchange, so a silent client holds nothing.
func paceHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	conn, _ := hello.Conn.(*Connection) // newPlaintextConn uses no other
	ctx, cancel := context.WithTimeout(conn.lifetime, handshakeTimeout)
	defer cancel()
	return nil, conn.listener.unsignedBudget.draw(ctx, conn.listener.getOwner(conn), 0, admission.TurnCost)
}
