package provision

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
)

// PortsPerMember is the number of consecutive ports that a member of a test
// council uses: peer, API and metrics, in that order.
const PortsPerMember = 3

// Automatic ports are below the ephemeral range, from which the kernel could
// give a stopped member's port to an outgoing connection.
const (
	minAutomaticPort = 10000
	maxAutomaticPort = 32000
	portBlockSize    = 16
	portAttemptCount = 100
	loopbackHost     = "127.0.0.1"
)

// reservations keeps the sockets that reserve port blocks from being closed by
// the garbage collector.
var reservations struct {
	sync.Mutex
	sockets []net.PacketConn
}

// FindFreeBasePort returns the first of a random range of loopback ports that
// is free now and large enough for memberCount members. No other call, in any
// process, returns an overlapping range until this process exits.
func FindFreeBasePort(memberCount int) (int, error) {
	if err := checkMemberCount(memberCount); err != nil {
		return 0, err
	}
	portCount := memberCount * PortsPerMember
	var err error
	for range portAttemptCount {
		basePort := minAutomaticPort + portBlockSize*rand.IntN((maxAutomaticPort-minAutomaticPort-portCount)/portBlockSize)
		if err = reservePorts(basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports in %d to %d: %w", portCount, minAutomaticPort, maxAutomaticPort, err)
}

// reservePorts checks that the TCP ports are free. The ports of a member that
// is stopped or not yet started pass that check too, so it also binds the first
// UDP port of each block, as an advisory lock.
func reservePorts(basePort, portCount int) (err error) {
	var sockets []net.PacketConn
	defer func() {
		if err != nil {
			for _, socket := range sockets {
				_ = socket.Close() // it carried no data
			}
		}
	}()
	for offset := range portCount {
		address := joinHostPort(loopbackHost, basePort+offset)
		if offset%portBlockSize == 0 {
			socket, err := net.ListenPacket("udp", address)
			if err != nil {
				return err
			}
			sockets = append(sockets, socket)
		}
		if err := probePort(address); err != nil {
			return err
		}
	}
	reservations.Lock()
	defer reservations.Unlock()
	reservations.sockets = append(reservations.sockets, sockets...)
	return nil
}

// probePort checks that address can be bound, and leaves it free.
func probePort(address string) error {
	// A child that forked while the listener was open would hold the port until its
	// exec. On other systems package net takes this lock itself, and must not find it held.
	if runtime.GOOS == "linux" {
		// Package os forks once without the lock, to test for pidfd support. FindProcess waits for that test.
		if process, err := os.FindProcess(os.Getpid()); err == nil {
			_ = process.Release() // it only closes the pidfd
		}
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
