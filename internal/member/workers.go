package member

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The goroutines in this file do what would block the consensus goroutine.

// longTaskDuration is the time to verify about 60 signatures.
const longTaskDuration = 2 * time.Millisecond

// inputWorkerCount lets one worker take a costly job. More would take the consensus goroutine's core at the start of a flood.
const inputWorkerCount = 2

// sealRequest asks for the QC that sealed epoch to be sent to a lagging peer.
type sealRequest struct {
	to    certificate.MemberID
	epoch uint64
}

func (m *member) startWorkers() {
	m.fetchedBlocks = make(chan *certificate.Block, consensus.MaxPreverifyCount)
	m.inputJobs = make(chan *ordering.Job, ordering.MaxJobCount)
	m.sealRequests = make(chan sealRequest, certificate.MaxMemberCount)
	startWorker(m, m.fetchedBlocks, m.preverifyBlock)
	var runningJobCount atomic.Int32
	for range inputWorkerCount {
		startWorker(m, m.inputJobs, func(job *ordering.Job) { m.runJob(job, &runningJobCount) })
	}
	startWorker(m, m.sealRequests, m.sendSeal)
}

// startWorker passes each of tasks to handle, until the member stops.
func startWorker[T any](m *member, tasks <-chan T, handle func(T)) {
	m.group.Go(func() error {
		for {
			select {
			case <-m.ctx.Done():
				return nil
			case task := <-tasks:
				handle(task)
			}
		}
	})
}

// reportResult runs the turn for a short task itself. After a long one the turn
// is long too, and must overlap with the worker's next task.
func (m *member) reportResult(taskDuration time.Duration, result event) {
	if taskDuration < longTaskDuration {
		m.runEvent(result)
	} else {
		m.postEvent(result)
	}
}

func (m *member) preverifyBlock(block *certificate.Block) {
	startedAt := time.Now()
	body := m.ledger.Machine.Preverify(block.Entries)
	duration := time.Since(startedAt)
	m.reportResult(duration, func(r *replica.Replica, now clock.Reading) { r.FinishPreverify(now, block, body) })
}

func (m *member) runJob(job *ordering.Job, runningCount *atomic.Int32) {
	startedAt := time.Now()
	// One core stays free for the consensus goroutine.
	job.RunInParallel(m.ledger.Machine, (runtime.GOMAXPROCS(0)-1)/int(runningCount.Add(1)), runTasks)
	runningCount.Add(-1)
	m.reportResult(time.Since(startedAt), func(r *replica.Replica, now clock.Reading) { r.FinishJob(now, job) })
}

func (m *member) sendSeal(request sealRequest) {
	seal, err := m.ledger.Store.ReadSeal(request.epoch)
	if err != nil {
		m.logger.Debug("cannot read a seal for a lagging peer", "epoch", request.epoch, "error", err)
		return
	}
	m.multicast([]certificate.MemberID{request.to}, &wire.QC{QC: seal.QC})
}
