package statesync

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// distantPeer is a current member that knows of no transition. A stream takes two round trips to open, and a request one.
type distantPeer struct {
	roundTrip time.Duration
	// streams has the peer's end of each stream that was opened.
	streams []net.Conn
}

func (p *distantPeer) openStream(context.Context, certificate.MemberID) (net.Conn, error) {
	time.Sleep(2 * p.roundTrip)
	local, remote := net.Pipe()
	p.streams = append(p.streams, remote)
	go func() {
		for _, err := readRequest(remote); err == nil; _, err = readRequest(remote) {
			time.Sleep(p.roundTrip)
			writeResponse(remote, [][]byte{nil, []byte("tip"), []byte(currentMarker)})
		}
	}()
	return local, nil
}

func TestSuccessorClientKeepsOnlyASlowPeersStream(t *testing.T) {
	const slowRoundTrip = 1400 * time.Millisecond
	council, otherCouncil := chaintest.New(t, 4).Council, chaintest.New(t, 7).Council
	for name, test := range map[string]struct {
		roundTrip, idleDuration time.Duration
		isRestarted             bool
		secondCouncil           *certificate.Council
		// roundTripCount is what the second request takes.
		roundTripCount time.Duration
	}{
		"slow":               {slowRoundTrip, time.Second, false, council, 1},
		"fast":               {40 * time.Millisecond, time.Second, false, council, 3},
		"long idle":          {slowRoundTrip, maxIdleDuration + time.Second, false, council, 3},
		"restarted":          {slowRoundTrip, time.Second, true, council, 3},
		"another membership": {slowRoundTrip, time.Second, false, otherCouncil, 3},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				var client SuccessorClient
				remote := &distantPeer{roundTrip: test.roundTrip}
				measureRequest := func(council *certificate.Council) time.Duration {
					startedAt := time.Now()
					require.Equal(t, "status", require.Value(client.FetchSuccessor(t.Context(), remote.openStream, 1, council)), PeerStatus{IsCurrent: true})
					return time.Since(startedAt)
				}
				require.Equal(t, "the first request's duration", measureRequest(council), 3*test.roundTrip)
				if test.isRestarted {
					require.NoError(t, remote.streams[0].Close())
				}
				time.Sleep(test.idleDuration)
				require.Equal(t, "the second request's duration", measureRequest(test.secondCouncil), test.roundTripCount*test.roundTrip)
				time.Sleep(2 * maxIdleDuration) // synctest.Test fails if a stream is then still being served
			})
		})
	}
}

// fetchOverRoundTrip returns the error of a first request. After a stall a member accepts no block until such a request succeeds.
func fetchOverRoundTrip(t *testing.T, roundTrip time.Duration) (err error) {
	council := chaintest.New(t, 4).Council
	virtualtime.Test(t, func(t *testing.T) {
		_, err = new(SuccessorClient).FetchSuccessor(t.Context(), (&distantPeer{roundTrip: roundTrip}).openStream, 1, council)
		time.Sleep(2 * maxIdleDuration) // ends the peer's goroutines
	})
	return err
}

func TestSuccessorClientGetsAnAnswerOverRoundTripsOfOverTwoSeconds(t *testing.T) {
	require.NoError(t, fetchOverRoundTrip(t, 2100*time.Millisecond))
	require.NoError(t, fetchOverRoundTrip(t, 3*time.Second))
}

func TestSuccessorClientGetsAnAnswerOverRoundTripsOfFourSeconds(t *testing.T) {
	require.ExpectFailure(t, "timeout", fetchOverRoundTrip(t, 4*time.Second))
}
