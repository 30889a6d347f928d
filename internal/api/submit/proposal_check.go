package submit

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxCachedCheckCount keeps the result of a proposal's check for its retries and its reviews.
const maxCachedCheckCount = 256

// proposalChecker runs state.ProposedChanges.Check. Each administrator has one check at a time, so a stolen key delays no other's.
type proposalChecker struct {
	// mutexes holds a *sync.Mutex for each administrator's name.
	mutexes sync.Map
	results *lru.Cache[state.ProposedChangesKey, error]
}

func newProposalChecker() *proposalChecker {
	results, _ := lru.New[state.ProposedChangesKey, error](maxCachedCheckCount) // fails only for a size below 1
	return &proposalChecker{results: results}
}

// checkChanges returns the result of proposed.Check, or the error of ctx if that ends before the check starts.
func (c *proposalChecker) checkChanges(ctx context.Context, principal string, proposed state.ProposedChanges) error {
	stored, _ := c.mutexes.LoadOrStore(principal, new(sync.Mutex))
	mutex, _ := stored.(*sync.Mutex)
	mutex.Lock()
	defer mutex.Unlock()
	if result, isCached := c.results.Get(proposed.Key); isCached {
		return result
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	result := proposed.Check()
	c.results.Add(proposed.Key, result)
	return result
}

// submitAfterCheck passes the proposal or the approval input, which has a waiter, to the backend unless it disables a restriction.
// The refusal is temporary: a faulty member could still have input ordered, and a change of the registry can end the cause.
func (s *Service) submitAfterCheck(input *state.Input) {
	ctx, cancel := context.WithTimeout(context.Background(), admission.WaitTimeout)
	defer cancel()
	if len(input.Request().Parts) > 0 {
		_ = s.WaitForVotedBlocks(ctx) // they may hold the uploads; without those, the approval is the first to be checked
	}
	var err error
	if proposed, isFound := s.Machine.Directory().FindProposedChanges(input.Request()); isFound {
		err = s.proposals.checkChanges(ctx, input.Principal(), proposed)
	}
	switch {
	case err == nil:
		s.backend.Submit([]*state.Input{input})
	case ctx.Err() == nil: // otherwise the waiter has timed out
		refusal := bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d does not admit the request, because %s", s.Self, codec.EscapeText(err.Error()))
		s.waiters.refuse(input, err, outcome{refusal: refusal, needsLookup: true})
	}
}
