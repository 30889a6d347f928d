package supervisor

import (
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// orphanExitTimeout lets the descendants of a command handle a signal that they got too.
	orphanExitTimeout  = 2 * time.Second
	orphanPollInterval = 10 * time.Millisecond
)

// orphanTracker makes this process the parent of every descendant whose own parent has exited. A nil one tracks nothing.
type orphanTracker struct {
	// excludedIDs are the children that are no orphans of the command.
	excludedIDs []int
	exits       chan os.Signal
}

// newOrphanTracker must precede the start of the command. It returns nil if the kernel does not list children, which could then not be reaped.
func newOrphanTracker() *orphanTracker {
	childIDs, isListed := listChildren()
	if !isListed || unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != nil {
		return nil
	}
	t := &orphanTracker{excludedIDs: childIDs, exits: make(chan os.Signal, 1)}
	signal.Notify(t.exits, unix.SIGCHLD)
	return t
}

// startReaping reaps each orphan when it exits, as init would.
func (t *orphanTracker) startReaping(commandID int) {
	if t == nil {
		return
	}
	t.excludedIDs = append(t.excludedIDs, commandID)
	go func() {
		for range t.exits {
			t.reapOrphans()
		}
	}()
}

// reapOrphans returns the orphans that it found, including those that it has reaped, whose children may have become orphans since the listing.
func (t *orphanTracker) reapOrphans() []int {
	childIDs, _ := listChildren()
	orphanIDs := slices.DeleteFunc(childIDs, func(id int) bool { return slices.Contains(t.excludedIDs, id) })
	for _, id := range orphanIDs {
		_, _ = unix.Wait4(id, nil, unix.WNOHANG, nil) // a concurrent call may have reaped it
	}
	return orphanIDs
}

// waitForOrphans returns the orphans that still run after orphanExitTimeout.
func (t *orphanTracker) waitForOrphans() []int {
	if t == nil {
		return nil
	}
	for deadline := time.Now().Add(orphanExitTimeout); ; time.Sleep(orphanPollInterval) {
		if orphanIDs := t.reapOrphans(); len(orphanIDs) == 0 || time.Now().After(deadline) {
			return orphanIDs
		}
	}
}

func (t *orphanTracker) stopTracking() {
	if t != nil {
		_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0) // setting it has succeeded
		signal.Stop(t.exits)
		close(t.exits)
	}
}

func listChildren() (childIDs []int, isListed bool) {
	paths, _ := filepath.Glob("/proc/self/task/*/children") // the pattern is valid
	for _, path := range paths {
		data, err := os.ReadFile(path)
		isListed = isListed || err == nil
		for field := range strings.FieldsSeq(string(data)) {
			if id, err := strconv.Atoi(field); err == nil {
				childIDs = append(childIDs, id)
			}
		}
	}
	return childIDs, isListed
}
