package nonblock

import (
	"io"
	"net"
	"sync"
	"testing"
)

// crypto/tls writes its closing alert on the goroutine that closes, which can coincide with the end of the handshake.
func TestWriteConcurrentWithStartBufferingIsDeliveredOnce(t *testing.T) {
	const message = "alert"
	writerEnd, readerEnd := net.Pipe()
	conn := &BufferedConn{Conn: Wrap(writerEnd)}
	received := make(chan []byte, 1)
	go func() {
		data, _ := io.ReadAll(readerEnd) // the comparison below shows a failure
		received <- data
	}()
	var group sync.WaitGroup
	group.Go(func() { conn.StartBuffering(len(message)) })
	group.Go(func() {
		if _, err := conn.Write([]byte(message)); err != nil {
			t.Errorf("Write failed: %v", err)
		}
	})
	group.Wait()
	if isComplete, err := conn.Flush(true); !isComplete || err != nil {
		t.Errorf("Flush returned %t and %v, expected a complete write", isComplete, err)
	}
	if err := conn.Close(); err != nil {
		t.Errorf("Close failed: %v", err)
	}
	if data := <-received; string(data) != message {
		t.Errorf("the peer received %q, expected %q", data, message)
	}
}
