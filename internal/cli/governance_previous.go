package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/codec"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// completeChanges returns the change set to propose under f.id, which may be zero: changes with the values that they
// replace, and without those that would change nothing. It is empty if all are such, unless isLogged, which
// means that the log has a proposal with that ID. A new change set ends with the waivers that the flags ask for.
func (f *proposalFlags) completeChanges(s *session, changes certificate.ChangeSet) (_ certificate.ChangeSet, isLogged bool, _ error) {
	if !slices.ContainsFunc(changes, changeset.NeedsPrevious) {
		changes, err := s.omitUnchangedKeys(f.id, changes)
		return changes, false, err
	}
	current, err := s.newChangeSetReader().FetchCurrent(changes)
	if isReadDenied(err) {
		return removePrevious(changes), false, nil // the council logs the denial of the governance request
	} else if err != nil {
		return nil, false, s.explainError(err)
	}
	current.OmitsRevoked = f.omitsRevoked
	for i := range changes {
		if err := checkPolicyUnder(current.Settings.Rules, &changes[i]); err != nil {
			return nil, false, err
		}
	}
	logged, err := s.findLoggedChanges(f.id)
	if err != nil {
		return nil, false, err
	}
	if logged != nil {
		changes, err = s.completeRetry(f.id, current, changes, logged)
		return changes, true, err
	}
	if err := current.CheckPrevious(changes); err != nil {
		return nil, false, fmt.Errorf("this command did not submit the proposal: %w", err)
	}
	changes, err = s.completeNewChanges(f.id, current, changes)
	if current.HasUnchangedKeys(changes) {
		return nil, false, err
	}
	return f.appendWaivers(changes, current.Settings.Rules), false, err
}

// omitUnchangedKeys returns changes, which replace no value, or nothing if they would change nothing and no proposal is logged under id.
func (s *session) omitUnchangedKeys(id certificate.RequestID, changes certificate.ChangeSet) (certificate.ChangeSet, error) {
	if !changeset.HasOnlyKeyChanges(changes) {
		return changes, nil
	}
	// After a failed read, the submission gives the denial, the refusal or the unknown outcome, with its ID.
	if current, readErr := s.newChangeSetReader().FetchCurrent(changes); readErr == nil && current.HasUnchangedKeys(changes) {
		if logged, err := s.findLoggedChanges(id); logged == nil {
			return nil, err
		}
	}
	return changes, nil
}

// completeRetry returns logged if changes repeat it. A retry must have the logged bytes, although the
// values that they replace have changed since. Any other content is left to conflict with them.
func (s *session) completeRetry(id certificate.RequestID, current *changeset.Current, changes, logged certificate.ChangeSet) (certificate.ChangeSet, error) {
	attached, effective := attachPrevious(current, changes)
	if containsChanges(changes, slices.DeleteFunc(slices.Clone(logged), func(change certificate.Change) bool { return change.Kind.IsWaiver() })) {
		if containsChanges(logged, effective) {
			return logged, nil
		}
		// The log does not hold the changes that were left out. They were in force when the request was logged.
		if err := s.rollBackState(current, id); err != nil {
			return nil, s.reportUnknownOutcome(fmt.Errorf("compare the changes with those of request %s: %w", id, err), s.signer.Principal(), id)
		}
		if _, formerlyEffective := attachPrevious(current, changes); containsChanges(logged, formerlyEffective) {
			return logged, nil
		}
	}
	if len(effective) == 0 {
		return attached[:1], nil
	}
	return effective, nil
}

// completeNewChanges is completeChanges for an ID under which no proposal is logged. It says what it leaves out.
func (s *session) completeNewChanges(id certificate.RequestID, current *changeset.Current, changes certificate.ChangeSet) (certificate.ChangeSet, error) {
	attached, currentlyEffective := attachPrevious(current, changes)
	// An attempt that ended before its proposal may have logged parts, which a retry must repeat too.
	if err := s.rollBackToUploads(current, id, attached); err != nil {
		return nil, s.explainRequestError(fmt.Errorf("compare the changes with the uploads of request %s: %w", id, err), s.signer.Principal(), id)
	}
	_, effective := attachPrevious(current, changes)
	if !containsChanges(effective, currentlyEffective) {
		return nil, fmt.Errorf("this command did not submit the proposal: the uploads of request %s omit a change that no longer equals the current state; use a new --id", id)
	}
	for _, line := range current.DescribeRevoked(changes) {
		fmt.Fprintln(s.command.ErrOrStderr(), codec.EscapeText(line))
	}
	// A command adds the period and the grants to a principal's change, so the unchanged ones are not reported.
	omittedCount := len(slices.DeleteFunc(slices.Clone(changes), isPeriodOrGrants)) - len(slices.DeleteFunc(slices.Clone(effective), isPeriodOrGrants))
	if omittedCount > 0 && len(effective) > 0 {
		fmt.Fprintf(s.command.ErrOrStderr(), "Left out %d of %d changes, which would change nothing.\n", omittedCount, omittedCount+len(effective))
	}
	return current.RequireReview(effective, attached), nil
}

