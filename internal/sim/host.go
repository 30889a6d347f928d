package sim

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// Members that share a host have coresPerThreeMembers cores for every three: 8 cores at each site of 31 members.
	coresPerThreeMembers = 4
	// timeSlice is how long a task keeps a core while others wait.
	timeSlice = 2 * time.Millisecond
	// inputCost is for each goroutine of a member on a host that handles a submitted input or a fetched entry.
	inputCost = 2 * time.Microsecond
	// socketWriteCost covers TLS and the system call for one frame of a member on a host.
	socketWriteCost = 10 * time.Microsecond
)

// With these values of Stress.CPUPercent, 31 members have the highest and the lowest capacity that was measured on five machines.
const (
	fastHostPercent = 130
	slowHostPercent = 160
)

// host is a machine in a stress run. All goroutines of its members or clients share its cores, in round-robin order.
type host struct {
	sim            *simulation
	coresBusyUntil []time.Duration
	// cpuPercent scales every CPU time.
	cpuPercent int
}

func (s *simulation) newHost(coreCount, cpuPercent int) *host {
	return &host{s, make([]time.Duration, coreCount), cpuPercent}
}

// createHosts moves the members of each site to one host. They must not have started.
func (s *simulation) createHosts(cpuPercent int) {
	siteCount := s.network.siteCount
	coreCount := (2*coresPerThreeMembers*len(s.nodes) + 3*siteCount) / (6 * siteCount) // rounded
	hosts := make([]*host, siteCount)
	for site := range hosts {
		hosts[site] = s.newHost(coreCount, cpuPercent)
	}
	for _, member := range s.nodes {
		member.host = hosts[member.site]
	}
}

func (h *host) scaleCost(cost time.Duration) time.Duration {
	return cost * time.Duration(h.cpuPercent) / 100
}

// reserveEarliestCore returns the time at which the first free one of cores, from now on, has worked for duration.
func reserveEarliestCore(cores []time.Duration, now, duration time.Duration) time.Duration {
	core := &cores[slices.Index(cores, slices.Min(cores))]
	*core = max(*core, now) + duration
	return *core
}

// runTask calls finish, unless that is nil, once the cores have done work of the given cost.
func (h *host) runTask(cost time.Duration, finish func()) {
	slice := min(cost, timeSlice*100/time.Duration(h.cpuPercent))
	endsAt := reserveEarliestCore(h.coresBusyUntil, h.sim.now, h.scaleCost(slice))
	switch {
	case slice < cost:
		h.sim.scheduleAt(endsAt, func() { h.runTask(cost-slice, finish) })
	case finish != nil:
		h.sim.scheduleAt(endsAt, finish)
	}
}

// getElapsedPercent returns the time that work takes now, waits for a core included, as a percentage of its cost.
func (h *host) getElapsedPercent() int {
	return h.cpuPercent + int(h.scaleCost(100*max(slices.Min(h.coresBusyUntil)-h.sim.now, 0))/timeSlice)
}

// chargeHostCost charges work that is modelled only for a member on a host.
func (n *node) chargeHostCost(cost time.Duration) {
	if n.host != nil {
		n.sim.chargeCost(cost)
	}
}

// runTask calls finish after work of the given cost, on a goroutine other than the consensus goroutine.
func (p *process) runTask(cost time.Duration, finish func()) {
	s := p.sim
	if host := p.node.host; host != nil {
		host.runTask(cost, finish)
	} else {
		s.scheduleAt(reserveEarliestCore(p.cpu.coresBusyUntil[:], s.now, cost), finish)
	}
}

// measureTurn runs a turn of the consensus goroutine, and returns its duration.
func (p *process) measureTurn(turn func()) time.Duration {
	s, host := p.sim, p.node.host
	if host == nil {
		return s.measureCost(turn)
	}
	percent := host.getElapsedPercent()
	duration := s.measureScaledCost(percent, turn)
	host.runTask(duration*100/time.Duration(percent), nil)
	return duration
}

// reserveReadTime returns when a reader has decoded frame, which arrives now.
func (p *process) reserveReadTime(frame delivery) time.Duration {
	cost := frameCost + byteCost*time.Duration(len(frame.frame))
	if _, isBatch := frame.message.(*wire.Batch); isBatch {
		cost += 2 * byteCost * time.Duration(len(frame.frame)) // for its ID
	}
	if host := p.node.host; host != nil {
		return reserveEarliestCore(host.coresBusyUntil, p.sim.now, host.scaleCost(cost))
	}
	return p.sim.now + cost
}
