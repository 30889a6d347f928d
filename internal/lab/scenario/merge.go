package scenario

import (
	"cmp"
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

// Merge returns the result of the run. It fails unless every machine has done its part.
func (o RunOutput) Merge(membership *certificate.Membership) (*Result, error) {
	first := o.parts[slices.Min(slices.Collect(maps.Keys(o.parts)))]
	scenario, err := Find(first.Scenario)
	if err != nil {
		return nil, err
	}
	result, err := o.mergeParts(&scenario, membership, first.Part)
	if err != nil {
		return nil, fmt.Errorf("%s at %d: %w", first.Scenario, first.Start.Unix(), err)
	}
	result.Start, result.Label = first.Start, first.Label
	return result, nil
}

func (o RunOutput) mergeParts(scenario *Scenario, membership *certificate.Membership, first *Part) (*Result, error) {
	load, err := scenario.BuildLoad(first.Settings)
	if err := cmp.Or(err, o.checkCompleteness(first)); err != nil {
		return nil, err
	}
	var members []*lab.MemberReport
	var records []*record.Record
	var violations []string
	var capacity, loadCPUSeconds float64
	for index := range first.MachineCount {
		part := o.parts[index]
		for _, failure := range part.ListFailures() {
			violations = append(violations, fmt.Sprintf("%s (machine %d)", failure, index))
		}
		if part.Members != nil {
			members = append(members, part.Members)
			continue
		}
		history, err := record.Read(part.historyPath)
		if err != nil {
			return nil, err
		}
		records = append(records, history...)
		capacity += part.Load.Capacity
		loadCPUSeconds += part.Load.LoadCPUSeconds
	}
	summary, err := lab.MergeReports(membership, &load, first.Start, members, records)
	if err != nil {
		return nil, err
	}
	summary.Capacity, summary.LoadCPUSeconds, summary.Violations = capacity, loadCPUSeconds, append(summary.Violations, violations...)
	return scenario.buildResult(first.Settings, first.MachineCount, summary), nil
}

// checkCompleteness requires a part of each machine, with the settings of first.
func (o RunOutput) checkCompleteness(first *Part) error {
	var missingIndexes []int
	for index := range first.MachineCount {
		switch part, exists := o.parts[index]; {
		case !exists:
			missingIndexes = append(missingIndexes, index)
		case part.Scenario != first.Scenario || part.Settings != first.Settings || part.MachineCount != first.MachineCount:
			return fmt.Errorf("machines %d and %d had different arguments", first.MachineIndex, index)
		case part.Error != "" || part.Members == nil && part.Load == nil:
			return fmt.Errorf("machine %d failed: %q", index, part.Error)
		}
	}
	if len(missingIndexes) > 0 {
		return fmt.Errorf("the output of machines %v is missing", missingIndexes)
	}
	return nil
}
