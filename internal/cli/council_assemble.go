package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
	"github.com/bulwark-council/bulwark/internal/state"
)

// genesisFlags are the flags of a command that creates a genesis.
type genesisFlags struct {
	options         provision.GenesisOptions
	outputDirectory string
}

func (f *genesisFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.options.Name, "name", "", "`name` of the council, such as council.utility.example")
	flags.TimeVar(&f.options.Time, "time", time.Time{}, []string{time.RFC3339}, "genesis `time` in RFC 3339, to reproduce a genesis (default: now)")
	flags.Var((*filePathValue)(&f.outputDirectory), "out", "new `directory` for council.json and genesis-entries.json")
	addLeaderOrderFlag(flags, &f.options.LeaderOrder)
	requireFlags(command, "name", "out")
	addJSONFlag(command)
}

// assembleGenesis writes the genesis of the members that descriptorPaths describe.
func (f *genesisFlags) assembleGenesis(command *cobra.Command, descriptorPaths []string) (err error) {
	if f.options.Time.IsZero() {
		f.options.Time = time.Now().Truncate(time.Second)
	} else if f.options.Time.After(time.Now()) {
		return newUsageError("--time %s is in the future, and blocks cannot be older than the genesis", formatTime(f.options.Time))
	}
	f.options.Members, err = provision.LoadDescriptors(descriptorPaths)
	if err != nil {
		return err
	}
	council, err := provision.AssembleGenesis(f.outputDirectory, f.options)
	if err != nil {
		return err
	}
	printPlacementWarnings(command, council.Membership())
	advice := fmt.Sprintf("Each site should repeat this command with --time %s and get the same council ID.", f.options.Time.UTC().Format(time.RFC3339Nano))
	return printCouncil(command, provision.GetCouncilPath(f.outputDirectory), council, advice)
}

func newCouncilAssembleCommand() *cobra.Command {
	var flags genesisFlags
	var policyPath string
	var rosterPaths []string
	var threshold uint32
	var checks changeChecks
	command := &cobra.Command{
		Use:   "assemble --name NAME --policy FILE --import CSV --out DIRECTORY DESCRIPTOR...",
		Short: "Assemble a genesis from public parts",
		Long: `Assemble a genesis from each member's member.json, a policy, and CSV files of
principals and resources. It reads no private key, and the same inputs and --time
always give the same council ID.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, descriptorPaths []string) error {
			policyText, err := readPolicy(command, policyPath)
			if err != nil {
				return err
			}
			changes, err := roster.Load(policyText, rosterPaths...)
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(changes, func(change certificate.Change) bool {
				return slices.Contains(change.Roles, certificate.RoleAdministrator)
			}) {
				return fmt.Errorf("no principal has the role %s, so the council could never change", certificate.RoleAdministrator)
			}
			if err := checks.checkGenesis(command.ErrOrStderr(), policyText, changes); err != nil {
				return err
			}
			changes = append(changes,
				certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: policyText},
				certificate.Change{Kind: certificate.ChangeSetThreshold, Value: threshold})
			flags.options.Changes, flags.options.RequiresAdministrators = changes, true
			return flags.assembleGenesis(command, descriptorPaths)
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&policyPath, "policy", "", "Cedar policy `file`")
	command.Flags().StringArrayVar(&rosterPaths, "import", nil, "CSV `file` of principals or resources (repeatable)")
	command.Flags().Uint32Var(&threshold, "threshold", state.DefaultThreshold, "`number` of administrators, counting the proposer, who must agree to a change")
	checks.addProblemsFlag(command)
	checks.addOverrideFlag(command)
	requireFlags(command, "policy", "import")
	return command
}
