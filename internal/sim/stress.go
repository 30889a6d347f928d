package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// leadInDuration is the ordinary load before a stress run's own.
	leadInDuration = 300 * time.Millisecond
	// The calls of recoveredDuration, from recoveryBound after the load has ended, may wait normalWaitBound at most.
	recoveryBound     = 3 * time.Second
	recoveredDuration = 300 * time.Millisecond
	normalWaitBound   = 250 * time.Millisecond
)

// Limits on Stress.
const (
	minCPUPercent, maxCPUPercent = 100, 1000
	maxPeakRate                  = 100_000
)

// Stress makes a strategy a test of stability. The members of a site share one host, their API ports take CPU time, and
// the clients have a window and a retry budget. The tactics and PeakRates end after the strategy's duration.
type Stress struct {
	// CPUPercent scales every CPU time.
	CPUPercent int `json:"cpu_percent"`
	// PeakRates replace the strategy's request rate, each for an equal part of its duration.
	PeakRates []int `json:"peak_rates,omitempty"`
}

func (s *Stress) validate() error {
	err := checkRange("stress.cpu_percent", s.CPUPercent, minCPUPercent, maxCPUPercent)
	for _, peakRate := range s.PeakRates {
		err = cmp.Or(err, checkRange("stress.peak_rates", peakRate, 1, maxPeakRate))
	}
	return err
}

// stressRun is the clients and the API ports of a liveness run whose strategy has a Stress.
type stressRun struct {
	*livenessRun
	gateways []*gateway
	ports    [maxNodeCount]*apiPort
	// loadEndsAt is 0 during the lead-in.
	loadEndsAt time.Duration
	// These count the gateways' submissions, and the refusals that they got.
	submissionCount, refusalCount int
}

// startStress starts the honest load, and returns after the lead-in.
func (r *livenessRun) startStress() {
	stress := &stressRun{livenessRun: r}
	r.stress = stress
	for site := range r.network.siteCount {
		stress.gateways = append(stress.gateways, &gateway{run: stress, site: site, name: formatSite(site), preferred: r.load.preferred[site], tokenCount: baseTokenCount, shedAt: map[string]time.Duration{}})
	}
	r.clients.observeCommit = func(member *process, commit *consensus.Commit) { stress.getPort(member).resolveCommit(commit) }
	r.clients.observeRefusal = func(member *process, input *state.Input, err error) {
		stress.getPort(member).resolveRefusal(input, err)
	}
	stress.scheduleRequest()
	r.runFor(leadInDuration)
	r.startedAt, stress.loadEndsAt = r.now, r.now+convertToDuration(r.strategy.DurationMs)
}

func (r *stressRun) getRequestRate() int {
	peakRates := r.strategy.Stress.PeakRates
	if len(peakRates) == 0 || r.now >= r.loadEndsAt {
		return r.strategy.RequestRate
	}
	return peakRates[len(peakRates)*int(r.now-r.startedAt)/int(r.loadEndsAt-r.startedAt)]
}

func (r *stressRun) scheduleRequest() {
	r.scheduleAfter(r.drawDuration(0, 2*time.Second/time.Duration(r.getRequestRate())), func() {
		r.startGatewayCall(makeInput(r.drawHonestRequest()), r.random.IntN(len(r.gateways)))
		r.scheduleRequest()
	})
}

func (r *stressRun) startGatewayCall(input *state.Input, site int) *call {
	sent := &call{input: input, site: site, sentAt: r.now}
	r.load.calls, r.load.waiting[input.Key()] = append(r.load.calls, sent), sent
	r.gateways[site].startCall(sent)
	return sent
}

// deliverAnswer sends an answer of member to the gateway that waits for it. Colluding principals ignore theirs.
func (r *stressRun) deliverAnswer(member *process, answer apiAnswer) {
	if sent := r.findCall(member, answer.key); sent != nil {
		r.scheduleAfter(r.network.siteDelays[member.node.site][sent.site], func() {
			r.gateways[sent.site].receiveAnswer(sent, member.node, answer.isRefusal)
		})
	}
}

func (r *stressRun) getEndTime() time.Duration {
	return r.loadEndsAt + recoveryBound + recoveredDuration + normalWaitBound
}

// scoreRecovery compares with recoveryBound the time from the end of the load to the last call that was slow.
// A council that was never slow, or not after the load, scores by its longest wait.
func (r *stressRun) scoreRecovery() (score Score) {
	const maxWaitRatio = 0.1
	for _, sent := range r.load.calls {
		wait := r.measureWait(sent)
		ratio := maxWaitRatio * min(float64(wait)/float64(callTimeout), 1)
		if wait > normalWaitBound {
			ratio = max(ratio, float64(sent.sentAt-r.loadEndsAt)/float64(recoveryBound))
		}
		if ratio > score.Ratio {
			score = Score{ratio, fmt.Sprintf("the request sent at %s waited %s; the load ended at %s, and %s later the bound is %s",
				roundDuration(sent.sentAt-r.startedAt), roundDuration(wait), r.loadEndsAt-r.startedAt, recoveryBound, normalWaitBound)}
		}
	}
	return score
}
