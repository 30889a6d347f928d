package record

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// InfiniteMilliseconds is the latency of a failed request. JSON has no infinity.
const InfiniteMilliseconds = 1e9

// Statistics summarizes a set of requests. Percentiles are nearest-rank and
// include failed requests.
type Statistics struct {
	OfferedCount   int `json:"offered_count"`
	CertifiedCount int `json:"certified_count"`
	FailedCount    int `json:"failed_count"`
	// ConflictCount is the requests whose only answer was a conflict refusal.
	ConflictCount      int     `json:"conflict_count,omitzero"`
	CertifiedPerSecond float64 `json:"certified_per_second"`
	P50                float64 `json:"p50_ms"`
	P99                float64 `json:"p99_ms"`
	P999               float64 `json:"p999_ms"`
	Max                float64 `json:"max_ms"`
}

// Select returns the records for which isSelected is true.
func Select(records []*Record, isSelected func(*Record) bool) []*Record {
	var selected []*Record
	for _, record := range records {
		if isSelected(record) {
			selected = append(selected, record)
		}
	}
	return selected
}

// SelectClasses returns the records of these classes.
func SelectClasses(records []*Record, classes ...Class) []*Record {
	return Select(records, func(record *Record) bool { return slices.Contains(classes, record.Class) })
}

// SelectWindow returns the records scheduled from start until before end.
func SelectWindow(records []*Record, start, end certificate.Timestamp) []*Record {
	return Select(records, func(record *Record) bool { return record.Scheduled >= start && record.Scheduled < end })
}

// Deduplicate returns one record for each request: the attempt that was
// certified first, or else a failed one, or else a conflict.
func Deduplicate(records []*Record) []*Record {
	getRank := func(record *Record) int {
		switch {
		case record.IsCertified():
			return 0
		case record.Outcome != Conflict:
			return 1
		}
		return 2
	}
	indexes := make(map[Key]int, len(records))
	unique := make([]*Record, 0, len(records))
	for _, record := range records {
		index, exists := indexes[record.Key()]
		if !exists {
			indexes[record.Key()] = len(unique)
			unique = append(unique, record)
		} else if best := unique[index]; cmp.Or(getRank(record)-getRank(best), cmp.Compare(record.Completed, best.Completed)) < 0 {
			unique[index] = record
		}
	}
	return unique
}

// Summarize computes the statistics of records that were offered over duration.
// The rate is over duration or until the last certificate, whichever is longer,
// so that a backlog does not count as throughput.
func Summarize(records []*Record, duration time.Duration) Statistics {
	statistics := Statistics{OfferedCount: len(records)}
	latencies := make([]float64, 0, len(records))
	first, last := certificate.Timestamp(math.MaxInt64), certificate.Timestamp(0)
	for _, record := range records {
		first = min(first, record.Scheduled)
		switch {
		case record.IsAnswered():
			statistics.CertifiedCount++
			last = max(last, record.Completed)
			latencies = append(latencies, ConvertToMilliseconds(record.Latency()))
		case record.Outcome == Conflict:
			statistics.ConflictCount++
		default:
			statistics.FailedCount++
			latencies = append(latencies, InfiniteMilliseconds)
		}
	}
	if len(latencies) == 0 {
		return statistics
	}
	if statistics.CertifiedCount > 0 {
		duration = max(duration, last.Time().Sub(first.Time()), time.Microsecond)
		statistics.CertifiedPerSecond = math.Round(float64(statistics.CertifiedCount)/duration.Seconds()*10) / 10
	}
	slices.Sort(latencies)
	getPercentile := func(perMille int) float64 { return latencies[(len(latencies)*perMille+999)/1000-1] }
	statistics.P50, statistics.P99 = getPercentile(500), getPercentile(990)
	statistics.P999, statistics.Max = getPercentile(999), getPercentile(1000)
	return statistics
}

// FindLongestGap returns the longest time during which a request was
// outstanding and no client got a certificate. Idle time does not count.
func FindLongestGap(records []*Record) time.Duration {
	type event struct {
		time             certificate.Timestamp
		outstandingDelta int
		isCertificate    bool
	}
	events := make([]event, 0, 2*len(records))
	for _, record := range records {
		events = append(events, event{record.Scheduled, 1, false}, event{record.Completed, -1, record.IsCertified()})
	}
	slices.SortFunc(events, func(a, b event) int {
		return cmp.Or(cmp.Compare(a.time, b.time), b.outstandingDelta-a.outstandingDelta)
	})
	var longest time.Duration
	var gapStart certificate.Timestamp
	outstandingCount := 0
	for _, event := range events {
		if outstandingCount > 0 {
			longest = max(longest, event.time.Time().Sub(gapStart.Time()))
		}
		if outstandingCount == 0 || event.isCertificate {
			gapStart = event.time
		}
		outstandingCount += event.outstandingDelta
	}
	return longest
}

// ConvertToMilliseconds returns duration in milliseconds, to the microsecond.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1e3
}

// ComputeDispatchP99 returns the p99 of the lab's own delay before it sent the requests, in milliseconds.
func ComputeDispatchP99(records []*Record) float64 {
	if len(records) == 0 {
		return 0
	}
	delays := make([]int64, len(records))
	for index, record := range records {
		delays[index] = record.DispatchMicroseconds
	}
	slices.Sort(delays)
	return float64(delays[(len(delays)*99+99)/100-1]) / 1e3
}
