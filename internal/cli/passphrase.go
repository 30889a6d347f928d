package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// readPassphrase reads the file that BULWARK_PASSPHRASE_FILE names, or else
// prompts on the terminal. Without a terminal, the error suggests alternative.
func readPassphrase(command *cobra.Command, prompt, alternative string) ([]byte, error) {
	if path := os.Getenv("BULWARK_PASSPHRASE_FILE"); path != "" {
		data, err := codec.ReadTextFile(path)
		return []byte(strings.TrimRight(string(data), "\r\n")), err
	}
	descriptor := int(os.Stdin.Fd())
	state, err := term.GetState(descriptor)
	if err != nil {
		return nil, fmt.Errorf("standard input is not a terminal; %s or set BULWARK_PASSPHRASE_FILE", alternative)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s: ", prompt)
	defer fmt.Fprintln(command.ErrOrStderr())
	defer func() { _ = term.Restore(descriptor, state) }() // an interrupted read leaves echo off
	return readInterruptibly(command.Context(), func() ([]byte, error) { return term.ReadPassword(descriptor) })
}

func readNewPassphrase(command *cobra.Command) ([]byte, error) {
	const alternative = "pass --no-passphrase"
	passphrase, err := readPassphrase(command, "New passphrase", alternative)
	if err != nil {
		return nil, err
	}
	repeated, err := readPassphrase(command, "Repeat the passphrase", alternative)
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(passphrase, repeated):
		return nil, errors.New("the passphrases differ")
	case len(passphrase) == 0:
		return nil, errors.New("the passphrase is empty; pass --no-passphrase for an unencrypted key")
	}
	return passphrase, nil
}
