package sim

import "time"

// stallFaults are drawn only with Config.HasStalls, so that they do not change the schedules of other runs.
var stallFaults = []fault{
	{"stalled_fsync", (*simulation).injectStalledFsync},
	{"slow_fsync", (*simulation).injectSlowFsync},
	{"long_pause", (*simulation).injectLongPause},
}

// drawStallDuration returns a duration that ends with the first phase at the latest.
func (s *simulation) drawStallDuration() time.Duration {
	return min(s.drawLogDuration(2*time.Second, 25*time.Second), max(FaultDuration-s.now, 0))
}

// injectStalledFsync blocks the fsyncs of the WAL, of the log store or of both.
func (s *simulation) injectStalledFsync() bool {
	const walOnly, storeOnly, both = 0, 1, 2
	scope, endsAt := choose(s, walOnly, storeOnly, both), s.now+s.drawStallDuration()
	for _, target := range choose(s, s.chooseTargets(), s.nodes) {
		if scope != storeOnly {
			target.walStalledUntil = max(target.walStalledUntil, endsAt)
		}
		if scope != walOnly {
			target.storeStalledUntil = max(target.storeStalledUntil, endsAt)
		}
	}
	// The first stall of a small council lasts for enough blocks to fill the signer's batch.
	if s.result.Coverage["fault_stalled_fsync"] == 0 && s.config.MemberCount == 4 {
		s.offerBlocks(400)
	}
	return true
}

func (s *simulation) injectSlowFsync() bool {
	for _, target := range s.chooseTargets() {
		target.fsyncDelay = s.drawLogDuration(300*time.Millisecond, 2*time.Second)
		s.scheduleAfter(s.drawStallDuration(), func() { target.fsyncDelay = time.Millisecond })
	}
	return true
}

// injectLongPause offers a block that is preverified, and pauses members soon afterwards.
func (s *simulation) injectLongPause() bool {
	for range 12 {
		s.submit(s.createAction(choose(s, s.clients.engineers...)), s.findLeader())
	}
	s.scheduleAfter(s.drawLogDuration(time.Millisecond, 50*time.Millisecond), func() {
		duration := s.drawStallDuration()
		for _, target := range s.chooseTargets() {
			if target.process != nil {
				target.process.pauseFor(duration)
			}
		}
	})
	return true
}

// pauseFor pauses the process. A verification in flight includes duration in the time that it reports.
func (p *process) pauseFor(duration time.Duration) {
	p.isPaused = true
	p.sim.scheduleAfter(duration, p.resume)
}
