package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// The log's time can be ahead of the local clock, which then cannot date a block. A
// block that the reader sees being committed gives the lead. In a halt there is none, and
// the clock eventually reaches the last block. Only the members' unsigned times then show the
// lead, so those count if no block comes. They can make a block older, and never newer.
// A member that has restarted during the halt has not measured it, so the age is then unknown.

const (
	// defaultMaxLogLead is how far a block can be ahead of a correct clock in a log that has no lead.
	defaultMaxLogLead = 6 * time.Second
	// defaultProgressTimeout is several times the interval between the blocks of an idle council.
	defaultProgressTimeout = 10 * time.Second
	// leadLifetime is the age at which a lead is measured again. It shrinks by 1% of the elapsed time.
	leadLifetime = time.Minute
)

// logLead is how far the log's time was ahead of the local clock at measuredAt. It is 0 for a log that is not ahead.
type logLead struct {
	duration   time.Duration
	measuredAt time.Time
}

// The reasons for an unknown age.
var (
	errUndatedSource   = errors.New("the source has no usable record of when its last block was new")
	errRestartedMember = errors.New("a member has committed nothing since its start")
)

// recordLogTime takes the value of logstore.LogTimeHeader.
func (r *Reader) recordLogTime(id certificate.MemberID, text string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if text == segment.UnknownLogTime {
		r.isAgeUnmeasured[id] = true
	}
	if logTime, err := time.Parse(time.RFC3339, text); err == nil {
		r.reportedLeads[id], r.isAgeUnmeasured[id] = logTime.Sub(r.readClock()), false
	}
}

// MeasureAge returns how old a block or checkpoint with blockTime was at the local time seenAt. It may wait for the next
// block, unless the age exceeds maxAge in any case. With an error the age is unknown, and the result is a lower bound.
func (r *Reader) MeasureAge(ctx context.Context, blockTime, seenAt time.Time, maxAge time.Duration) (time.Duration, error) {
	age, err := r.measureAge(ctx, blockTime, seenAt, maxAge)
	if !errors.Is(err, errUndatedSource) || age > maxAge {
		return age, err
	}
	// The log of a running member shows its age by growing.
	if lead, isMeasured := r.measureLead(ctx); isMeasured {
		return seenAt.Add(lead.duration).Sub(blockTime), nil
	}
	return age, err
}

// measureAge is MeasureAge, and never opens a Source again, so a scan may be in progress.
func (r *Reader) measureAge(ctx context.Context, blockTime, seenAt time.Time, maxAge time.Duration) (time.Duration, error) {
	if source := r.config.Source; source != nil {
		return source.current.Load().measureAge(blockTime, seenAt, r.maxLogLead)
	}
	age := seenAt.Sub(blockTime)
	r.mutex.Lock()
	lead, reportedLead, isUnmeasured := r.lead, slices.Max(r.reportedLeads[:]), slices.Contains(r.isAgeUnmeasured[:], true)
	isClockAhead := slices.Min(r.reportedLeads[:]) < -r.maxLogLead
	r.mutex.Unlock()
	if age > maxAge && isClockAhead {
		if latest, found := r.fetchLatestTime(ctx); found {
			return latest.Add(seenAt.Sub(r.readClock())).Sub(blockTime), nil
		}
	}
	if lead.duration == 0 && age >= -r.maxLogLead && reportedLead <= r.maxLogLead && !isUnmeasured {
		return age, nil
	}
	if age > maxAge && isUnmeasured {
		return age, errRestartedMember
	}
	if r.readClock().Sub(lead.measuredAt) >= leadLifetime {
		measured, isMeasured := r.measureLead(ctx)
		switch {
		case isMeasured:
			r.mutex.Lock()
			lead, r.lead = measured, measured
			r.mutex.Unlock()
		case lead.duration == 0 && age < -r.maxLogLead:
			return 0, fmt.Errorf("that is ahead of this machine's clock, and no later block came within %s", r.progressTimeout)
		case isUnmeasured:
			return seenAt.Add(max(lead.duration, reportedLead)).Sub(blockTime), fmt.Errorf("%w, and no later block came within %s", errRestartedMember, r.progressTimeout)
		default:
			lead.duration = max(lead.duration, reportedLead)
		}
	}
	return seenAt.Add(lead.duration).Sub(blockTime), nil // Sub saturates, unlike a sum of durations
}

// fetchLatestTime returns the council's time for a reader whose clock may be fast. The members'
// unsigned times cannot make a block newer, but the recent headers of f + 1 members can.
func (r *Reader) fetchLatestTime(ctx context.Context) (time.Time, bool) {
	if r.config.FetchLatestHeader == nil {
		return time.Time{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, slowMemberTimeout)
	defer cancel()
	latest, err := r.config.FetchLatestHeader(ctx)
	if err != nil {
		return time.Time{}, false
	}
	return latest.Header.Time.Time(), true
}

// measureAge is Reader.MeasureAge by the manifest. That is not authenticated, so it can only make a block older than its own time does.
func (v *sourceVersion) measureAge(blockTime, seenAt time.Time, maxLogLead time.Duration) (time.Duration, error) {
	age := seenAt.Sub(blockTime)
	committedAt := v.manifest.TailCommittedAt
	if committedAt.IsZero() || committedAt.Sub(seenAt) > maxLogLead {
		if age < -maxLogLead { // the last block is at least as old as the files
			age = seenAt.Sub(v.modifiedAt)
		}
		return age, errUndatedSource
	}
	return max(age, seenAt.Sub(committedAt.Add(blockTime.Sub(v.manifest.LastFrame.Last.Time.Time())))), nil
}

// measureLead waits for a block after the current tip.
func (r *Reader) measureLead(ctx context.Context) (lead logLead, isMeasured bool) {
	first, err := r.FetchTip(ctx)
	for deadline := time.Now().Add(r.progressTimeout); err == nil && time.Now().Before(deadline) && wait.Sleep(ctx, retryDelay) == nil; {
		askedAt := r.readClock()
		if tip, err := r.FetchTip(ctx); err == nil && tip.Height > first.Height {
			if duration := tip.Time.Time().Sub(askedAt); duration > r.maxLogLead {
				lead.duration = duration
			}
			lead.measuredAt = askedAt
			return lead, true
		}
	}
	return lead, false
}
