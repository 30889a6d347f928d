package harness

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/signer"
)

// stopDelay lets the threads of a process that got SIGSTOP leave their system calls.
const stopDelay = 5 * time.Millisecond

// staleCopyTimeout bounds waitUntilCopiesAreStale, since the members of a halted council sign nothing.
const staleCopyTimeout = 20 * time.Second

func (i *injector) getDataPath(id certificate.MemberID) string {
	return filepath.Join(provision.GetMemberPath(i.options.Directory, id), memberdir.DataDirectory)
}

func (i *injector) getBackupPath(current *injection, id certificate.MemberID) string {
	return filepath.Join(i.scratch, fmt.Sprintf("backup-%d-%d", current.index, id))
}

// backUpDisks copies each target's data while the member is paused, as a snapshot of its volume would.
func (i *injector) backUpDisks(current *injection) error {
	if err := i.resolveTarget(current); err != nil {
		return err
	}
	for _, id := range i.listLocalMembers(current) {
		i.addEvent(faults.EventInjecting, faults.Pause, current, id)
		_ = i.processes.Signal(id, syscall.SIGSTOP) // fails only for a member that is down
		time.Sleep(stopDelay)
		err := os.MkdirAll(i.getDataPath(id), 0o700) // an earlier fault may have wiped it
		if err == nil {
			err = os.CopyFS(i.getBackupPath(current, id), os.DirFS(i.getDataPath(id)))
		}
		i.addEvent(faults.EventEnding, faults.Pause, current)
		if err = errors.Join(err, i.reconcileMembers([]certificate.MemberID{id})); err != nil {
			return fmt.Errorf("back up the disk of member %d: %w", id, err)
		}
		state, stored, err := signer.ReadStored(disk.OS{}, i.getBackupPath(current, id), 0)
		if err != nil {
			return fmt.Errorf("read the backup of member %d: %w", id, err)
		}
		if stored.Loss == nil && !state.Observer {
			current.copiedStates[id] = &state
		}
	}
	return nil
}

// waitUntilCopiesAreStale delays a StaleDisk, whose copy a slow machine may have finished only just now.
// It does not while another fault is active, since that may prevent signatures and must end on time.
func (i *injector) waitUntilCopiesAreStale(current *injection) {
	if slices.ContainsFunc(i.injections, func(other *injection) bool { return other.isActive }) {
		return
	}
	deadline := time.Now().Add(staleCopyTimeout)
	for id, copied := range current.copiedStates {
		for !i.isCopyStale(id, copied) && time.Now().Before(deadline) {
			time.Sleep(reportInterval / 2)
		}
	}
}

// isCopyStale reports whether every local peer of member id has received a watermark that copied does not cover.
func (m *Members) isCopyStale(id certificate.MemberID, copied *signer.State) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for peerID, peer := range m.states {
		received := peer.latest.PeerWatermarks[id]
		if peerID != id && copied.Covers(&certificate.Statement{Kind: certificate.KindWatermark, Epoch: received.Epoch, Height: received.SignatureCount}) {
			return false
		}
	}
	return true
}

// damageDisks applies a disk fault to its members, which are down.
func (i *injector) damageDisks(current *injection) (err error) {
	for _, id := range i.listLocalMembers(current) {
		switch path := i.getDataPath(id); current.Kind {
		case faults.DiskWipe:
			err = os.RemoveAll(path)
		case faults.StaleDisk:
			err = errors.Join(os.RemoveAll(path), os.Rename(i.getBackupPath(current, id), path))
		case faults.BitFlip:
			err = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || !entry.Type().IsRegular() {
					return err
				}
				return flipBit(path, i.random)
			})
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s of member %d: %w", current.Kind, id, err)
		}
	}
	return nil
}

// flipBit flips one bit of a file, before any trailing zeros, which are preallocated space.
func flipBit(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	usedSize := len(data)
	for usedSize > 0 && data[usedSize-1] == 0 {
		usedSize--
	}
	if usedSize == 0 {
		return nil
	}
	data[random.IntN(usedSize)] ^= 1 << random.IntN(8)
	// A sealed segment may be a hard link that other members share.
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}
