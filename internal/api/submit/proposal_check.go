package submit

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxCachedCheckCount keeps the result of a proposal's check for its retries and its reviews.
	maxCachedCheckCount = 256
	// checkPollInterval is the time between two reads of the state by a goroutine that waits for the statements of a check.
	checkPollInterval = 5 * time.Millisecond
	// checkRetryInterval is the time after which a member signs another statement if the first is not logged.
	checkRetryInterval = time.Second
	// failedCheckRetryInterval limits the work that a faulty member causes with a false statement.
	failedCheckRetryInterval = 5 * time.Second
)

// proposalChecker runs state.ProposedChanges.Check. Each proposer has one check at a time, so a stolen key delays no other's.
type proposalChecker struct {
	// mutexes holds a *sync.Mutex for each administrator's name.
	mutexes sync.Map
	results *lru.Cache[state.ProposedChangesKey, error]
	// committed is notified of each commit while the state holds statements of checks.
	committed wait.Signal
}

func newProposalChecker() *proposalChecker {
	results, _ := lru.New[state.ProposedChangesKey, error](maxCachedCheckCount) // fails only for a size below 1
	return &proposalChecker{results: results, committed: wait.NewSignal()}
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
// The refusal is temporary, because a change of the registry can end the cause.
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
	if err == nil {
		err = s.waitForChecks(ctx, input)
	}
	switch {
	case err == nil:
		s.backend.Submit([]*state.Input{input})
	case ctx.Err() == nil: // otherwise the waiter has timed out
		refusal := bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d does not admit the request, because %s", s.Self, codec.EscapeText(err.Error()))
		s.waiters.refuse(input, err, outcome{refusal: refusal, needsLookup: true})
	}
}

// waitForChecks logs this member's check of the proposal that input approves, and waits until the log has enough of them.
func (s *Service) waitForChecks(ctx context.Context, input *state.Input) error {
	var retryAt time.Time
	var checkedChangeIndex uint64
	for {
		directory := s.Machine.Directory()
		pending, isUnchecked := directory.FindUncheckedProposal(input.Request())
		if !isUnchecked {
			return nil
		}
		if !time.Now().Before(retryAt) || directory.GetLastChangeIndex() != checkedChangeIndex {
			if err := s.logCheck(ctx, input.Principal(), pending); err != nil {
				return err
			}
			retryAt, checkedChangeIndex = time.Now().Add(checkRetryInterval), directory.GetLastChangeIndex()
		}
		if err := wait.Sleep(ctx, checkPollInterval); err != nil {
			return err
		}
	}
}

// logCheck submits this member's statement for the proposal pending, if one is due and the check, which runs in principal's turn, passes.
func (s *Service) logCheck(ctx context.Context, principal string, pending *state.Pending) error {
	directory := s.Machine.Directory()
	statement, isDue := directory.FindDueCheck(s.Self, pending.Index)
	if !isDue {
		return nil
	}
	if err := s.proposals.checkChanges(ctx, principal, directory.GetPendingChanges(pending)); err != nil {
		return err
	}
	s.backend.SubmitStatement(directory, statement)
	return nil
}

// runProposalChecks adds this member's check to each that another member has started, until ctx ends.
func (s *Service) runProposalChecks(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	var startedIndexes sync.Map // the pending indexes whose check is running, or awaits its retry
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.proposals.committed:
		}
		startedAt, directory := time.Now(), s.Machine.Directory()
		for _, pending := range directory.ListStartedChecks() {
			if _, isDue := directory.FindDueCheck(s.Self, pending.Index); !isDue {
				continue
			}
			if _, isStarted := startedIndexes.LoadOrStore(pending.Index, true); !isStarted {
				checks.Go(func() {
					defer startedIndexes.Delete(pending.Index)
					if s.logCheck(ctx, pending.Request.Principal, pending) != nil {
						_ = wait.Sleep(ctx, failedCheckRetryInterval)
						return
					}
					s.waitUntilRetry(ctx, directory.GetLastChangeIndex())
				})
			}
		}
		_ = wait.Sleep(ctx, 50*time.Since(startedAt)) // keeps the search within 2% of one core
	}
}

// waitUntilRetry returns after checkRetryInterval, or once a change set after the one at changeIndex may have outdated this member's statement.
func (s *Service) waitUntilRetry(ctx context.Context, changeIndex uint64) {
	ctx, cancel := context.WithTimeout(ctx, checkRetryInterval)
	defer cancel()
	for ctx.Err() == nil && s.Machine.Directory().GetLastChangeIndex() == changeIndex {
		_ = wait.Sleep(ctx, checkPollInterval)
	}
}
