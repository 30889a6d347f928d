package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// The log's time can be ahead of the local clock, which then cannot date a block. A
// block that the reader sees being committed gives the lead. In a halt there is none, and
// the clock eventually reaches the last block. Only the members' unsigned times then show the
// lead, so those count if no block comes. They can make a block older, and never newer.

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

func (r *Reader) recordLogTime(id certificate.MemberID, logTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reportedLeads[id] = logTime.Sub(r.readClock())
}

// MeasureAge returns how old a block or checkpoint with blockTime was at the local time seenAt. In a log that
// is ahead it may wait for the next block. An error means that none came, so the age is unknown.
func (r *Reader) MeasureAge(ctx context.Context, blockTime, seenAt time.Time) (time.Duration, error) {
	age := seenAt.Sub(blockTime)
	r.mutex.Lock()
	lead, reportedLead := r.lead, slices.Max(r.reportedLeads[:])
	r.mutex.Unlock()
	if lead.duration == 0 && age >= -r.maxLogLead && reportedLead <= r.maxLogLead {
		return age, nil
	}
	if source := r.config.Source; source != nil { // its last block is at least as old as its files
		return seenAt.Sub(source.current.Load().extendedAt), nil
	}
	if r.readClock().Sub(lead.measuredAt) >= leadLifetime {
		if measured, isMeasured := r.measureLead(ctx); isMeasured {
			r.mutex.Lock()
			lead, r.lead = measured, measured
			r.mutex.Unlock()
		} else if lead.duration == 0 && age < -r.maxLogLead {
			return 0, fmt.Errorf("that is ahead of this machine's clock, and no later block came within %s", r.progressTimeout)
		} else {
			lead.duration = max(lead.duration, reportedLead)
		}
	}
	return seenAt.Add(lead.duration).Sub(blockTime), nil // Sub saturates, unlike a sum of durations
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
