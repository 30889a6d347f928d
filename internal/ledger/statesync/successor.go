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
// council with that transition, or nil if the peer knows of none. openStream is as in Config.
func FetchSuccessor(ctx context.Context, openStream func(context.Context, certificate.MemberID) (net.Conn, error),
	id certificate.MemberID, council *certificate.Council,
) (*certificate.Council, error) {
	source, sequence := peer{id: id, config: &Config{OpenStream: openStream, ResponseTimeout: successorResponseTimeout}}, council.Membership().Sequence()
	defer source.closeStream()
	for chunk, err := range source.fetchChunks(ctx, request{kind: requestStatus, first: sequence}, maxValueSize) {
		if err != nil || len(chunk) == 0 {
			return nil, err
		}
		transition, err := certificate.ParseTransition(chunk)
		if err != nil {
			return nil, err
		}
		return followNext(council, sequence+1, transition)
	}
	return nil, errors.New("status is empty")
}
