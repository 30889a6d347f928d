package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/supervisor"
)

// approvedPrefix starts the environment variables that hold an approval.
const approvedPrefix = "BULWARK_APPROVED_"

// exitSignalBase plus the number of a signal is the exit code for a command that the signal ended, as in a shell.
const exitSignalBase = 128

// maxVariableSize is Linux's limit on NAME=VALUE, in bytes.
const maxVariableSize = 128<<10 - 1

// exportedFieldPattern has no upper case, so that a field "PERCENT", which the
// policy ignored, cannot take the variable of the field "percent", which it checked.
var exportedFieldPattern = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)

// guardFlags are the flags of a command that redeems through package enforce.
type guardFlags struct{ sessionFlags }

func (f *guardFlags) addTo(command *cobra.Command) {
	f.keyOutlastsSignal = true
	f.sessionFlags.addTo(command)
	_ = command.Flags().MarkHidden("membership") // the flag exists
}

func (f *guardFlags) wrapRun(run func(s *session, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		// In a device's script, the flag would lift the limit on the pin's age for good.
		if f.hasMembershipHash() {
			return newUsageError("%s takes no --membership; pass it to `bulwark council update`", command.Name())
		}
		return f.sessionFlags.wrapRun(run)(command, arguments)
	}
}

func (f *guardFlags) newGuard(s *session) *enforce.Guard {
	guard := enforce.New(s.client, s.signer, f.councilPath)
	guard.MaxPinAge, guard.RequestTimeout, guard.Logger = f.maxPinAge, f.timeout, s.newLogger()
	return guard
}

type execFlags struct {
	guardFlags
	action, resource string
	expected         expectFlags
	omitsResult      bool
}

func newExecCommand() *cobra.Command {
	var flags execFlags
	flags.principalUse = principalRequired
	command := &cobra.Command{
		Use:   "exec --action ACTION --resource RESOURCE CERTIFICATE -- COMMAND [ARGUMENT...]",
		Short: "Redeem an approval and run a command once",
		Long: `Run a command only for an unexpired approval of exactly this action and resource,
which this call has just redeemed. CERTIFICATE may be - for standard input.
A membership change is verified and stored in council.json.

The command gets the approved parameters in its environment, with the prefix
` + approvedPrefix + `: ID, PRINCIPAL, ACTION, RESOURCE, INDEX, EXPIRES_AT, CONTEXT (as JSON),
and CONTEXT_NAME for each integer, boolean or string field with a lower-case name.
FILE_NAME is a private copy of the file of --expect-file name=PATH; in NAME, _ replaces
all but letters and digits. Use the copy if another user can write PATH, which is
checked last just before the command starts.

After the command has ended, its result is logged. That takes at most --timeout, and
a failure to do so is only a warning. If the permit has @attempts, a failed command
can run again with the same certificate.

The exit code is the command's, or 128 plus the number of the signal that ended it.
If it did not run: 1 invalid approval, stale pin or error, 2 usage, 3 redemption
denied, 4 unknown (the approval may be used up).`,
		Example: `  bulwark exec --action floodgate.open --resource floodgate/north/0001 approval.cert -- \
    sh -c 'gatectl open --percent "$BULWARK_APPROVED_CONTEXT_PERCENT"'`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected CERTIFICATE -- COMMAND")
			}
			return nil
		},
		RunE: flags.wrapRun(flags.runCommand),
	}
	flags.addTo(command)
	command.Flags().StringVar(&flags.action, "action", "", "the `action` that the command performs")
	command.Flags().StringVar(&flags.resource, "resource", "", "the `resource` that it acts on")
	command.Flags().BoolVar(&flags.omitsResult, "no-result", false, "log no result, for a command that only admits to an action; no failure can then be retried")
	flags.expected.addTo(command)
	requireFlags(command, "action", "resource")
	return command
}

func (f *execFlags) runCommand(s *session, arguments []string) error {
	supervisor.RestoreIgnoredInterrupt()
	expected, err := f.expected.parse()
	if err != nil {
		return err
	}
	files := expected.files
	// A command that cannot start must not use up the approval.
	if err := supervisor.CheckCommand(arguments[1]); err != nil {
		return err
	}
	presented, err := readCertificateArgument(s.command.Context(), arguments[0])
	if err != nil {
		return err
	}
	// From here on, every signal must let this process remove its copies and report what became of the approval.
	signalCtx, stop := signal.NotifyContext(s.command.Context(), supervisor.ListHandledSignals()...)
	defer stop()
	context.AfterFunc(signalCtx, stop)
	s.command.SetContext(signalCtx)
	for _, file := range files {
		defer file.removeCopy()
	}
	checks, err := expected.buildChecks((*expectedFile).createCopy)
	if err != nil {
		return err
	}
	checks = append(checks, checkExportable, expectUnambiguousStrings(expected.values))
	ctx, cancel := s.newContext()
	defer cancel()
	guard := f.newGuard(s)
	guard.OmitsResults = f.omitsResult
	stopInterruption := context.AfterFunc(signalCtx, s.key.InterruptSignatures)
	approval, err := guard.Redeem(ctx, presented.Encode(), f.action, f.resource, checks...)
	stopInterruption()
	if err != nil {
		s.reportAbandonedRedemption(guard, err)
		return s.explainGuardError(err)
	}
	orphanIDs, err := s.runRedeemed(guard, approval, files, arguments[1:])
	f.reportResult(s, approval, err, orphanIDs)
	return err
}

