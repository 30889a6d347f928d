package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/memberdir"
	"github.com/bulwark-council/bulwark/internal/statesync"
)

type tipReport struct {
	CouncilID certificate.Hash `json:"council_id"`
	Hash      certificate.Hash `json:"header_hash"`
	Height    uint64           `json:"height"`
	LogSize   uint64           `json:"log_size"`
	Time      time.Time        `json:"time"`
}

func newMemberInspectCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "inspect --dir DIRECTORY",
		Short: "Verify and show the last certified header of a stopped member",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return readStoppedMember(directory, func(_ *statesync.Ledger, tip *certificate.Header) error {
				report := tipReport{tip.CouncilID, tip.Hash(), tip.Height, tip.LogSize, tip.Time.Time()}
				return printResult(command, report, func(output io.Writer) {
					fmt.Fprintf(output, "header %s at height %d, log size %d, time %s\n", report.Hash, report.Height, report.LogSize, formatTime(report.Time))
				})
			})
		},
	}
	addMemberDirectoryFlag(command, &directory)
	addJSONFlag(command)
	return command
}

// readStoppedMember locks the member directory at path, verifies the QC of its
// last header, and calls read.
func readStoppedMember(path string, read func(ledger *statesync.Ledger, tip *certificate.Header) error) (err error) {
	directory, err := memberdir.Load(path)
	if err != nil {
		return err
	}
	release, err := directory.Lock()
	if err != nil {
		return fmt.Errorf("%w; stop the member first", err)
	}
	defer func() { err = errors.Join(err, release()) }()
	ledger, err := statesync.OpenLedger(disk.OS{}, directory.DataPath, directory.Council, directory.GenesisEntries, statesync.LedgerOptions{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, ledger.Close()) }()

	tip, council := ledger.Store.Tip(), ledger.Council()
	if tip.Header.Height == 0 {
		return fmt.Errorf("%s holds no certified block", directory.DataPath)
	}
	membership, ok := council.FindMembership(tip.Header.MembershipHash)
	if !ok {
		return fmt.Errorf("last header of %s: %w", directory.DataPath, certificate.ErrUnknownMembership)
	}
	if err := tip.Verify(council.ID(), membership); err != nil {
		return fmt.Errorf("last header of %s: %w", directory.DataPath, err)
	}
	return read(ledger, &tip.Header)
}
