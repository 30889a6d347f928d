// Package trustroot follows membership changes through the members' GetCouncil
// method. Members, clients and auditors share its rules.
package trustroot

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const handshakeTimeout = 3 * time.Second

// DialFunc opens a connection to a member's API port.
type DialFunc func(context.Context, certificate.Member) (net.Conn, error)

// Follow calls queryNext until it returns its argument, because only the members
// of the latest membership can confirm that it is the latest. With an error it
// returns the last council that it reached.
func Follow(council *certificate.Council, queryNext func(*certificate.Council) (*certificate.Council, error)) (*certificate.Council, error) {
	for {
		next, err := queryNext(council)
		if err != nil || next == council {
			return council, err
		}
		council = next
	}
}

// extendCouncil verifies the encoded successor of council's membership, and returns the council after it.
func extendCouncil(council *certificate.Council, encoded []byte) (*certificate.Council, error) {
	transition, err := certificate.ParseTransition(encoded)
	if err != nil {
		return nil, err
	}
	next, err := council.Follow(transition)
	if next == council {
		return nil, fmt.Errorf("got a known transition, expected the one to membership %d", council.Membership().Sequence()+1)
	}
	return next, err
}

// NewRequest asks for the transitions that council lacks.
func NewRequest(council *certificate.Council) *bulwarkv1.GetCouncilRequest {
	return &bulwarkv1.GetCouncilRequest{MembershipSequence: council.Membership().Sequence()}
}

// QueryMember is a Poll.Query for a caller without a client. It keeps no connection.
func QueryMember(ctx context.Context, council *certificate.Council, member certificate.Member, dial DialFunc) (Answer, error) {
	var hasOtherKey atomic.Bool
	config := auth.NewClientConfig(member.TransportKey)
	verifyPin := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		hasOtherKey.CompareAndSwap(false, verifyPin(state) != nil)
		return nil
	}
	response, err := fetchResponse(ctx, council, member, dial, config)
	if err != nil {
		return Answer{}, err
	}
	if hasOtherKey.Load() && len(response.GetTransitions()) == 0 {
		return Answer{}, auth.ErrKeyMismatch
	}
	return ReadAnswer(council, response)
}

// FetchUnpinned calls GetCouncil without authenticating member, whose TLS key may
// have changed since council. The request holds nothing private.
func FetchUnpinned(ctx context.Context, council *certificate.Council, member certificate.Member, dial DialFunc) (*bulwarkv1.GetCouncilResponse, error) {
	return fetchResponse(ctx, council, member, dial, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true})
}

func fetchResponse(ctx context.Context, council *certificate.Council, member certificate.Member, dial DialFunc, config *tls.Config) (*bulwarkv1.GetCouncilResponse, error) {
	transport := &http.Transport{
		DialContext:         func(context.Context, string, string) (net.Conn, error) { return dial(ctx, member) },
		TLSClientConfig:     config,
		TLSHandshakeTimeout: handshakeTimeout,
		DisableKeepAlives:   true,
		DisableCompression:  true,
	}
	defer transport.CloseIdleConnections()
	service := bulwarkv1connect.NewCouncilServiceClient(bulwarkv1.NewHTTPClient(transport), "https://"+member.APIAddress, bulwarkv1.WithResponseLimits())
	return service.GetCouncil(ctx, NewRequest(council))
}
