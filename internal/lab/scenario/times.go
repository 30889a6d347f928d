package scenario

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/timing"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// getMemberOutputPath returns the path of the copy of a member's file in a machine's output.
func getMemberOutputPath(outputDirectory string, id certificate.MemberID, name string) string {
	return filepath.Join(outputDirectory, fmt.Sprintf("%02d-%s", id, name))
}

// WriteTimes writes where the time of the run went, between each two consecutive boundaries. These are offsets from
// the start of the load, and default to those of its phases. It does without the machines that have no output.
func (o RunOutput) WriteTimes(output io.Writer, membership *certificate.Membership, boundaries []time.Duration) error {
	first := o.parts[o.listIndexes()[0]]
	scenario, findError := Find(first.Scenario)
	load, loadError := scenario.BuildLoad(first.Settings)
	if err := cmp.Or(findError, loadError); err != nil {
		return err
	}
	run := timing.Run{Membership: membership}
	for _, index := range o.listIndexes() {
		part := o.parts[index]
		if part.Load != nil {
			history, err := record.Read(part.historyPath)
			if err != nil {
				return err
			}
			run.Histories = append(run.Histories, load.RemoveFloodingPrincipals(history))
		}
		for _, member := range membership.Members() {
			if part.Members == nil || !slices.Contains(part.Members.IDs, int(member.ID)) {
				continue
			}
			if err := run.AddTrace(member, getMemberOutputPath(filepath.Dir(part.historyPath), member.ID, tracing.FileName)); err != nil {
				return err
			}
		}
	}
	if len(boundaries) == 0 {
		boundaries = load.ListBoundaries()
	}
	return writePeriods(output, &run, strings.TrimSpace(first.Scenario+" "+first.Label), first.Start, boundaries)
}

// WriteLocalTimes is WriteTimes for the phases of a run of RunLocally, whose options had IsProfiling, a Directory and a HistoryPath.
func (s *Scenario) WriteLocalTimes(output io.Writer, result *Result, options lab.Options) error {
	load, loadError := s.BuildLoad(result.Settings)
	council, _, councilError := memberdir.LoadGenesis(options.Directory)
	history, historyError := record.Read(options.HistoryPath)
	if err := cmp.Or(loadError, councilError, historyError); err != nil {
		return err
	}
	run := timing.Run{Membership: council.Membership(), Histories: [][]*record.Record{load.RemoveFloodingPrincipals(history)}}
	for _, member := range council.Membership().Members() {
		if err := run.AddTrace(member, filepath.Join(provision.GetMemberPath(options.Directory, member.ID), tracing.FileName)); err != nil {
			return err
		}
	}
	return writePeriods(output, &run, s.Name, result.Origin, load.ListBoundaries())
}

func writePeriods(output io.Writer, run *timing.Run, name string, origin time.Time, boundaries []time.Duration) error {
	for index, end := range boundaries[1:] {
		start := boundaries[index]
		fmt.Fprintf(output, "== %s, started at %d, from %v to %v\n", name, origin.Unix(), start, end)
		if err := run.WriteTables(output, certificate.TimestampOf(origin.Add(start)), certificate.TimestampOf(origin.Add(end))); err != nil {
			return fmt.Errorf("%s at %d: %w", name, origin.Unix(), err)
		}
	}
	return nil
}
