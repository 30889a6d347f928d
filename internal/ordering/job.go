package ordering

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/deadline"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// maxKindJobCount is the number of jobs of each kind that may be in flight: those that parse a cut, and those that verify a selection.
	maxKindJobCount = 2
	// MaxJobCount is the most jobs that a host has to queue. One is for Job.Check.
	MaxJobCount = 2*maxKindJobCount + 1
	// minSplitCount is the number of inputs from which a selection is verified in two jobs. A smaller batch costs up to twice as much for each signature.
	minSplitCount = 512
)

// Job is the work on inputs that does not run on the consensus goroutine.
type Job struct {
	// Check, unless it is nil, is all the work. Such a job is not for Orderer.FinishJob.
	Check *deadline.Check
	// groups are to be parsed. They are those of cut, which is nil if the job verifies a selection.
	groups   []jobGroup
	cut      *heldCut
	seenKeys *state.KeyFilter
	forecast state.Forecast
	work     state.Verification
	// startedAt is the time of Host.StartJob.
	startedAt time.Duration
}

// jobGroup is one batch, one inline group or a cut's overdue input. For the last two, batch is nil.
type jobGroup struct {
	origin     certificate.MemberID
	inputs     wire.Inputs
	batch      *heldBatch
	isEager    bool
	isOverdue  bool
	candidates *state.Candidates
	// workIndex is the group's index in the job's work, if isEager.
	workIndex int
}

// CountParsed returns the number of inputs that Run parses.
func (j *Job) CountParsed() (count int) {
	for i := range j.groups {
		count += len(j.groups[i].inputs)
	}
	return count
}

// GetWork returns what Run has verified.
func (j *Job) GetWork() *state.Verification { return &j.work }

// GetStartTime returns the monotonic time at which the job was requested.
func (j *Job) GetStartTime() time.Duration { return j.startedAt }

// Run does the work on the caller's goroutine. It is safe to call on any goroutine, once.
func (j *Job) Run(machine *state.Machine) { j.RunInParallel(machine, 1, runTasksInOrder) }

// RunInParallel is Run with up to threadCount - 1 further goroutines, if the job is large.
func (j *Job) RunInParallel(machine *state.Machine, threadCount int, runTasks TaskRunner) {
	if j.Check != nil {
		j.Check.Run(machine)
		return
	}
	parsed := make([][]*state.Input, len(j.groups))
	runTasks(len(j.groups), min(threadCount, j.CountParsed()/minThreadInputCount), func(index int) {
		j.groups[index].candidates, parsed[index] = state.ParseCandidates(j.groups[index].inputs)
	})
	j.forecast.CountNewInputs(parsed)
	for i := range j.groups {
		if group := &j.groups[i]; group.isEager {
			// A selection reaches no obsolete input, and one copy of a request at most.
			inputs := slices.DeleteFunc(slices.Clone(parsed[i]), func(input *state.Input) bool {
				if !j.forecast.HasRoom(input) || !j.seenKeys.Add(input.Key()) || machine.Screen(input, j.cut.message.Time) != nil {
					return true
				}
				j.forecast.Add(input)
				return false
			})
			group.workIndex, j.work.Groups = len(j.work.Groups), append(j.work.Groups, inputs)
		}
	}
	verifyInParallel(machine, &j.work, threadCount, runTasks)
}

// jobState counts the jobs in flight, which may be of earlier views.
type jobState struct {
	parseCount, verifyCount int
	// workTime is for how long some job ran between the last commit and busySince. If one runs now, it has since then.
	workTime, busySince time.Duration
}

func (s *jobState) getWorkTime(now time.Duration) time.Duration {
	if s.parseCount+s.verifyCount == 0 {
		return s.workTime
	}
	return s.workTime + now - s.busySince
}

// addCount changes the count of job's kind by difference.
func (s *jobState) addCount(now time.Duration, job *Job, difference int) {
	s.workTime, s.busySince = s.getWorkTime(now), now
	if job.cut != nil {
		s.parseCount += difference
	} else {
		s.verifyCount += difference
	}
}

func (o *Orderer) startJob(job *Job) {
	job.startedAt = o.now
	o.jobs.addCount(o.now, job, 1)
	o.host.StartJob(job)
}

// startVerification spreads work over the verification jobs, none of which may be in flight.
func (o *Orderer) startVerification(work state.Verification) {
	parts := []state.Verification{work}
	if countInputs(&work) >= minSplitCount {
		parts = splitVerification(&work, maxKindJobCount)
	}
	for _, part := range parts {
		if !part.IsEmpty() {
			o.startJob(&Job{work: part})
		}
	}
}

// FinishJob takes a job that has run.
func (o *Orderer) FinishJob(job *Job) {
	o.readClock()
	o.jobs.addCount(o.now, job, -1)
	for _, evidence := range job.work.Evidence {
		o.host.ObserveEvidence(evidence)
	}
	if job.cut != nil && job.cut.message.ViewID == o.view.id {
		o.finishParsing(job)
	}
}
