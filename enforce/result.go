package enforce

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// maxActiveReportCount keeps a backlog of results from taking the client's capacity for redemptions.
	maxActiveReportCount = 256
	// maxQueuedReportCount holds a minute of results at 1,000 a second.
	maxQueuedReportCount = 1 << 16
	// reportRetryInterval follows a report that has got no answer within RequestTimeout.
	reportRetryInterval = time.Second
	// maxFailureDelay bounds the time for which an HTTP response waits until its failure is logged.
	maxFailureDelay = 2 * time.Second
)

// ErrResultDenied means that the council has logged a result, but did not accept it.
var ErrResultDenied = errors.New("result denied")

// Result says how an action ended. Report a failure only if the action is known to have failed,
// because the policy may then allow another attempt. Report nothing if the outcome is unknown.
type Result struct {
	HasSucceeded bool
	// ExitCode is that of a command, or the status of an HTTP response.
	ExitCode int
}

// AwaitsResult reports whether the council takes a result for a. It does not before rules version 5, or with Guard.OmitsResults.
func (a *Approval) AwaitsResult() bool { return !a.resultDeadline.IsZero() }

// ReportResult logs the result of the action for which approval was redeemed, and returns the number of further attempts
// that the resource allows. It does nothing unless approval.AwaitsResult. Any guard of the redeemer can report it, once.
func (g *Guard) ReportResult(ctx context.Context, approval *Approval, result Result) (attemptsLeft int, _ error) {
	if !approval.AwaitsResult() {
		return 0, nil
	}
	return g.submitResult(ctx, approval.newResultRequest(result))
}

func (a *Approval) newResultRequest(result Result) certificate.Request {
	report := certificate.ResultReport{RedemptionIndex: a.RedemptionIndex, HasSucceeded: result.HasSucceeded, ExitCode: int32(result.ExitCode)}
	request, err := certificate.NewResultRequest(a.entry.Request, a.resource, report)
	if err != nil {
		panic(fmt.Sprintf("a redeemed approval does not cover its resource: %v", err))
	}
	return *request
}

func (g *Guard) submitResult(ctx context.Context, request certificate.Request) (attemptsLeft int, _ error) {
	logged, err := g.client.Submit(ctx, g.signer, request)
	if err != nil {
		return 0, fmt.Errorf("report the result of the redemption at index %d: %w", request.Report.RedemptionIndex, err)
	}
	if decision := &logged.Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
		return 0, fmt.Errorf("%w (%s) for the redemption at index %d: %s", ErrResultDenied, decision.Reason, request.Report.RedemptionIndex, decision.Describe())
	}
	return int(logged.Entry.Decision.Attempts), nil
}

type queuedResult struct {
	// request has no ID, so that each try gets a new one.
	request  certificate.Request
	deadline time.Time
	// isRetry is true if an earlier try, or an earlier process, may have logged the result.
	isRetry bool
	// syncTimer is nil unless this process has stored the result.
	syncTimer *time.Timer
	done      chan struct{}
}

// resultQueue holds the results that are reported in the background. Its workers end when it is empty.
type resultQueue struct {
	store *resultStore

	mutex       sync.Mutex
	waiting     []*queuedResult
	workerCount int
	// idle is closed when workerCount returns to 0.
	idle chan struct{}
}

// QueueResult is ReportResult in the background. It retries through an outage of the council, and gives any other
// failure to Logger. The returned channel is closed when the report has ended. Call FlushResults before closing the client,
// and StoreResultsIn so that a waiting result outlasts this process.
func (g *Guard) QueueResult(approval *Approval, result Result) (done <-chan struct{}) {
	next := &queuedResult{deadline: approval.resultDeadline, done: make(chan struct{})}
	if !approval.AwaitsResult() {
		close(next.done)
		return next.done
	}
	next.request = approval.newResultRequest(result)
	if store := g.results.store; store != nil {
		g.logStoreError(next, store.writeResult(next))
		next.syncTimer = time.AfterFunc(resultSyncDelay, func() { g.logStoreError(next, store.syncResult(next)) })
	}
	g.enqueueResult(next)
	return next.done
}

func (g *Guard) enqueueResult(next *queuedResult) {
	queue := g.results
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	switch {
	case len(queue.waiting) == maxQueuedReportCount:
		g.logResultError("cannot report a result", next, fmt.Errorf("%d results are waiting", maxQueuedReportCount))
		close(next.done)
	case queue.workerCount == maxActiveReportCount:
		queue.waiting = append(queue.waiting, next)
	default:
		if queue.workerCount == 0 {
			queue.idle = make(chan struct{})
		}
		queue.workerCount++
		go g.reportQueuedResults(next)
	}
}

// FlushResults waits until no result of QueueResult is waiting or in progress.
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
		return fmt.Errorf("%d results are not reported: %w", g.results.workerCount+len(g.results.waiting), context.Cause(ctx))
	}
}

// takeNext returns nil, and ends the calling worker, if no result is waiting.
func (q *resultQueue) takeNext() *queuedResult {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) > 0 {
		next := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		return next
	}
	q.workerCount--
	if q.workerCount == 0 {
		close(q.idle)
		q.idle = nil
	}
	return nil
}

func (g *Guard) reportQueuedResults(next *queuedResult) {
	for ; next != nil; next = g.results.takeNext() {
		err := g.retryReport(next)
		if err != nil {
			g.logResultError("cannot report a result", next, err)
		}
		// After any other failure, such as a closed client, the next process tries again.
		if err == nil || errors.Is(err, ErrResultDenied) || time.Now().After(next.deadline) {
			if next.syncTimer != nil {
				next.syncTimer.Stop()
			}
			g.logStoreError(next, g.results.store.removeResult(next))
		}
		close(next.done)
	}
}

func (g *Guard) retryReport(queued *queuedResult) error {
	for ; ; queued.isRetry = true {
		ctx, cancel := context.WithTimeout(context.Background(), g.RequestTimeout)
		_, err := g.submitResult(ctx, queued.request)
		hasTimedOut := ctx.Err() != nil // a closed client fails at once
		cancel()
		if queued.isRetry && errors.Is(err, ErrResultDenied) {
			return fmt.Errorf("an earlier try may have been logged: %w", err)
		}
		if !errors.Is(err, client.ErrUnknownOutcome) || !hasTimedOut || time.Now().After(queued.deadline) {
			return err
		}
		_ = wait.Sleep(context.Background(), reportRetryInterval) // the context never ends
	}
}

func (g *Guard) logStoreError(queued *queuedResult, err error) {
	if err != nil {
		g.logResultError("cannot update the file of a waiting result", queued, err)
	}
}

func (g *Guard) logResultError(message string, queued *queuedResult, err error) {
	report := queued.request.Report
	g.Logger.Warn(message, "redemption_index", report.RedemptionIndex, "succeeded", report.HasSucceeded, "exit_code", report.ExitCode, "error", err)
}
