package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const stateFileVersion = 1

// describeTask returns the task of a command. Parameters that are zero are left
// out, so adding one keeps old files valid.
func describeTask(command string, parameters any) string {
	encoded, _ := json.Marshal(parameters) // the parameters are plain values
	return command + " " + string(encoded)
}

// stateFile is a JSON file in which a command remembers what it has verified.
// With an empty path it remembers nothing.
type stateFile[T any] struct {
	path      string
	councilID certificate.Hash
	// task describes the command and its parameters, so that a file is never
	// used to resume another one.
	task string
}

type stateEnvelope[T any] struct {
	Version   int              `json:"version"`
	CouncilID certificate.Hash `json:"council_id"`
	Task      string           `json:"task"`
	// Checksum is absent from the files of earlier releases.
	Checksum uint32 `json:"checksum,omitzero"`
	State    *T     `json:"state"`
}

// computeStateChecksum returns the CRC-32 of the compact JSON of state.
func computeStateChecksum(state any) uint32 {
	encoded, _ := json.Marshal(state) // a state has plain values
	return crc32.ChecksumIEEE(encoded)
}

// load returns nil if the file does not exist.
func (f stateFile[T]) load() (*T, error) {
	data, err := codec.ReadFile(f.path, codec.MaxStateSize)
	if f.path == "" || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	state, err := f.parse(data)
	if err != nil {
		return nil, fmt.Errorf("state file %s: %w", f.path, err)
	}
	return state, nil
}

func (f stateFile[T]) parse(data []byte) (*T, error) {
	var envelope stateEnvelope[T]
	err := codec.ParseVersionedJSON(data, stateFileVersion, &envelope)
	switch {
	case envelope.Task != "" && envelope.Task != f.task:
		return nil, fmt.Errorf("it belongs to %q, not %q; use another file", envelope.Task, f.task)
	case err != nil:
		return nil, err
	case envelope.CouncilID != f.councilID:
		return nil, fmt.Errorf("it belongs to council %s, expected %s", envelope.CouncilID, f.councilID)
	case envelope.Task == "" || envelope.State == nil:
		return nil, errors.New("it has no task or no state")
	}
	var stored stateEnvelope[json.RawMessage]
	if json.Unmarshal(data, &stored) != nil || stored.Checksum != 0 && stored.Checksum != computeStateChecksum(stored.State) {
		return nil, errors.New("its state does not match its checksum; restore the file, or start again with another")
	}
	return envelope.State, nil
}

func (f stateFile[T]) encode(state *T) []byte {
	return codec.EncodeJSON(stateEnvelope[T]{stateFileVersion, f.councilID, f.task, computeStateChecksum(state), state})
}

func (f stateFile[T]) save(state *T) error {
	if f.path == "" {
		return nil
	}
	return disk.WriteOutputFile(f.path, f.encode(state))
}

// cursor is the progress of a replay or an export.
type cursor struct {
	Next position `json:"next"`
	// Root is the root of the log before Next.
	Root certificate.Hash `json:"root"`
	export.Progress
	// StartHeight is where the source's log started at the first run.
	StartHeight uint64 `json:"start_height,omitzero"`
	// RecordVersion is the RecordVersion with which an export began, or 0 for version 1.
	RecordVersion int `json:"record_version,omitzero"`
	// IsWriting means that standard output may have received entries after Next.
	IsWriting bool `json:"writing,omitzero"`
}

func (c *cursor) advance(last *certificate.Header, entryCount uint64) {
	c.Next, c.Root = getPositionAfter(last), last.Root
	c.EntryCount += entryCount
}

// findRemainder returns the bounds of the selected blocks that progress has not passed.
func (r *Reader) findRemainder(ctx context.Context, tip *certificate.Header, selection logrecord.Range, progress *cursor) (start, end position, err error) {
	if progress.Next.Height == 0 {
		retained, err := r.findStart(ctx, tip)
		if err != nil {
			return start, end, err
		}
		progress.StartHeight = retained.Height
		return r.findBounds(ctx, tip, selection)
	}
	if progress.Next.Height > tip.Height+1 {
		return start, end, fmt.Errorf("%w: the cursor is at height %d (index %d), and the source ends at height %d (index %d); it is behind, or the log was rolled back",
			ErrNoSource, progress.Next.Height-1, progress.Next.LogSize, tip.Height, tip.LogSize)
	}
	if after := getPositionAfter(tip); progress.Next.Height == after.Height && progress.Next != after {
		return start, end, fmt.Errorf("%w: the cursor has header %s at height %d, and the source %s", ErrFork, progress.Next.Parent, tip.Height, after.Parent)
	}
	end, err = r.findEnd(ctx, tip, 0, selection)
	if err == nil {
		err = r.checkNotDeleted(ctx, tip, progress.Next.LogSize)
	}
	return progress.Next, end, err
}

// checkCursorRoot checks that the entries that progress has passed are a prefix of tip's log.
func (r *Reader) checkCursorRoot(ctx context.Context, tip *certificate.Header, progress *cursor) error {
	logSize := progress.Next.LogSize
	if logSize > tip.LogSize {
		return newBeyondTipError(tip, logSize-1)
	}
	if err := r.checkNotDeleted(ctx, tip, logSize); err != nil {
		return err
	}
	// The cursor's height may be missing or forged.
	isPrefix, err := r.isPrefix(ctx, newTree(tip.LogSize, tip.Root), tip, &certificate.Header{LogSize: logSize, Root: progress.Root})
	if err == nil && !isPrefix {
		err = fmt.Errorf("%w: the cursor has another log of %d entries than the source", ErrFork, logSize)
	}
	return err
}

// ProgressFunc receives the number of entries passed so far, and the total.
type ProgressFunc func(doneCount, totalCount uint64)

func (f ProgressFunc) report(start, end position, last *certificate.Header) {
	if f != nil {
		f(last.LogSize-start.LogSize, end.LogSize-start.LogSize)
	}
}
