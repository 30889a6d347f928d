package statesync

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
)

// successorResponseTimeout does not adapt to a slow network, and so is longer than defaultResponseTimeout.
const successorResponseTimeout = 2 * time.Second

// FetchSuccessor asks the peer with the given id for the transition after council. It returns
// council with that transition, or else the time that the peer claims for its last block, if it has one.
// openStream is as in Config.
func FetchSuccessor(ctx context.Context, openStream func(context.Context, certificate.MemberID) (net.Conn, error),
	id certificate.MemberID, council *certificate.Council,
) (next *certificate.Council, tipTime certificate.Timestamp, _ error) {
	source, sequence := peer{id: id, config: &Config{OpenStream: openStream, ResponseTimeout: successorResponseTimeout}}, council.Membership().Sequence()
	defer source.closeStream()
	isTipNext := false
	for chunk, err := range source.fetchChunks(ctx, request{kind: requestStatus, first: sequence}, maxValueSize) {
		switch {
		case err != nil:
			return nil, 0, err
		case isTipNext:
			var tip certificate.CertifiedHeader
			if !tip.Read(new(cryptobyte.String(chunk))) {
				return nil, 0, errors.New("status has a malformed tip")
			}
			return nil, tip.Header.Time, nil
		case len(chunk) == 0:
			isTipNext = true
		default:
			transition, err := certificate.ParseTransition(chunk)
			if err == nil {
				next, err = followNext(council, sequence+1, transition)
			}
			return next, 0, err
		}
	}
	if !isTipNext {
		return nil, 0, errors.New("status is empty")
	}
	return nil, 0, nil
}
