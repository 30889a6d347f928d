package sim

import (
	"cmp"
	"fmt"
	"time"
)

const (
	defaultCallTimeout = 3 * time.Second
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
	maxCoreCount                 = 64
	maxUrgentRate                = 300
	maxPeakRate                  = 100_000
)

// Stress makes a strategy a test of stability. The members of a site share one host, their API ports take CPU time, and
// calls time out. The tactics and PeakRates end after the strategy's duration.
type Stress struct {
	// CPUPercent scales every CPU time.
	CPUPercent int `json:"cpu_percent"`
	// PeakRates replace the strategy's request rate, each for an equal part of its duration.
	PeakRates []int `json:"peak_rates,omitempty"`
	// UrgentRate is the urgent requests a second of an honest responder, each of which must meet the bound for one Byzantine leader.
	UrgentRate int `json:"urgent_rate,omitempty"`
	// MemberCores, unless it is 0, gives each member a host of its own with that many cores.
	MemberCores int `json:"member_cores,omitempty"`
	// ClientCores, unless it is 0, has the clients of each site share a host with that many cores. Otherwise they take no CPU time.
	ClientCores int `json:"client_cores,omitempty"`
	// TimeoutMs replaces defaultCallTimeout.
	TimeoutMs int `json:"timeout_ms,omitempty"`
}

func (s *Stress) validate() error {
	err := cmp.Or(
		checkRange("stress.cpu_percent", s.CPUPercent, minCPUPercent, maxCPUPercent),
		checkRange("stress.urgent_rate", s.UrgentRate, 0, maxUrgentRate),
		checkRange("stress.member_cores", s.MemberCores, 0, maxCoreCount),
		checkRange("stress.client_cores", s.ClientCores, 0, maxCoreCount),
		checkRange("stress.timeout_ms", s.TimeoutMs, 0, maxMilliseconds),
	)
	for _, peakRate := range s.PeakRates {
		err = cmp.Or(err, checkRange("stress.peak_rates", peakRate, 1, maxPeakRate))
	}
	return err
}

// stressRun is a liveness run whose strategy has a Stress.
type stressRun struct {
	*livenessRun
	// clientHosts is indexed by site, and has no hosts unless the Stress has ClientCores.
	clientHosts [maxSiteCount]*host
	// loadEndsAt is 0 during the lead-in.
	loadEndsAt  time.Duration
	urgentCalls []*call
}

// startStress starts the honest load, and returns after the lead-in.
func (r *livenessRun) startStress() {
	stress := &stressRun{livenessRun: r}
	r.stress = stress
	options := r.strategy.Stress
	if options.MemberCores > 0 {
		for _, member := range r.nodes {
			member.host = r.newHost(options.MemberCores, options.CPUPercent)
		}
	}
	for site := 0; options.ClientCores > 0 && site < r.network.siteCount; site++ {
		stress.clientHosts[site] = r.newHost(options.ClientCores, options.CPUPercent)
	}
	stress.scheduleRequest()
	if options.UrgentRate > 0 {
		r.repeatEvery(time.Second/time.Duration(options.UrgentRate), stress.startUrgentCall)
	}
	r.runFor(leadInDuration)
	r.startedAt, stress.loadEndsAt = r.now, r.now+convertToDuration(r.strategy.DurationMs)
}

func (r *stressRun) getCallTimeout() time.Duration {
	return cmp.Or(convertToDuration(r.strategy.Stress.TimeoutMs), defaultCallTimeout)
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
		r.startCall(makeInput(r.drawHonestRequest()), r.drawSite())
		r.scheduleRequest()
	})
}

func (r *stressRun) startUrgentCall() {
	request := r.makeRequest(r.clients.responder, r.getTrueTime(), requestShape{})
	request.Urgent = true
	r.urgentCalls = append(r.urgentCalls, r.startCall(makeInput(request), r.drawSite()))
}

// scoreUrgentCalls compares the longest wait of an urgent call with oneLeaderBound.
func (r *stressRun) scoreUrgentCalls() (score Score) {
	for _, sent := range r.urgentCalls {
		wait := min(r.measureWait(sent), r.getCallTimeout())
		if ratio := float64(wait) / float64(oneLeaderBound); ratio > score.Ratio {
			score = Score{ratio, fmt.Sprintf("the urgent request sent at %s waited %s; the bound is %s; %s",
				roundDuration(sent.sentAt-r.startedAt), roundDuration(wait), oneLeaderBound, sent.describeStages())}
		}
	}
	return score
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
		ratio := maxWaitRatio * min(float64(wait)/float64(r.getCallTimeout()), 1)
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
