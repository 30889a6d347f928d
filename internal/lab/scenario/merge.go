package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// RunOutput is the output of the machines of one run, by machine index.
type RunOutput struct {
	parts map[int]storedPart
}

type storedPart struct {
	*Part
	historyPath string
}

// FindOutputs reads the parts anywhere below directories, and returns the runs in the order of their start.
func FindOutputs(directories []string) ([]RunOutput, error) {
	byStart := map[int64]RunOutput{}
	addPart := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasPrefix(entry.Name(), "machine-") || !strings.HasSuffix(path, partSuffix) {
			return err
		}
		part := storedPart{Part: new(Part), historyPath: strings.TrimSuffix(path, partSuffix) + historySuffix}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(data, part.Part); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		start := part.Start.UnixNano()
		if byStart[start].parts == nil {
			byStart[start] = RunOutput{parts: map[int]storedPart{}}
		}
		byStart[start].parts[part.MachineIndex] = part
		return nil
	}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, addPart); err != nil {
			return nil, err
		}
	}
	if len(byStart) == 0 {
		return nil, fmt.Errorf("the directories %q hold no file machine-NNN%s", directories, partSuffix)
	}
	var outputs []RunOutput
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		outputs = append(outputs, byStart[start])
	}
	return outputs, nil
}

func (o RunOutput) listIndexes() []int { return slices.Sorted(maps.Keys(o.parts)) }

// Merge returns the result of the run. It fails unless every member has a report. Any other machine that has not done its part is a violation.
// dataDirectory, if set, is the DataDirectory of a machine with members that kept its data.
func (o RunOutput) Merge(ctx context.Context, membership *certificate.Membership, dataDirectory string) (*Result, error) {
	first := o.parts[o.listIndexes()[0]]
	scenario, err := Find(first.Scenario)
	if err != nil {
		return nil, err
	}
	result, err := o.mergeParts(ctx, &scenario, membership, first.Part, dataDirectory)
	if err != nil {
		return nil, fmt.Errorf("%s at %d: %w", first.Scenario, first.Start.Unix(), err)
	}
	result.Start, result.Label = first.Start, first.Label
	return result, nil
}

func (o RunOutput) mergeParts(ctx context.Context, scenario *Scenario, membership *certificate.Membership, first *Part, dataDirectory string) (*Result, error) {
	load, err := scenario.BuildLoad(first.Settings)
	if err != nil {
		return nil, err
	}
	violations, err := o.checkCompleteness(first, membership)
	if err != nil {
		return nil, err
	}
	var outputs lab.MachineOutputs
	var capacity, loadCPUSeconds, dispatchP99 float64
	for _, index := range o.listIndexes() {
		part := o.parts[index]
		if part.Error != "" {
			continue
		}
		for _, failure := range part.ListFailures() {
			violations = append(violations, fmt.Sprintf("%s (machine %d)", failure, index))
		}
		outputs.AuditCalls = append(outputs.AuditCalls, part.Audit...)
		if part.Members != nil {
			outputs.Members = append(outputs.Members, part.Members)
		}
		if part.Load == nil {
			continue
		}
		history, err := record.Read(part.historyPath)
		if err != nil {
			return nil, err
		}
		outputs.Records = append(outputs.Records, history...)
		dispatchP99 = max(dispatchP99, record.ComputeDispatchP99(record.SelectClasses(history, record.Normal, record.Urgent)))
		capacity += part.Load.Capacity
		loadCPUSeconds += part.Load.LoadCPUSeconds
	}
	if dataDirectory != "" {
		outputs.KeptLogs, err = o.findKeptLogs(dataDirectory)
		if err != nil {
			return nil, err
		}
	}
	outputs.AuditCalls, err = auditor.AppendJoin(ctx, outputs.AuditCalls)
	if err != nil {
		return nil, err
	}
	summary, err := lab.MergeReports(ctx, membership, &load, first.Start, outputs)
	if err != nil {
		return nil, err
	}
	summary.DispatchP99 = dispatchP99
	summary.Capacity, summary.LoadCPUSeconds, summary.Violations = capacity, loadCPUSeconds, append(summary.Violations, violations...)
	return scenario.buildResult(first.Settings, first.MachineCount, summary), nil
}

func (o RunOutput) findKeptLogs(dataDirectory string) (*lab.StoredLogs, error) {
	for _, index := range o.listIndexes() {
		if logs, err := readStoredLogs(getRunDirectory(dataDirectory, o.parts[index].Part)); err != nil || logs != nil {
			return logs, err
		}
	}
	return nil, fmt.Errorf("%s has no members' data of this run: join needs --keep-data", dataDirectory)
}

// checkCompleteness returns a violation for each machine that has failed, and one for those without an output.
// It returns an error if the machines' settings differ from those of first, or if a member or all load is absent.
func (o RunOutput) checkCompleteness(first *Part, membership *certificate.Membership) (violations []string, err error) {
	var missingIndexes []int
	memberCount, hasLoad := 0, false
	for index := range first.MachineCount {
		switch part, exists := o.parts[index]; {
		case !exists:
			missingIndexes = append(missingIndexes, index)
		case part.Scenario != first.Scenario || part.Settings != first.Settings || part.MachineCount != first.MachineCount:
			return nil, fmt.Errorf("machines %d and %d had different arguments", first.MachineIndex, index)
		case part.Error != "" || part.Members == nil && part.Load == nil && part.Audit == nil:
			violations = append(violations, fmt.Sprintf("invalid run: machine %d failed: %q", index, part.Error))
		case part.Members != nil:
			memberCount += len(part.Members.IDs)
		case part.Load != nil:
			hasLoad = true
		}
	}
	if len(missingIndexes) > 0 {
		violations = append(violations, fmt.Sprintf("invalid run: the output of machines %v is missing", missingIndexes))
	}
	if memberCount < len(membership.Members()) || !hasLoad {
		return nil, fmt.Errorf("the outputs lack the load or some members: %s", strings.Join(violations, "; "))
	}
	return violations, nil
}
