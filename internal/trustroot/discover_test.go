package trustroot

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// councilServer answers GetCouncil with a fixed response, or never if that is nil.
type councilServer struct {
	bulwarkv1connect.UnimplementedCouncilServiceHandler
	response *bulwarkv1.GetCouncilResponse
}

func (s councilServer) GetCouncil(ctx context.Context, _ *bulwarkv1.GetCouncilRequest) (*bulwarkv1.GetCouncilResponse, error) {
	if s.response == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.response, nil
}

func startCouncilServer(t *testing.T, response *bulwarkv1.GetCouncilResponse) (address string) {
	mux := http.NewServeMux()
	mux.Handle(bulwarkv1connect.NewCouncilServiceHandler(councilServer{response: response}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.ErrorLog = log.New(io.Discard, "", 0) // cancelled calls break their handshakes
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestDiscoveryFollowsTransitionsDespiteFaultyMembers(t *testing.T) {
	chain := chaintest.New(t, 7, []byte("genesis"))
	genesis := chain.Council
	chain.Append(time.Second)
	transition := chain.Seal(chain.NewMembership(1, 7))
	forged := transition
	forged.Header.Time++
	honestAddress := startCouncilServer(t, &bulwarkv1.GetCouncilResponse{IsVoting: true, Transitions: [][]byte{transition.Encode()}})
	for name, test := range map[string]struct {
		response    *bulwarkv1.GetCouncilResponse
		faultyCount int64
	}{
		"silent":     {nil, 2},
		"denying":    {&bulwarkv1.GetCouncilResponse{IsVoting: true}, 2},
		"forging":    {&bulwarkv1.GetCouncilResponse{IsVoting: true, Transitions: [][]byte{forged.Encode()}}, 2},
		"not voting": {&bulwarkv1.GetCouncilResponse{}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			faultyAddress := startCouncilServer(t, test.response)
			var dialCount atomic.Int64
			// The faulty members are the first to be asked.
			discovered := Discover(t.Context(), genesis, func(ctx context.Context, _ certificate.Member) (net.Conn, error) {
				address := honestAddress
				if dialCount.Add(1) <= test.faultyCount {
					address = faultyAddress
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			})
			if membership := discovered.Membership(); membership.Hash() != transition.Next.Hash() {
				t.Errorf("discovered membership %d, expected 1", membership.Sequence())
			}
		})
	}
}
