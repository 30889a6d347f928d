package submit

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxRefusalDelay bounds the wait for the log time at which the refusal of a key is final.
const maxRefusalDelay = state.ActivationTolerance + prover.MaxCommitAge

// isKeyError reports whether the cause of err ends if a key is added or resumed, or with the switch of the rules that accepts its signatures.
func isKeyError(err error) bool {
	return errors.Is(err, state.ErrUnknownPrincipal) || errors.Is(err, state.ErrInactiveKey) || errors.Is(err, state.ErrUnknownMemberKey) ||
		errors.Is(err, state.ErrUnsupportedClientData)
}

// keyRefusal is a refusal for which isKeyError is true, and which is not known to be final.
type keyRefusal struct {
	input *state.Input
	cause error
}

// newKeyOutcome returns an outcome for confirmKeyRefusal. Only a suspended key can have an earlier entry.
func newKeyOutcome(input *state.Input, cause error) outcome {
	return outcome{refusal: prover.ExplainError(cause), keyRefusal: &keyRefusal{input, cause}, needsLookup: errors.Is(cause, state.ErrInactiveKey)}
}

// confirmKeyRefusal returns the refusal of o once no block can approve its request, and otherwise a temporary one.
// The search of the log comes afterwards, since the key may be resumed and suspended again during the wait.
func (s *Service) confirmKeyRefusal(ctx context.Context, o outcome) outcome {
	if !s.StoreUsers.TryRLock() {
		return outcome{refusal: timeoutRefusal}
	}
	defer s.StoreUsers.RUnlock()
	refusal := s.WaitForVotedBlocks(ctx)
	if refusal == nil {
		refusal = s.waitForRefusalTime(ctx, o.keyRefusal, o.refusal)
	}
	return outcome{refusal: refusal, needsLookup: o.needsLookup}
}

// checkKeyRefusal is confirmKeyRefusal without a wait, for when every slot is taken. Anyone can take them, since an unknown
// key has no signature to verify. The client repeats a request whose refusal is not final yet.
func (s *Service) checkKeyRefusal(o outcome) outcome {
	// Only the voted blocks make a refusal current before Rules5.
	if s.Machine.Directory().Rules() < certificate.Rules5 {
		return outcome{refusal: prover.OverloadedRefusal}
	}
	remaining, cause := s.getRefusalDelay(o.keyRefusal)
	return outcome{refusal: s.chooseKeyRefusal(o.keyRefusal, o.refusal, remaining, cause), needsLookup: o.needsLookup}
}

// waitForRefusalTime returns final if the state still refuses the key at state.Directory.GetRefusalTime.
func (s *Service) waitForRefusalTime(ctx context.Context, refused *keyRefusal, final *bulwarkv1.Refusal) *bulwarkv1.Refusal {
	ctx, cancel := context.WithTimeout(ctx, maxRefusalDelay)
	defer cancel()
	for {
		nextCommit := s.Commits.WatchNextCommit()
		remaining, cause := s.getRefusalDelay(refused)
		if remaining <= 0 || ctx.Err() != nil {
			return s.chooseKeyRefusal(refused, final, remaining, cause)
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
		}
	}
}

// getRefusalDelay returns the log time until refused is final, and its cause in the current state. It returns 0 and nil if that cause has ended.
func (s *Service) getRefusalDelay(refused *keyRefusal) (remaining time.Duration, cause error) {
	directory := s.Machine.Directory()
	cause = directory.CheckKeys(refused.input)
	if cause == nil || prover.ExplainError(cause).GetReason() != prover.ExplainError(refused.cause).GetReason() {
		return 0, nil
	}
	return directory.GetRefusalTime(refused.input.Request()).Sub(directory.Time()), cause
}

// chooseKeyRefusal returns final if the results of getRefusalDelay allow it, and otherwise a temporary refusal.
func (s *Service) chooseKeyRefusal(refused *keyRefusal, final *bulwarkv1.Refusal, remaining time.Duration, cause error) *bulwarkv1.Refusal {
	switch {
	case cause == nil:
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY,
			"member %d has only now learned the key of %s; submit the request again", s.Self, refused.input.Principal())
	case remaining > 0:
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY,
			"%v; the request's ID is ahead of the council's time, so it could still be approved if that changes within %s; check this machine's clock",
			cause, remaining.Round(time.Second))
	}
	return final
}
