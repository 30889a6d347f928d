package signer

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// unreadableFS fails to open the file at path with EIO, until that file is renamed.
type unreadableFS struct {
	*memdisk.Disk
	path string
}

func (u *unreadableFS) OpenFile(path string, flag int) (disk.File, error) {
	if path == u.path {
		return nil, syscall.EIO
	}
	return u.Disk.OpenFile(path, flag)
}

func (u *unreadableFS) Rename(oldPath, newPath string) error {
	if oldPath == u.path {
		u.path = ""
	}
	return u.Disk.Rename(oldPath, newPath)
}

// openUnreadableWAL returns an observer that has written one batch beside the unreadable WAL of a voter.
func openUnreadableWAL(t *testing.T) (*Signer, *unreadableFS) {
	t.Helper()
	fileSystem := &unreadableFS{memdisk.New(0), testDataPath + "/wal/wal-0"}
	createSigner(t, fileSystem.Disk)
	signer, _, err := Open(fileSystem, testDataPath, NewKeyring(certificate.Hash{}, 0, []ed25519.PrivateKey{testKey}), 0, testWALOptions)
	require.NoError(t, err)
	require.Equal(t, "Observer", signer.Current().Observer, true)
	signer.StorePeerWatermarks(nil)
	releaseStatements(t, signer)
	return signer, fileSystem
}

func TestTransientReadErrorKeepsTheWAL(t *testing.T) {
	signer, fileSystem := openUnreadableWAL(t)
	if _, stored, err := ReadStored(fileSystem, testDataPath, 0); err != nil || !errors.Is(stored.Loss, syscall.EIO) {
		t.Errorf("ReadStored gave %+v and the error %v, expected EIO as Loss", stored, err)
	}
	fileSystem.path = ""
	signer.StorePeerWatermarks(nil)
	if err := signer.TakeBatch().Write(0); err == nil || !strings.Contains(err.Error(), "readable again") {
		t.Errorf("Write gave %v, expected an error that stops the member", err)
	}
	require.NoError(t, signer.Close())
	signer, _ = openSigner(t, fileSystem.Disk)
	require.Equal(t, "Observer after the restart", signer.Current().Observer, false)
	require.Equal(t, "Epoch", signer.Current().Epoch, 1)
}

func TestRejoinReplacesAnUnreadableWAL(t *testing.T) {
	signer, fileSystem := openUnreadableWAL(t)
	require.NoError(t, signer.Rejoin(2, testSeal))
	releaseStatements(t, signer)
	fileSystem.Crash(memdisk.LoseUnsynced)
	signer, _ = openSigner(t, fileSystem.Disk)
	require.Equal(t, "Observer after the restart", signer.Current().Observer, false)
	require.Equal(t, "Epoch", signer.Current().Epoch, 2)
}

func TestRejoinStoresTheBlocksThatTheLogLacks(t *testing.T) {
	signer, fileSystem := openUnreadableWAL(t)
	signer.StoreBlock(&certificate.Block{Header: certificate.Header{Height: 1}})
	releaseStatements(t, signer)
	require.NoError(t, signer.Rejoin(2, testSeal))
	releaseStatements(t, signer)
	fileSystem.Crash(memdisk.LoseUnsynced)
	_, stored := openSigner(t, fileSystem.Disk)
	require.Equal(t, "the number of stored blocks", len(stored.Blocks), 1)
}
