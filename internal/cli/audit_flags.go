package cli

import (
	"errors"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// publicAuditFlags are the flags of a command that reads only checkpoints and hashes.
type publicAuditFlags struct {
	councilFlags
	sourceFlag
	timeout time.Duration
	resume  resumeFunc
}

func (f *publicAuditFlags) addTo(command *cobra.Command) {
	f.councilFlags.addTo(command)
	f.sourceFlag.addTo(command)
	command.Flags().DurationVar(&f.timeout, "timeout", defaultTimeout, "how long to wait for the council")
	// Accepted so that one set of flags serves every audit command.
	command.Flags().String("key", "", "ignored: this command reads only public data")
}

func (f *publicAuditFlags) wrapRun(run func(command *cobra.Command, reader *audit.Reader, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if f.sourcePath != "" {
			return f.runOnSource(command, &f.councilFlags, 0, func(reader *audit.Reader) error { return run(command, reader, arguments) })
		}
		f.mayFollowToMembership = true
		if _, err := f.loadCouncilOnline(command.Context(), f.timeout); err != nil {
			return err
		}
		councilClient := f.newClient(client.Options{})
		defer councilClient.Close()
		defer f.resume.run(command, councilClient)()
		return explainAuditError(run(command, f.newAuditReader(command, councilClient, nil, audit.Config{Timeout: f.timeout}), arguments))
	}
}

// readerFlags are the flags of a command that reads entries in bulk.
type readerFlags struct {
	sessionFlags
	sourceFlag
	memberID    uint8
	workerCount int
	archive     archive.Config
	resume      resumeFunc
	// session is nil with --source.
	session *session
}

func (f *readerFlags) addTo(command *cobra.Command) {
	f.sessionFlags.addTo(command)
	f.sourceFlag.addTo(command)
	f.openArchive = f.openConfiguredArchive
	flags := command.Flags()
	flags.Uint8Var(&f.memberID, "member", 0, "read only from the member with this `id`")
	flags.IntVar(&f.workerCount, "workers", 0, "read and verify this many `chunks` at once (default one per core)")
	flags.StringVar(&f.archive.URL, "archive", "", "read sealed segments from this S3 `URL`, https://HOST/BUCKET[/PREFIX]; with --source, those that the member has evicted")
	flags.StringVar(&f.archive.Region, "archive-region", "", "the `region` of --archive (default that of an AWS URL, or us-east-1)")
	flags.BoolVar(&f.archive.AllowsPlainHTTP, "allow-plain-http", false, "read an http --archive outside loopback, where the network can read the entries")
}

// openConfiguredArchive returns nil without --archive.
func (f *readerFlags) openConfiguredArchive(councilID certificate.Hash) (*archive.Archive, error) {
	if f.archive.URL == "" {
		return nil, nil
	}
	bucket, err := archive.Open(f.archive, councilID)
	if errors.Is(err, archive.ErrPlainHTTP) {
		return nil, newUsageError("%v; use https, or --allow-plain-http if the network is encrypted in another way", err)
	}
	return bucket, err
}

// bulkAuditFlags are the flags of a command that reads a range of entries.
type bulkAuditFlags struct {
	readerFlags
	selection    logrecord.Range
	since, until string
}

func (f *bulkAuditFlags) addTo(command *cobra.Command) {
	f.readerFlags.addTo(command)
	flags := command.Flags()
	flags.Uint64Var(&f.selection.FromIndex, "from", 0, "start at this log `index`")
	flags.Uint64Var(&f.selection.ToIndex, "to", 0, "end before this log `index`")
	flags.StringVar(&f.since, "since", "", "start at this `time`: RFC 3339, a UTC date such as 2027-01-31, or an age such as 24h or 7d")
	flags.StringVar(&f.until, "until", "", "end before this `time`")
}

func (f *bulkAuditFlags) parse(command *cobra.Command, readTime func() time.Time) (err error) {
	f.selection.Since, err = parseTimeFlag("since", f.since, readTime)
	if err != nil {
		return err
	}
	f.selection.Until, err = parseTimeFlag("until", f.until, readTime)
	if err != nil {
		return err
	}
	switch {
	case command.Flag("to").Changed && f.selection.ToIndex <= f.selection.FromIndex:
		return newUsageError("--to %d must be above --from %d", f.selection.ToIndex, f.selection.FromIndex)
	case f.until != "" && !f.selection.Until.After(f.selection.Since):
		return newUsageError("--until %s must be after --since %s", f.until, f.since)
	}
	return nil
}

// parseTimeFlag calls readTime only for an age.
func parseTimeFlag(name, text string, readTime func() time.Time) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed.UTC(), nil
		}
	}
	if age, err := policy.ParseDuration(text); err == nil && age >= 0 {
		return readTime().Add(-age).UTC(), nil
	}
	return time.Time{}, newUsageError("--%s %q is not a time such as 2027-01-31T08:00:00Z, a date or an age such as 24h", name, text)
}

