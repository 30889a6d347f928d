package mempool

import (
	"bytes"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// maxJobCost keeps the wait of an input behind one Job to a few milliseconds.
	maxJobCost = 128
	// MaxJobCount is the most Jobs in flight.
	MaxJobCount = 6
)

// intake holds peers' inputs until their signatures are verified.
type intake struct {
	// timed holds the inputs that members time, and forwarded the others, which only a leader verifies.
	timed, forwarded fairQueue
	// verifying has the first input of each key that a Job holds.
	verifying map[certificate.RequestKey]jobInput
	jobCount  int
	// forwardJobCount counts the Jobs in flight with hasForwards, and forwardJobLimit bounds it. A timed input waits behind
	// those, so the limit falls with each that takes longer than Limits.Delay, and rises with each other.
	forwardJobCount, forwardJobLimit int
	// costlyJob is the Job in flight that holds an input above maxJobCost, or nil. The others do not wait for it.
	costlyJob *Job
}

func newIntake() intake {
	return intake{verifying: make(map[certificate.RequestKey]jobInput), forwardJobLimit: MaxJobCount}
}

// Job is inputs to verify.
type Job struct {
	Inputs []*state.Input
	// copies has the entries that wait for each input.
	copies [][]entry
	// isLeader reports that this member is likely to propose the inputs.
	isLeader bool
	// hasForwards reports that the job holds inputs of intake.forwarded, and is not intake.costlyJob.
	hasForwards bool
	startedAt   time.Duration
}

// Run verifies the job's inputs, on any goroutine, and returns one result for each.
func (j *Job) Run(machine *state.Machine) []error {
	errs := machine.Authenticate(j.Inputs)
	for i, input := range j.Inputs {
		if errs[i] == nil {
			if machine.PrepareCheck(input); j.isLeader {
				machine.Preevaluate(input)
			}
		}
	}
	return errs
}

type jobInput struct {
	job   *Job
	index int
}

// Receive takes the inputs of a peer's message.
func (p *Pool) Receive(from certificate.MemberID, message *Forward) {
	unverified := &p.intake.forwarded
	if message.Mode == wire.ForwardTimedBroadcast || message.Mode == wire.ForwardTimed && p.host.IsLeader() {
		unverified = &p.intake.timed
	}
	for _, input := range message.Inputs {
		received := entry{input: input, origin: from, mode: message.Mode, receivedAt: p.committingTime}
		if unverified.hasRoom(from) && p.needsVerification(received) && p.screenInput(input) == nil {
			received.cost = getUnverifiedCost(input)
			unverified.push(received)
		}
	}
}

// getUnverifiedCost judges an input by its size and kind, since only an authentic one is worth an estimate.
func getUnverifiedCost(input *state.Input) int {
	cost := input.GetMinCost()
	if request := input.Request(); request != nil && (request.Kind == certificate.RequestGovernance || request.IsFleet()) {
		cost = max(cost, maxJobCost+1)
	}
	return computeCharge(cost, len(input.Bytes()))
}

// needsVerification reports whether an entry would add anything once it is verified.
func (p *Pool) needsVerification(received entry) bool {
	if received.mode != wire.ForwardTimedBroadcast {
		return p.queue.accepts(&received)
	}
	tracked := p.items[received.input.Key()]
	return (tracked == nil || tracked.timed == nil) && p.canTime(received.input)
}

// isSurplus reports that blocks are full, and that the leader commits at most inputCount inputs in Limits.QueueTime.
// Verifying further ahead of its blocks would only delay them.
func (p *Pool) isSurplus(inputCount int) bool {
	return p.queue.isBlockLimited && inputCount >= max(p.committed.get(), maxJobCost)
}

// mayVerifyForwards reports whether a leader's next Job may hold inputs that nobody times. Blocks serve
// authors round-robin, so an author without queued inputs waits behind only one input of each flow.
func (p *Pool) mayVerifyForwards() bool {
	in := &p.intake
	return len(in.forwarded.rotation) > 0 && in.forwardJobCount < in.forwardJobLimit && !p.isSurplus(p.queue.countFlows())
}

