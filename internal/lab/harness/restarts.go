package harness

import (
	"context"
	"math"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Restart is a member process that started during a run.
type Restart struct {
	ID int `json:"id"`
	// StartSeconds counts from the start of the load.
	StartSeconds float64 `json:"start_s"`
	// VotingSeconds runs from the start of the process until it votes, and CompleteSeconds
	// until it also holds the whole log. Each is absent if the process never got that far.
	VotingSeconds   float64 `json:"voting_s,omitzero"`
	CompleteSeconds float64 `json:"complete_s,omitzero"`
}

// MeasureRestarts follows the processes that start after origin, and returns them when ctx ends.
func (m *Members) MeasureRestarts(ctx context.Context, origin time.Time) (restarts []*Restart) {
	roundSeconds := func(duration time.Duration) float64 { return math.Ceil(duration.Seconds()*100) / 100 }
	type process struct {
		id        certificate.MemberID
		startTime time.Time
	}
	byProcess := map[process]*Restart{}
	for wait.Sleep(ctx, scrapeInterval) == nil {
		for _, id := range m.options.IDs {
			m.mutex.Lock()
			current, isVoting := process{id, m.states[id].startTime}, m.states[id].latest.State == replica.StateVoting.String()
			m.mutex.Unlock()
			if current.startTime.Before(origin) {
				continue
			}
			restart := byProcess[current]
			if restart == nil {
				restart = &Restart{ID: int(id), StartSeconds: roundSeconds(current.startTime.Sub(origin))}
				byProcess[current], restarts = restart, append(restarts, restart)
			}
			if isVoting && restart.VotingSeconds == 0 {
				restart.VotingSeconds = roundSeconds(time.Since(current.startTime))
			}
			if isVoting && restart.CompleteSeconds == 0 {
				scrapeContext, cancel := context.WithTimeout(ctx, sampleTimeout)
				if m.isBackfilled(scrapeContext, id) {
					restart.CompleteSeconds = roundSeconds(time.Since(current.startTime))
				}
				cancel()
			}
		}
	}
	return restarts
}
