package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// Exit codes.
const (
	exitSuccess = 0 // for a decision: approved
	exitFailure = 1 // an error, or an invalid certificate
	exitUsage   = 2
	exitDenied  = 3
	exitUnknown = 4 // no certificate in time: the outcome is unknown
	exitPending = 5
)

// exitError is an error with an exit code other than exitFailure. A nil cause
// means that the command has already printed its result.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string {
	if e.cause == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.cause.Error()
}

func (e *exitError) Unwrap() error { return e.cause }

// exitWithCode ends a command that has already printed its result.
func exitWithCode(code int) error {
	if code == exitSuccess {
		return nil
	}
	return &exitError{code: code}
}

// newUsageError reports a bad flag or argument.
func newUsageError(format string, arguments ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, arguments...)}
}

// reportError prints err to standard error, and returns the exit code for it.
// With --json it also prints {"error": ...} to standard output, unless the
// command has printed a JSON value already.
func reportError(command *cobra.Command, arguments []string, err error) int {
	if err == nil {
		return exitSuccess
	}
	code := exitFailure
	if exit, ok := errors.AsType[*exitError](err); ok {
		if code = exit.code; exit.cause == nil {
			return code
		}
	}
	fmt.Fprintf(command.ErrOrStderr(), "bulwark: %s\n", codec.EscapeLines(err.Error()))
	if code == exitUsage {
		fmt.Fprintf(command.ErrOrStderr(), "Run '%s --help' for usage.\n", command.CommandPath())
	}
	if (isJSON(command) || code == exitUsage && hasJSONArgument(arguments)) && command.Annotations[printedJSONAnnotation] == "" {
		_ = printJSON(command, map[string]string{"error": err.Error()}) // standard error has the message
	}
	return code
}

// hasJSONArgument finds --json in arguments that the parser has not reached, since it stops at the first error.
func hasJSONArgument(arguments []string) (isSet bool) {
	for _, argument := range arguments {
		if argument == "--" {
			break
		}
		if name, text, hasValue := strings.Cut(argument, "="); name == "--json" {
			value, _ := strconv.ParseBool(text) // an invalid value is false
			isSet = value || !hasValue
		}
	}
	return isSet
}
