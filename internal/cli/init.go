package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// initFlags are the flags that init and dev share.
type initFlags struct {
	options    provision.Options
	policyPath string
}

func (f *initFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.options.Directory, "dir", "", "council `directory`")
	addMemberCountFlag(flags, &f.options.MemberCount)
	flags.IntVar(&f.options.BasePort, "base-port", 0, "first `port`; member i uses the three ports from base+3i (default: a free range, or 7100 with --hosts)")
	flags.StringSliceVar(&f.options.Hosts, "hosts", nil, "one `host` for each site, separated by commas (default: five sites on loopback)")
	flags.StringVar(&f.policyPath, "policy", "", "Cedar policy `file` (default: the example policy)")
	addLeaderOrderFlag(flags, &f.options.LeaderOrder)
	requireFlags(command, "dir")
}

func addLeaderOrderFlag(flags *pflag.FlagSet, sites *[]string) {
	flags.StringSliceVar(sites, "leader-order", nil, "preferred `sites` of the leader, best first, separated by commas")
}

func addMemberCountFlag(flags *pflag.FlagSet, memberCount *int) {
	flags.IntVar(memberCount, "members", provision.DefaultMemberCount, "`number` of members")
}

func (f *initFlags) createCouncil(command *cobra.Command) (council *certificate.Council, err error) {
	if err := f.options.Validate(); err != nil {
		return nil, &exitError{exitUsage, err}
	}
	if f.policyPath != "" {
		f.options.Policy, err = readPolicy(command, f.policyPath)
		if err != nil {
			return nil, err
		}
	}
	return provision.Init(f.options)
}

func newInitCommand() *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init --dir DIRECTORY",
		Short: "Create a test council",
		Long: `Create a test council with example principals, on loopback or with one host for
each site. All private keys are written to one directory, so this is not for
production: use "member keygen" and "council assemble" there.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			council, err := flags.createCouncil(command)
			if err != nil {
				return err
			}
			directory := flags.options.Directory
			return printCouncil(command, provision.GetCouncilPath(directory), council, "Start it with: bulwark dev --dir "+directory)
		},
	}
	flags.addTo(command)
	addJSONFlag(command)
	return command
}
