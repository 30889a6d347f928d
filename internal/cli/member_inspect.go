package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/ledger"
)

// tipReport describes the last header of a stopped member for which a client may hold a certificate.
type tipReport struct {
	CouncilID certificate.Hash `json:"council_id"`
	Hash      certificate.Hash `json:"header_hash"`
	// Epoch, View and Height, in that order, rank the reports of several members.
	Epoch   uint64    `json:"epoch"`
	View    uint64    `json:"view"`
	Height  uint64    `json:"height"`
	LogSize uint64    `json:"log_size"`
	Time    time.Time `json:"time"`
	// The disk holds a commit QC up to CertifiedHeight. The blocks above it are locked.
	CertifiedHeight  uint64 `json:"certified_height"`
	CertifiedLogSize uint64 `json:"certified_log_size"`
	// MissingHeight, if not 0, is a later block that the disk has a QC for, but not every block up to it.
	MissingHeight uint64 `json:"missing_height,omitzero"`
	// MissingTransitionHeight, if not 0, is that of a stored membership change after Height.
	MissingTransitionHeight uint64 `json:"missing_transition_height,omitzero"`
	// MissingCheckpointSize, if not 0, is the log size of a stored checkpoint beyond LogSize.
	MissingCheckpointSize uint64 `json:"missing_checkpoint_size,omitzero"`
	// WALError says why the WAL is incomplete, so that blocks that only it held may be missing.
	WALError string `json:"wal_error,omitzero"`
	// LogError says why the log's last blocks cannot be read.
	LogError string `json:"log_error,omitzero"`
	// The gaps in the log. Damage shows only in the segments that the member or this command has read.
	MissingEntryCount   uint64 `json:"missing_entry_count,omitzero"`
	DamagedSegmentCount int    `json:"damaged_segment_count,omitzero"`
	// EvictedEntryCount entries are only in the member's archive.
	EvictedEntryCount uint64 `json:"evicted_entry_count,omitzero"`
	// IsStateMissing means that the snapshot and the recent log do not give the state.
	IsStateMissing bool `json:"state_missing,omitzero"`
	// WALEntries follow the end of the stored log. Those from CertifiedLogSize on are only locked.
	WALEntries []logrecord.Record `json:"wal_entries,omitzero"`
}

func (r *tipReport) print(output io.Writer) {
	fmt.Fprintf(output, "header %s at epoch %d, view %d, height %d, log size %d, time %s\n", r.Hash, r.Epoch, r.View, r.Height, r.LogSize, formatTime(r.Time))
	if r.CertifiedHeight < r.Height {
		fmt.Fprintf(output, "This disk has a commit QC up to height %d, log size %d. The later blocks are locked: clients may hold certificates for them.\n",
			r.CertifiedHeight, r.CertifiedLogSize)
	}
	r.printLosses(output)
	if len(r.WALEntries) > 0 {
		fmt.Fprintln(output, "These entries are only in the WAL, so an export may lack them:")
		rows := newTable(output)
		rows.addRow(append([]any{"ID"}, recordColumns...)...)
		for _, record := range r.WALEntries {
			var id any = "-"
			if record.Kind.HasRequest() {
				id = record.Request.ID
			}
			rows.addRow(append([]any{id}, formatRecordRow(&record, &logrecord.Filter{})...)...)
		}
		rows.flush()
	}
}

// printLosses says what the disk lacks, if anything.
func (r *tipReport) printLosses(output io.Writer) {
	if r.WALError != "" {
		fmt.Fprintf(output, "This disk's WAL is missing or damaged, so it may lack certified blocks. Prefer another member. The cause: %s\n", codec.EscapeText(r.WALError))
	}
	if r.LogError != "" {
		fmt.Fprintf(output, "The end of this disk's log is damaged, so it may lack certified blocks. Prefer another member. The cause: %s\n", codec.EscapeText(r.LogError))
	}
	if gaps := describe.FormatLogGaps(r.MissingEntryCount, r.DamagedSegmentCount); gaps != "" {
		fmt.Fprintf(output, "This disk is not a complete audit log: %s.\n", gaps)
	}
	if r.EvictedEntryCount > 0 {
		fmt.Fprintf(output, "This disk is not a complete audit log: %d entries are evicted. Keep its archive too.\n", r.EvictedEntryCount)
	}
	if r.IsStateMissing {
		fmt.Fprintln(output, "This disk's snapshot and recent log do not give the state. Without a snapshot, `council successor` replays the whole log.")
	}
	if r.MissingHeight > 0 {
		fmt.Fprintf(output, "This disk has a QC for height %d, but not every block up to it. Look for another member that has.\n", r.MissingHeight)
	}
	if r.MissingTransitionHeight > 0 {
		fmt.Fprintf(output, "This disk's log ends before the certified membership change at height %d. Use another member.\n", r.MissingTransitionHeight)
	}
	if r.MissingCheckpointSize > 0 {
		fmt.Fprintf(output, "This disk's log ends before its checkpoint of %d entries, so it lacks certified blocks. Prefer another member.\n", r.MissingCheckpointSize)
	}
}

// mayLackDecisions reports whether the disk shows that certified entries may follow its last header.
func (r *tipReport) mayLackDecisions() bool {
	return r.WALError != "" || r.LogError != "" || r.MissingHeight > 0 || r.MissingCheckpointSize > 0
}

func newMemberInspectCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "inspect --dir DIRECTORY",
		Short: "Verify and show the last certified or locked header of a stopped member",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return readStoppedMember(directory, false, func(_ *ledger.Ledger, report *tipReport) error {
				return printResult(command, report, report.print)
			})
		},
	}
	addMemberDirectoryFlag(command, &directory)
	addJSONFlag(command)
	return command
}
