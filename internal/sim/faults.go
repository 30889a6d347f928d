package sim

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
)

// fault is one kind of fault. inject reports whether it could be applied.
type fault struct {
	name   string
	inject func(s *simulation) bool
}

var faults = []fault{
	{"crash", (*simulation).injectCrash},
	{"crash_of_all", (*simulation).injectCrashOfAll},
	{"crash_in_write", (*simulation).injectCrashInWrite},
	{"pause", (*simulation).injectPause},
	{"slow_disk", (*simulation).injectSlowDisk},
	{"full_disk", (*simulation).injectFullDisk},
	{"disk_wipe", (*simulation).injectDiskWipe},
	{"stale_disk", (*simulation).injectStaleDisk},
	{"bit_flip", (*simulation).injectBitFlip},
	{"clock_step", (*simulation).injectClockStep},
	{"partition", (*simulation).injectPartition},
	{"silent_partition", (*simulation).injectSilentPartition},
	{"leader_isolation", (*simulation).injectLeaderIsolation},
	{"message_loss", (*simulation).injectMessageLoss},
	{"selective_loss", (*simulation).injectSelectiveLoss},
	{"reordering", (*simulation).injectReordering},
	{"split_locks", (*simulation).injectSplitLocks},
	{"load_burst", (*simulation).injectLoadBurst},
	{"key_rotation", (*simulation).injectKeyRotation},
	{"member_change", (*simulation).injectMemberChange},
}

// runFaultPhase is the first phase. Each run draws its own subset of the faults
// and its own rate, which reaches states that a uniform mix would not.
func (s *simulation) runFaultPhase() {
	s.isFaulty = true
	s.startLoad()
	s.startByzantineNodes()
	s.repeat(2*time.Second, func() bool {
		member := choose(s, s.nodes...)
		member.backups = append(member.backups, member.disk.Clone(s.random.Uint64()))
		return s.isFaulty
	})
	s.scheduleFaults(drawSubset(s, faults), choose(s, 400*time.Millisecond, time.Second, 2*time.Second))
	if s.config.HasStalls {
		s.scheduleFaults(drawSubset(s, stallFaults), choose(s, 2*time.Second, 6*time.Second))
	}
	s.runFor(FaultDuration)
	s.isFaulty = false
}

// scheduleFaults injects random ones of enabled until the first phase ends.
func (s *simulation) scheduleFaults(enabled []fault, meanInterval time.Duration) {
	s.repeat(meanInterval, func() bool {
		if chosen := choose(s, enabled...); s.isFaulty && chosen.inject(s) {
			s.tracef("injected %s", chosen.name)
			s.count(Counter("fault_" + chosen.name))
		}
		return s.isFaulty
	})
}

func (s *simulation) drawFaultDuration() time.Duration {
	return s.drawLogDuration(20*time.Millisecond, 4*time.Second)
}

// undoLater ends a fault after a random time.
func (s *simulation) undoLater(undo func()) { s.scheduleAfter(s.drawFaultDuration(), undo) }

// findLeader returns the leader as a random running member sees it.
func (s *simulation) findLeader() *node {
	for _, member := range shuffle(s, s.nodes) {
		if member.process != nil {
			return s.findNode(member.process.replica.Leader())
		}
	}
	return s.nodes[0]
}

// chooseTargets returns the leader, one member or several.
func (s *simulation) chooseTargets() []*node {
	return choose(s, []*node{s.findLeader()}, []*node{choose(s, s.nodes...)}, drawSubset(s, s.nodes))
}

func (s *simulation) injectCrash() bool {
	for _, target := range s.chooseTargets() {
		target.restart(s.drawFaultDuration())
	}
	return true
}

func (s *simulation) injectCrashOfAll() bool {
	for _, target := range s.nodes {
		target.restart(s.drawLogDuration(10*time.Millisecond, time.Second))
	}
	return true
}

// injectCrashInWrite fails a coming disk operation, which may be one of start-up.
func (s *simulation) injectCrashInWrite() bool {
	for _, target := range s.chooseTargets() {
		target.disk.FailAfter(s.random.IntN(12))
	}
	return true
}

func (s *simulation) injectPause() bool {
	for _, target := range s.chooseTargets() {
		if process := target.process; process != nil {
			process.isPaused = true
			s.undoLater(process.resume)
		}
	}
	return true
}

