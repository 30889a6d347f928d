package statesync

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// successorResponseTimeout does not adapt to a slow network, and so is longer than defaultResponseTimeout.
// It exceeds every round trip at which a relayed cut is timely, which is clock.MaxSkew.
const successorResponseTimeout = 3500 * time.Millisecond

// PeerStatus is a peer's answer to FetchSuccessor.
type PeerStatus struct {
	// Next is the council with one more transition. If it is not nil, the other fields are zero.
	Next *certificate.Council
	// TipTime is that of the peer's last block, or 0 unless the latest membership has certified it.
	TipTime certificate.Timestamp
	// IsCurrent is the peer's own claim, as in Server.IsCurrent.
	IsCurrent bool
}

// FetchSuccessor asks the peer with the given id for the transition after council. openStream is as in Config.
func FetchSuccessor(ctx context.Context, openStream func(context.Context, certificate.MemberID) (net.Conn, error),
	id certificate.MemberID, council *certificate.Council,
) (PeerStatus, error) {
	source := newSuccessorSource(openStream, id)
	defer source.closeStream()
	return source.fetchSuccessor(ctx, council)
}

func newSuccessorSource(openStream func(context.Context, certificate.MemberID) (net.Conn, error), id certificate.MemberID) *peer {
	return &peer{id: id, config: &Config{OpenStream: openStream, ResponseTimeout: successorResponseTimeout}}
}

// fetchSuccessor leaves the stream open only after a whole response without a transition.
func (p *peer) fetchSuccessor(ctx context.Context, council *certificate.Council) (status PeerStatus, _ error) {
	sequence := council.Membership().Sequence()
	isTipNext, hasTip := false, false
	for chunk, err := range p.fetchChunks(ctx, request{kind: requestStatus, first: sequence, last: statusAsksCurrent}, maxValueSize) {
		switch {
		case err != nil:
			return PeerStatus{}, err
		case hasTip && !status.IsCurrent && string(chunk) == currentMarker:
			status.IsCurrent = true
		case hasTip:
			return status, nil
		case isTipNext:
			if tip, err := parseVerifiedHeader(council, chunk); err == nil { // an honest peer's may be of an earlier membership
				status.TipTime = tip.Time
			}
			hasTip = true
		case len(chunk) == 0:
			isTipNext = true
		default:
			transition, err := certificate.ParseTransition(chunk)
			if err == nil {
				status.Next, err = followNext(council, sequence+1, transition)
			}
			return status, err
		}
	}
	if !isTipNext {
		return status, errors.New("status is empty")
	}
	return status, nil
}
