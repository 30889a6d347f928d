package wan

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bulwark-council/bulwark/internal/lab/monotonic"
)

const (
	maxMemberCount = 256
	endpointCount  = maxMemberCount + MaxSiteCount

	// partitionPollInterval is how soon a blocked dial or read notices a heal.
	partitionPollInterval = 5 * time.Millisecond
)

// Endpoint is a member, or all clients of one site.
type Endpoint struct {
	id   uint16
	site uint8
}

// NewMemberEndpoint returns the endpoint of a member at the site with the given index.
func NewMemberEndpoint(memberID uint8, siteIndex int) Endpoint {
	return Endpoint{id: uint16(memberID), site: uint8(siteIndex)}
}

// NewClientEndpoint returns the endpoint of the clients at the site with the given index.
func NewClientEndpoint(siteIndex int) Endpoint {
	return Endpoint{id: uint16(maxMemberCount + siteIndex), site: uint8(siteIndex)}
}

// link is one direction between two sites, padded to a cache line.
type link struct {
	busyUntil atomic.Int64
	byteCount atomic.Uint64
	_         [48]byte
}

// counter is padded to a cache line.
type counter struct {
	atomic.Uint64
	_ [56]byte
}

// sharedState is the layout of the mapped file. All processes run the same
// binary, and the file does not outlive a run.
type sharedState struct {
	links [MaxSiteCount][MaxSiteCount]link
	// sentSizes counts the bytes that each endpoint has written, also to plain connections.
	sentSizes [endpointCount]counter
	// partitionCounts is the number of partitions that block each direction.
	partitionCounts [endpointCount][endpointCount]atomic.Int32
	// The remaining fields are written once, before other processes start.
	delay            [MaxSiteCount][MaxSiteCount]time.Duration
	jitter           time.Duration
	bitsPerSecond    float64
	hasRemoteClients bool
}

// Network is one process's handle on the emulated network. It is safe for
// concurrent use. The mapping lasts until the process exits, since connections
// may still use it.
type Network struct {
	state *sharedState
	// UsesRuntimeTimers saves two file descriptors for each later connection, and
	// adds up to 1 ms to its delays. A process with thousands of connections needs it.
	UsesRuntimeTimers bool
}

// Create creates the network's file at path. Other processes then Open it.
func Create(path string, profile *Profile) (*Network, error) {
	if err := os.WriteFile(path, make([]byte, unsafe.Sizeof(sharedState{})), 0o600); err != nil {
		return nil, err
	}
	network, err := Open(path)
	if err != nil {
		return nil, err
	}
	network.state.delay = profile.Delay
	network.state.jitter = profile.Jitter
	network.state.bitsPerSecond = profile.BitsPerSecond
	return network, nil
}

// Open joins the network whose file is at path.
func Open(path string) (_ *Network, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	const size = int(unsafe.Sizeof(sharedState{}))
	if info.Size() != int64(size) {
		return nil, fmt.Errorf("network file %s has %d bytes, expected %d", path, info.Size(), size)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return &Network{state: (*sharedState)(unsafe.Pointer(&mapping[0]))}, nil
}

// Block stops all traffic from each of sources to each of destinations until
// heal is called. As with TCP, data is withheld and not lost, and neither end
// gets an error.
func (n *Network) Block(sources, destinations []Endpoint) (heal func()) {
	addCount := func(delta int32) {
		for _, source := range sources {
			for _, destination := range destinations {
				n.state.partitionCounts[source.id][destination.id].Add(delta)
			}
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

func (n *Network) isBlocked(source, destination Endpoint) bool {
	return n.state.partitionCounts[source.id][destination.id].Load() > 0
}

// SetRemoteClients says that the clients run on other machines, which cannot see this network's partitions.
// A member then withholds its writes to a blocked client. Call it before other processes open the network.
func (n *Network) SetRemoteClients() { n.state.hasRemoteClients = true }

// isBlockedAtSender reports whether source must withhold its writes, because destination cannot.
func (n *Network) isBlockedAtSender(source, destination Endpoint) bool {
	return n.state.hasRemoteClients && destination.id >= maxMemberCount && n.isBlocked(source, destination)
}

// CountSentBytes returns the number of bytes that source has written so far.
func (n *Network) CountSentBytes(source Endpoint) uint64 { return n.state.sentSizes[source.id].Load() }

// CountInterSiteBytes returns the number of bytes sent between different sites so far.
func (n *Network) CountInterSiteBytes() uint64 {
	var total uint64
	for source := range MaxSiteCount {
		for destination := range MaxSiteCount {
			total += n.state.links[source][destination].byteCount.Load()
		}
	}
	return total
}

// schedule accounts for size bytes. It returns when they will have left the
// sender's site and when they arrive, or zero for "at once".
func (n *Network) schedule(source, destination Endpoint, size int) (departure, arrival monotonic.Instant) {
	delay := n.state.delay[source.site][destination.site]
	if source.site != destination.site {
		link := &n.state.links[source.site][destination.site]
		link.byteCount.Add(uint64(size))
		if n.state.jitter > 0 {
			delay += rand.N(n.state.jitter)
		}
		if n.state.bitsPerSecond > 0 {
			departure = link.reserve(time.Duration(float64(size) * 8 / n.state.bitsPerSecond * float64(time.Second)))
			return departure, departure.Add(delay)
		}
	}
	if delay == 0 {
		// Without a timestamp the connection also works between machines.
		return 0, 0
	}
	return 0, monotonic.Now().Add(delay)
}

// reserve occupies the link for duration and returns when that ends.
func (l *link) reserve(duration time.Duration) monotonic.Instant {
	for {
		busyUntil := l.busyUntil.Load()
		end := max(monotonic.Instant(busyUntil), monotonic.Now()).Add(duration)
		if l.busyUntil.CompareAndSwap(busyUntil, int64(end)) {
			return end
		}
	}
}

// Dial connects local to remote, which accepts at address through Wrap. It
// takes the round trip of a TCP handshake, and waits while either direction is blocked.
func (n *Network) Dial(ctx context.Context, local, remote Endpoint, address string) (net.Conn, error) {
	wait := 2 * n.state.delay[local.site][remote.site]
	for {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		case <-time.After(wait):
		}
		if !n.isBlocked(local, remote) && !n.isBlocked(remote, local) {
			break
		}
		wait = partitionPollInterval
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection, err := newConn(n, socket, local)
	if err != nil {
		return nil, err
	}
	if err := connection.sendPreamble(remote); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// Wrap returns a listener for local. It emulates the network for connections
// made by Dial and passes all others through, so that ordinary clients work too.
// The dialing side must write first, as it does in TLS.
func (n *Network) Wrap(inner net.Listener, local Endpoint) net.Listener {
	return &listener{Listener: inner, network: n, local: local}
}

type listener struct {
	net.Listener
	network *Network
	local   Endpoint
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection, err := newConn(l.network, socket, l.local)
	if err != nil {
		return nil, err
	}
	return connection, nil
}
