package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// DeletionNotice is the running time from a change of the retention, or the release of the last legal hold, to the next deletion.
	DeletionNotice = 30 * day
	// MinRetentionDays exceeds the life of any request: its review, the wait for its use window, and that window.
	MinRetentionDays = 90
	// MaxRetentionDays is a hundred years.
	MaxRetentionDays = 36_525

	maxLegalHoldCount = 64
	day               = 24 * time.Hour
	// maxRunningTimeStep bounds what one block adds to the running time. The log's time follows the members' clocks
	// across a restart of all of them, so one wrong date would otherwise end the notice and expire the whole log.
	maxRunningTimeStep = time.Hour
)

// retentionSettings is the part of the registry that says which entries may be deleted. It is immutable.
type retentionSettings struct {
	// dayCount is 0 if no entry expires.
	dayCount uint32
	// legalHolds is sorted.
	legalHolds []string
}

func (r *registry) applyRetentionChange(change *certificate.Change) error {
	if r.rules < certificate.Rules5 {
		return fmt.Errorf("it needs rules version %d", certificate.Rules5)
	}
	settings := &r.retention
	if change.Kind == certificate.ChangeSetRetention {
		if change.Value != 0 && (change.Value < MinRetentionDays || change.Value > MaxRetentionDays) {
			return fmt.Errorf("a retention of %d days must be 0, or %d to %d", change.Value, MinRetentionDays, MaxRetentionDays)
		}
		settings.dayCount = change.Value
		return nil
	}
	offset, isPlaced := slices.BinarySearch(settings.legalHolds, change.LegalHold)
	switch {
	case change.Kind == certificate.ChangeReleaseHold && !isPlaced:
		return errors.New("there is no such legal hold")
	case change.Kind == certificate.ChangeReleaseHold:
		settings.legalHolds = slices.Concat(settings.legalHolds[:offset], settings.legalHolds[offset+1:])
		return nil
	case isPlaced:
		return errors.New("the legal hold is already in force")
	case len(settings.legalHolds) == maxLegalHoldCount:
		return fmt.Errorf("%d legal holds are in force, which is the limit", maxLegalHoldCount)
	}
	settings.legalHolds = slices.Concat(settings.legalHolds[:offset], []string{change.LegalHold}, settings.legalHolds[offset:])
	return cmp.Or(certificate.ValidateName("legal hold", change.LegalHold), certificate.ValidateCanonicalName("legal hold", change.LegalHold))
}

// appendChanges appends the changes that turn the zero value into s.
func (s *retentionSettings) appendChanges(changes certificate.ChangeSet) certificate.ChangeSet {
	for _, name := range s.legalHolds {
		changes = append(changes, certificate.Change{Kind: certificate.ChangePlaceHold, LegalHold: name})
	}
	if s.dayCount == 0 {
		return changes
	}
	return append(changes, certificate.Change{Kind: certificate.ChangeSetRetention, Value: s.dayCount})
}

// onlyPlacesHolds reports that changes can only keep entries, so that one administrator may make them.
func onlyPlacesHolds(changes certificate.ChangeSet) bool {
	return !slices.ContainsFunc(changes, func(change certificate.Change) bool { return change.Kind != certificate.ChangePlaceHold })
}
