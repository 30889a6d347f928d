package statesync

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// successorResponseTimeout does not adapt to a slow network, and so is longer than defaultResponseTimeout.
const successorResponseTimeout = 2 * time.Second

// FetchSuccessor asks the peer with the given id for the transition after council. It returns
// council with that transition, or else whether the peer claims to be current, as in Server.IsCurrent.
// openStream is as in Config.
func FetchSuccessor(ctx context.Context, openStream func(context.Context, certificate.MemberID) (net.Conn, error),
	id certificate.MemberID, council *certificate.Council,
) (next *certificate.Council, isCurrent bool, _ error) {
	source, sequence := peer{id: id, config: &Config{OpenStream: openStream, ResponseTimeout: successorResponseTimeout}}, council.Membership().Sequence()
	defer source.closeStream()
	isTipNext := false
	for chunk, err := range source.fetchChunks(ctx, request{kind: requestStatus, first: sequence, last: statusAsksCurrent}, maxValueSize) {
		switch {
		case err != nil:
			return nil, false, err
		case isTipNext:
			return nil, string(chunk) == currentMarker, nil
		case len(chunk) == 0:
			isTipNext = true
		default:
			transition, err := certificate.ParseTransition(chunk)
			if err == nil {
				next, err = followNext(council, sequence+1, transition)
			}
			return next, false, err
		}
	}
	if !isTipNext {
		return nil, false, errors.New("status is empty")
	}
	return nil, false, nil
}
