package submit

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// slowRequestThreshold is the response time at which the alert BulwarkSlowDecisions fires.
	slowRequestThreshold = 500 * time.Millisecond
	slowLogInterval      = time.Second
)

// stage is a part of the time between the arrival of a submission and its answer. Each starts where the previous one ends.
type stage int

const (
	// stageAdmit ends when the connection has paid for the submission.
	stageAdmit stage = iota
	// stageVerify ends when its signatures are verified, and it is passed to the replica.
	stageVerify
	// stageOrder ends when this member has the block that holds it.
	stageOrder
	// stageCommit ends when this member has committed that block.
	stageCommit
	// stageRespond ends when the answer is ready to be sent.
	stageRespond
	stageCount
)

var stageNames = [stageCount]string{"admit", "verify", "order", "commit", "respond"}

// stageClock holds the end of each finished stage, as the time since the submission's arrival.
type stageClock struct {
	ends          [stageCount]time.Duration
	finishedCount stage
}

// finishStage ends current, the first unfinished stage, at elapsed. A copy can arrive after its block, so a stage may be empty.
func (c *stageClock) finishStage(current stage, elapsed time.Duration) {
	c.ends[current] = max(elapsed, c.getStart(current))
	c.finishedCount = current + 1
}

func (c *stageClock) getStart(current stage) time.Duration {
	if current == stageAdmit {
		return 0
	}
	return c.ends[current-1]
}

func (c *stageClock) getDuration(finished stage) time.Duration {
	return c.ends[finished] - c.getStart(finished)
}

func (c *stageClock) getTotal() time.Duration { return c.getStart(c.finishedCount) }

// BlockArrival tells when a committed block reached this member.
type BlockArrival struct {
	// LogSize is that of the block's header.
	LogSize   uint64
	ArrivedAt time.Time
}

// findArrival returns the arrival of the block that holds the entry at index, or fallback if blocks lacks it.
func findArrival(blocks []BlockArrival, index uint64, fallback time.Time) time.Time {
	for _, block := range blocks {
		if index < block.LogSize {
			return block.ArrivedAt
		}
	}
	return fallback
}

// stageRecorder reports the stages of answered submissions. It is safe for concurrent use.
type stageRecorder struct {
	histograms [stageCount]prometheus.Observer

	mutex sync.Mutex
	// slowest is the slowest of the slowCount slow submissions since the last log line.
	slowest   slowRequest
	slowCount int
}

type slowRequest struct {
	ticket
	// refusal is nil if the answer was a certificate.
	refusal *bulwarkv1.Refusal
}

func newStageRecorder(factory promauto.Factory) *stageRecorder {
	histograms := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "bulwark_request_stage_seconds", Help: "Time that a submission spent in each stage at this member, until its commit was answered.",
		Buckets: prometheus.ExponentialBucketsRange(125e-6, 32, 37),
	}, []string{"stage"})
	recorder := new(stageRecorder)
	for i, name := range stageNames {
		recorder.histograms[i] = histograms.WithLabelValues(name)
	}
	return recorder
}

// recordAnswer ends the current stage of a submission that is answered elapsed after its arrival. The histograms count only those that passed
// every stage, so their means add up. The log also has refusals and retries, whose last stage is the one in which they were answered.
func (r *stageRecorder) recordAnswer(answered *ticket, refusal *bulwarkv1.Refusal, elapsed time.Duration) {
	clock := &answered.stages
	clock.finishStage(clock.finishedCount, elapsed)
	if clock.finishedCount > stageRespond && refusal == nil {
		for finished := range stageCount {
			r.histograms[finished].Observe(clock.getDuration(finished).Seconds())
		}
	}
	// A submission that was refused before its signature was verified may name any principal.
	if elapsed < slowRequestThreshold || clock.finishedCount <= stageOrder {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.slowCount == 0 || elapsed > r.slowest.stages.getTotal() {
		r.slowest = slowRequest{*answered, refusal}
	}
	r.slowCount++
}

// runSlowLog logs the slowest submission of each slowLogInterval, until ctx ends.
func (r *stageRecorder) runSlowLog(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(slowLogInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			r.logSlowest(logger)
		case <-ctx.Done():
			return
		}
	}
}

func (r *stageRecorder) logSlowest(logger *slog.Logger) {
	r.mutex.Lock()
	slowest, slowCount := r.slowest, r.slowCount
	r.slowest, r.slowCount = slowRequest{}, 0
	r.mutex.Unlock()
	if slowCount == 0 {
		return
	}
	result := "certificate"
	if slowest.refusal != nil {
		result = slowest.refusal.GetReason().String()
	}
	attributes := []any{
		"principal", slowest.principal, "id", slowest.id.String(), "result", result,
		"slow_count", slowCount, "total_ms", convertToMilliseconds(slowest.stages.getTotal()),
	}
	for finished := range slowest.stages.finishedCount {
		attributes = append(attributes, stageNames[finished]+"_ms", convertToMilliseconds(slowest.stages.getDuration(finished)))
	}
	logger.Info("slow request", attributes...)
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
