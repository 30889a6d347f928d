package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
)

func newMemberCommand() *cobra.Command {
	return newParentCommand("member", "Set up and run one member",
		newMemberRunCommand(), newMemberKeygenCommand(), newMemberInitCommand(), newMemberRotateCommand(), newMemberPruneKeysCommand(), newMemberInspectCommand())
}

func addMemberDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "member `directory`")
	requireFlags(command, "dir")
}

// loadMemberCouncil returns the trust root of the member directory at path, with the membership changes that the member has stored.
func loadMemberCouncil(path string) (*certificate.Council, error) {
	pinned, err := certificate.LoadCouncil(provision.GetCouncilPath(path))
	if err != nil {
		return nil, err
	}
	return ledger.ReadCouncil(disk.OS{}, filepath.Join(path, memberdir.DataDirectory), pinned)
}

func newMemberRunCommand() *cobra.Command {
	var directory string
	var level slog.Level
	var shouldStopOnEOF bool
	command := &cobra.Command{
		Use:   "run --dir DIRECTORY",
		Short: "Run one member in the foreground",
		Long:  "Run one member until SIGINT or SIGTERM. It logs JSON lines to standard error.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if shouldStopOnEOF {
				go func() {
					_, _ = io.Copy(io.Discard, os.Stdin) // an error also means that the parent is gone
					cancel()
				}()
			}
			logger := newQueuedLogger(command, func(output io.Writer) slog.Handler {
				return slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level})
			})
			return member.Run(ctx, member.Options{Directory: directory, Logger: logger, ProgramVersion: readVersion().Version})
		},
	}
	addMemberDirectoryFlag(command, &directory)
	command.Flags().TextVar(&level, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	command.Flags().BoolVar(&shouldStopOnEOF, "stop-on-eof", false, "stop when standard input ends, so as not to outlive a parent process")
	return command
}

func newMemberKeygenCommand() *cobra.Command {
	var directory string
	var options provision.MemberOptions
	config := &options.Config
	command := &cobra.Command{
		Use:   "keygen --dir DIRECTORY --id ID --site SITE --peer-address HOST:PORT --api-address HOST:PORT",
		Short: "Create a member's directory and keys on its own machine",
		Long: `Create a member's directory with new keys. Only its member.json, which is public,
leaves the machine: for "council assemble" or "governance put-members".`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for address, listen := range map[*string]*string{&options.PeerAddress: &config.PeerListen, &options.APIAddress: &config.APIListen} {
				_, port, err := net.SplitHostPort(*address)
				if err != nil {
					return newUsageError("%q is not host:port", *address)
				}
				*listen = cmp.Or(*listen, ":"+port)
			}
			descriptor, err := provision.CreateMember(directory, options)
			if err != nil {
				return err
			}
			return printDescriptor(command, directory, descriptor)
		},
	}
	flags := command.Flags()
	addMemberDirectoryFlag(command, &directory)
	flags.Uint8Var((*uint8)(&config.ID), "id", 0, "member `ID`, from 0 to 255")
	flags.StringVar(&options.Site, "site", "", "`name` of the member's site")
	flags.StringVar(&options.PeerAddress, "peer-address", "", "`host:port` that other members dial")
	flags.StringVar(&options.APIAddress, "api-address", "", "`host:port` that clients dial")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "local `address` for members (default: the port of --peer-address on all interfaces)")
	flags.StringVar(&config.APIListen, "api-listen", "", "local `address` for clients (default: the port of --api-address on all interfaces)")
	flags.StringVar(&config.MetricsListen, "metrics-listen", "127.0.0.1:7102", "local `address` for metrics and health checks")
	requireFlags(command, "id", "site", "peer-address", "api-address")
	addJSONFlag(command)
	return command
}

func printDescriptor(command *cobra.Command, directory string, descriptor certificate.Member) error {
	return printResult(command, descriptor, func(output io.Writer) {
		fmt.Fprintf(output, "%s\nThe public part is %s. Its recipients should confirm the signing key with you over another channel.\n",
			changeset.FormatMember(descriptor), filepath.Join(directory, provision.DescriptorFile))
	})
}

func newMemberInitCommand() *cobra.Command {
	var directory, genesisDirectory string
	var expectedID certificate.Hash
	command := &cobra.Command{
		Use:   "init --dir DIRECTORY --genesis DIRECTORY --council-id ID",
		Short: "Install a council's genesis in a member's directory",
		Long: `Install a council's genesis in a directory from "member keygen". Run it once for a
key, and never on a copy of the directory. A member that is not in the genesis
catches up and votes once "governance put-members" has admitted it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			council, entries, err := memberdir.LoadGenesis(genesisDirectory)
			if err != nil {
				return err
			}
			if council.ID() != expectedID {
				return fmt.Errorf("%s holds council %s, not --council-id %s", genesisDirectory, council.ID(), expectedID)
			}
			if err := provision.InstallInheritedState(directory, genesisDirectory, council, entries); err != nil {
				return err
			}
			isFounder, err := provision.InstallGenesis(directory, council, entries)
			if err != nil {
				return err
			}
			advice := "This member is in the genesis. Start it with: bulwark member run --dir " + directory
			if !isFounder {
				advice = "This member's key is NOT in the genesis. It votes only after `bulwark governance put-members` admits it."
			}
			return printCouncil(command, provision.GetCouncilPath(directory), council, advice)
		},
	}
	addMemberDirectoryFlag(command, &directory)
	command.Flags().StringVar(&genesisDirectory, "genesis", "", "`directory` with council.json, genesis-entries.json and, for a founder of a successor, inherited-state.bin")
	command.Flags().Func("council-id", "the council `ID` that the ceremony agreed on", func(text string) error { return expectedID.UnmarshalText([]byte(text)) })
	requireFlags(command, "genesis", "council-id")
	addJSONFlag(command)
	return command
}

func newMemberRotateCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "rotate --dir DIRECTORY",
		Short: "Create a member's next keys",
		Long: `Create a member's next keys and rewrite its member.json. The member keeps running,
and changes keys when "governance put-members" with that file takes effect. Run it
as the user who owns the keys. "member prune-keys" deletes the old ones afterwards.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			descriptor, err := provision.RotateKeys(directory)
			if err != nil {
				return err
			}
			return printDescriptor(command, directory, descriptor)
		},
	}
	addMemberDirectoryFlag(command, &directory)
	addJSONFlag(command)
	return command
}
