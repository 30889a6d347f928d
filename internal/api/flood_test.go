package api_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// normalWait covers a handshake, the sequencer's delay and one block interval.
const normalWait = 40 * time.Millisecond

func requireSubmitWithin(t *testing.T, name string, connected *client.Client, limit time.Duration) {
	t.Helper()
	startedAt := time.Now()
	apitest.Submit(t, connected, "eng-0001", apitest.NewOpening(20), certificate.OutcomeApproved)
	if waited := time.Since(startedAt); waited > limit {
		t.Errorf("%s waited %s, expected at most %s", name, waited, limit)
	}
}

// floodConn counts the bytes that a flood gets from a member.
type floodConn struct {
	net.Conn
	count *atomic.Int64
}

// Write sends at 32 KB/s, since the in-memory network has no flow control. 500 connections still send 16 MB/s.
func (c floodConn) Write(data []byte) (int, error) {
	if len(data) > 2048 { // not the handshake
		defer time.Sleep(time.Duration(len(data)) * time.Second / 32e3)
	}
	return c.Conn.Write(data)
}

func (c floodConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.count.Add(int64(length))
	return length, err
}

// All connections are from one address. Time is simulated, so the bytes of the responses stand for the member's work.
func TestUnauthenticatedConnectionsDelayNoRequest(t *testing.T) {
	const connectionCount = 500
	for _, pattern := range faults.Patterns {
		t.Run(string(pattern), func(t *testing.T) {
			t.Parallel()
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				options := client.Options{Members: []certificate.MemberID{0}}
				established := council.Connect(options)
				requireSubmitWithin(t, "a client before the flood", established, normalWait)

				var receivedCount atomic.Int64
				dial := func(ctx context.Context, member certificate.Member) (net.Conn, error) {
					conn, err := council.Dial(ctx, member)
					return floodConn{conn, &receivedCount}, err
				}
				ctx, cancel := context.WithCancel(t.Context())
				var flood sync.WaitGroup
				defer flood.Wait()
				defer cancel()
				flood.Go(func() {
					faults.FloodConnections(ctx, dial, council.Pinned.Membership().Members()[0], pattern, connectionCount)
				})
				time.Sleep(time.Second)
				startedAt := time.Now()
				requireSubmitWithin(t, "an established client", established, normalWait)
				limit := 2 * normalWait
				if pattern == faults.Reconnects { // 500 handshakes are always ahead
					limit = time.Second + normalWait
				}
				requireSubmitWithin(t, "a new client", council.Connect(options), limit)
				time.Sleep(time.Until(startedAt.Add(time.Second))) // the connections spend their initial credit
				receivedCount.Store(0)
				time.Sleep(time.Second / 4)
				if byteRate := 4 * receivedCount.Load(); byteRate > 3<<20 {
					t.Errorf("the flood got %d bytes a second, expected at most 3 MiB", byteRate)
				}
			})
		})
	}
}

// rawStream is a SubmitStream without the limits of the Go client.
type rawStream struct {
	send func(requests ...[]byte)
	// receive returns the reasons of count answers, with REASON_UNSPECIFIED for an entry, by position.
	receive func(count int) []bulwarkv1.Reason
	// lastEntryAt is the time at which receive last got an entry.
	lastEntryAt *time.Time
}

func (f *fixture) openRawStream() rawStream {
	stream, err := f.grpc.SubmitStream(apitest.NewContext(f.t))
	f.checkError(err)
	f.t.Cleanup(func() { _ = stream.CloseRequest() })
	var sentCount, receivedCount uint64
	lastEntryAt := new(time.Time)
	return rawStream{
		lastEntryAt: lastEntryAt,
		send: func(requests ...[]byte) {
			for batch := range slices.Chunk(requests, 7) { // seven of the largest fit in a message
				message := new(bulwarkv1.SubmitStreamRequest)
				for _, encoded := range batch {
					message.Submissions = append(message.Submissions, &bulwarkv1.Submission{Tag: sentCount, Request: encoded})
					sentCount++
				}
				f.checkError(stream.Send(message))
			}
		},
		receive: func(count int) []bulwarkv1.Reason {
			reasons := make([]bulwarkv1.Reason, count)
			for remaining := count; remaining > 0; {
				response, err := stream.Receive()
				f.checkError(err)
				for _, refusal := range response.GetRefusals() {
					reasons[refusal.GetTag()-receivedCount] = refusal.GetRefusal().GetReason()
				}
				if len(response.GetEntries()) > 0 {
					*lastEntryAt = time.Now()
				}
				remaining -= len(response.GetEntries()) + len(response.GetRefusals())
			}
			receivedCount += uint64(count)
			return reasons
		},
	}
}

// signLarge returns count new requests that cost about 30 units each.
func (f *fixture) signLarge(principal string, count int) (requests [][]byte) {
	for range count {
		request := certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001"}
		values := map[string]any{}
		for i := range 30 {
			values[fmt.Sprint("padding", i)] = strings.Repeat("x", 1000)
		}
		var err error
		request.Context, err = certificate.NewContext(values)
		f.checkError(err)
		requests = append(requests, f.signRequest(apitest.NewSigner(principal), request).Encode())
	}
	return requests
}

func countReason(reasons []bulwarkv1.Reason, expected bulwarkv1.Reason) int {
	return len(slices.DeleteFunc(slices.Clone(reasons), func(reason bulwarkv1.Reason) bool { return reason != expected }))
}

func TestNewConnectionMayStartManyCallsAtOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var calls sync.WaitGroup
		startedAt := time.Now()
		for range 200 {
			encoded := f.signRequest(engineer, apitest.NewOpening(20)).Encode()
			calls.Go(func() {
				if _, err := f.grpc.Submit(apitest.NewContext(t), &bulwarkv1.SubmitRequest{Request: encoded}); err != nil {
					t.Error(err)
				}
			})
		}
		if calls.Wait(); time.Since(startedAt) > time.Second {
			t.Errorf("200 calls took %s, expected at most 1s", time.Since(startedAt))
		}
	})
}

func TestPrincipalOverItsBudgetDelaysNoOtherOnItsConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, flood := f.openRawStream(), f.signLarge("eng-0000", 200)
		urgent := apitest.NewOpening(20)
		urgent.Urgent = true
		last := [][]byte{f.signRequest(apitest.NewSigner("eng-0001"), apitest.NewOpening(20)).Encode(), f.signRequest(engineer, urgent).Encode()}
		startedAt := time.Now()
		go stream.send(append(flood, last...)...)
		reasons := stream.receive(len(flood) + len(last))
		if waited := time.Since(startedAt); waited > 2*normalWait || countReason(reasons[len(flood):], 0) != len(last) {
			t.Errorf("another principal and an urgent request got %v after %s, expected entries within %s", reasons[len(flood):], waited, 2*normalWait)
		}
		if count := countReason(reasons[:len(flood)], 0); count < 100 || count > 130 {
			t.Errorf("%d large requests were admitted, expected a burst of about 3,500 units", count)
		}
		// The refused requests have used nothing, so a second restores the whole burst.
		time.Sleep(time.Second)
		go stream.send(flood[170:]...)
		if count := countReason(stream.receive(30), 0); count != 30 {
			t.Errorf("%d of 30 requests were admitted a second later", count)
		}
	})
}

func TestRefusedRequestsDelayNoOtherOnTheirConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, ordered := f.openRawStream(), f.signRequest(engineer, apitest.NewOpening(20)).Encode()
		stream.send(ordered)
		stream.receive(1)
		unregistered, old := apitest.NewSigner("unregistered"), apitest.NewOpening(20)
		old.ID = certificate.NewRequestID(time.Now().Add(-time.Minute))
		const awaitedName = "unknown principals with a new ID"
		for name, hostile := range map[string][]byte{
			"replays": ordered, "unknown principals": f.signRequest(unregistered, old).Encode(), awaitedName: f.signRequest(unregistered, apitest.NewOpening(20)).Encode(),
		} {
			requests := append(slices.Repeat([][]byte{hostile}, 2000), f.signRequest(apitest.NewSigner("eng-0001"), apitest.NewOpening(20)).Encode())
			startedAt := time.Now()
			go stream.send(requests...)
			// In full, each would cost at least 3 units, and all of them 1.2 s.
			reason := stream.receive(len(requests))[2000]
			waited := time.Since(startedAt)
			if name == awaitedName { // these refusals come only once they are final
				waited = stream.lastEntryAt.Sub(startedAt)
			}
			if reason != 0 || waited > 400*time.Millisecond {
				t.Errorf("behind 2000 %s, a request got %s after %s, expected an entry within 400ms", name, reason, waited)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestForgedAndReplayedRequestsCostTheNamedPrincipalNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, requests := f.openRawStream(), f.signLarge("eng-0000", 101)
		stream.send(requests[0])
		stream.receive(1)
		forged := slices.Clone(requests[1])
		forged[len(forged)-1] ^= 1
		for _, hostile := range [][]byte{requests[0], forged} {
			go stream.send(slices.Repeat([][]byte{hostile}, 300)...)
			stream.receive(300)
		}
		go stream.send(requests[1:]...)
		if count := countReason(stream.receive(100), 0); count != 100 {
			t.Errorf("%d of the principal's 100 requests were admitted", count)
		}
	})
}

func TestReadsCountAgainstTheirPrincipal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const path = "/bulwark.v1.CouncilService/GetPolicy"
		token, err := f.client.IssueReadToken(apitest.NewSigner("admin-0"), 0)
		f.checkError(err)
		var size atomic.Int64
		var readers sync.WaitGroup
		startedAt := time.Now()
		for range 10 {
			readers.Go(func() {
				for time.Since(startedAt) < time.Second {
					_, body := f.postJSON(path, "application/json", token, []byte("{}"))
					size.Add(int64(len(body)))
				}
			})
		}
		time.Sleep(time.Second / 2)
		requireSubmitWithin(t, "another principal on the connection", f.client, 2*normalWait)
		readers.Wait()
		if size.Load() < 4<<20 || size.Load() > 8<<20 {
			t.Errorf("one principal read %d bytes in a second, expected 4 to 8 MiB", size.Load())
		}
	})
}

// An estimate would price each of these at about an eighth of the principal's burst, and so refuse some for its budget.
func TestForgedRequestsAreNotEstimated(t *testing.T) {
	const forgedCount = 16
	runWithFixture(t, func(t *testing.T, f *fixture) {
		proposal := certificate.Request{Kind: certificate.RequestGovernance, Parts: make([]certificate.Hash, 1)}
		forged := f.signRequest(apitest.NewSigner("admin-0"), proposal).Encode()
		forged[len(forged)-1] ^= 1
		// The first request authenticates the connection, so that the others are admitted together.
		responses, err := f.streamAll(f.signLarge("eng-0000", 1), slices.Repeat([][]byte{forged}, forgedCount))
		f.checkError(err)
		var reasons []bulwarkv1.Reason
		for _, response := range responses {
			for _, refusal := range response.GetRefusals() {
				reasons = append(reasons, refusal.GetRefusal().GetReason())
			}
		}
		if countReason(reasons, bulwarkv1.Reason_REASON_BAD_SIGNATURE) != forgedCount {
			t.Errorf("the refusals are %v, expected %d for a bad signature", reasons, forgedCount)
		}
	})
}
