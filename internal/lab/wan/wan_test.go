package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

var eastClient, westMember = NewClientEndpoint(0), NewMemberEndpoint(3, 1)

// listen returns two handles on one network, as two processes have, the second as a listener.
func listen(t testing.TB, roundTripMilliseconds float64, extraFields string) (*Network, net.Listener) {
	profile, err := ParseProfile(fmt.Appendf(nil,
		`{"sites": {"east": 1, "west": 1}, "rtt_ms": [["east", "west", %v]] %s}`, roundTripMilliseconds, extraFields))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "network")
	network, err := Create(path, profile)
	require.NoError(t, err)
	secondHandle, err := Open(path)
	require.NoError(t, err)
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = inner.Close() })
	return network, secondHandle.Wrap(inner, westMember)
}

func connect(t testing.TB, network *Network, listener net.Listener) (dialed, accepted net.Conn) {
	dialed, err := network.Dial(t.Context(), eastClient, westMember, listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func transferData(t testing.TB, sender, receiver net.Conn, size int) time.Duration {
	t.Helper()
	sent, received := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	start := time.Now()
	go func() { _, _ = sender.Write(sent) }()
	_, err := io.ReadFull(receiver, received)
	require.NoError(t, err)
	if !bytes.Equal(sent, received) {
		t.Fatal("the received data differs from the sent data")
	}
	return time.Since(start)
}

func TestBothDirectionsAreDelayedAndCounted(t *testing.T) {
	network, listener := listen(t, 60, `, "jitter_ms": 5`)
	dialed, accepted := connect(t, network, listener)
	for _, elapsed := range []time.Duration{transferData(t, dialed, accepted, 200_000), transferData(t, accepted, dialed, 1)} {
		if elapsed < 30*time.Millisecond {
			t.Errorf("the transfer took %v, expected at least 30ms", elapsed)
		}
	}
	if count := network.CountInterSiteBytes(); count != 200_001 {
		t.Errorf("counted %d bytes, expected 200001", count)
	}
}

func TestPartialTryWriteIsContinuedByTheNextWrite(t *testing.T) {
	for _, extraFields := range []string{"", `, "site_pair_mbit_s": 2000`} {
		network, listener := listen(t, 2, extraFields)
		dialed, accepted := connect(t, network, listener)
		sent, received := make([]byte, 32<<20), make([]byte, 32<<20)
		rand.Read(sent)
		count, err := nonblock.Wrap(dialed).TryWrite(sent)
		if err != nil || count == len(sent) {
			t.Fatalf("TryWrite to a peer that does not read returned %d and %v, expected a partial write", count, err)
		}
		go func() { _, _ = dialed.Write(sent[count:]) }()
		_, err = io.ReadFull(accepted, received)
		require.NoError(t, err)
		if !bytes.Equal(sent, received) || network.CountInterSiteBytes() != uint64(len(sent)) {
			t.Errorf("the data differs, or was counted as %d bytes instead of %d", network.CountInterSiteBytes(), len(sent))
		}
	}
}

func TestConnectionsShareTheBandwidthOfASitePair(t *testing.T) {
	network, listener := listen(t, 0, `, "site_pair_mbit_s": 8`)
	firstDialed, firstAccepted := connect(t, network, listener)
	secondDialed, secondAccepted := connect(t, network, listener)
	start := time.Now()
	go func() { _, _ = firstDialed.Write(make([]byte, 100_000)) }()
	transferData(t, secondDialed, secondAccepted, 100_000)
	_, err := io.CopyN(io.Discard, firstAccepted, 100_000)
	require.NoError(t, err)
	if elapsed := time.Since(start); elapsed < 199*time.Millisecond {
		t.Errorf("200 kB at 8 Mbit/s took %v, expected at least 200ms", elapsed)
	}
}

func TestDataInFlightOutlivesItsSender(t *testing.T) {
	network, listener := listen(t, 40, "")
	dialed, accepted := connect(t, network, listener)
	_, err := dialed.Write([]byte("vote"))
	require.NoError(t, errors.Join(err, dialed.Close()))
	if received, err := io.ReadAll(accepted); string(received) != "vote" || err != nil {
		t.Errorf("read %q, %v; expected \"vote\"", received, err)
	}
}

func TestOneWayPartitionWithholdsDataUntilHealed(t *testing.T) {
	network, listener := listen(t, 0, "")
	dialed, accepted := connect(t, network, listener)
	transferData(t, dialed, accepted, 1)
	heal := network.Block([]Endpoint{eastClient}, []Endpoint{westMember})
	transferData(t, accepted, dialed, 1)

	_, err := dialed.Write([]byte("x"))
	require.NoError(t, errors.Join(err, accepted.SetReadDeadline(time.Now().Add(50*time.Millisecond))))
	buffer := make([]byte, 1)
	if _, err := accepted.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read across the partition returned %v, expected a timeout", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := network.Dial(ctx, eastClient, westMember, listener.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a dial across the partition returned %v, expected a timeout", err)
	}

	heal()
	require.NoError(t, accepted.SetReadDeadline(time.Time{}))
	if _, err := accepted.Read(buffer); err != nil || buffer[0] != 'x' {
		t.Fatalf("read %q, %v after healing; expected \"x\"", buffer, err)
	}
}

