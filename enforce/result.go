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
	report := certificate.ResultReport{RedemptionIndex: approval.RedemptionIndex, HasSucceeded: result.HasSucceeded, ExitCode: int32(result.ExitCode)}
	logged, err := g.client.ReportResult(ctx, g.signer, approval.entry.Request, approval.resource, report)
	if err != nil {
		return 0, fmt.Errorf("report the result of the redemption at index %d: %w", approval.RedemptionIndex, err)
	}
	if decision := &logged.Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
		return 0, fmt.Errorf("%w (%s) for the redemption at index %d: %s", ErrResultDenied, decision.Reason, approval.RedemptionIndex, decision.Describe())
	}
	return int(logged.Entry.Decision.Attempts), nil
}

type queuedResult struct {
	approval *Approval
	result   Result
	done     chan struct{}
}

// resultQueue holds the results that are reported in the background. Its workers end when it is empty.
type resultQueue struct {
	mutex       sync.Mutex
	waiting     []*queuedResult
	workerCount int
	// idle is closed when workerCount returns to 0.
	idle chan struct{}
}

// QueueResult is ReportResult in the background. It retries through an outage of the council, and gives any other
// failure to Logger. The returned channel is closed when the report has ended. Call FlushResults before closing the client.
func (g *Guard) QueueResult(approval *Approval, result Result) (done <-chan struct{}) {
	queue, next := g.results, &queuedResult{approval, result, make(chan struct{})}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	switch {
	case !approval.AwaitsResult():
		close(next.done)
	case len(queue.waiting) == maxQueuedReportCount:
		g.logLostResult(next, fmt.Errorf("%d results are waiting", maxQueuedReportCount))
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
	return next.done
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
		if err := g.retryReport(next); err != nil {
			g.logLostResult(next, err)
		}
		close(next.done)
	}
}

func (g *Guard) retryReport(queued *queuedResult) error {
	for isRetry := false; ; isRetry = true {
		ctx, cancel := context.WithTimeout(context.Background(), g.RequestTimeout)
		_, err := g.ReportResult(ctx, queued.approval, queued.result)
		hasTimedOut := ctx.Err() != nil // a closed client fails at once
		cancel()
		if isRetry && errors.Is(err, ErrResultDenied) {
			return fmt.Errorf("an earlier try may have been logged: %w", err)
		}
		if !errors.Is(err, client.ErrUnknownOutcome) || !hasTimedOut || time.Now().After(queued.approval.resultDeadline) {
			return err
		}
		_ = wait.Sleep(context.Background(), reportRetryInterval) // the context never ends
	}
}

func (g *Guard) logLostResult(queued *queuedResult, err error) {
	g.Logger.Warn("cannot report a result", "redemption_index", queued.approval.RedemptionIndex,
		"succeeded", queued.result.HasSucceeded, "exit_code", queued.result.ExitCode, "error", err)
}
