package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Series is one machine's part in consecutive runs on several machines. They share only the council
// archive and their wall clocks. All have the same Series, apart from MachineIndex, Role and the paths.
type Series struct {
	Scenarios []Scenario
	Settings  Settings
	// ArchivePath is a file that CreateArchive wrote.
	ArchivePath string
	// Start is when the setup of the first run starts. See lab.NewTimeline for the two durations.
	Start                   time.Time
	SetupTime, RecoveryTime time.Duration
	// Each scenario has TurnCount consecutive runs, of which this process takes the one at TurnIndex.
	// Other builds take the others, so that a comparison alternates.
	TurnIndex, TurnCount int
	Label                string

	MachineIndex, MachineCount int
	Role                       Role
	// DataDirectory holds the council during a run. OutputDirectory gets a directory for each run.
	DataDirectory, OutputDirectory string
	// IsProfiling adds each member's CPU profile to the output.
	IsProfiling bool
	// KeepsData leaves the members' data of each run in DataDirectory, for RunOutput.Merge.
	KeepsData bool
	Logger    *slog.Logger
}

// Part is one machine's output of one run.
type Part struct {
	Scenario     string    `json:"scenario"`
	Settings     Settings  `json:"settings"`
	Start        time.Time `json:"start"`
	Label        string    `json:"label,omitzero"`
	MachineIndex int       `json:"machine"`
	MachineCount int       `json:"machine_count"`
	// One of Members, Load and Audit is set, unless there is an Error.
	Members *lab.MemberReport `json:"members,omitzero"`
	Load    *lab.Summary      `json:"load,omitzero"`
	Audit   []auditor.Call    `json:"audit,omitzero"`
	Error   string            `json:"error,omitzero"`
}

// ListFailures returns the machine's error and the violations that it found by itself.
func (p *Part) ListFailures() (failures []string) {
	if p.Error != "" {
		failures = append(failures, p.Error)
	}
	if p.Members != nil {
		failures = append(failures, p.Members.Violations...)
	}
	if p.Load != nil {
		failures = append(failures, p.Load.Violations...)
	}
	return failures
}

const (
	partSuffix    = ".json"
	historySuffix = ".jsonl.gz"
)

// plannedRun is one of the runs that this process takes.
type plannedRun struct {
	name       string
	load       lab.Load
	setupStart time.Time
	timeline   lab.Timeline
}

// planRuns also returns the end of the series, with the turns of other builds.
func (s *Series) planRuns() (runs []plannedRun, end time.Time, err error) {
	end = s.Start
	for _, scenario := range s.Scenarios {
		load, err := scenario.BuildLoad(s.Settings)
		if err != nil {
			return nil, end, err
		}
		for turnIndex := range s.TurnCount {
			timeline := lab.NewTimeline(&load, end, s.SetupTime, s.RecoveryTime)
			if turnIndex == s.TurnIndex {
				runs = append(runs, plannedRun{name: scenario.Name, load: load, setupStart: end, timeline: timeline})
			}
			end = timeline.GetNextSetupStart()
		}
	}
	return runs, end, nil
}

// Run carries out the series, and calls report after each run. The failure of a run is in its Part, and does not end the series.
// After a restart of the machine, it skips the runs that have an output, and resumes the members of the one in progress.
func (s *Series) Run(ctx context.Context, report func(*Part) error) error {
	runs, end, err := s.planRuns()
	if err != nil {
		return err
	}
	s.Logger.Info("planned the series", "machine", s.MachineIndex, "sites", s.Role.Share.Sites, "member_count", len(s.Role.MemberIDs), "end", end)
	if len(s.Role.MemberIDs) > 0 {
		if _, err := GenerateInitialLog(ctx, s.ArchivePath, s.DataDirectory, s.Logger); err != nil {
			return err
		}
	}
	for _, run := range runs {
		if _, err := os.Stat(s.getOutputPrefix(&run) + partSuffix); err == nil {
			continue
		}
		if err := wait.Sleep(ctx, time.Until(run.setupStart)); err != nil {
			return err
		}
		part, err := s.runPart(ctx, &run)
		if err != nil {
			return err
		}
		if err := report(part); err != nil {
			return err
		}
	}
	return nil
}

// getOutputPrefix returns the path of this machine's files of run, without their suffixes.
func (s *Series) getOutputPrefix(run *plannedRun) string {
	return filepath.Join(s.OutputDirectory, fmt.Sprintf("%d-%s", run.timeline.Start.Unix(), run.name), fmt.Sprintf("machine-%03d", s.MachineIndex))
}

// runPart returns an error only if it cannot write its output, or ctx has ended.
func (s *Series) runPart(ctx context.Context, run *plannedRun) (*Part, error) {
	part := &Part{Scenario: run.name, Settings: s.Settings, Start: run.timeline.Start, Label: s.Label, MachineIndex: s.MachineIndex, MachineCount: s.MachineCount}
	outputPrefix := s.getOutputPrefix(run)
	if err := os.MkdirAll(filepath.Dir(outputPrefix), 0o750); err != nil {
		return nil, err
	}
	run.load.HistoryPath = outputPrefix + historySuffix
	if err := s.measurePart(ctx, run, part); err != nil {
		part.Error = err.Error()
	}
	encoded, err := json.Marshal(part)
	if err != nil {
		return nil, err
	}
	return part, errors.Join(os.WriteFile(outputPrefix+partSuffix, append(encoded, '\n'), 0o600), context.Cause(ctx))
}
