package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// outputFlag is the --out flag of a command that receives a certificate.
type outputFlag struct{ outputPath string }

func (f *outputFlag) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.outputPath, "out", "", "write the certificate to this `file`")
}

// filePathValue is the --out flag of a command that writes several files, which standard output cannot hold.
type filePathValue string

func (v *filePathValue) Set(path string) error {
	if path == "-" {
		return errors.New(`this command cannot write its files to standard output; give a path, or "./-" for that name`)
	}
	*v = filePathValue(path)
	return nil
}

func (v *filePathValue) Type() string { return "string" }

func (v *filePathValue) String() string { return string(*v) }

// checkOutputPath finds a mistyped path before the request is logged.
func (f *outputFlag) checkOutputPath() error {
	return cmp.Or(checkFilePath("--out", f.outputPath), checkSeparateStreams(f.outputPath))
}

// checkSeparateStreams fails if path, the value of --out, is standard output, and the report on standard error would be mixed into it.
func checkSeparateStreams(path string) error {
	if info, err := os.Stderr.Stat(); err == nil && isStandardOutputFile(info) && isStandardOutput(path) {
		return fmt.Errorf("--out %s: standard error goes to the same file or pipe, and the report would damage the output; redirect it separately", path)
	}
	return nil
}

// checkFilePath checks that path, the value of flag, is empty or can name a file. It creates no
// directory: a new cursor under a mistyped or unmounted path would lose the recorded progress.
func checkFilePath(flag, path string) error {
	if path == "" {
		return nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("%s %s is a directory, expected a file", flag, path)
	}
	directory := filepath.Dir(path)
	switch info, err := os.Stat(directory); {
	case errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("%s %s: the directory %s does not exist; create it or correct the path", flag, path, directory)
	case err != nil:
		return fmt.Errorf("%s %s: %w", flag, path, err)
	case !info.IsDir():
		return fmt.Errorf("%s %s: %s is not a directory", flag, path, directory)
	}
	return nil
}

// finishReport saves the certificate of result, prints its report, and returns the
// error that gives the exit code. It prints the decision even if saving fails,
// since the ID is needed to fetch the certificate again.
func (f *outputFlag) finishReport(command *cobra.Command, result *client.Result, report *decisionReport) error {
	var saveErr error
	if f.outputPath != "" {
		saveErr = saveOutput(command, f.outputPath, result.Certificate.Encode())
	}
	if report.Outcome == certificate.OutcomePending {
		if f.outputPath != "" && saveErr == nil {
			report.Notes = append(report.Notes, fmt.Sprintf("--out %s holds only the pending request. To save the decision, run: bulwark get --wait --out FILE %s",
				f.outputPath, formatTargetFlags(report.Principal, report.ID)))
		}
		report.Notes = append(report.Notes, "This is not an approval. Reviewers run: "+formatReviewCommand(report.Principal, report.ID))
	}
	err := report.printWithExitCode(command)
	if saveErr != nil {
		return fmt.Errorf("save the certificate: %w", saveErr)
	}
	return err
}

// saveOutput writes data to path, the value of --out. If that is standard output, command's report goes to standard error.
func saveOutput(command *cobra.Command, path string, data []byte) error {
	if !isStandardOutput(path) {
		return writeOutputFile(path, data)
	}
	if err := checkSeparateStreams(path); err != nil {
		return err
	}
	_, err := command.OutOrStdout().Write(data)
	command.SetOut(command.ErrOrStderr())
	return err
}

// isStandardOutput reports whether path is "-", or names the file or pipe of standard output.
func isStandardOutput(path string) bool {
	info, err := os.Stat(path)
	return path == "-" || err == nil && isStandardOutputFile(info)
}

func isStandardOutputFile(info os.FileInfo) bool {
	outputInfo, err := os.Stdout.Stat()
	return err == nil && info.Mode()&os.ModeDevice == 0 && os.SameFile(info, outputInfo)
}

// writeOutputFile writes the file that an option such as --out names.
func writeOutputFile(path string, data []byte) error { return disk.WriteOutputFile(path, data) }
