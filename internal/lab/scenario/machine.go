package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
)

// storedLogsFile holds the lab.StoredLogs of a run's directory. It is written last, so it shows that the members' data is complete.
const storedLogsFile = "stored-logs.json"

// getRunDirectory returns the council directory of a machine during a run. It is the same after a restart.
func getRunDirectory(dataDirectory string, part *Part) string {
	return filepath.Join(dataDirectory, fmt.Sprintf("bulwark-lab-%d-%03d", part.Start.Unix(), part.MachineIndex))
}

// readStoredLogs returns nil if directory has no members' data.
func readStoredLogs(directory string) (*lab.StoredLogs, error) {
	logs := new(lab.StoredLogs)
	data, err := os.ReadFile(filepath.Join(directory, storedLogsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = codec.DecodeJSON(data, logs)
	}
	logs.Directory = directory
	return logs, err
}

// measurePart carries out the machine's role in run, and puts the result in part.
func (s *Series) measurePart(ctx context.Context, run *plannedRun, part *Part) (err error) {
	directory := getRunDirectory(s.DataDirectory, part)
	logs, err := readStoredLogs(directory)
	if err != nil {
		return err
	}
	if !s.KeepsData || len(s.Role.MemberIDs) == 0 {
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	if delay := time.Since(run.timeline.Start); delay > 0 {
		if logs == nil || time.Now().After(run.timeline.FaultsEnd) {
			return fmt.Errorf("the setup time had ended %v before this machine began", delay.Round(time.Millisecond))
		}
		part.Members, err = s.runMembers(ctx, run, logs, true)
		return err
	}
	initialLog, err := readInitialLog(s.ArchivePath)
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(directory), extractArchive(s.ArchivePath, directory, s.Role.MemberIDs)); err != nil {
		return err
	}
	switch timeline := run.timeline; {
	case s.Role.Auditor != nil:
		machine := auditor.Auditor{Assignment: *s.Role.Auditor, Directory: directory, GeneratedCount: initialLog.RequestCount}
		part.Audit, err = machine.Run(ctx, timeline.Start, timeline.FaultsEnd, timeline.End)
	case len(s.Role.MemberIDs) == 0:
		part.Load, err = lab.OfferTimedLoad(ctx, directory, &run.load, s.Role.Share, timeline, s.IsProfiling)
		if profile, readError := os.ReadFile(filepath.Join(directory, "cpu.pprof")); readError == nil {
			err = errors.Join(err, os.WriteFile(s.getOutputPrefix(run)+"-cpu.pprof", profile, 0o600))
		}
	default:
		logs = &lab.StoredLogs{Directory: directory, IDs: s.Role.MemberIDs}
		if err := s.installLogs(ctx, initialLog, logs); err != nil {
			return err
		}
		part.Members, err = s.runMembers(ctx, run, logs, false)
	}
	return err
}

func (s *Series) installLogs(ctx context.Context, initialLog InitialLog, logs *lab.StoredLogs) error {
	generatedDirectory, err := GenerateInitialLog(ctx, s.ArchivePath, s.DataDirectory, s.Logger)
	if err == nil && generatedDirectory != "" {
		err = initialLog.install(generatedDirectory, logs)
	}
	if err != nil {
		return err
	}
	return disk.WriteFileAtomically(disk.OS{}, filepath.Join(logs.Directory, storedLogsFile), codec.EncodeJSON(logs))
}

// runMembers also copies the members' logs, metrics and profiles to the output.
func (s *Series) runMembers(ctx context.Context, run *plannedRun, logs *lab.StoredLogs, isResumed bool) (*lab.MemberReport, error) {
	members := lab.TimedMembers{StoredLogs: *logs, Load: &run.load, Timeline: run.timeline, IsProfiling: s.IsProfiling, IsResumed: isResumed}
	report, err := members.Run(ctx)
	outputDirectory := filepath.Dir(s.getOutputPrefix(run))
	for _, id := range logs.IDs {
		for _, name := range []string{localcouncil.LogFile, harness.MetricsFile, "cpu.pprof", tracing.FileName} {
			// A member has no log if it did not start, and no profile or trace without IsProfiling.
			if data, readError := os.ReadFile(filepath.Join(provision.GetMemberPath(logs.Directory, id), name)); readError == nil {
				err = errors.Join(err, os.WriteFile(getMemberOutputPath(outputDirectory, id, name), data, 0o600))
			}
		}
	}
	return report, err
}