func isPeriodOrGrants(change certificate.Change) bool {
	return change.Kind == certificate.ChangeSetPeriod || change.Kind == certificate.ChangeSetGrants
}

// attachPrevious returns changes with the values that they replace in current, and those of them that change something.
func attachPrevious(current *changeset.Current, changes certificate.ChangeSet) (attached, effective certificate.ChangeSet) {
	// A name that an earlier change writes no longer has its previous value.
	isWritten := map[string]bool{}
	for _, change := range changes {
		change, isUnchanged := current.Complete(change)
		if current.Settings.Rules < certificate.Rules2 || current.Settings.Rules < certificate.Rules6 && change.Kind == certificate.ChangeSetKeyPeriod {
			change.Previous = nil
		}
		attached = append(attached, change)
		if isPeriodOrGrants(change) { // no command sets either twice, and no other change writes them
			if !isUnchanged {
				effective = append(effective, change)
			}
		} else if !isUnchanged || isWritten[change.Name] {
			effective, isWritten[change.Name] = append(effective, change), true
		}
	}
	return attached, effective
}

// rollBackState sets current to the state in which the signer's request id was first logged.
func (s *session) rollBackState(current *changeset.Current, id certificate.RequestID) error {
	ctx, cancel := s.newContext()
	defer cancel()
	first, err := s.fetchFirstEntry(ctx, id)
	if err != nil {
		return err
	}
	return s.newChangeSetReader().RollBack(ctx, current, first)
}

// fetchFirstEntry returns the entry that first logged the signer's request id.
func (s *session) fetchFirstEntry(ctx context.Context, id certificate.RequestID) (*client.Result, error) {
	_, history, err := s.client.GetWithHistory(ctx, s.signer, s.signer.Principal(), id)
	if err != nil {
		return nil, err
	}
	return history.Entries[0], nil
}

// rollBackToUploads sets current to the state in which the signer first uploaded a part of request id, if it has.
// It asks only if changes need parts, and only for those that an attempt uploads first.
func (s *session) rollBackToUploads(current *changeset.Current, id certificate.RequestID, changes certificate.ChangeSet) error {
	if id == (certificate.RequestID{}) {
		return nil
	}
	if encoded, err := changes.Encode(); err == nil && len(encoded) <= certificate.PartSize {
		return nil
	}
	ctx, cancel := s.newContext()
	defer cancel()
	for partIndex := range changeset.PartConcurrency {
		upload, err := s.client.Get(ctx, s.signer, s.signer.Principal(), changeset.DeriveUploadID(id, partIndex))
		if err == nil {
			return s.newChangeSetReader().RollBack(ctx, current, upload)
		} else if !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return nil
}

func isReadDenied(err error) bool {
	refusal, ok := errors.AsType[*client.RefusalError](err)
	return ok && (refusal.Reason == bulwarkv1.Reason_REASON_PERMISSION_DENIED || refusal.Reason == bulwarkv1.Reason_REASON_REVOKED)
}

// findLoggedChanges returns the change set that the signer proposed under id, or nil.
// It fails only if the council does not answer, since a retry would then conflict with itself.
func (s *session) findLoggedChanges(id certificate.RequestID) (logged certificate.ChangeSet, _ error) {
	if id == (certificate.RequestID{}) {
		return nil, nil
	}
	ctx, cancel := s.newContext()
	defer cancel()
	result, err := s.client.Get(ctx, s.signer, s.signer.Principal(), id)
	if err == nil && result.Entry.Request.Kind == certificate.RequestGovernance {
		logged, err = s.newChangeSetReader().FetchChanges(result.Entry.Request)
	}
	if errors.Is(err, client.ErrUnknownOutcome) {
		return nil, s.reportUnknownOutcome(err, s.signer.Principal(), id)
	}
	return logged, nil
}

// getRequestID returns the value of command's --id, which may be zero.
func getRequestID(command *cobra.Command) certificate.RequestID {
	id, _ := certificate.ParseRequestID(command.Flag("id").Value.String()) // only an unset flag fails
	return id
}

func removePrevious(changes certificate.ChangeSet) certificate.ChangeSet {
	changes = slices.Clone(changes)
	for i := range changes {
		changes[i].Previous = nil
	}
	return changes
}

// containsChanges reports whether every change of subset is in changes, apart
// from its Previous, and with perhaps fewer keys. Order does not matter, since an import names each subject once.
func containsChanges(changes, subset certificate.ChangeSet) bool {
	encode := func(change certificate.Change) string {
		change.Previous, change.Keys = nil, nil
		encoded, _ := certificate.ChangeSet{change}.Encode() // NewGovernanceRequests reports an error
		return string(encoded)
	}
	keysByChange := map[string][]certificate.PrincipalKey{}
	for _, change := range changes {
		encoded := encode(change)
		keysByChange[encoded] = append(keysByChange[encoded], change.Keys...)
	}
	return !slices.ContainsFunc(subset, func(change certificate.Change) bool {
		keys, isPresent := keysByChange[encode(change)]
		return !isPresent || slices.ContainsFunc(change.Keys, func(key certificate.PrincipalKey) bool { return !slices.Contains(keys, key) })
	})
}