func (s *session) explainGuardError(err error) error {
	if errors.Is(err, enforce.ErrDenied) {
		return &exitError{exitDenied, err}
	}
	return s.explainError(err)
}

// runRedeemed closes the session's client before the command starts.
func (s *session) runRedeemed(guard *enforce.Guard, approval *enforce.Approval, files []*expectedFile, commandLine []string) (orphanIDs []int, _ error) {
	if len(files) > 0 {
		if err := s.recheckFiles(guard, approval, files); err != nil {
			return nil, s.explainGuardError(fmt.Errorf("the approval was redeemed at index %d, but %s did not run: %w", approval.RedemptionIndex, commandLine[0], err))
		}
	}
	s.client.Close()
	return runApproved(s.command, approval, files, commandLine)
}

// recheckFiles fails if a file has changed, or if approval has expired while they were hashed.
func (s *session) recheckFiles(guard *enforce.Guard, approval *enforce.Approval, files []*expectedFile) error {
	for _, file := range files {
		if err := file.checkUnchanged(); err != nil {
			return err
		}
	}
	ctx, cancel := s.newContext()
	defer cancel()
	return guard.CheckUnexpired(ctx, approval)
}

func runApproved(command *cobra.Command, approval *enforce.Approval, files []*expectedFile, commandLine []string) (orphanIDs []int, _ error) {
	child := exec.Command(commandLine[0], commandLine[1:]...)
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	child.Env = buildApprovedEnvironment(os.Environ(), approval, files)
	err := supervisor.Run(command.Context(), child)
	if orphaned, ok := errors.AsType[*supervisor.OrphanError](err); ok {
		orphanIDs = orphaned.ProcessIDs
	}
	if child.ProcessState == nil {
		return nil, fmt.Errorf("the approval was redeemed at index %d, but %s failed: %w", approval.RedemptionIndex, commandLine[0], err)
	}
	if status, ok := child.ProcessState.Sys().(syscall.WaitStatus); ok && status.Signaled() {
		return orphanIDs, &exitError{exitSignalBase + int(status.Signal()), fmt.Errorf("the approval was redeemed at index %d, and %s ran until %w", approval.RedemptionIndex, commandLine[0], err)}
	}
	return orphanIDs, exitWithCode(child.ProcessState.ExitCode())
}

// buildApprovedEnvironment drops inherited variables with approvedPrefix, which
// would otherwise pass for fields that the approval lacks.
func buildApprovedEnvironment(inherited []string, approval *enforce.Approval, files []*expectedFile) []string {
	environment := slices.DeleteFunc(inherited, func(variable string) bool { return strings.HasPrefix(strings.ToUpper(variable), approvedPrefix) })
	set := func(name string, value any) {
		environment = append(environment, formatVariable(name, value))
	}
	request := approval.Request
	set("ID", request.ID)
	set("PRINCIPAL", request.Principal)
	set("ACTION", request.Action)
	set("RESOURCE", request.Resource)
	set("INDEX", approval.Index)
	set("EXPIRES_AT", formatTime(approval.ExpiresAt))
	for _, file := range files {
		set(file.variableName, file.copyPath)
	}
	return append(environment, buildContextVariables(request.Context)...)
}

func formatVariable(name string, value any) string {
	return fmt.Sprintf("%s%s=%v", approvedPrefix, name, value)
}

func buildContextVariables(approved certificate.Context) []string {
	variables := []string{formatVariable("CONTEXT", approved)}
	for name, value := range approved.All() {
		switch value.(type) {
		case int64, bool, string:
			if exportedFieldPattern.MatchString(name) {
				variables = append(variables, formatVariable("CONTEXT_"+strings.ToUpper(name), value))
			}
		}
	}
	return variables
}

// checkExportable is an enforce.Check for parameters that the command's environment cannot hold.
func checkExportable(approved certificate.Context) error {
	for _, variable := range buildContextVariables(approved) {
		switch name, _, _ := strings.Cut(variable, "="); {
		case strings.ContainsRune(variable, 0):
			return fmt.Errorf("the environment variable %.120s cannot hold its parameter, which contains NUL", name)
		case len(variable) > maxVariableSize:
			return fmt.Errorf("the environment variable %.120s would have %d bytes, and the limit is %d", name, len(variable), maxVariableSize)
		}
	}
	return nil
}

// expectUnambiguousStrings refuses a string whose variable would equal that of an integer or a boolean, unless expected names
// the parameter. A policy's comparison with true is false for "true", and the command could not tell the two apart.
func expectUnambiguousStrings(expected certificate.Context) enforce.Check {
	return func(approved certificate.Context) error {
		for name, value := range approved.All() {
			text, isString := value.(string)
			if _, isExpected := expected.Get(name); isString && !isExpected && exportedFieldPattern.MatchString(name) && certificate.ParseContextValue(text) != value {
				return fmt.Errorf("its parameter %.80q is the string %q, which the command could not tell from %s; request it without quotes, or name it in --expect-json", name, text, text)
			}
		}
		return nil
	}
}
