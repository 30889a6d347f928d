package listener

import (
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// readyConn always has a byte to read.
type readyConn struct{ net.Conn }

func (readyConn) Read([]byte) (int, error) { return 1, nil }

func TestReadsOfManyConnectionsLetOtherGoroutinesRun(t *testing.T) {
	const connectionCount, maxReadCount = 2000, 16 * readsPerYield
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	listener, start := newTestListener(), make(chan struct{})
	var readCount atomic.Int64
	var readers sync.WaitGroup
	for range connectionCount {
		conn, _ := net.Pipe()
		connection := newConnection(listener, readyConn{conn})
		readers.Go(func() {
			<-start
			if _, err := io.ReadFull(connection, make([]byte, 1)); err == nil {
				readCount.Add(1)
			}
		})
	}
	close(start)
	runtime.Gosched() // as the preemption of a consensus turn does
	earlyCount := readCount.Load()
	readers.Wait()
	if earlyCount > maxReadCount || readCount.Load() != connectionCount {
		t.Errorf("%d of %d reads ran before a goroutine that yielded, expected at most %d of %d", earlyCount, readCount.Load(), maxReadCount, connectionCount)
	}
}
