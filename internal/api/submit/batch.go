package submit

import (
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// batchAuthenticator verifies the signatures of concurrent callers together,
// which halves their cost. It has no goroutine: a caller that gets a slot
// verifies whatever is queued, so a lone request waits for nothing. Each caller
// has one job in a first-in, first-out queue, which is fair between streams.
type batchAuthenticator struct {
	authenticate func([]*state.Input) []error
	slots        listener.Semaphore
	queue        chan *authenticationJob
}

type authenticationJob struct {
	inputs []*state.Input
	done   chan []error
}

func newBatchAuthenticator(authenticate func([]*state.Input) []error, workerCount int) *batchAuthenticator {
	return &batchAuthenticator{authenticate, make(listener.Semaphore, workerCount), make(chan *authenticationJob, listener.MaxOpenCount)}
}

// authenticateInputs returns the error of each input.
func (a *batchAuthenticator) authenticateInputs(inputs []*state.Input) []error {
	job := &authenticationJob{inputs, make(chan []error, 1)}
	a.queue <- job
	for {
		select {
		case errs := <-job.done:
			return errs
		case a.slots <- struct{}{}:
			isIdle := !a.runBatch()
			a.slots.Release()
			if isIdle { // another caller has taken the job
				return <-job.done
			}
		}
	}
}

// runBatch verifies the oldest jobs, and reports whether there were any.
func (a *batchAuthenticator) runBatch() bool {
	var jobs []*authenticationJob
	var inputs []*state.Input
	for isEmpty := false; !isEmpty && len(inputs) < bulwarkv1.MaxSubmissionCount; {
		select {
		case job := <-a.queue:
			jobs, inputs = append(jobs, job), append(inputs, job.inputs...)
		default:
			isEmpty = true
		}
	}
	if len(jobs) == 0 {
		return false
	}
	errs := a.authenticate(inputs)
	for _, job := range jobs {
		job.done <- errs[:len(job.inputs)]
		errs = errs[len(job.inputs):]
	}
	return true
}
