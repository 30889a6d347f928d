package notify

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	cursorVersion = 1
	// maxMemberLag exceeds the 3 s by which an honest member's latest header may be out of date.
	maxMemberLag = 4 * time.Second
)

// cursor is the cursor file. Every event below NextIndex that the key could read then has been delivered.
type cursor struct {
	Version   int              `json:"version"`
	CouncilID certificate.Hash `json:"council_id"`
	NextIndex uint64           `json:"next_index"`
	// WaitingIndexes are, in ascending order, the pending entries that have been delivered and may still wait.
	WaitingIndexes []uint64 `json:"waiting_indexes,omitempty"`
	// Roles are those that the key has had. The cursor does not advance without them.
	Roles []string `json:"roles,omitempty"`
	// KeyOwners maps the fingerprint of the key to its principal, which the members do not tell an inactive key.
	KeyOwners map[string]string `json:"key_owners,omitempty"`
	// PostedExpiries are the IDs of the warnings that have been delivered, until their expiry.
	PostedExpiries []string `json:"posted_expiries,omitempty"`
	// Deadlines maps the index of each posted use of break-glass to its deadline, until it is known to be in time or is posted as overdue.
	Deadlines map[uint64]time.Time `json:"acknowledgment_deadlines,omitempty"`
	// OverdueIndexes are the uses of break-glass that have been posted as overdue, until they are acknowledged.
	OverdueIndexes []uint64 `json:"overdue_indexes,omitempty"`

	overdue                        overdueWatch
	expiries                       expiryWatch
	path                           string
	savedAt, rolesReadAt, listedAt time.Time
	hasListedAsAuditor             bool
	// listing is nil unless one has started and is not handled yet.
	listing *listing
}

// openCursor reads or creates the cursor file. A damaged one is an error, since a new one would skip events.
func (n *Notifier) openCursor(ctx context.Context) (*cursor, error) {
	councilID := n.Client.Council().ID()
	position := &cursor{NextIndex: math.MaxUint64, path: n.CursorPath}
	data, err := codec.ReadFile(n.CursorPath, codec.MaxInputSize)
	if errors.Is(err, os.ErrNotExist) {
		position.Version, position.CouncilID = cursorVersion, councilID
		position.NextIndex, err = retryRead(ctx, n, n.findStartIndex)
		if err != nil {
			return nil, err
		}
		return position, n.recordRoles(ctx, position)
	}
	if err == nil {
		data, err = codec.DecodeText(data)
	}
	if err == nil {
		err = codec.ParseVersionedJSON(data, cursorVersion, position)
	}
	if err != nil {
		return nil, fmt.Errorf("cursor %s: %w", n.CursorPath, err)
	}
	if position.CouncilID != councilID {
		return nil, fmt.Errorf("cursor %s is for the council %s, expected %s", n.CursorPath, position.CouncilID, councilID)
	}
	if position.NextIndex == math.MaxUint64 {
		return nil, fmt.Errorf("cursor %s has no valid next_index", n.CursorPath)
	}
	slices.Sort(position.WaitingIndexes)
	return position, position.save()
}

// lockCursor keeps out a second notifier, which would move the cursor past events that this one's receiver lacks.
func lockCursor(path string) (*flock.Flock, error) {
	lock := flock.New(path + ".lock")
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock the cursor %s: %w", path, err)
	} else if !isLocked {
		return nil, fmt.Errorf("cursor %s is in use by another notifier; give each its own", path)
	}
	return lock, nil
}

// checkCursorInLog refuses a cursor beyond the log, which would skip the events up to it.
func (n *Notifier) checkCursorInLog(ctx context.Context, position *cursor) error {
	logSize, err := retryRead(ctx, n, n.fetchLogSize)
	if err != nil || position.NextIndex <= logSize {
		return err
	}
	n.Logger.Warn("the cursor is beyond the log; unless the members lag, it skips events", "next_index", position.NextIndex, "log_size", logSize)
	if err := wait.Sleep(ctx, maxMemberLag); err != nil {
		return err
	}
	laterSize, err := retryRead(ctx, n, n.fetchLogSize)
	if err != nil || position.NextIndex <= laterSize {
		return err
	}
	return fmt.Errorf("cursor %s has next_index %d, beyond the log's %d entries, and would skip events; lower it", position.path, position.NextIndex, logSize)
}

func (c *cursor) isAuditor() bool { return slices.Contains(c.Roles, certificate.RoleAuditor) }

func (c *cursor) save() error {
	c.savedAt = time.Now()
	return disk.WritePublicFile(c.path, codec.EncodeJSON(c))
}
