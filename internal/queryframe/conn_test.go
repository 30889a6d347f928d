package queryframe

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// connectPair returns both ends of a pipe, which buffers nothing. The server answers each query with its bytes.
func connectPair(t *testing.T) (client *ClientConn, server *Conn) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	config := require.Value(auth.NewKeyring([]ed25519.PrivateKey{key})).NewServerConfig(nil)
	config.SessionTicketsDisabled = true
	clientEnd, serverEnd := net.Pipe()
	clientSocket, serverSocket := &nonblock.BufferedConn{Conn: nonblock.Wrap(clientEnd)}, &nonblock.BufferedConn{Conn: nonblock.Wrap(serverEnd)}
	clientTLS, serverTLS := tls.Client(clientSocket, auth.NewClientConfig(certificate.PublicKeyOf(key))), tls.Server(serverSocket, config)
	serverErr := make(chan error)
	go func() { serverErr <- serverTLS.Handshake() }()
	require.NoError(t, errors.Join(clientTLS.Handshake(), <-serverErr))
	client = NewClientConn(clientTLS, clientSocket)
	server = NewServerConn(serverTLS, serverSocket, func(query []byte) error {
		server.Send(query)
		return nil
	})
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func makeFrame(frameType byte, payload []byte) []byte {
	return append([]byte{byte(len(payload) >> 16), byte(len(payload) >> 8), byte(len(payload)), frameType, 0, 0, 0, 0, 1}, payload...)
}

func TestQueriesPassBetweenFramesHoweverThoseAreSplit(t *testing.T) {
	// The payloads look like query frames.
	frames := slices.Concat(makeFrame(0, nil), makeFrame(1, makeFrame(FrameType, []byte("x"))), makeFrame(0, bytes.Repeat([]byte{FrameType}, 40)))
	for size := 1; size <= len(Preface)+len(frames); size++ {
		virtualtime.Test(t, func(t *testing.T) {
			client, server := connectPair(t)
			var readers, writers sync.WaitGroup
			var atClient, atServer []byte
			readers.Go(func() { atClient, _ = io.ReadAll(client) })
			readers.Go(func() { atServer, _ = io.ReadAll(server) })
			writers.Go(func() {
				for part := range slices.Chunk(frames, size) {
					require.Value(server.Write(part))
				}
			})
			var queries, answers []string
			for part := range slices.Chunk(append([]byte(Preface), frames...), size) {
				query := strconv.Itoa(len(queries))
				queries = append(queries, query)
				client.SendQuery([]byte(query), func(answer []byte) { answers = append(answers, query+"="+string(answer)) })
				require.Value(client.Write(part))
			}
			writers.Wait()
			synctest.Wait()
			require.NoError(t, server.Close())
			readers.Wait()
			for i, query := range queries {
				queries[i] = query + "=" + query
			}
			require.Equal(t, "the answers", strings.Join(answers, " "), strings.Join(queries, " "))
			require.Equal(t, "the bytes at the server", string(atServer), Preface+string(frames))
			require.Equal(t, "the bytes at the client", string(atClient), string(frames))
		})
	}
}

func TestQueriesToAFrozenMemberNeverBlockAndEndWithTheConnection(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		client, _ := connectPair(t)
		client.written = Scanner{} // as after the preface
		acceptedCount, emptyCount := 0, 0
		countEmpty := func(answer []byte) {
			if len(answer) == 0 {
				emptyCount++
			}
		}
		for range 2 * MaxUnansweredCount {
			if client.SendQuery(make([]byte, MaxPayloadSize), countEmpty) {
				acceptedCount++
			}
		}
		require.NoError(t, client.Close())
		require.Equal(t, "the counts of accepted and of ended queries", [2]int{acceptedCount, emptyCount}, [2]int{MaxUnansweredCount, MaxUnansweredCount})
		require.Equal(t, "whether a closed connection takes a query", client.SendQuery(nil, countEmpty), false)
	})
}

func TestClientThatReadsNoAnswerIsDisconnected(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		client, server := connectPair(t)
		go func() { _, _ = io.Copy(io.Discard, server) }()
		require.Value(client.Write([]byte(Preface)))
		for range 2 * MaxUnansweredCount {
			if _, err := client.Write(makeFrame(FrameType, make([]byte, MaxPayloadSize))); err != nil {
				return
			}
		}
		t.Errorf("the server holds %d answers, expected a closed connection", 2*MaxUnansweredCount)
	})
}

func TestInvalidAnswersFailTheConnection(t *testing.T) {
	for expected, payload := range map[string][]byte{"more queries than": nil, "the limit is": make([]byte, MaxPayloadSize+1)} {
		virtualtime.Test(t, func(t *testing.T) {
			client, server := connectPair(t)
			go func() { _, _ = server.Write(makeFrame(FrameType, payload)) }() // the client reports the result
			if _, err := client.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("an unsolicited answer of %d bytes gave %v, expected an error with %q", len(payload), err, expected)
			}
		})
	}
}
