package trustroot

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
)

// Discover follows transitions from council until f + 1 voting members of the latest
// membership know of no other, every member has been asked, or ctx ends. It
// is for a caller without a client, and keeps no connection.
func Discover(ctx context.Context, council *certificate.Council, dial DialFunc) *certificate.Council {
	latest, _ := Follow(council, func(council *certificate.Council) (*certificate.Council, error) { // queryMembers has no error
		return queryMembers(ctx, council, dial), nil
	})
	return latest
}

// queryMembers returns the first extension of council that a member proves, or else council.
// It keeps f + 1 calls open, so the faulty members cannot hold them all.
func queryMembers(ctx context.Context, council *certificate.Council, dial DialFunc) *certificate.Council {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members, requiredCount := council.Membership().Members(), council.Membership().FaultLimit()+1
	answers, order := make(chan *certificate.Council, len(members)), rand.Perm(len(members))
	startCall := func() {
		if len(order) > 0 {
			peer := members[order[0]]
			order = order[1:]
			calls.Go(func() { answers <- queryMember(ctx, council, peer, dial) })
		}
	}
	for range requiredCount {
		startCall()
	}
	for range members {
		switch answer := <-answers; {
		case answer == council:
			if requiredCount--; requiredCount == 0 {
				return council
			}
		case answer != nil:
			return answer
		}
		startCall()
	}
	return council
}

// queryMember returns council with the transitions that peer proves, or nil if its answer does not count.
func queryMember(ctx context.Context, council *certificate.Council, peer certificate.Member, dial DialFunc) *certificate.Council {
	response, err := FetchUnpinned(ctx, council, peer, dial)
	if err != nil {
		return nil
	}
	next, _ := ReadResponse(council, response) // next is nil after an error
	return next
}
