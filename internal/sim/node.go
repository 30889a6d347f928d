package sim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
)

const (
	dataPath = "/data"
	// maxNodeCount leaves room for a twin of every member, and a new member.
	maxNodeCount = 2*MaxMemberCount + 1
	// MaxMemberCount bounds Config.MemberCount.
	MaxMemberCount = 40
)

// node is a machine: what a member keeps across restarts.
type node struct {
	sim   *simulation
	index int
	id    certificate.MemberID
	site  int
	keys  []ed25519.PrivateKey
	// isByzantine marks a twin, or a member whose messages the adversary rewrites.
	isByzantine bool

	// host is nil if the member has its cores to itself.
	host *host
	// port is the member's network interface.
	port networkPort

	disk    *memdisk.Disk
	backups []*memdisk.Disk
	// fsyncDelay is the mean duration of a WAL write.
	fsyncDelay time.Duration
	// No fsync of the WAL ends before walStalledUntil, and none of the log store before storeStalledUntil.
	walStalledUntil, storeStalledUntil time.Duration
	// entryDelay is how long the verifier takes for each input of a block. It gives the council a capacity.
	// changeSetDelay is how long it takes for a change set.
	entryDelay, changeSetDelay time.Duration
	// wallOffset is the error of the wall clock. Both clocks gain driftPPM.
	wallOffset time.Duration
	driftPPM   time.Duration

	// process is nil while the member is stopped.
	process *process
	// isHeldDown keeps a scheduled restart from starting the member.
	isHeldDown bool
	history    memberHistory
}

func (s *simulation) addNode(id certificate.MemberID, keys ...ed25519.PrivateKey) *node {
	added := &node{
		sim: s, index: len(s.nodes), id: id, site: int(id) % s.network.siteCount, keys: keys,
		disk:       memdisk.New(s.random.Uint64()),
		fsyncDelay: time.Millisecond,
		wallOffset: s.drawDuration(-50*time.Millisecond, 50*time.Millisecond),
		driftPPM:   s.drawDuration(-200, 200),
	}
	s.nodes = append(s.nodes, added)
	return added
}

func (n *node) String() string {
	if n.index != int(n.id) {
		return fmt.Sprintf("m%d/%d", n.id, n.index)
	}
	return fmt.Sprintf("m%d", n.id)
}

func (n *node) isHonest() bool { return !n.isByzantine }

// start starts the member unless it is running or held down.
func (n *node) start() {
	if n.process != nil || n.isHeldDown {
		return
	}
	n.sim.tracef("%s starts", n)
	n.process = &process{node: n, sim: n.sim, startedAt: n.sim.now, nonce: n.sim.drawHash()}
	if err := n.process.open(); errors.Is(err, errAwaitsRepair) {
		n.restart(50 * time.Millisecond)
		return
	} else if err != nil {
		n.handleFailure(err)
		return
	}
	n.sim.refreshConnections()
}

// crash stops the member, and applies mode to its disk even if it was stopped.
func (n *node) crash(mode memdisk.CrashMode) {
	n.sim.tracef("%s crashes with mode %d", n, mode)
	n.process = nil
	n.disk.Crash(mode)
	n.disk.SetCapacity(0)
	n.sim.refreshConnections()
}

// restart crashes the member in a random mode, and starts it after downtime.
func (n *node) restart(downtime time.Duration) {
	n.crash(choose(n.sim, memdisk.KeepUnsynced, memdisk.LoseUnsynced, memdisk.TearUnsynced, memdisk.CorruptUnsynced))
	n.sim.scheduleAfter(downtime, n.start)
}

// handleFailure restarts a member that stopped itself. Only an injected disk
// error is a valid cause for an honest one.
func (n *node) handleFailure(err error) {
	n.sim.tracef("%s fails: %v", n, err)
	if n.isAccountable() && !errors.Is(err, memdisk.ErrInjected) && !errors.Is(err, syscall.ENOSPC) {
		n.sim.reportViolation(ViolationMemberFailure, "%s: %v", n, err)
	}
	n.restart(n.sim.drawLogDuration(10*time.Millisecond, time.Second))
}
