package cli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
)

const (
	tileFollowInterval = 5 * time.Second
	// parquetFollowInterval is long because each pass writes the last part again.
	parquetFollowInterval = time.Minute
)

type exportFlags struct {
	filterFlags
	options audit.ExportOptions
}

func newAuditExportCommand() *cobra.Command {
	var flags exportFlags
	command := &cobra.Command{
		Use:   "export",
		Short: "Export verified entries as JSON Lines, CSV, Parquet or static tiles",
		Long: `Export verified entries. Running the same command again resumes: with --out, no
entry is lost or repeated; on standard output with --cursor, a crash can repeat the
last chunk. --format parquet writes a directory with typed columns, partitioned by
day. --format tiles writes the whole log as a C2SP tlog-tiles directory.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(command *cobra.Command, reader *audit.Reader) (err error) {
			options := &flags.options
			options.Filter, err = flags.buildFilter()
			if err != nil {
				return err
			}
			switch options.Format {
			case export.FormatJSONLines, export.FormatCSV:
				if err = cmp.Or(checkFilePath("--out", options.OutputPath), checkFilePath("--cursor", options.CursorPath)); err == nil {
					err = flags.exportRecords(command, reader)
				}
			case "parquet":
				err = flags.exportParquet(command, reader)
			case "tiles":
				err = flags.exportTiles(command, reader)
			default:
				return newUsageError("--format %q is not jsonl, csv, parquet or tiles", options.Format)
			}
			if options.Follow {
				return ignoreInterrupt(command, err)
			}
			return err
		}),
	}
	flags.resume = func(command *cobra.Command, councilClient *client.Client) func() {
		return cacheMemberships(command, councilClient, flags.findStatePath())
	}
	runExport := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkSeparateStreams(flags.options.OutputPath); err != nil {
			return err
		}
		if isStandardOutput(flags.options.OutputPath) {
			flags.options.OutputPath = ""
		}
		flags.options.Format = cmp.Or(flags.options.Format, inferExportFormat(flags.options.OutputPath))
		return runExport(command, arguments)
	}
	flags.addTo(command)
	command.Flags().StringVar((*string)(&flags.options.Format), "format", "", "jsonl, csv, parquet or tiles (default: csv or parquet if --out has that extension, otherwise jsonl)")
	command.Flags().StringVar(&flags.options.OutputPath, "out", "", "write to this file, or for parquet and tiles this directory (default standard output)")
	command.Flags().StringVar(&flags.options.CursorPath, "cursor", "", "save progress in this `file` (default: --out with .cursor added)")
	command.Flags().BoolVar(&flags.options.Follow, "follow", false, "keep exporting new entries until interrupted")
	return command
}

// inferExportFormat returns the format of an export to outputPath without --format.
func inferExportFormat(outputPath string) export.Format {
	switch strings.ToLower(filepath.Ext(filepath.Clean(outputPath))) {
	case ".csv":
		return export.FormatCSV
	case ".parquet":
		return "parquet"
	}
	return export.FormatJSONLines
}

// findCursorPath returns the cursor of an export of records, or "" if it cannot resume.
func (f *exportFlags) findCursorPath() string {
	if implicitPath := f.options.OutputPath + ".cursor"; f.options.OutputPath != "" && f.options.CursorPath == "" && f.checkResumable(implicitPath) == nil {
		return implicitPath
	}
	return f.options.CursorPath
}

// findStatePath returns the argument of cacheMemberships. Readers of a directory skip a name that starts with a dot.
func (f *exportFlags) findStatePath() string {
	if (f.options.Format == "parquet" || f.options.Format == "tiles") && f.options.OutputPath != "" {
		return filepath.Join(f.options.OutputPath, ".export")
	}
	return f.findCursorPath()
}

// startProgress shows a bar unless the export is endless or shares the terminal.
func (f *exportFlags) startProgress(command *cobra.Command) *auditProgress {
	if f.options.Follow || f.options.OutputPath == "" {
		return nil
	}
	return newAuditProgress(command)
}

func (f *exportFlags) exportRecords(command *cobra.Command, reader *audit.Reader) error {
	options := f.options
	if err := f.checkResumable(options.CursorPath); err != nil {
		return err
	}
	options.CursorPath = f.findCursorPath()
	progress := f.startProgress(command)
	options.Output, options.OnProgress = command.OutOrStdout(), progress.update
	result, err := reader.Export(command.Context(), options)
	if progress.close(); err != nil {
		return err
	}
	if options.OutputPath != "" {
		return f.printExport(command, result)
	}
	printCoverage(command, result.Coverage)
	return nil
}

func (f *exportFlags) printExport(command *cobra.Command, result *audit.ExportResult) error {
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "%s holds %d entries, from the log up to %s.\n", f.options.OutputPath, result.EntryCount, formatTime(result.TipTime))
	})
}

func (f *exportFlags) exportParquet(command *cobra.Command, reader *audit.Reader) error {
	if f.options.OutputPath == "" || f.options.CursorPath != "" {
		return newUsageError("--format parquet needs --out with a directory, and keeps its cursor there")
	}
	export, err := reader.OpenParquetExport(f.options.OutputPath, f.options.Filter)
	if err != nil {
		return err
	}
	defer export.Close()
	return repeatUpdate(command, f.options.Follow, parquetFollowInterval, export.Update, func(result *audit.ExportResult) error {
		return f.printExport(command, result)
	})
}

func (f *exportFlags) exportTiles(command *cobra.Command, reader *audit.Reader) error {
	if f.options.OutputPath == "" || f.options.CursorPath != "" || f.options.Filter != (logrecord.Filter{}) {
		return newUsageError("--format tiles needs --out with a directory, and takes no range, filter or cursor")
	}
	export, err := reader.OpenTileExport(f.options.OutputPath)
	if err != nil {
		return err
	}
	defer export.Close()
	return repeatUpdate(command, f.options.Follow, tileFollowInterval, export.Update, func(checkpoint *certificate.Checkpoint) error {
		return printResult(command, map[string]any{"entry_count": checkpoint.LogSize, "root": checkpoint.Root, "time": checkpoint.Time}, func(output io.Writer) {
			fmt.Fprintf(output, "%s holds %d entries with root %s, up to %s.\n", f.options.OutputPath, checkpoint.LogSize, checkpoint.Root, formatTime(checkpoint.Time))
		})
	})
}
