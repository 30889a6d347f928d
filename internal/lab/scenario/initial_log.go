package scenario

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/history"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
)

const (
	// initialLogFile is the name of the InitialLog in an archive.
	initialLogFile = "initial-log.json"
	// initialLogRate is the normal load, in requests a second.
	initialLogRate = 300
)

// InitialLog describes the log with which the members start. It is too large to copy, so each of their machines generates it.
type InitialLog struct {
	RequestCount uint64 `json:"request_count"`
	// The members in BehindIDs lack the last Lag requests.
	BehindIDs []int  `json:"behind,omitzero"`
	Lag       uint64 `json:"lag,omitzero"`
}

func (l InitialLog) buildOptions() *history.Options {
	return &history.Options{RequestCount: l.RequestCount, Rate: initialLogRate, Lags: []uint64{l.Lag}, Seed: 1, HasSearchIndex: true}
}

// Validate reports a log that cannot be generated. The zero value is valid.
func (l InitialLog) Validate() error {
	if l.RequestCount == 0 && l.Lag == 0 {
		return nil
	}
	return l.buildOptions().Validate()
}

func readInitialLog(archivePath string) (log InitialLog, err error) {
	archive, err := zip.OpenReader(archivePath)
	if err != nil {
		return log, fmt.Errorf("open the council archive %s: %w", archivePath, err)
	}
	defer func() { err = errors.Join(err, archive.Close()) }()
	data, err := fs.ReadFile(archive, initialLogFile)
	if err == nil {
		err = codec.DecodeJSON(data, &log)
	}
	if err != nil {
		return log, fmt.Errorf("read %s in the council archive %s: %w", initialLogFile, archivePath, err)
	}
	return log, nil
}

// GenerateInitialLog writes the archive's initial log below dataDirectory, unless it is there already.
// It returns the council directory that has the log, or "" if the archive describes none.
func GenerateInitialLog(ctx context.Context, archivePath, dataDirectory string, logger *slog.Logger) (_ string, err error) {
	log, err := readInitialLog(archivePath)
	if err != nil || log.RequestCount == 0 {
		return "", err
	}
	council, err := ReadCouncil(archivePath)
	if err != nil {
		return "", err
	}
	directory := filepath.Join(dataDirectory, fmt.Sprintf("bulwark-lab-log-%.16s", council.ID()))
	if _, err := os.Stat(directory); err == nil {
		return directory, nil
	}
	if err := os.MkdirAll(dataDirectory, 0o750); err != nil {
		return "", err
	}
	temporaryDirectory, err := os.MkdirTemp(dataDirectory, "bulwark-lab-")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporaryDirectory)) }()
	// The generator signs with the keys of the first quorum.
	var signerIDs []certificate.MemberID
	for _, member := range council.Membership().Members()[:council.Membership().QuorumSize()] {
		signerIDs = append(signerIDs, member.ID)
	}
	if err := extractArchive(archivePath, temporaryDirectory, signerIDs); err != nil {
		return "", err
	}
	options := log.buildOptions()
	options.Logger = logger
	defer debug.SetGCPercent(debug.SetGCPercent(lab.LoadGCPercent))
	if err := history.Generate(ctx, temporaryDirectory, *options); err != nil {
		return "", err
	}
	return directory, os.Rename(temporaryDirectory, directory)
}

// install gives the members of logs their copies of the log in generatedDirectory, and sets logs.GeneratedSize.
func (l InitialLog) install(generatedDirectory string, logs *lab.StoredLogs) (err error) {
	lags := map[string]uint64{}
	for _, id := range logs.IDs {
		member, err := memberdir.Load(provision.GetMemberPath(logs.Directory, id))
		if err != nil {
			return err
		}
		lags[member.DataPath] = 0
		if slices.Contains(l.BehindIDs, int(id)) {
			lags[member.DataPath] = l.Lag
		}
	}
	logs.GeneratedSize, err = history.InstallElsewhere(generatedDirectory, lags)
	return err
}
