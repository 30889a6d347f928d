package disk_test

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestPublicFileIsAlwaysCompleteAndReadable(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no permission bits")
	}
	const writerCount, writeCount, size = 4, 20, 64 << 10
	path := filepath.Join(t.TempDir(), "council.json")
	require.NoError(t, disk.WritePublicFile(path, make([]byte, size)))
	var writers errgroup.Group
	for writer := range byte(writerCount) {
		writers.Go(func() (err error) {
			for count := 0; count < writeCount && err == nil; count++ {
				err = disk.WritePublicFile(path, bytes.Repeat([]byte{writer}, size))
			}
			return err
		})
	}
	result := make(chan error, 1)
	go func() { result <- writers.Wait() }()
	for len(result) == 0 && !t.Failed() {
		if mode := require.Value(os.Stat(path)).Mode(); mode != 0o644 {
			t.Errorf("the mode is %v, expected 0644", mode)
		}
		if data := require.Value(os.ReadFile(path)); len(data) != size || bytes.Count(data, data[:1]) != size {
			t.Errorf("the file has %d bytes, expected %d of one writer", len(data), size)
		}
	}
	require.NoError(t, <-result)
}

func TestFailedWriteOfAPublicFileLeavesNoTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "directory")
	require.NoError(t, os.Mkdir(path, 0o700))
	if err := disk.WritePublicFile(path, nil); err == nil {
		t.Error("a file replaced a directory")
	}
	if names := require.Value(disk.OS{}.List(directory)); len(names) != 1 {
		t.Errorf("the directory holds %q, expected no temporary file", names)
	}
}