func (s *simulation) injectSlowDisk() bool {
	for _, target := range s.chooseTargets() {
		target.fsyncDelay = s.drawLogDuration(5*time.Millisecond, 500*time.Millisecond)
		s.undoLater(func() { target.fsyncDelay = time.Millisecond })
	}
	return true
}

func (s *simulation) injectFullDisk() bool {
	for _, target := range s.chooseTargets() {
		target.disk.SetCapacity(target.disk.UsedBytes() + 1)
	}
	return true
}

// injectLoadBurst keeps the pipeline full for more blocks than a member retains, once in a run.
func (s *simulation) injectLoadBurst() bool {
	if s.result.Coverage["fault_load_burst"] > 0 || s.config.MemberCount > 7 {
		return false
	}
	s.offerBlocks(choose(s, 40, 160))
	return true
}

// offerBlocks submits requestCount requests to the leader, one in each block interval.
func (s *simulation) offerBlocks(requestCount int) {
	for i := range time.Duration(requestCount) {
		s.scheduleAfter(i*11*time.Millisecond, func() { s.submit(s.createAction(choose(s, s.clients.engineers...)), s.findLeader()) })
	}
}

// injectClockStep steps wall clocks. A member that restarts meanwhile trusts the wrong time.
func (s *simulation) injectClockStep() bool {
	step := s.drawLogDuration(100*time.Millisecond, 2*time.Minute) * choose[time.Duration](s, 1, -1)
	for _, target := range choose(s, s.chooseTargets(), s.nodes) {
		target.wallOffset = step
		s.undoLater(func() { target.wallOffset = 0 })
	}
	return true
}

// isWithinFaultLimit reports that no membership has more than f members that are not correct.
func (s *simulation) isWithinFaultLimit() bool {
	return !slices.ContainsFunc(s.memberships, func(membership *certificate.Membership) bool {
		members := s.listNodes(membership)
		return len(members)-len(filter(members, (*node).isCorrect)) > membership.FaultLimit()
	})
}

// damageDisks stops as many of some honest members as the fault limit allows,
// and applies damage to each.
func (s *simulation) damageDisks(damage func(target *node)) (isApplied bool) {
	for _, target := range filter(s.chooseTargets(), (*node).isHonest) {
		wasImpaired := target.history.isImpaired
		target.history.isImpaired = true
		if !s.isWithinFaultLimit() {
			target.history.isImpaired = wasImpaired
			continue
		}
		s.tracef("damaging the disk of %s", target)
		target.restart(s.drawFaultDuration())
		damage(target)
		isApplied = true
	}
	return isApplied
}

func (s *simulation) injectDiskWipe() bool {
	return s.damageDisks(func(target *node) { target.disk = memdisk.New(s.random.Uint64()) })
}

// injectStaleDisk restores an old backup, or one that is only moments old.
func (s *simulation) injectStaleDisk() bool {
	for _, member := range s.nodes {
		member.backups = append(member.backups[max(0, len(member.backups)-2):], member.disk.Clone(s.random.Uint64()))
	}
	s.scheduleAfter(s.drawLogDuration(time.Millisecond, 2*time.Second), func() {
		if s.isFaulty {
			s.damageDisks(func(target *node) {
				if len(target.backups) > 0 {
					target.disk = choose(s, target.backups...).Clone(s.random.Uint64())
				}
			})
		}
	})
	return true
}

// injectBitFlip damages the WAL, or the end of the log store. Sealed segments
// are left alone, because their repair is outside the simulation.
func (s *simulation) injectBitFlip() bool {
	const sectorSize, usedSectorBytes = 4096, 200
	return s.damageDisks(func(target *node) {
		paths := filter(target.disk.ListFiles(), func(path string) bool {
			return slices.Contains([]string{"wal-0", "wal-1", "tail", "active"}, filepath.Base(path))
		})
		if len(paths) == 0 {
			return
		}
		path := choose(s, paths...)
		if size := int64(len(must(disk.ReadFile(target.disk, path)))); size > 0 {
			offset := s.random.Int64N(size)
			if strings.HasPrefix(path, filepath.Join(dataPath, signer.WALDirectory)) {
				offset = min(size-1, offset/sectorSize*sectorSize+offset%usedSectorBytes) // most of a sector is padding
			}
			mustSucceed(target.disk.FlipBit(path, offset, s.random.IntN(8)))
		}
	})
}
