package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
)

func newDevCommand() *cobra.Command {
	var flags initFlags
	var site string
	command := &cobra.Command{
		Use:   "dev --dir DIRECTORY",
		Short: "Run a test council in the foreground",
		Long: `Run one process for each member of a test council, and create the council first
if the directory is new. Prints a line that starts with "ready" once the members
are voting. SIGINT or SIGTERM stops them all. A member that exits is not restarted;
its output is in members/NN/member.log.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			council, err := loadOrCreateCouncil(command, &flags)
			if err != nil {
				return err
			}
			ids, err := selectMembers(flags.options.Directory, council, site)
			if err != nil {
				return err
			}
			return runDev(command, flags.options.Directory, ids)
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&site, "site", "", "run only the members of this `site`, for a council created with --hosts")
	return command
}

func loadOrCreateCouncil(command *cobra.Command, flags *initFlags) (*certificate.Council, error) {
	council, err := certificate.LoadCouncil(provision.GetCouncilPath(flags.options.Directory))
	if errors.Is(err, os.ErrNotExist) {
		return flags.createCouncil(command)
	}
	for _, name := range []string{"members", "base-port", "hosts", "policy", "leader-order"} {
		if command.Flags().Changed(name) {
			fmt.Fprintf(command.ErrOrStderr(), "bulwark: --%s is ignored because %s already holds a council\n", name, flags.options.Directory)
		}
	}
	return council, err
}

// selectMembers returns the members that have a directory and are in site, or
// in any site if it is empty.
func selectMembers(directory string, council *certificate.Council, site string) ([]certificate.MemberID, error) {
	ids, err := provision.ListMembers(directory)
	if err != nil {
		return nil, err
	}
	ids = slices.DeleteFunc(ids, func(id certificate.MemberID) bool {
		membership := council.Membership()
		// A member reports its own damaged directory when it starts.
		if stored, err := loadMemberCouncil(provision.GetMemberPath(directory, id)); err == nil && stored.Membership().Sequence() > membership.Sequence() {
			membership = stored.Membership()
		}
		member, ok := membership.Find(id)
		return site != "" && (!ok || member.Site != site)
	})
	if len(ids) == 0 {
		return nil, fmt.Errorf("%s holds no member directory for --site %q", directory, site)
	}
	return ids, nil
}

func runDev(command *cobra.Command, directory string, ids []certificate.MemberID) error {
	ctx := command.Context()
	var isReady atomic.Bool
	processes, err := startMembers(ctx, directory, ids, func(id certificate.MemberID, err error) {
		if isReady.Load() {
			fmt.Fprintf(command.ErrOrStderr(), "member %d stopped: %s\n", id, codec.EscapeText(err.Error()))
		}
	})
	if ctx.Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer processes.Close()
	isReady.Store(true)
	councilPath, keyPath := provision.GetCouncilPath(directory), provision.GetKeyPath(directory, provision.GetEngineerName(0))
	fmt.Fprintf(command.OutOrStdout(), "ready: %d members are running; press Ctrl-C to stop them. In another terminal, try:\n", len(ids))
	fmt.Fprintf(command.OutOrStdout(), "  bulwark request --council %s --key %s --action floodgate.open --resource floodgate/north/0001 --context percent=20\n", councilPath, keyPath)
	<-ctx.Done()
	return nil
}

// startMembers runs members as child processes of this executable, and waits
// until they are ready. The caller must close the result.
func startMembers(ctx context.Context, directory string, ids []certificate.MemberID, onExit func(certificate.MemberID, error)) (*localcouncil.Council, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, fmt.Errorf("find the bulwark executable: %w", err)
	}
	processes := localcouncil.New(localcouncil.Options{Directory: directory, Command: localcouncil.NewMemberCommand(executable), OnExit: onExit})
	if err = processes.StartMembers(ids...); err == nil {
		err = processes.WaitReady(ctx)
	}
	if err != nil {
		processes.Close()
		return nil, err
	}
	return processes, nil
}
