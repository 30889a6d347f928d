package audit

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// A check of every file takes hours in a log of years. So an update checks the files that have been modified
// since the last check, those that a repair or the new frames build on, and some of the others in turn.

const (
	scrubStateName = "scrub.json"
	// At least defaultScrubEntryCount entries take their turn in each check. A mirror with fewer is checked whole.
	defaultScrubEntryCount = 1_000_000
	// A turn has the share of the mirror that completes a round in scrubPeriod, for the time since the last check.
	scrubPeriod = 30 * 24 * time.Hour
	// maxScrubInterval bounds that time. A longer turn could exceed the timeout of a job, and would then grow for ever.
	maxScrubInterval = 24 * time.Hour
	// minSegmentScrubCost is the cost of a small segment, in entries.
	minSegmentScrubCost = 1024
)

// scrubState is stored after each check that has left no damage. The file's modification time is that of the check.
type scrubState struct {
	// NextHeight is where the next turn starts.
	NextHeight uint64 `json:"next_height"`
}

// scrubPlan selects the files of one check.
type scrubPlan struct {
	// checkedAt is zero if every file is checked.
	checkedAt time.Time
	next      scrubState
}

// CheckAllFiles makes the next check of the files cover all of them.
func (m *Mirror) CheckAllFiles() { m.checksAllFiles, m.schedule = true, recheckSchedule{} }

// CheckIndex makes the next check of the files cover the entry at index.
func (m *Mirror) CheckIndex(index uint64) { m.suspectIndex, m.schedule = &index, recheckSchedule{} }

func (m *Mirror) getScrubFile() stateFile[scrubState] {
	return stateFile[scrubState]{filepath.Join(m.directory, scrubStateName), m.reader.config.Council().ID(), "mirror scrub"}
}

// loadScrubPlan selects every file unless both the manifest and the last check are known.
func (m *Mirror) loadScrubPlan() *scrubPlan {
	file := m.getScrubFile()
	stored, loadErr := file.load()
	info, err := os.Stat(file.path)
	if m.checksAllFiles || m.manifest.LastFrame == nil || stored == nil || loadErr != nil || err != nil {
		return new(scrubPlan)
	}
	return &scrubPlan{info.ModTime(), *stored}
}

// finishScrub records the check that the pass has made, if any. It follows the pass's own writes, so those do not count as modifications.
func (m *Mirror) finishScrub(logSize uint64) error {
	plan := m.scrub
	if plan == nil {
		return nil
	}
	m.scrub, m.checksAllFiles, m.suspectIndex = nil, false, nil
	if logSize <= m.reader.scrubEntryCount {
		return nil
	}
	return m.getScrubFile().save(&plan.next)
}

// selectModified reports for each of paths whether the plan checks it for its modification time alone.
func (p *scrubPlan) selectModified(paths []string, workerCount int) []bool {
	isModified := make([]bool, len(paths))
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			for i := worker; i < len(paths); i += workerCount {
				info, err := os.Stat(paths[i])
				isModified[i] = err != nil || p.checkedAt.IsZero() || !info.ModTime().Before(p.checkedAt)
			}
		})
	}
	group.Wait()
	return isModified
}

func getScrubCost(segmentRange segment.SegmentRange) uint64 {
	return max(segmentRange.End.LogSize-segmentRange.Start.LogSize, minSegmentScrubCost)
}

// computeDueCost returns the share of the cost of ranges that has become due since the last check.
func (p *scrubPlan) computeDueCost(ranges []segment.SegmentRange) uint64 {
	var totalCost uint64
	for _, segmentRange := range ranges {
		totalCost += getScrubCost(segmentRange)
	}
	interval := min(max(time.Since(p.checkedAt), 0), maxScrubInterval)
	return uint64(float64(totalCost) * interval.Seconds() / scrubPeriod.Seconds())
}

// selectSegments reports for each of ranges whether the check starts with it, and advances the turn.
func (m *Mirror) selectSegments(ranges []segment.SegmentRange) []bool {
	paths := make([]string, len(ranges))
	for i := range ranges {
		paths[i] = filepath.Join(logstore.GetSegmentsPath(m.directory), ranges[i].FileName())
	}
	isSelected, next := m.scrub.selectModified(paths, m.reader.config.WorkerCount), &m.scrub.next
	first := sort.Search(len(ranges), func(i int) bool { return ranges[i].End.BlockCount > next.NextHeight })
	budget := max(m.reader.scrubEntryCount, m.scrub.computeDueCost(ranges))
	for count, cost := 0, uint64(0); count < len(ranges) && cost < budget; count++ {
		i := (first + count) % len(ranges)
		isSelected[i], next.NextHeight = true, ranges[i].End.BlockCount
		cost += getScrubCost(ranges[i])
	}
	for i, segment := range ranges {
		// A repair needs the headers on both sides of a gap, and the active file that before it.
		followsGap := i == 0 && segment.Start.BlockCount > 0 || i > 0 && ranges[i-1].End != segment.Start
		precedesGap := i == len(ranges)-1 || ranges[i+1].Start != segment.End
		isSuspect := m.suspectIndex != nil && segment.Start.LogSize <= *m.suspectIndex && *m.suspectIndex < segment.End.LogSize
		isSelected[i] = isSelected[i] || followsGap || precedesGap || isSuspect
	}
	return isSelected
}

// segmentCheck is the result of a check for one segment file. One that is not checked counts as intact.
type segmentCheck struct {
	segment.SegmentFile
	isChecked bool
	err       error
}

// checkSegments verifies the selected segments, or all if isSelected is nil, and also the neighbours of each that fails.
func (m *Mirror) checkSegments(ctx context.Context, ranges []segment.SegmentRange, isSelected []bool) ([]segmentCheck, error) {
	checks := make([]segmentCheck, len(ranges))
	needsCheck := func(i int) bool {
		return !checks[i].isChecked && (isSelected == nil || isSelected[i] || i > 0 && checks[i-1].err != nil || i+1 < len(checks) && checks[i+1].err != nil)
	}
	for {
		var pending []int
		for i := range checks {
			checks[i].SegmentRange = ranges[i]
			if needsCheck(i) {
				pending = append(pending, i)
			}
		}
		if len(pending) == 0 || ctx.Err() != nil {
			return checks, context.Cause(ctx)
		}
		var group errgroup.Group
		group.SetLimit(m.reader.config.WorkerCount)
		for _, i := range pending {
			group.Go(func() error {
				if ctx.Err() == nil {
					checks[i].SegmentFile, checks[i].err = mirror.VerifySegmentFile(m.directory, ranges[i], m.reader.layout, m.verifyQC)
					checks[i].isChecked = true
				}
				return nil
			})
		}
		_ = group.Wait() // no task fails
	}
}

// selectSnapshots returns the digest indexes of the snapshots that are modified, missing or in a checked segment.
func (m *Mirror) selectSnapshots(checks []segmentCheck) (selected []uint64) {
	indexes := slices.Sorted(maps.Keys(m.manifest.Snapshots))
	paths := make([]string, len(indexes))
	for i, index := range indexes {
		paths[i] = mirror.GetSnapshotPath(m.directory, index)
	}
	for i, isModified := range m.scrub.selectModified(paths, m.reader.config.WorkerCount) {
		segment := sort.Search(len(checks), func(j int) bool { return checks[j].End.LogSize > indexes[i] })
		if isModified || segment == len(checks) || checks[segment].isChecked {
			selected = append(selected, indexes[i])
		}
	}
	return selected
}
