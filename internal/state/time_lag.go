package state

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// The log's time does not follow a step of all wall clocks, which is either a bad time source or a suspension of all
// hosts. From Rules5 each member logs how far its wall clock is ahead in a certificate.KindTimeLag. The lag that f + 1
// members reach gives a second candidate for the true time, and a request is approved only if both candidates allow it.
// Nor can the log's time follow clocks that are set back. From Rules6 a member then logs a negative lag, and the lead of the log
// that f + 1 members reach gives an earlier candidate in the same way.

const (
	// minTimeLag is the smallest lag that a member reports. Correct clocks can be that far ahead of a block.
	minTimeLag = 6 * time.Second
	// timeLagTolerance is the change of a lag that needs no statement.
	timeLagTolerance = 3 * time.Second
	// maxTimeLag keeps the sum of a timestamp and a lag in range.
	maxTimeLag = 100 * 365 * 24 * time.Hour
	// minTimeLagGap is the log time between two statements of one member, which bounds a faulty member's entries.
	minTimeLagGap = 5 * time.Second
)

// timeLag is the last statement of a member, or the lag in force.
type timeLag struct {
	duration time.Duration
	// loggedAt is the time of the statement. For the lag in force, it is that of the last increase over timeLagTolerance.
	loggedAt certificate.Timestamp
}

func (l *timeLag) write(builder *cryptobyte.Builder) {
	builder.AddUint64(uint64(l.duration))
	builder.AddUint64(uint64(l.loggedAt))
}

func (l *timeLag) read(input *cryptobyte.String) bool {
	return readSignedDuration(input, &l.duration) && codec.ReadInt64(input, &l.loggedAt) // negative in the report of a lead
}

// timeLagSection has the body nanoseconds: u64 ‖ logged_at: time.
var timeLagSection = snapshotSection{
	name:      "time_lag",
	countRows: func(d *Directory) int { return int(min(d.timeLag.duration, 1)) },
	write:     func(d *Directory, builder *cryptobyte.Builder) { d.timeLag.write(builder) },
	read:      func(d *Directory, input *cryptobyte.String) bool { return d.timeLag.read(input) },
}

// timeLeadSection has the body nanoseconds: u64.
var timeLeadSection = snapshotSection{
	name:      "time_lead",
	countRows: func(d *Directory) int { return int(min(d.timeLead, 1)) },
	write:     func(d *Directory, builder *cryptobyte.Builder) { builder.AddUint64(uint64(d.timeLead)) },
	read:      func(d *Directory, input *cryptobyte.String) bool { return codec.ReadInt64(input, &d.timeLead) },
}

// timeLagReportSection has values of the same form as timeLagSection, with signed nanoseconds.
var timeLagReportSection = newTableSection("time_lag_reports", func(d *Directory) *table[timeLag] { return &d.timeLagReports },
	(*timeLag).write, (*timeLag).read)

// GetTimeLag returns how far the wall clocks of f + 1 members are ahead of the log's time, or 0.
func (d *Directory) GetTimeLag() time.Duration { return d.timeLag.duration }

// GetTimeLead returns how far the log's time is ahead of the wall clocks of f + 1 members, or 0.
func (d *Directory) GetTimeLead() time.Duration { return d.timeLead }

// FindTimeLagStart returns the time from which decisions have allowed for a lag of duration, if they do now.
func (d *Directory) FindTimeLagStart(duration time.Duration) (start certificate.Timestamp, ok bool) {
	// One tolerance is for the member's own statement, and one for the difference between correct clocks.
	return d.timeLag.loggedAt, min(duration, maxTimeLag) <= d.timeLag.duration+2*timeLagTolerance
}

func (d *Directory) findTimeLagReport(id certificate.MemberID) timeLag {
	row, _ := d.timeLagReports.get(string([]byte{byte(id)}), d.time)
	return row.value
}

// computeTimeLag returns the highest lag, and the highest lead, that f + 1 current members reach. One of them
// is honest, and the f + 1 honest members who have voted for a block are enough.
func (d *Directory) computeTimeLag() (lag, lead time.Duration) {
	durations, faultLimit := d.listTimeLagReports(), d.Membership().FaultLimit()
	return max(0, durations[len(durations)-1-faultLimit]), max(0, -durations[faultLimit])
}

// FindDueTimeLag returns the statement by which the member id reports that its wall clock is duration ahead of its council
// time. It is due if the member's last statement differs, or if a membership change has outdated the lag in force.
func (d *Directory) FindDueTimeLag(id certificate.MemberID, duration time.Duration) (_ certificate.Statement, isDue bool) {
	if duration.Abs() <= minTimeLag {
		duration = 0
	}
	duration = min(max(duration, -d.getMaxTimeLead()), maxTimeLag).Round(time.Second)
	statement, mayLog := d.newTimeLagStatement(id, int64(duration/time.Second))
	lag, lead := d.computeTimeLag()
	isOutdated := (d.findTimeLagReport(id).duration-duration).Abs() > timeLagTolerance || lag != d.timeLag.duration || lead != d.timeLead ||
		d.computeClockOffset() != d.clockOffset.duration
	return statement, mayLog && isOutdated
}

// getMaxTimeLead returns the highest lead that a member can log. Before Rules6 the lead therefore stays 0.
func (d *Directory) getMaxTimeLead() time.Duration {
	if d.Rules() < certificate.Rules6 {
		return 0
	}
	return maxTimeLag
}

// newTimeLagStatement names the time of the member's previous statement, so that none can be logged twice.
func (d *Directory) newTimeLagStatement(id certificate.MemberID, seconds int64) (_ certificate.Statement, mayLog bool) {
	last := d.findTimeLagReport(id)
	isInRange := seconds >= -int64(d.getMaxTimeLead()/time.Second) && seconds <= int64(maxTimeLag/time.Second)
	mayLog = d.Rules() >= certificate.Rules5 && isInRange && d.time.Sub(last.loggedAt) >= minTimeLagGap
	return certificate.Statement{Kind: certificate.KindTimeLag, View: uint64(last.loggedAt), Height: uint64(seconds), Hash: d.Membership().Hash()}, mayLog
}

func (d *Directory) checkTimeLag(statement *certificate.SignedStatement) error {
	if expected, mayLog := d.newTimeLagStatement(statement.Signer, int64(statement.Height)); !mayLog || statement.Statement != expected {
		return fmt.Errorf("%w: member %d cannot report a time lag of %d s", ErrObsolete, statement.Signer, int64(statement.Height))
	}
	return nil
}

func (e *executor) applyTimeLag(statement *certificate.SignedStatement) {
	e.timeLagReports.put(string([]byte{byte(statement.Signer)}), timeLag{time.Duration(statement.Height) * time.Second, e.time}, math.MaxInt64)
	duration, lead := e.computeTimeLag()
	e.timeLead = lead
	e.clockOffset = e.clockOffset.moveTo(e.computeClockOffset(), e.logSize)
	switch {
	case duration == 0:
		e.timeLag = timeLag{}
	case duration > e.timeLag.duration+timeLagTolerance:
		e.timeLag = timeLag{duration, e.time}
	default:
		e.timeLag.duration = duration
	}
	e.applyTransitions()
}
