package listener

import (
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/internal/state"
)

// A key gets one line in each inactiveKeyLogInterval, so that no key can use up the lines of all.
const (
	inactiveKeyLogInterval    = time.Minute
	inactiveKeyLinesPerSecond = 5
	inactiveKeyLineBurst      = 100
	maxInactiveKeyCount       = 4096
)

// InactiveKeyLog reports the valid signatures of keys that may not sign. The council's log lacks most of them, and such a key may be stolen.
type InactiveKeyLog struct {
	logger   *slog.Logger
	attempts *prometheus.CounterVec

	mutex sync.Mutex
	lines *rate.Limiter
	// keys is indexed by fingerprint.
	keys *lru.Cache[string, *inactiveKeyRecord]
}

type inactiveKeyRecord struct {
	loggedAt time.Time
	// unloggedCount counts the attempts since loggedAt.
	unloggedCount int
}

// NewInactiveKeyLog registers the counter of attempts with registerer, which may be nil.
func NewInactiveKeyLog(logger *slog.Logger, registerer prometheus.Registerer) *InactiveKeyLog {
	attempts := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "bulwark_api_inactive_key_attempts_total", Help: "Requests and reads with a valid signature of a key or a principal that is not active, by status.",
	}, []string{"status"})
	for status := state.StatusActive + 1; status <= state.StatusRevoked; status++ {
		attempts.WithLabelValues(status.String()) // increase() misses the first attempt unless the series starts at 0
	}
	keys, _ := lru.New[string, *inactiveKeyRecord](maxInactiveKeyCount) // the size is positive
	return &InactiveKeyLog{logger: logger, attempts: attempts, lines: rate.NewLimiter(inactiveKeyLinesPerSecond, inactiveKeyLineBurst), keys: keys}
}

// RecordAttempt counts an attempt, which is "read" or a kind of request, and logs it if the limits allow.
func (l *InactiveKeyLog) RecordAttempt(current *Call, attempt string, principal *state.Principal, key *state.Key) {
	status, fingerprint := max(principal.Status, key.Status), key.PublicKey.Fingerprint()
	l.attempts.WithLabelValues(status.String()).Inc()
	if attemptCount, isDue := l.countAttempt(fingerprint, time.Now()); isDue {
		l.logger.Warn("attempt with an inactive key", "principal", principal.Name, "key", fingerprint, "status", status.String(),
			"address", current.Connection.RemoteAddr().String(), "attempt", attempt, "attempt_count", attemptCount)
	}
}

// countAttempt returns the number of attempts with a key since its last line, and whether a line is due.
func (l *InactiveKeyLog) countAttempt(fingerprint string, now time.Time) (attemptCount int, isDue bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record, isKnown := l.keys.Get(fingerprint)
	if !isKnown {
		record = new(inactiveKeyRecord)
		l.keys.Add(fingerprint, record)
	}
	record.unloggedCount++
	attemptCount = record.unloggedCount
	if now.Sub(record.loggedAt) < inactiveKeyLogInterval || !l.lines.AllowN(now, 1) {
		return attemptCount, false
	}
	*record = inactiveKeyRecord{loggedAt: now}
	return attemptCount, true
}