// checkResumable refuses an age, which would select another range on every run.
func (f *bulkAuditFlags) checkResumable(cursorPath string) error {
	if age := f.findAge(); age != "" && cursorPath != "" {
		return newUsageError("a resumable run needs absolute times, not the age %s", age)
	}
	return nil
}

// findAge returns --since or --until if it is an age, or else "".
func (f *bulkAuditFlags) findAge() string {
	for _, text := range []string{f.since, f.until} {
		if _, err := policy.ParseDuration(text); err == nil {
			return text
		}
	}
	return ""
}

func (f *bulkAuditFlags) wrapRun(run func(command *cobra.Command, reader *audit.Reader) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if err := f.parse(command, time.Now); err != nil {
			return err
		}
		return f.readerFlags.wrapRun(func(command *cobra.Command, reader *audit.Reader) error {
			// Entries have the council's time, so an age by a wrong local clock would select other ones.
			if f.session != nil {
				if err := f.parse(command, sync.OnceValue(f.session.fetchCouncilTime)); err != nil {
					return err
				}
			}
			return run(command, reader)
		})(command, arguments)
	}
}

func (f *readerFlags) wrapRun(run func(command *cobra.Command, reader *audit.Reader) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		switch {
		case f.workerCount < 0:
			return newUsageError("--workers must not be negative")
		case f.archive.Region != "" && f.archive.URL == "":
			return newUsageError("--archive-region needs --archive")
		case f.archive.AllowsPlainHTTP && f.archive.URL == "":
			return newUsageError("--allow-plain-http needs --archive")
		case f.sourcePath != "":
			return f.runOnSource(command, &f.councilFlags, f.workerCount, func(reader *audit.Reader) error { return run(command, reader) })
		}
		return f.wrapSessionRun(run)(command, arguments)
	}
}

func (f *readerFlags) wrapSessionRun(run func(command *cobra.Command, reader *audit.Reader) error) func(*cobra.Command, []string) error {
	f.mayFollowToMembership = true
	return f.sessionFlags.wrapRun(func(s *session, _ []string) error {
		f.session = s
		config := audit.Config{Site: f.getSite(), WorkerCount: f.workerCount, Timeout: f.timeout}
		if s.command.Flag("member").Changed {
			config.Member = (*certificate.MemberID)(&f.memberID)
		}
		bucket, err := f.openConfiguredArchive(s.client.Council().ID())
		if err != nil {
			return err
		}
		if bucket != nil {
			config.Archive = bucket
		}
		defer f.resume.run(s.command, s.client)()
		reader := f.newAuditReader(s.command, s.client, s.signer, config)
		if _, isMember := s.client.Council().Membership().Find(certificate.MemberID(f.memberID)); config.Member != nil && !isMember {
			return newUsageError("--member %d is not a member of the council", f.memberID)
		}
		return explainAuditError(run(s.command, reader))
	})
}
