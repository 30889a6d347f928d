package trustroot

import (
	"context"

	"github.com/bulwark-council/bulwark/certificate"
)

// No retired key can forge a QC of a membership whose hash the user has got from the administrators.
// So the changes that lead to it need no f + 1 reports, and may come from anyone.

// FollowToHash returns council after those of transitions that lead to the membership with hash, or nil if no valid ones do.
func FollowToHash(council *certificate.Council, hash certificate.Hash, transitions []certificate.Transition) *certificate.Council {
	for index, transition := range transitions {
		if transition.Next.Hash() == hash {
			named, _ := council.Follow(transitions[:index+1]...) // it is nil after an error
			return named
		}
	}
	return nil
}

// FetchToHash is FollowToHash with the transitions of the first member of council that has suitable ones.
func FetchToHash(ctx context.Context, council *certificate.Council, hash certificate.Hash, dial DialFunc) *certificate.Council {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := council.Membership().Members()
	results := make(chan *certificate.Council, len(members))
	for _, member := range members {
		go func() { results <- FollowToHash(council, hash, fetchTransitions(ctx, council, member, dial)) }()
	}
	for range members {
		if named := <-results; named != nil {
			return named
		}
	}
	return nil
}

// fetchTransitions returns those of member's transitions that it can parse, unverified.
func fetchTransitions(ctx context.Context, council *certificate.Council, member certificate.Member, dial DialFunc) (transitions []certificate.Transition) {
	response, _ := FetchUnpinned(ctx, council, member, dial) // another member may answer
	for _, encoded := range response.GetTransitions() {
		transition, err := certificate.ParseTransition(encoded)
		if err != nil {
			break
		}
		transitions = append(transitions, transition)
	}
	return transitions
}
