package memberdir

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func appendHeights(t *testing.T, fileSystem *memdisk.Disk, keptCount int, heights ...uint64) {
	require.NoError(t, disk.CreateDirectory(fileSystem, "data"))
	for _, height := range heights {
		statement := certificate.SignedStatement{Statement: certificate.Statement{Kind: certificate.KindViewChange, Height: height}} // the longest kind
		require.NoError(t, AppendStatements(fileSystem, "data", []certificate.SignedStatement{statement}, keptCount))
	}
}

func requireHeights(t *testing.T, fileSystem *memdisk.Disk, expected ...uint64) {
	t.Helper()
	fileSystem.Crash(memdisk.LoseUnsynced)
	var heights []uint64
	for _, statement := range require.Value(LoadStatements(fileSystem, "data")) {
		heights = append(heights, statement.Height)
	}
	if !slices.Equal(heights, expected) {
		t.Errorf("the stored heights are %v, expected %v", heights, expected)
	}
}

func TestStoredStatementsAreDurableAndBounded(t *testing.T) {
	fileSystem := memdisk.New(1)
	requireHeights(t, fileSystem)
	appendHeights(t, fileSystem, 3, 1, 2, 3, 4, 5, 6, 7)
	requireHeights(t, fileSystem, 4, 5, 6, 7)
}

func TestDamagedOrTornStatementHidesNoOther(t *testing.T) {
	fileSystem := memdisk.New(1)
	appendHeights(t, fileSystem, 10, 1, 2, 3)
	path := filepath.Join("data", evidenceDirectory, statementsFile)
	require.NoError(t, fileSystem.FlipBit(path, 0, 7))
	require.NoError(t, require.Value(fileSystem.OpenFile(path, os.O_RDWR)).Truncate(3*statementSlotSize-1))
	appendHeights(t, fileSystem, 10, 4)
	requireHeights(t, fileSystem, 2, 4)
}
