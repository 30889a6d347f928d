package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/console"
)

func newConsoleCommand() *cobra.Command {
	var flags sessionFlags
	var address string
	command := &cobra.Command{
		Use:   "console",
		Short: "Show the council in a web page on this machine",
		Long: "Serve a read-only web page on a loopback address until interrupted. It reads with your key and verifies every entry\n" +
			"that it shows. The printed URL holds a secret: whoever has it can read as you from this machine.",
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error { return s.serveConsole(address) }),
	}
	flags.addTo(command)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:0", "loopback `address` and port; port 0 picks a free one")
	return command
}

func (s *session) serveConsole(address string) error {
	// A refused key ends the command. An outage does not, since the page shows it.
	ctx, cancel := s.newContextWithTimeout(hintTimeout)
	defer cancel()
	if _, err := s.client.GetKeyOwner(ctx, s.signer); err != nil && !errors.Is(err, client.ErrUnknownOutcome) {
		return s.explainError(err)
	}
	commandFlags, err := s.flags.listPortableFlags()
	if err != nil {
		return err
	}
	server, err := console.Listen(address, s.client, s.signer, commandFlags...)
	if err != nil {
		return err
	}
	if err := printResult(s.command, map[string]string{"url": server.URL()}, func(output io.Writer) {
		fmt.Fprintf(output, "Open %s\nPress Ctrl-C to stop.\n", server.URL())
	}); err != nil {
		return err
	}
	return server.Serve(s.command.Context())
}

// listPortableFlags returns flags that select the same council and principal in any directory and environment.
func (f *sessionFlags) listPortableFlags() ([]string, error) {
	councilPath, councilErr := filepath.Abs(f.councilPath)
	keyPath, keyErr := filepath.Abs(f.keyPath)
	flags := []string{"--council", councilPath, "--key", keyPath}
	if principal := cmp.Or(f.principal, os.Getenv("BULWARK_PRINCIPAL")); principal != "" {
		flags = append(flags, "--as", principal)
	}
	return flags, errors.Join(councilErr, keyErr)
}
