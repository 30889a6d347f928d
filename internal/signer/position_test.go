package signer

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wal"
)

var smallWAL = wal.Options{FileSize: 1}

func reopenSigner(t *testing.T, fileSystem *memdisk.Disk) *Signer {
	fileSystem.Crash(memdisk.LoseUnsynced)
	opened, _, err := Open(fileSystem, "data", nil, 0, smallWAL)
	require.NoError(t, err)
	return opened
}

func releaseBatch(t *testing.T, s *Signer) {
	batch := s.TakeBatch()
	require.NoError(t, batch.Write(0))
	s.Release(batch)
}

func requireFirstProcess(t *testing.T, s *Signer, nonce byte, expected bool) {
	t.Helper()
	position, isReady := s.ReportPosition(1, certificate.Hash{nonce})
	require.Equal(t, "isReady", isReady, true)
	require.Equal(t, "IsFirstProcess", position.IsFirstProcess, expected)
}

func TestFounderAnswersOnlyAfterItHasStoredAFirstProcess(t *testing.T) {
	fileSystem := memdisk.New(1)
	require.NoError(t, InitializeWith(fileSystem, "data", smallWAL))
	s := reopenSigner(t, fileSystem)
	for nonce := range byte(2) {
		_, isReady := s.ReportPosition(1, certificate.Hash{nonce})
		require.Equal(t, "isReady before the fsync", isReady, false)
	}
	releaseBatch(t, s)
	require.NoError(t, s.EnterEpoch(1, BlockID{}))
	for range 3 { // each batch switches the files
		s.StorePeerWatermarks(nil)
		releaseBatch(t, s)
	}
	s = reopenSigner(t, fileSystem)
	requireFirstProcess(t, s, 0, true)
	requireFirstProcess(t, s, 1, false)

	require.NoError(t, s.EnterEpoch(2, BlockID{Height: 5}))
	releaseBatch(t, s)
	requireFirstProcess(t, reopenSigner(t, fileSystem), 0, false)
}

func TestWALOfAnEarlierReleaseNamesNoFirstProcess(t *testing.T) {
	fileSystem := memdisk.New(1)
	require.NoError(t, createLog(fileSystem, "data", State{Epoch: 1}, smallWAL))
	requireFirstProcess(t, reopenSigner(t, fileSystem), 0, false)
}

func TestObserverReportsNoPosition(t *testing.T) {
	position, isReady := reopenSigner(t, memdisk.New(1)).ReportPosition(1, certificate.Hash{})
	if position != nil || !isReady {
		t.Errorf("ReportPosition = %+v, %t, expected nil, true", position, isReady)
	}
}

func TestGoldenFirstNoncesRecord(t *testing.T) {
	expected := slices.Concat([]byte{8, 1, 7}, make([]byte, 31), []byte{2, 9}, make([]byte, 31))
	if record := encodeFirstNoncesRecord(map[certificate.MemberID]certificate.Hash{2: {9}, 1: {7}}); !bytes.Equal(record, expected) {
		t.Errorf("the record is %x, expected %x", record, expected)
	}
}
