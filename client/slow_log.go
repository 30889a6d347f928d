package client

import (
	"log/slog"
	"sync"
	"time"
)

const (
	// slowRequestThreshold equals that of the members, whose log lines have the same message and ID.
	slowRequestThreshold = 500 * time.Millisecond
	slowLogInterval      = time.Second
)

// stageTimes holds the ends of a submission's stages. Each is zero until it is reached.
type stageTimes struct {
	// routedAt ends the wait for the window, and sentAt is the last write of the request to a stream.
	routedAt, sentAt time.Time
	// answeredAt is the arrival of the last entry after sentAt.
	answeredAt time.Time
	// submissionCount counts the writes, and refusalCount the refusals.
	submissionCount, refusalCount int
}

// slowLog limits the lines of Options.SlowRequestLogger.
type slowLog struct {
	mutex    sync.Mutex
	loggedAt time.Time
	// slowCount counts the slow requests since the last line.
	slowCount int
}

// countSlowRequest returns the number of requests that a line stands for, or zero if none is due.
func (l *slowLog) countSlowRequest(now time.Time) (slowCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.slowCount++
	if now.Sub(l.loggedAt) >= slowLogInterval {
		slowCount, l.slowCount, l.loggedAt = l.slowCount, 0, now
	}
	return slowCount
}

// logSlowRequest takes a submission that has ended with err. The stage in which it ended lasts until now.
func (c *Client) logSlowRequest(call *call, startedAt time.Time, err error) {
	logger, now := c.options.SlowRequestLogger, time.Now()
	if logger == nil || now.Sub(startedAt) < slowRequestThreshold {
		return
	}
	slowCount := c.slowLog.countSlowRequest(now)
	if slowCount == 0 {
		return
	}
	c.mutex.Lock()
	stages := call.stages
	c.mutex.Unlock()
	attributes := []any{
		"principal", call.request.Principal, "id", call.request.ID.String(), "has_certificate", err == nil, "slow_count", slowCount,
		"submission_count", stages.submissionCount, "refusal_count", stages.refusalCount, "total_ms", now.Sub(startedAt).Milliseconds(),
	}
	names := []string{"queue_ms", "route_ms", "council_ms", "verify_ms"}
	for i, endedAt := range []time.Time{stages.routedAt, stages.sentAt, stages.answeredAt, now} {
		if endedAt.IsZero() {
			endedAt = now
		}
		attributes = append(attributes, slog.Int64(names[i], endedAt.Sub(startedAt).Milliseconds()))
		startedAt = endedAt
	}
	logger.Info("slow request", attributes...)
}
