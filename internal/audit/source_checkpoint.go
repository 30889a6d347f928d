package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// memberCheckpointPath is the path of a member's latest checkpoint, relative to its log.
const memberCheckpointPath = "../checkpoint"

// memberCheckpoint is the unverified result of reading a member's checkpoint file.
type memberCheckpoint struct {
	path    string
	note    []byte
	readErr error
}

// readMemberCheckpoint looks beside logPath, and then beside its target if it is a symbolic link.
func readMemberCheckpoint(logPath string) *memberCheckpoint {
	path := filepath.Join(logPath, memberCheckpointPath)
	note, err := codec.ReadFile(path, certificate.MaxCheckpointSize)
	if errors.Is(err, fs.ErrNotExist) {
		if target, linkErr := filepath.EvalSymlinks(logPath); linkErr == nil && target != logPath {
			return readMemberCheckpoint(target)
		}
	}
	return &memberCheckpoint{path, note, err}
}

// verifyNote returns the note if it is valid and has at most maxLogSize entries.
// Every error matches errNoCheckpoint, because the log is usable without the file.
func (c *memberCheckpoint) verifyNote(council *certificate.Council, maxLogSize uint64) ([]byte, error) {
	if c.readErr != nil {
		return nil, fmt.Errorf("%w: %w", errNoCheckpoint, c.readErr)
	}
	checkpoint, err := verifyFinalCheckpoint(council, c.note)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errNoCheckpoint, c.path, err)
	}
	if checkpoint.LogSize > maxLogSize {
		return nil, fmt.Errorf("%w: %s covers %d entries, and the log has only %d", errNoCheckpoint, c.path, checkpoint.LogSize, maxLogSize)
	}
	return c.note, nil
}
