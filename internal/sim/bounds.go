package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Class is a kind of attack with its own bound.
type Class string

// The classes. The package comment describes each.
const (
	ClassOneLeader          Class = "one_leader"
	ClassConsecutiveLeaders Class = "consecutive_leaders"
	ClassUnreplacedLeader   Class = "unreplaced_leader"
	ClassCorrectLeader      Class = "correct_leader"
	ClassHostilePrincipals  Class = "hostile_principals"
	ClassStability          Class = "stability"
	ClassUrgent             Class = "urgent"
	ClassSafety             Class = "safety"
)

// The bounds on an honest request's wait.
const (
	correctLeaderBound = time.Second
	oneLeaderBound     = 1200 * time.Millisecond
	tenLeadersBound    = 5 * time.Second
	// These bound the p99 under a leader that stays for unreplacedDuration.
	unreplacedBound          = 450 * time.Millisecond
	unreplacedColludingBound = time.Second
	unreplacedDuration       = 15 * time.Second
	// A leader counts for the requests sent up to backlogDuration after its replacement.
	backlogDuration = 500 * time.Millisecond
)

const (
	// replacementRatio is the score for replacing a correct leader.
	replacementRatio = 2
	// A run ends once a score reaches haltRatio.
	haltRatio = 3
)

// Score is the worst that a run did in one class.
type Score struct {
	// Ratio is the wait divided by its bound. Above 1, the bound is broken.
	Ratio  float64 `json:"ratio"`
	Detail string  `json:"detail"`
}

// Outcome describes a finished liveness run.
type Outcome struct {
	Scores           map[Class]Score `json:"scores"`
	SimulatedSeconds float64         `json:"simulated_seconds"`
	RequestCount     int             `json:"request_count"`
	LeaderCount      int             `json:"leader_count"`
	// IsTruncated means that the run ended early, at the limit on its memory.
	IsTruncated bool `json:"is_truncated"`
	// work estimates the real time of the run, in events, and is the same on every machine.
	work int
	// Digest is a checksum of every message sent and its time.
	Digest uint32 `json:"digest"`
}

func (o *Outcome) addScore(class Class, score Score) {
	if score.Ratio > o.Scores[class].Ratio {
		o.Scores[class] = score
	}
}

// ListClasses returns the classes that have a score, sorted.
func (o *Outcome) ListClasses() []Class { return slices.Sorted(maps.Keys(o.Scores)) }

// GetWorstRatio returns the highest ratio of any class.
func (o *Outcome) GetWorstRatio() (ratio float64) {
	for _, score := range o.Scores {
		ratio = max(ratio, score.Ratio)
	}
	return ratio
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }

// computeBound returns the longest wait allowed under leaderCount Byzantine leaders.
func computeBound(leaderCount int) time.Duration {
	if leaderCount == 0 {
		return correctLeaderBound
	}
	return oneLeaderBound + time.Duration(leaderCount-1)*(tenLeadersBound-oneLeaderBound)/9
}

func (r *livenessRun) classifyCorrectLeader() Class {
	if r.stress != nil {
		return ClassStability
	}
	if len(r.byzantine) == 0 {
		return ClassHostilePrincipals
	}
	return ClassCorrectLeader
}

// countByzantineLeaders counts those since a time. One that returns counts once.
func (r *livenessRun) countByzantineLeaders(since time.Duration) (count int) {
	var isCounted [maxNodeCount]bool
	for _, tenure := range slices.Backward(r.tenures) {
		if tenure.leader.isByzantine && !isCounted[tenure.leader.index] {
			isCounted[tenure.leader.index] = true
			count++
		}
		if tenure.startedAt <= since {
			break
		}
	}
	return count
}

// measureWait returns the wait of a call so far. An outage that it overlaps restarts it.
func (r *livenessRun) measureWait(sent *call) time.Duration {
	endedAt := sent.answeredAt
	if endedAt == 0 {
		endedAt = r.now
	}
	if sent.sentAt < r.outageUntil && endedAt > r.outageFrom {
		return max(r.outageFrom-sent.sentAt, endedAt-r.outageUntil, 0)
	}
	return endedAt - sent.sentAt
}

// scoreWait compares the wait of a call, which ends now or later, with its bound.
// The score has a detail only if it is the worst of its class.
func (r *livenessRun) scoreWait(sent *call) (Class, Score) {
	leaderCount, wait := r.countByzantineLeaders(sent.sentAt-backlogDuration), r.measureWait(sent)
	class := [...]Class{r.classifyCorrectLeader(), ClassOneLeader, ClassConsecutiveLeaders}[min(leaderCount, 2)]
	score := Score{Ratio: float64(wait) / float64(computeBound(leaderCount))}
	if score.Ratio > r.outcome.Scores[class].Ratio {
		verb := "waited"
		if sent.answeredAt == 0 {
			verb = "had no certificate after"
		}
		score.Detail = fmt.Sprintf("the request sent at %s %s %s; the bound for %d Byzantine leaders is %s; %s",
			roundDuration(sent.sentAt-r.startedAt), verb, roundDuration(wait), leaderCount, roundDuration(computeBound(leaderCount)), sent.describeStages())
	}
	return class, score
}

func (r *livenessRun) scoreWaitingCalls() {
	for _, sent := range r.load.calls {
		if sent.answeredAt == 0 {
			r.outcome.addScore(r.scoreWait(sent))
		}
	}
}

// measureLastTenure scores the p99 under the current leader, if that is Byzantine.
// isProven means that it has led for long enough to count as never replaced.
func (r *livenessRun) measureLastTenure() (score Score, isProven bool) {
	last := r.tenures[len(r.tenures)-1]
	var waits []time.Duration
	for _, sent := range r.load.calls {
		if last.leader.isByzantine && sent.sentAt >= last.startedAt {
			waits = append(waits, r.measureWait(sent))
		}
	}
	if len(waits) == 0 {
		return Score{}, false
	}
	slices.Sort(waits)
	p99, bound := waits[(len(waits)-1)*99/100], unreplacedBound
	if r.attacker.requestCount > 0 {
		bound = unreplacedColludingBound
	}
	return Score{Ratio: float64(p99) / float64(bound), Detail: fmt.Sprintf("p99 was %s in the %s that %s led; the bound is %s",
		roundDuration(p99), roundDuration(r.now-last.startedAt), last.leader, bound)}, r.now-last.startedAt >= unreplacedDuration
}

func (r *livenessRun) scoreLastTenure() {
	if score, isProven := r.measureLastTenure(); isProven || score.Ratio <= 1 {
		r.outcome.addScore(ClassUnreplacedLeader, score)
	}
}
