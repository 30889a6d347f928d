package logstore

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOpenFindsASegmentFileOfTheWrongSize(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(300, 3)
	peer := f.open(f.newFilledDisk())
	for name, alter := range map[string]func([]byte) []byte{
		"empty":             func([]byte) []byte { return nil },
		"truncated":         func(data []byte) []byte { return data[:len(data)/2] },
		"extended":          func(data []byte) []byte { return append(data, 0) },
		"without its start": func(data []byte) []byte { return data[100:] },
		"with a prefix":     func(data []byte) []byte { return slices.Concat([]byte{0}, data) },
	} {
		for _, extension := range []string{segment.Extension, segment.IndexExtension} {
			fileSystem := f.newFilledDisk()
			f.evictSegments(f.open(fileSystem), peer, 2)
			path := listFiles(fileSystem, extension)[0]
			require.NoError(t, disk.WriteFileAtomically(fileSystem, path, alter(readFile(t, fileSystem, path))))
			store := f.open(fileSystem)
			require.Equal(t, "the damaged segments beside a "+extension+" file that is "+name, store.CountDamagedSegments(), 1)
			store.SetArchive(peer, f.verifyQC)
			require.NoError(t, f.restoreAll(store, peer))
			f.requirePrefix(store)
		}
	}
}

func TestOldSegmentsCountAsUnavailableUntilTheirFilesAreChecked(t *testing.T) {
	f := newFixture(t, segment.Layout{FrameBits: 2, SegmentBits: 3}, 1).grow(8*(openCheckCount+4), 1)
	fileSystem := f.newFilledDisk()
	require.NoError(t, disk.WriteFileAtomically(fileSystem, listFiles(fileSystem, segment.Extension)[0], nil))
	store := f.open(fileSystem)
	sealed := store.ListSealed()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.Equal(t, "an interrupted check fails", errors.Is(store.CheckFiles(cancelled), context.Canceled), true)
	require.Equal(t, "the unavailable entries before the check", store.CountUnavailableEntries(), sealed[len(sealed)-openCheckCount].Start.LogSize)
	require.NoError(t, store.CheckFiles(t.Context()))
	require.Equal(t, "the unavailable entries after the check", store.CountUnavailableEntries(), 0)
	require.Equal(t, "the damaged segments", store.CountDamagedSegments(), 1)
}
