package crash

import (
	"context"
	"fmt"
	"net"
	"sync"
)

const anyLoopbackPort = "127.0.0.1:0"

// A network maps the addresses in a council's files to free loopback ports, so
// that copies of one council can run at the same time and never reach each other.
type network struct {
	// mutex is held during a dial, so that the port cannot pass to another copy meanwhile.
	mutex     sync.RWMutex
	listeners map[string]net.Listener
}

type mappedListener struct {
	net.Listener
	network *network
	address string
}

func (n *network) listen(address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", anyLoopbackPort)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners == nil {
		n.listeners = map[string]net.Listener{}
	}
	n.listeners[address] = listener
	return &mappedListener{listener, n, address}, nil
}

func (l *mappedListener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.network.listeners[l.address] == l.Listener {
		delete(l.network.listeners, l.address)
	}
	return l.Listener.Close()
}

func (n *network) dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	listener := n.listeners[address]
	if listener == nil {
		return nil, fmt.Errorf("no member listens on %s", address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
}
