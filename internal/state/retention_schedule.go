package state

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// expirySchedule follows retentionSettings in running time: the log's time, with at most maxRunningTimeStep for each block.
type expirySchedule struct {
	// dayCount is the retention for which cutoff was set.
	dayCount uint32
	// cutoff is the time of the newest entries that are older than the retention.
	cutoff          certificate.Timestamp
	remainingNotice time.Duration
	// expiryTime follows cutoff once a day, while no notice runs. It never falls.
	expiryTime certificate.Timestamp
}

// retentionSection has the body day_count: u32 ‖ cutoff: time ‖ remaining_notice_us: u64 ‖ expiry_time: time.
var retentionSection = snapshotSection{
	name: "retention",
	countRows: func(d *Directory) int {
		if d.expirySchedule == (expirySchedule{}) {
			return 0
		}
		return 1
	},
	write: func(d *Directory, builder *cryptobyte.Builder) {
		builder.AddUint32(d.expirySchedule.dayCount)
		builder.AddUint64(uint64(d.expirySchedule.cutoff))
		builder.AddUint64(uint64(d.expirySchedule.remainingNotice.Microseconds()))
		builder.AddUint64(uint64(d.expirySchedule.expiryTime))
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		schedule := &d.expirySchedule
		ok := input.ReadUint32(&schedule.dayCount) && codec.ReadInt64(input, &schedule.cutoff) &&
			codec.ReadInt64(input, &schedule.remainingNotice) && codec.ReadInt64(input, &schedule.expiryTime)
		schedule.remainingNotice *= time.Microsecond
		return ok
	},
}

// advanceExpiry runs at the end of each block.
func (e *executor) advanceExpiry() {
	settings, schedule := &e.registry.retention, &e.expirySchedule
	if settings.dayCount == 0 {
		*schedule = expirySchedule{expiryTime: schedule.expiryTime}
		return
	}
	step := min(e.time.Sub(e.base.time), maxRunningTimeStep)
	maxCutoff := max(e.time.Add(-time.Duration(settings.dayCount)*day), 0)
	schedule.cutoff = min(schedule.cutoff.Add(step), maxCutoff)
	schedule.remainingNotice = max(schedule.remainingNotice-step, 0)
	if schedule.dayCount != settings.dayCount {
		*schedule = expirySchedule{settings.dayCount, maxCutoff, DeletionNotice, schedule.expiryTime}
	}
	if len(settings.legalHolds) > 0 || len(e.base.registry.retention.legalHolds) > 0 {
		schedule.remainingNotice = DeletionNotice
	}
	if schedule.remainingNotice == 0 && schedule.cutoff.Sub(schedule.expiryTime) >= day {
		schedule.expiryTime = schedule.cutoff
		e.schedule.hasNewEntries = true // members delete only what a certified snapshot calls expired
	}
}

// Retention describes which entries the council lets its members delete.
type Retention struct {
	// DayCount is 0 if no further entry expires.
	DayCount uint32
	// LegalHolds has the sorted names of the holds in force. Each stops all expiry.
	LegalHolds []string
	// NoticeEnd is the earliest time of the next expiry, or 0 unless a notice is running.
	NoticeEnd certificate.Timestamp
	// ExpiryTime is the block time up to which entries have expired under this or an earlier retention, or 0.
	// No member has deleted a later entry.
	ExpiryTime certificate.Timestamp
	// DeletionLimit is the block time up to which members may delete now. It is 0 under a hold, during a
	// notice and without a retention, and below ExpiryTime while a raised retention covers expired entries.
	DeletionLimit certificate.Timestamp
}

// GetRetention returns the retention in force.
func (d *Directory) GetRetention() Retention {
	settings := &d.registry.retention
	retention := Retention{DayCount: settings.dayCount, LegalHolds: settings.legalHolds, ExpiryTime: d.expirySchedule.expiryTime}
	if d.expirySchedule.remainingNotice > 0 && len(settings.legalHolds) == 0 {
		retention.NoticeEnd = d.time.Add(d.expirySchedule.remainingNotice)
	}
	if settings.dayCount > 0 && len(settings.legalHolds) == 0 && d.expirySchedule.remainingNotice == 0 {
		retention.DeletionLimit = d.expirySchedule.computeDeletionLimit()
	}
	return retention
}

// computeDeletionLimit moves once a day, as expiryTime does, so that members agree on their base.
func (s *expirySchedule) computeDeletionLimit() certificate.Timestamp {
	if s.expiryTime <= s.cutoff {
		return s.expiryTime
	}
	return s.cutoff - s.cutoff%certificate.Timestamp(day.Microseconds())
}

// MayExpireBy reports whether the entries of blockTime can have expired at now, whatever blocks have followed d.
func (d *Directory) MayExpireBy(blockTime, now certificate.Timestamp) bool {
	dayCount := d.registry.retention.dayCount
	if now.Sub(d.time) >= DeletionNotice { // a shorter retention may be in force
		dayCount = MinRetentionDays
	}
	return blockTime <= d.expirySchedule.expiryTime || dayCount > 0 && now.Sub(blockTime) >= time.Duration(dayCount)*day
}