func TestCloseInterruptsABlockedRead(t *testing.T) {
	network, listener := listen(t, 0, "")
	dialed, accepted := connect(t, network, listener)
	network.Block([]Endpoint{eastClient}, []Endpoint{westMember})
	_, err := dialed.Write([]byte("x"))
	require.NoError(t, err)
	time.AfterFunc(20*time.Millisecond, func() { _ = accepted.Close() })
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Read returned %v, expected net.ErrClosed", err)
	}
}

func TestPlainConnectionsPassThrough(t *testing.T) {
	_, listener := listen(t, 0, "")
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _, _ = dialed.Close(), accepted.Close() }()
	_, err = dialed.Write([]byte("GET"))
	require.NoError(t, err)
	buffer := make([]byte, 3)
	if _, err := io.ReadFull(accepted, buffer); err != nil || string(buffer) != "GET" {
		t.Fatalf("read %q, %v; expected \"GET\"", buffer, err)
	}
	transferData(t, accepted, dialed, 100)
}

func TestLoadExampleProfile(t *testing.T) {
	profile, err := LoadProfile("../../../examples/national-wan.json")
	require.NoError(t, err)
	if profile.Sites[0] != (Site{"central", 7}) || findSite(profile.Sites, "west") != 4 {
		t.Errorf("sites are %v, expected the order of the file", profile.Sites)
	}
	if profile.Delay[4][3] != 20*time.Millisecond || profile.Delay[2][2] != 250*time.Microsecond {
		t.Errorf("delays are %v and %v, expected 20ms and 250µs", profile.Delay[4][3], profile.Delay[2][2])
	}
}

func TestParseProfileNamesTheError(t *testing.T) {
	for text, expected := range map[string]string{
		`{"sites": {"a": 1, "b": 1}}`:                             `no row for sites "a" and "b"`,
		`{"sites": {"a": 1}, "rtt_ms": [["a", "c", 1]]}`:          "two different listed sites",
		`{"sites": {"a": 1, "b": 1}, "rtt_ms": [["a", "b", -1]]}`: "0 to 10000",
		`{"sites": {"a": 0}}`:                                     "member count",
		`{"sites": {"a": 1, "a": 1}}`:                             "given twice",
		`{"sites": {"a": 1}} {"jitter_ms": 1}`:                    "after the top-level value",
		`{"sites": {"a": 1}, "jiter_ms": 1}`:                      "jiter_ms",
		`{}`:                                                      "sites must be an object",
	} {
		if _, err := ParseProfile([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseProfile(%s) returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func FuzzParseProfile(f *testing.F) {
	f.Add([]byte(`{"sites": {"a": 1, "b": 2}, "rtt_ms": [["a", "b", 3]], "jitter_ms": 1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if profile, err := ParseProfile(data); err == nil && len(profile.Sites) > MaxSiteCount {
			t.Fatalf("accepted %d sites", len(profile.Sites))
		}
	})
}

func TestMemberWithholdsWritesToABlockedRemoteClient(t *testing.T) {
	network, listener := listen(t, 0, "")
	network.SetRemoteClients()
	dialed, accepted := connect(t, network, listener)
	transferData(t, dialed, accepted, 1)
	heal := network.Block([]Endpoint{westMember}, []Endpoint{eastClient})
	require.Equal(t, "the size written during the partition", require.Value(accepted.(nonblock.Conn).TryWrite([]byte{1})), 0)
	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(time.Millisecond)))
	if _, err := accepted.Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Write returned %v during the partition, expected it to wait until its deadline", err)
	}
	heal()
	require.NoError(t, accepted.SetWriteDeadline(time.Time{}))
	require.Equal(t, "the size written after it", require.Value(accepted.Write([]byte{1, 2})), 2)
	require.Equal(t, "the member's sent bytes", network.CountSentBytes(westMember), 2)
}