// TakeJob returns inputs to verify on another goroutine, or nil. The caller must call FinishJob.
func (p *Pool) TakeJob() *Job {
	in, isLeader := &p.intake, p.host.IsLeader()
	mayVerifyForwards := isLeader && p.mayVerifyForwards()
	if in.jobCount == MaxJobCount || len(in.timed.rotation) == 0 && !mayVerifyForwards {
		return nil
	}
	job, cost := &Job{isLeader: isLeader, startedAt: p.getNow()}, 0
	hasSurplus := p.isSurplus(p.queue.queuedCount)
	decide := func(author string, first *entry) action {
		if cost >= maxJobCost {
			return stopServing
		}
		if p.host.IsIgnoring(first.origin) || p.hasExpired(first) || !p.needsVerification(*first) {
			return dropEntry
		}
		if first.mode == wire.ForwardToLeader && (p.queue.hasBacklog(author, first.id) || hasSurplus && p.queue.hasFlow(author)) {
			return skipAuthor
		}
		held, found := in.verifying[first.input.Key()]
		if found && bytes.Equal(held.job.Inputs[held.index].Bytes(), first.input.Bytes()) {
			held.job.copies[held.index] = append(held.job.copies[held.index], *first)
			return dropEntry
		}
		if first.cost > maxJobCost {
			if in.costlyJob != nil || len(job.Inputs) > 0 {
				return skipAuthor
			}
			in.costlyJob = job
		}
		if !found {
			in.verifying[first.input.Key()] = jobInput{job, len(job.Inputs)}
		}
		job.Inputs, job.copies, cost = append(job.Inputs, first.input), append(job.copies, []entry{*first}), cost+first.cost
		return takeEntry
	}
	in.timed.serve(decide)
	// On a slow leader, forwards in the same job would delay the timed inputs.
	if timedCount := len(job.Inputs); mayVerifyForwards && in.costlyJob != job && (timedCount == 0 || in.forwardJobLimit == MaxJobCount) {
		cost = 0
		in.forwarded.serve(decide)
		job.hasForwards = len(job.Inputs) > timedCount && in.costlyJob != job
		if job.hasForwards {
			in.forwardJobCount++
		}
	}
	if len(job.Inputs) == 0 {
		return nil
	}
	in.jobCount++
	return job
}

// FinishJob takes the results of Job.Run, or nil to abandon it.
func (p *Pool) FinishJob(job *Job, errs []error) {
	in := &p.intake
	in.jobCount--
	if in.costlyJob == job {
		in.costlyJob = nil
	}
	if job.hasForwards {
		in.forwardJobCount--
		if p.getNow()-job.startedAt > p.limits.Delay {
			in.forwardJobLimit = max(in.forwardJobLimit-1, 1)
		} else {
			in.forwardJobLimit = min(in.forwardJobLimit+1, MaxJobCount)
		}
	}
	for i, input := range job.Inputs {
		if in.verifying[input.Key()].job == job {
			delete(in.verifying, input.Key())
		}
		if errs != nil && state.IsForged(errs[i]) {
			for _, forged := range job.copies[i] {
				p.host.Penalize(forged.origin, errs[i].Error())
			}
		}
	}
	for i, input := range job.Inputs {
		for _, verified := range job.copies[i] {
			if errs != nil && errs[i] == nil && !p.host.IsIgnoring(verified.origin) && p.needsVerification(verified) {
				verified.input = input
				p.acceptEntry(verified)
			}
		}
	}
}

func (p *Pool) acceptEntry(verified entry) {
	input := verified.input
	_, orderingTime := p.host.ReadOrderingClocks()
	isReserved, err := true, p.machine.Screen(input, orderingTime)
	if err == nil && input.Request() != nil { // Check would verify a member's message again
		isReserved, err = p.machine.Check(input, orderingTime)
	}
	if err != nil {
		return
	}
	verified.cost = p.getCost(input)
	if input.Evidence() != nil {
		p.host.ObserveEvidence(input.Evidence())
	}
	if verified.mode != wire.ForwardTimedBroadcast {
		p.enqueue(verified, isReserved)
		return
	}
	tracked := p.trackInput(input, isReserved)
	tracked.sender, p.rebroadcastAt[verified.origin] = verified.origin, p.getNow()
	if p.startTiming(tracked); p.host.IsLeader() {
		p.forward(tracked)
	}
}
