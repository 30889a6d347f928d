package checkpoint

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestFileServesTheLargestIntactNoteThatTheLogCovers(t *testing.T) {
	chain, fileSystem := chaintest.New(t, 4), memdisk.New(1)
	require.NoError(t, disk.CreateDirectory(fileSystem, "/data"))
	notes := [][]byte{nil} // by log size
	for range 3 {
		chain.Append(time.Second, []byte("entry"))
		notes = append(notes, chain.Cosign())
	}
	file := NewFile(fileSystem, "/data")
	for _, logSize := range []int{2, 1, 0} {
		require.NoError(t, file.Save(notes[logSize], func() error { return nil }))
	}
	fileSystem.Crash(memdisk.LoseUnsynced)
	file = NewFile(fileSystem, "/data")
	require.NoError(t, file.Load(chain.Council))
	for _, sizes := range []struct{ collected, log, expected uint64 }{{0, 2, 2}, {1, 2, 2}, {3, 3, 3}, {0, 1, 0}} {
		if note := file.SelectNote(notes[sizes.collected], sizes.log); !bytes.Equal(note, notes[sizes.expected]) {
			t.Errorf("sizes %+v: selected %q", sizes, note)
		}
	}
	require.NoError(t, fileSystem.FlipBit("/data/"+FileName, int64(len(notes[2])-20), 0))
	if file = NewFile(fileSystem, "/data"); file.Load(chain.Council) == nil || file.SelectNote(nil, 3) != nil {
		t.Error("a damaged note was loaded")
	}
}

func TestFileKeepsItsNoteUntilTheLogOfTheNextIsDurable(t *testing.T) {
	chain, fileSystem := chaintest.New(t, 4), memdisk.New(1)
	require.NoError(t, disk.CreateDirectory(fileSystem, "/data"))
	file := NewFile(fileSystem, "/data")
	chain.Append(time.Second, []byte("durable entry"))
	durableNote := chain.Cosign()
	require.NoError(t, file.Save(durableNote, func() error { return nil }))
	chain.Append(time.Second, []byte("lost entry"))
	errCrash := errors.New("crash before the log is durable")
	if err := file.Save(chain.Cosign(), func() error { return errCrash }); !errors.Is(err, errCrash) {
		t.Errorf("Save returned %v, expected %v", err, errCrash)
	}
	file = NewFile(fileSystem, "/data")
	require.NoError(t, file.Load(chain.Council))
	if note := file.SelectNote(nil, 1); !bytes.Equal(note, durableNote) {
		t.Errorf("selected %q, expected the note of the durable log", note)
	}
}

func TestFileLoadsNoNoteWithDamageInALineThatTheQuorumDoesNotNeed(t *testing.T) {
	chain, fileSystem := chaintest.New(t, 4), memdisk.New(1)
	require.NoError(t, disk.CreateDirectory(fileSystem, "/data"))
	chain.Append(time.Second, []byte("entry"))
	note := chain.Cosign()
	lines := bytes.SplitAfter(note, []byte("\n"))
	damagedLine := bytes.Replace(lines[len(lines)-2], []byte("bulwark"), []byte("culwark"), 1)
	require.NoError(t, disk.WriteFileAtomically(fileSystem, "/data/"+FileName, append(note, damagedLine...)))
	if file := NewFile(fileSystem, "/data"); file.Load(chain.Council) == nil || file.SelectNote(nil, 1) != nil {
		t.Error("a note with a damaged line was loaded")
	}
}
