package enforce

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// maxActiveReportCount keeps a backlog of results from taking the client's capacity for redemptions.
	maxActiveReportCount = 256
	// maxQueuedReportCount holds a minute of results at 1,000 a second.
	maxQueuedReportCount = 1 << 16
	// maxReportTimeout bounds one try, whose ID must stay within certificate.RequestWindow.
	maxReportTimeout = time.Minute
	// minReportRetryInterval follows a try that has timed out. After other failures the interval doubles up to maxReportRetryInterval.
	minReportRetryInterval = time.Second
	maxReportRetryInterval = 30 * time.Second
)

type queuedResult struct {
	// request has no ID, so that each try gets a new one.
	request certificate.Request
	// abandonedID is zero unless the result is the failure of an abandoned redemption. The
	// request's RedemptionIndex is then 0 until the redemption has been found in the log.
	abandonedID certificate.RequestID
	deadline    time.Time
	// isRetry is true if an earlier try, or an earlier process, may have logged the result.
	isRetry bool
	// wasDenied is true after a denial that can end.
	wasDenied bool
	// syncTimer is nil unless this process has stored the result.
	syncTimer *time.Timer
	done      chan struct{}
}

// resultQueue holds the results that are reported in the background, each by its own goroutine.
type resultQueue struct {
	store *resultStore
	// slots has an element for each try in progress.
	slots chan struct{}

	mutex       sync.Mutex
	queuedCount int
	// idle is closed when queuedCount returns to 0.
	idle chan struct{}
}

func newResultQueue() *resultQueue {
	return &resultQueue{slots: make(chan struct{}, maxActiveReportCount)}
}

// QueueResult is ReportResult in the background. It retries through an outage of the council or of ssh-agent and through a suspension
// of the key, and gives failures to Logger. The returned channel is closed when the report has ended. Call FlushResults before closing
// the client, and StoreResultsIn so that a waiting result outlasts this process.
func (g *Guard) QueueResult(approval *Approval, result Result) (done <-chan struct{}) {
	next := &queuedResult{deadline: approval.resultDeadline, done: make(chan struct{})}
	if !approval.AwaitsResult() {
		close(next.done)
		return next.done
	}
	next.request = approval.newResultRequest(result)
	g.storeAndEnqueueResult(next)
	return next.done
}

func (g *Guard) storeAndEnqueueResult(next *queuedResult) {
	if store := g.results.store; store != nil {
		stored := *next // a try changes next
		g.logStoreError(&stored, store.writeResult(&stored))
		next.syncTimer = time.AfterFunc(resultSyncDelay, func() { g.logStoreError(&stored, store.syncResult(&stored)) })
	}
	g.enqueueResult(next)
}

func (g *Guard) enqueueResult(next *queuedResult) {
	queue := g.results
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.queuedCount == maxQueuedReportCount {
		g.logResultError("cannot report a result", next, fmt.Errorf("%d results are waiting", maxQueuedReportCount))
		close(next.done)
		return
	}
	if queue.queuedCount == 0 {
		queue.idle = make(chan struct{})
	}
	queue.queuedCount++
	go func() {
		defer queue.recordEnd()
		g.reportQueuedResult(next)
	}()
}

func (q *resultQueue) recordEnd() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedCount--
	if q.queuedCount == 0 {
		close(q.idle)
		q.idle = nil
	}
}

// FlushResults waits until no result of QueueResult, or of an AbandonedRedemptionError, is waiting or in progress.
func (g *Guard) FlushResults(ctx context.Context) error {
	g.results.mutex.Lock()
	idle := g.results.idle
	g.results.mutex.Unlock()
	if idle == nil {
		return nil
	}
	select {
	case <-idle:
		return nil
	case <-ctx.Done():
		g.results.mutex.Lock()
		defer g.results.mutex.Unlock()
		return fmt.Errorf("%d results are not reported: %w", g.results.queuedCount, context.Cause(ctx))
	}
}

func (g *Guard) reportQueuedResult(queued *queuedResult) {
	defer close(queued.done)
	err := g.retryReport(queued)
	// A process that shares the directory may have read the file at its start.
	if hasCopy := queued.isRetry || g.results.store != nil; hasCopy && hasNoOpenAttempt(err) && time.Now().Before(queued.deadline) {
		g.newResultLogger(queued).Info("the council no longer awaits a result; an earlier try or another process has probably logged it", "error", err)
	} else if err != nil {
		g.logResultError("cannot report a result", queued, err)
	}
	// Otherwise the client is closed, and the next process tries again.
	if err == nil || isFinalDenial(err) || time.Now().After(queued.deadline) {
		if queued.syncTimer != nil {
			queued.syncTimer.Stop()
		}
		g.logStoreError(queued, g.results.store.removeResult(queued))
	}
}

// retryReport returns after a success or a final denial, at the result's deadline, or when the client is closed.
func (g *Guard) retryReport(queued *queuedResult) error {
	for interval, hasWarned := minReportRetryInterval, false; ; queued.isRetry = true {
		hasTimedOut, err := g.tryReport(queued)
		if err == nil || isFinalDenial(err) || time.Now().After(queued.deadline) {
			return err
		}
		if hasTimedOut {
			interval = minReportRetryInterval
		}
		select {
		case <-time.After(interval):
		case <-g.client.Done():
			return err
		}
		if !hasWarned && !hasTimedOut && !errors.Is(err, errRedemptionUndecided) {
			g.logResultError("a result was not accepted; retrying", queued, err)
			hasWarned = true
		}
		queued.wasDenied = queued.wasDenied || errors.Is(err, ErrResultDenied)
		interval = min(2*interval, maxReportRetryInterval)
	}
}

func (g *Guard) tryReport(queued *queuedResult) (hasTimedOut bool, _ error) {
	g.results.slots <- struct{}{}
	defer func() { <-g.results.slots }()
	ctx, cancel := context.WithTimeout(context.Background(), min(g.RequestTimeout, maxReportTimeout))
	defer cancel()
	if queued.request.Report.RedemptionIndex == 0 {
		index, err := g.findAbandonedRedemption(ctx, queued.abandonedID)
		if index == 0 {
			return ctx.Err() != nil, err
		}
		queued.request.Report.RedemptionIndex = index
	}
	if queued.wasDenied { // the members refuse the read of an inactive key, whereas they would log each denial
		if _, err := g.client.GetKeyOwner(ctx, g.signer); err != nil {
			return ctx.Err() != nil, fmt.Errorf("check that the key is active: %w", err)
		}
	}
	_, err := g.submitResult(ctx, queued.request)
	return ctx.Err() != nil, err
}

func (g *Guard) logStoreError(queued *queuedResult, err error) {
	if err != nil {
		g.logResultError("cannot update the file of a waiting result", queued, err)
	}
}

func (g *Guard) logResultError(message string, queued *queuedResult, err error) {
	g.newResultLogger(queued).Warn(message, "error", err)
}

func (g *Guard) newResultLogger(queued *queuedResult) *slog.Logger {
	report := queued.request.Report
	logger := g.Logger.With("redemption_index", report.RedemptionIndex)
	if report.RedemptionIndex == 0 {
		logger = g.Logger.With("redemption_id", queued.abandonedID)
	}
	return logger.With("succeeded", report.HasSucceeded, "exit_code", report.ExitCode)
}

func hasNoOpenAttempt(err error) bool {
	denial, isDenial := errors.AsType[*resultDenial](err)
	return isDenial && denial.decision.Reason == certificate.ReasonNoOpenAttempt
}
