package notify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const cursorVersion = 1

// cursor is the cursor file. Every event below NextIndex has been delivered.
type cursor struct {
	Version   int              `json:"version"`
	CouncilID certificate.Hash `json:"council_id"`
	NextIndex uint64           `json:"next_index"`

	path    string
	savedAt time.Time
}

// openCursor reads or creates the cursor file. A damaged one is an error, since a new one would skip events.
func (n *Notifier) openCursor(ctx context.Context) (*cursor, error) {
	councilID := n.Client.Council().ID()
	position := &cursor{path: n.CursorPath}
	data, err := os.ReadFile(n.CursorPath)
	if errors.Is(err, os.ErrNotExist) {
		position.Version, position.CouncilID = cursorVersion, councilID
		if position.NextIndex, err = retryRead(ctx, n, n.findStartIndex); err != nil {
			return nil, err
		}
		return position, position.save()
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
	return position, position.save()
}

func (c *cursor) save() error {
	c.savedAt = time.Now()
	return disk.WritePublicFile(c.path, codec.EncodeJSON(c))
}
