package latency

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/monotonic"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The lab's emulation is linked into its processes. This one delays IP packets
// instead, so it applies to any binary, and to TCP handshakes.

const (
	maxPacketSize  = 60_000
	maxQueueLength = 1 << 14
	// siteOffset is the offset in an IPv4 header of the last byte of the destination.
	siteOffset = 19
)

// site is a network namespace with one address. Traffic inside it is not delayed.
type site struct {
	name, address     string
	namespace, device *os.File
}

type packet struct {
	data  []byte
	dueAt monotonic.Instant
}

// runOnThread calls run on a thread that then ends, so that no other goroutine inherits its namespace.
func runOnThread(run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- run()
	}()
	return <-result
}

// runInside applies to the sockets and the processes that run creates.
func (s *site) runInside(run func() error) error {
	return runOnThread(func() error {
		if err := unix.Setns(int(s.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return run()
	})
}

func (s *site) dialMember(ctx context.Context, member certificate.Member) (conn net.Conn, err error) {
	err = s.runInside(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", member.APIAddress)
		return err
	})
	return conn, err
}

func (s *site) createNamespace() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	s.namespace, err = os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("wan") // fails only for a long name
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return err
	}
	s.device = os.NewFile(uintptr(descriptor), "wan")
	script := fmt.Sprintf("ip link set lo up && ip address add %s/24 dev wan && ip link set wan up mtu %d txqueuelen %d", s.address, maxPacketSize, maxQueueLength)
	return exec.Command("sh", "-c", script).Run()
}

// startNetwork returns the sites of profile, or skips the benchmark if it may not create them.
func startNetwork(b *testing.B, profile *wan.Profile) (sites []*site) {
	for index, planned := range profile.Sites {
		created := &site{name: planned.Name, address: fmt.Sprintf("10.0.0.%d", index+1)}
		if err := runOnThread(created.createNamespace); err != nil {
			b.Skipf("a network namespace needs root, /dev/net/tun and ip: %v", err)
		}
		b.Cleanup(func() { _, _ = created.device.Close(), created.namespace.Close() })
		sites = append(sites, created)
	}
	for from, source := range sites {
		queues := make([]chan packet, len(sites))
		for to, destination := range sites {
			timer, err := monotonic.NewTimer()
			require.NoError(b, err)
			queues[to] = make(chan packet, maxQueueLength)
			go destination.deliverPackets(queues[to], timer)
		}
		go func() {
			buffer := make([]byte, maxPacketSize)
			for length, err := source.device.Read(buffer); err == nil; length, err = source.device.Read(buffer) {
				if to := int(buffer[siteOffset]) - 1; buffer[0]>>4 == 4 && to >= 0 && to < len(sites) {
					queues[to] <- packet{append([]byte(nil), buffer[:length]...), monotonic.Now().Add(profile.Delay[from][to])}
				}
			}
			for _, queue := range queues {
				close(queue)
			}
		}()
	}
	return sites
}

func (s *site) deliverPackets(queue <-chan packet, timer *monotonic.Timer) {
	defer timer.Close()
	for next := range queue {
		if timer.WaitUntil(next.dueAt) == nil {
			_, _ = s.device.Write(next.data) // TCP repeats a lost packet
		}
	}
}
