package logstore

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

type unreadableActive struct{ disk.File }

func (unreadableActive) Size() (int64, error)              { return pageSize, nil }
func (unreadableActive) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestReadErrorIsNotTheEndOfACopy(t *testing.T) {
	scan := newFrameScan(smallLayout)
	if err := scan.readValidFrames(unreadableActive{}, maxLogSize, nil); !errors.Is(err, syscall.EIO) {
		t.Errorf("readValidFrames returned %v, expected EIO", err)
	}
}

func TestTruncateCopyKeepsTheFramesAfterDamage(t *testing.T) {
	f, directory := newFixture(t, smallLayout, 1).grow(200, 3), t.TempDir()
	fileSystem := f.newFilledDisk()
	expected := readFile(t, fileSystem, listFiles(fileSystem, segmentExtension)[0])
	expected[recordPrefixSize] ^= 1
	require.NoError(t, os.WriteFile(GetActivePath(directory), expected, 0o600))
	require.NoError(t, TruncateCopy(directory, f.Tip.Height))
	if actual := require.Value(os.ReadFile(GetActivePath(directory))); !bytes.Equal(actual, expected) {
		t.Errorf("the active file has %d bytes, expected the original %d", len(actual), len(expected))
	}
}
