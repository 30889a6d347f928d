package nonblock

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func connect(t *testing.T) (dialed, accepted Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return Wrap(client), Wrap(server)
}

func TestTryWriteStopsAtAFullSocket(t *testing.T) {
	sender, receiver := connect(t)
	data := make([]byte, 64<<20)
	count, err := sender.TryWrite(data)
	if err != nil || count == len(data) || count == 0 && runtime.GOOS == "linux" {
		t.Fatalf("TryWrite returned %d and %v, expected a partial write", count, err)
	}
	go func() {
		_, _ = sender.Write(data[count:])
		_ = sender.Close()
	}()
	if size, err := io.Copy(io.Discard, receiver); size != int64(len(data)) || err != nil {
		t.Errorf("read %d bytes until %v, expected %d until the end of the stream", size, err, len(data))
	}
}

func TestErrorsAreThoseOfASocket(t *testing.T) {
	local, remote := connect(t)
	require.NoError(t, local.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := local.Read(make([]byte, 1))
	if netError, ok := errors.AsType[net.Error](err); !ok || !netError.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read after the deadline returned %v, expected a timeout", err)
	}
	require.NoError(t, remote.Close())
	if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read after Close returned %v, expected %v", err, net.ErrClosed)
	}
	if count, err := local.Write(make([]byte, 64<<20)); err == nil {
		t.Errorf("Write to a closed peer wrote %d bytes, expected an error", count)
	}
}

func TestTimerFollowsTheLastReset(t *testing.T) {
	timer, err := NewTimer()
	require.NoError(t, err)
	for _, durations := range [][2]time.Duration{{time.Hour, -time.Second}, {0, 20 * time.Millisecond}} {
		timer.Reset(durations[0])
		startedAt := time.Now()
		timer.Reset(durations[1])
		require.NoError(t, timer.Wait())
		if elapsed := time.Since(startedAt); elapsed < durations[1] {
			t.Errorf("Wait returned after %v, expected at least %v", elapsed, durations[1])
		}
	}
	go func() { _ = timer.Close() }()
	if err := timer.Wait(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Wait returned %v, expected %v", err, net.ErrClosed)
	}
}
