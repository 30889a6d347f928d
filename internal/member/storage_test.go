package member_test

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMain(m *testing.M) { counciltest.Main(m) }

// fillingDisk tears and fails the writes to the log once isFull is set. The WAL
// is preallocated, so on a real disk it also outlasts the log.
type fillingDisk struct {
	disk.OS
	isFull atomic.Bool
}

type fillingFile struct {
	disk.File
	isFull *atomic.Bool
}

func (d *fillingDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.OS.OpenFile(path, flag)
	if err != nil || !strings.Contains(filepath.ToSlash(path), "/data/"+ledger.LogDirectory+"/") {
		return file, err
	}
	return fillingFile{file, &d.isFull}, nil
}

func (f fillingFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.isFull.Load() {
		return f.File.WriteAt(data, offset)
	}
	count, err := f.File.WriteAt(data[:len(data)/2], offset)
	return count, errors.Join(err, syscall.ENOSPC)
}

func TestFullDiskStopsMemberAndLosesNothing(t *testing.T) {
	const id = 2
	council, ctx := counciltest.Start(t, provision.Options{}), counciltest.NewContext(t)
	councilClient, engineer := council.Connect("eng-0000")
	// With member 3 stopped, every certificate needs a vote of the member under test.
	council.Stop(id, 3)
	fileSystem, exit := new(fillingDisk), make(chan error, 1)
	go func() {
		exit <- member.Run(ctx, member.Options{Directory: provision.GetMemberPath(council.Directory, id), FS: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	}()
	var certificates []*certificate.Certificate
	for range 10 {
		result, err := councilClient.Submit(ctx, engineer, certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001"})
		if err != nil {
			t.Fatal(err)
		}
		certificates = append(certificates, result.Certificate)
	}
	fileSystem.isFull.Store(true)
	if err := <-exit; !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Run = %v, expected ENOSPC", err)
	}

	council.Restart(id)
	memberClient := client.New(council.Pinned, client.Options{Members: []certificate.MemberID{id}})
	defer memberClient.Close()
	for _, expected := range certificates {
		if result, err := memberClient.Prove(ctx, engineer, expected.Index); err != nil || !bytes.Equal(result.Certificate.Entry, expected.Entry) {
			t.Errorf("entry %d differs after the restart: %v", expected.Index, err)
		}
	}
}

// renameFailingDisk fails the replacement of the file fileName.
type renameFailingDisk struct {
	disk.OS
	fileName string
}

func (d renameFailingDisk) Rename(oldPath, newPath string) error {
	if filepath.Base(newPath) == d.fileName {
		return syscall.EIO
	}
	return d.OS.Rename(oldPath, newPath)
}

func TestFailedWriteOfTheCheckpointStopsMember(t *testing.T) {
	const id = 2
	council := counciltest.Start(t, provision.Options{})
	council.Stop(id)
	options := member.Options{Directory: provision.GetMemberPath(council.Directory, id), FS: renameFailingDisk{fileName: checkpoint.FileName}, Logger: slog.New(slog.DiscardHandler)}
	if err := member.Run(counciltest.NewContext(t), options); !errors.Is(err, syscall.EIO) {
		t.Errorf("Run = %v, expected EIO", err)
	}
}

func TestFailedWriteOfTheLogLeadStopsMember(t *testing.T) {
	const id = 2
	council := counciltest.Start(t, provision.Options{})
	council.Stop(id)
	directory := provision.GetMemberPath(council.Directory, id)
	// The log is not ahead, so the member replaces this value with 0.
	require.NoError(t, memberdir.SaveLeadEnd(disk.OS{}, filepath.Join(directory, memberdir.DataDirectory), certificate.TimestampOf(time.Now().Add(-time.Hour))))
	options := member.Options{Directory: directory, FS: renameFailingDisk{fileName: "log-lead"}, Logger: slog.New(slog.DiscardHandler)}
	if err := member.Run(counciltest.NewContext(t), options); !errors.Is(err, syscall.EIO) {
		t.Errorf("Run = %v, expected EIO", err)
	}
}
