package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
)

func newKeygenCommand() *cobra.Command {
	var path string
	var isUnencrypted bool
	command := &cobra.Command{
		Use:   "keygen PRINCIPAL",
		Short: "Create a principal's key pair",
		Long: `Create an Ed25519 key pair in OpenSSH format, as "ssh-keygen -t ed25519 -C PRINCIPAL"
does. An administrator then registers the public key. PRINCIPAL is the name under which
commands sign with it; for a second key of the same principal, add --out.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			principal := arguments[0]
			if err := certificate.ValidateName("principal", principal); err != nil {
				return &exitError{exitUsage, err}
			}
			var passphrase []byte
			if !isUnencrypted {
				if passphrase, err = readNewPassphrase(command); err != nil {
					return err
				}
			}
			return generatePrincipalKey(command, cmp.Or(path, principal), principal, passphrase)
		},
	}
	command.Flags().Var((*filePathValue)(&path), "out", "private key `file`; the public key gets the suffix .pub (default: the principal's name)")
	command.Flags().BoolVar(&isUnencrypted, "no-passphrase", false, "store the private key unencrypted, for a device or a service")
	addJSONFlag(command)
	return command
}

func generatePrincipalKey(command *cobra.Command, path, principal string, passphrase []byte) error {
	key, err := provision.GeneratePrincipalKey(path, principal, passphrase)
	if err != nil {
		return err
	}
	report := map[string]any{"principal": principal, "public_key": key, "fingerprint": key.Fingerprint()}
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "Created key %s. Keep %s private, and send %[2]s.pub to an administrator.\n", key.Fingerprint(), path)
	})
}
