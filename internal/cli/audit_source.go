package cli

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/state"
)

// sourceFlag is the flag of a command that can work without the council.
type sourceFlag struct {
	sourcePath string
	// openArchive, if not nil, returns the archive of --archive, or nil.
	openArchive func(councilID certificate.Hash) (*archive.Archive, error)
}

func (f *sourceFlag) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.sourcePath, "source", "", "read this `directory`, a mirror, a copy of the archive or a member's data/log; needs no key and no network")
}

// openSource opens --source. The caller must close the result.
func (f *sourceFlag) openSource(command *cobra.Command, council *councilFlags) (*audit.Source, error) {
	if command.Flags().Changed("member") {
		return nil, newUsageError("--source cannot be combined with --member")
	}
	pinned, err := council.loadCouncilToFollow()
	if err != nil {
		return nil, err
	}
	var bucket *archive.Archive
	if f.openArchive != nil {
		bucket, err = f.openArchive(pinned.ID())
		if err != nil {
			return nil, err
		}
	}
	source, err := audit.OpenSource(f.sourcePath, pinned)
	if err != nil {
		return nil, err
	}
	if bucket != nil {
		source.SetArchive(bucket)
	}
	if err := council.checkMembershipHash(source.Council()); err != nil {
		source.Close()
		return nil, err
	}
	return source, nil
}

// runOnSource calls run with a reader of --source.
func (f *sourceFlag) runOnSource(command *cobra.Command, council *councilFlags, workerCount int, run func(*audit.Reader) error) error {
	source, err := f.openSource(command, council)
	if err == nil {
		defer source.Close()
		err = run(audit.NewReader(audit.Config{Source: source, WorkerCount: workerCount, OnWarning: func(err error) { printAuditWarning(command, err) }}))
	}
	if fault, isFault := errors.AsType[*audit.Fault](err); isFault {
		return fmt.Errorf("%w\n`bulwark audit mirror` repairs a mirror; for a large one, add --check-index %d", err, fault.Index)
	}
	return explainAuditError(err)
}

// loadCouncilWithSource returns the trust root, with the transitions in --source if that is set.
func (f *sourceFlag) loadCouncilWithSource(command *cobra.Command, council *councilFlags) (*certificate.Council, error) {
	if f.sourcePath == "" {
		return council.loadCouncil()
	}
	source, err := f.openSource(command, council)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return source.Council(), source.CheckManifest()
}

// pastStateFlags are the flags of a command that shows the current state, or a past one.
type pastStateFlags struct {
	sessionFlags
	sourceFlag
	at string
}

func (f *pastStateFlags) addTo(command *cobra.Command) {
	f.sessionFlags.addTo(command)
	f.sourceFlag.addTo(command)
	command.Flags().StringVar(&f.at, "at", "", "rebuild the state at this `time` from the log: RFC 3339, a UTC date, an age such as 7d, genesis, or the index of the entry that was decided in it")
}

// wrapRun returns a RunE function that calls showPast with --at or --source, and otherwise showCurrent.
func (f *pastStateFlags) wrapRun(showCurrent func(s *session, arguments []string) error,
	showPast func(command *cobra.Command, directory *state.Directory, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("at") && f.sourcePath == "" {
			return f.sessionFlags.wrapRun(showCurrent)(command, arguments)
		}
		index, indexErr := strconv.ParseUint(f.at, 10, 63)
		at, err := f.parseTime(time.Now)
		if err != nil && indexErr != nil {
			return err
		}
		readState := func(reader *audit.Reader) (*state.Directory, audit.Coverage, error) {
			if indexErr == nil {
				return reader.ReadStateBefore(command.Context(), index)
			}
			return reader.ReadState(command.Context(), at)
		}
		run := func(reader *audit.Reader) error {
			directory, coverage, err := readState(reader)
			if err != nil {
				return err
			}
			if f.sourcePath != "" || at.After(coverage.TipTime) {
				printCoverage(command, coverage)
			}
			return showPast(command, directory, arguments)
		}
		if f.sourcePath != "" {
			return f.runOnSource(command, &f.councilFlags, 0, run)
		}
		f.mayFollowToMembership = true
		return f.sessionFlags.wrapRun(func(s *session, _ []string) error {
			reader := f.newAuditReader(command, s.client, s.signer, audit.Config{Site: f.getSite(), Timeout: f.timeout})
			at, err = f.parseTime(s.fetchCouncilTime)
			if err != nil && indexErr != nil {
				return err
			}
			return explainAuditError(run(reader))
		})(command, arguments)
	}
}

func (f *pastStateFlags) parseTime(readTime func() time.Time) (time.Time, error) {
	if f.at != "genesis" {
		at, err := parseTimeFlag("at", f.at, readTime)
		if err == nil && at.IsZero() && f.at != "" { // the zero time selects the latest state
			err = newUsageError("--at %s is before any council existed", f.at)
		}
		return at, err
	}
	council, err := f.readCouncilFile()
	if err != nil {
		return time.Time{}, err
	}
	return council.Genesis().Time.Time(), nil
}

// printCoverage says on standard error where the log ended, unless a warning has.
func printCoverage(command *cobra.Command, coverage audit.Coverage) {
	if !coverage.IsStale {
		fmt.Fprintf(command.ErrOrStderr(), "The source is complete up to %s.\n", formatTime(coverage.TipTime))
	}
}
