package crash

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
)

// numberedName matches the names of segments and seals, which depend on timing.
var numberedName = regexp.MustCompile(`^log/(segments|seals)/[^.]+`)

// A crashPoint is the occurrence of an operation on a file, counted from 1 since the start of a scenario.
type crashPoint struct {
	operation  memdisk.Operation
	path       string
	occurrence int
}

func (p crashPoint) String() string {
	return fmt.Sprintf("%s %s %d", p.operation, strings.ReplaceAll(p.path, "/", ":"), p.occurrence)
}

// A trigger records the disk operations of one member, and fails them from a crash point on.
type trigger struct {
	// fired is closed at the crash point.
	fired chan struct{}

	mutex  sync.Mutex
	counts map[crashPoint]int
	points []crashPoint
}

// armTrigger counts from the member's first operation on firstPath, or from now if that is empty.
func (c *council) armTrigger(id certificate.MemberID, firstPath string, target crashPoint) *trigger {
	n, armed := c.nodes[id], &trigger{fired: make(chan struct{}), counts: map[crashPoint]int{}}
	n.disk.SetHook(func(operation memdisk.Operation, path string) error {
		if n.isCrashed.Load() {
			return memdisk.ErrInjected
		}
		armed.mutex.Lock()
		defer armed.mutex.Unlock()
		path, _ = filepath.Rel(n.directory.DataPath, path) // both are absolute
		point := crashPoint{operation: operation, path: numberedName.ReplaceAllString(filepath.ToSlash(path), "log/$1/N")}
		if len(armed.points) == 0 && firstPath != "" && point.path != firstPath {
			return nil
		}
		armed.counts[point]++
		point.occurrence = armed.counts[point]
		armed.points = append(armed.points, point)
		if point != target {
			return nil
		}
		n.isCrashed.Store(true)
		close(armed.fired)
		return memdisk.ErrInjected
	})
	return armed
}

func (t *trigger) listPoints() []crashPoint {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return append([]crashPoint(nil), t.points...)
}
