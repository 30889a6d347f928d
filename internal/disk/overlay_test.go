package disk_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// applyRandomOperation returns a description of what the operation observed.
func applyRandomOperation(fileSystem disk.FS, directory string, random *rand.Rand) string {
	choosePath := func() string { return filepath.Join(directory, strconv.Itoa(random.IntN(4))) }
	switch random.IntN(8) {
	case 0:
		return fmt.Sprint(fileSystem.Rename(choosePath(), choosePath()) == nil)
	case 1:
		return fmt.Sprint(fileSystem.Remove(choosePath()) == nil)
	case 2:
		return fmt.Sprint(fileSystem.MkdirAll(choosePath()+".d"), require.Value(fileSystem.List(directory)))
	}
	file, err := fileSystem.OpenFile(choosePath(), os.O_RDWR|[]int{0, os.O_CREATE, os.O_CREATE | os.O_TRUNC, os.O_CREATE | os.O_EXCL}[random.IntN(4)])
	if err != nil {
		return "no file"
	}
	defer file.Close()
	if random.IntN(2) == 0 {
		err = file.Truncate(random.Int64N(16))
	} else {
		_, err = file.WriteAt([]byte("new"), random.Int64N(16))
	}
	data := make([]byte, 1+random.IntN(16))
	count, readErr := file.ReadAt(data, random.Int64N(16))
	return fmt.Sprint(err, strconv.Quote(string(data[:count])), readErr, require.Value(file.Size()))
}

func TestOverlayActsLikeAFileSystemAndLeavesItsBase(t *testing.T) {
	const content = "0123456789"
	for seed := range uint64(50) {
		reference, base, overlay := t.TempDir(), t.TempDir(), disk.NewOverlay(disk.OS{})
		for _, directory := range []string{reference, base} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "0"), []byte(content), 0o600))
		}
		for step := range uint64(40) {
			expected := applyRandomOperation(disk.OS{}, reference, rand.New(rand.NewPCG(seed, step)))
			require.Equal(t, fmt.Sprintf("result of seed %d, step %d", seed, step), applyRandomOperation(overlay, base, rand.New(rand.NewPCG(seed, step))), expected)
		}
		require.NoError(t, overlay.Close())
		require.Equal(t, "base file count", len(require.Value(os.ReadDir(base))), 1)
		require.Equal(t, "base content", string(require.Value(os.ReadFile(filepath.Join(base, "0")))), content)
	}
}
