package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
)

func newCouncilSuccessorCommand() *cobra.Command {
	var flags genesisFlags
	var sourceDirectory string
	var isForced bool
	command := &cobra.Command{
		Use:   "successor --name NAME --from MEMBER_DIRECTORY --out DIRECTORY DESCRIPTOR...",
		Short: "Assemble the genesis that succeeds a council whose quorum is lost for good",
		Long: `Assemble a genesis that cites the header that "member inspect" shows, and
inherits its policy, principals and resources, and its leases, freezes and quota
uses with their remaining durations. The successor loads those in its first blocks,
and decides nothing until it has them all. It does not inherit pending requests,
approvals with their further attempts, redemptions that await a result, or uses of
break-glass that await an acknowledgment. The successor has a new council ID: every
client must be given the new council.json, and none follows by itself.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, descriptorPaths []string) error {
			err := readStoppedMember(sourceDirectory, true, func(local *ledger.Ledger, report *tipReport) error {
				if !local.HasState() {
					return fmt.Errorf("the state cannot be rebuilt from %s; use another member", sourceDirectory)
				}
				if report.MissingTransitionHeight > 0 {
					return fmt.Errorf("the log in %s ends at height %d, before the certified membership change at height %d; use another member",
						sourceDirectory, report.Height, report.MissingTransitionHeight)
				}
				report.printLosses(command.ErrOrStderr())
				if !isForced && report.mayLackDecisions() {
					return fmt.Errorf("%s may lack certified decisions, which the successor would undo; use another member, or pass --force if none has a later header", sourceDirectory)
				}
				inheritance, err := local.Machine.Directory().ExportInheritance()
				if errors.Is(err, state.ErrLoading) {
					return fmt.Errorf("the state in %s is incomplete: %w; use another member, or a member of that predecessor", sourceDirectory, err)
				} else if err != nil {
					return err
				}
				flags.options.Predecessor, flags.options.Inheritance = report.Hash, inheritance
				printPendingProposals(command.ErrOrStderr(), local.Machine.Directory())
				printUnacknowledgedUses(command.ErrOrStderr(), local.Machine.Directory())
				return checkKeysAreNew(local, descriptorPaths)
			})
			if err != nil {
				return err
			}
			return flags.assembleGenesis(command, descriptorPaths)
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&sourceDirectory, "from", "", "`directory` of the stopped member with the greatest epoch, view and height")
	command.Flags().BoolVar(&isForced, "force", false, "use --from even if its last blocks may be missing")
	requireFlags(command, "from")
	return command
}

// printPendingProposals names the proposals that the successor drops, since one of them may revoke a stolen key.
func printPendingProposals(output io.Writer, predecessor *state.Directory) {
	for pending := range predecessor.IteratePending(0) {
		if pending.Request.Kind == certificate.RequestGovernance {
			fmt.Fprintf(output, "The proposal %s of %s, at index %d, is pending and is not inherited. Propose it again in the successor.\n",
				pending.Request.ID, pending.Request.Principal, pending.Index)
		}
	}
}

// printUnacknowledgedUses counts the uses of break-glass that nobody can list or acknowledge in the successor.
func printUnacknowledgedUses(output io.Writer, predecessor *state.Directory) {
	listedCount, hasDisplacedUses := len(predecessor.ListUnacknowledged(0)), len(predecessor.ListDisplacedUses()) > 0
	if listedCount > 0 || hasDisplacedUses {
		fmt.Fprintf(output, "The successor inherits no unacknowledged uses of break-glass, of which the predecessor lists %d. "+
			"Review them with `bulwark audit report --unacknowledged` on its log.\n", listedCount)
	}
}

// checkKeysAreNew refuses a descriptor with a key of any membership of predecessor. All of those are now retired, and may leak.
func checkKeysAreNew(predecessor *ledger.Ledger, descriptorPaths []string) error {
	members, err := provision.LoadDescriptors(descriptorPaths)
	if err != nil {
		return err
	}
	memberships := []*certificate.Membership{predecessor.Council().Genesis().Membership}
	for _, transition := range predecessor.Council().Transitions() {
		memberships = append(memberships, transition.Next)
	}
	for _, membership := range append(memberships, predecessor.Machine.Membership()) { // a locked block may install one more
		for _, former := range membership.Members() {
			formerKeys := []certificate.PublicKey{former.SigningKey, former.TransportKey}
			for i, member := range members {
				if slices.Contains(formerKeys, member.SigningKey) || slices.Contains(formerKeys, member.TransportKey) {
					return fmt.Errorf("%s has a key of member %d in membership %d of the predecessor; create new keys with `bulwark member keygen`",
						descriptorPaths[i], former.ID, membership.Sequence())
				}
			}
		}
	}
	for i, member := range members {
		if predecessor.Machine.IsRetired(member.SigningKey) {
			return fmt.Errorf("%s has a key of a council that the predecessor succeeded; create new keys with `bulwark member keygen`", descriptorPaths[i])
		}
	}
	return nil
}
