package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
)

// inclusionReport describes an entry that was verified against a checkpoint.
type inclusionReport struct {
	logrecord.Record
	LogSize        uint64           `json:"log_size"`
	Root           certificate.Hash `json:"root"`
	CheckpointTime time.Time        `json:"checkpoint_time"`
	SignerCount    int              `json:"signer_count"`
}

// reportInclusion prints a verified proof, and saves it if outputPath is set.
func reportInclusion(command *cobra.Command, council *certificate.Council, proof *audit.Inclusion, outputPath string) error {
	record, err := logrecord.ParseRecord(proof.Index, proof.Entry)
	if err != nil {
		return err
	}
	if outputPath != "" {
		if err := saveOutput(command, outputPath, proof.Encoded); err != nil {
			return err
		}
	}
	entry := record.Entry
	record.DescribeChanges(council)
	report := inclusionReport{record, proof.LogSize, proof.Root, proof.Time, proof.SignerCount}
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "Entry %d is in the log that %d members cosigned at %s (%d entries).\n",
			report.Index, report.SignerCount, formatTime(report.CheckpointTime), report.LogSize)
		fields := newTable(output)
		fields.addField("time", formatTime(report.BlockTime))
		fields.addField("entry", entry.Kind)
		if entry.Kind.HasRequest() {
			addRequestFields(fields, entry.Request, nil)
			fields.addField("verdict", record.Verdict)
			fields.addField("outcome", fmt.Sprintf("%s: %s", entry.Decision.Outcome, entry.Decision.Reason.Description()))
			fields.addField("policies", strings.Join(entry.Decision.PolicyIDs, ", "))
			fields.addField("reviewers", strings.Join(entry.Decision.Reviewers, ", "))
		}
		fields.flush()
		if record.Diff != nil {
			fmt.Fprint(output, record.Text)
		} else if entry.Request != nil && len(entry.Request.Parts) > 0 {
			fmt.Fprintf(output, "The changes are in earlier entries. To see them, run: bulwark get %s\n", formatTargetFlags(entry.Request.Principal, entry.Request.ID))
		}
	})
}

func proveEntry(command *cobra.Command, reader *audit.Reader, entry []byte, index uint64, outputPath string) error {
	proof, err := reader.Prove(command.Context(), entry, index)
	if err != nil {
		return err
	}
	return reportInclusion(command, reader.Council(), proof, outputPath)
}

func readAndProveEntry(command *cobra.Command, reader *audit.Reader, index uint64, outputPath string) error {
	entry, err := reader.ReadEntry(command.Context(), index)
	if err != nil {
		return err
	}
	return proveEntry(command, reader, entry, index, outputPath)
}

func newAuditProveCommand() *cobra.Command {
	var flags sessionFlags
	var source sourceFlag
	var index uint64
	var outputPath string
	command := &cobra.Command{
		Use:   "prove --index INDEX",
		Short: "Fetch one entry with its proof under a cosigned checkpoint",
		Long: `Fetch one entry, verify it against a checkpoint that a quorum cosigned, and save
both as a C2SP tlog-proof file. You need the auditor role unless you took part in
the entry. If no checkpoint covers the entry, in --source or within --timeout, the
file is a certificate, which "audit verify" also reads.`,
		Args: cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			ctx, cancel := s.newContext()
			defer cancel()
			result, err := s.client.Prove(ctx, s.signer, index)
			config := audit.Config{Timeout: flags.timeout, Site: flags.getSite()}
			if errors.Is(err, client.ErrUnknownOutcome) && s.command.Context().Err() == nil {
				// A member that does not vote serves only the auditors' routes.
				readErr := readAndProveEntry(s.command, flags.newAuditReader(s.command, s.client, s.signer, config), index, outputPath)
				if !errors.Is(readErr, audit.ErrPermission) {
					return explainAuditError(readErr)
				}
				err = fmt.Errorf("%w\nonly the role %s can read a held entry, or read from a member that does not vote", err, certificate.RoleAuditor)
			}
			if err != nil {
				return s.explainError(err)
			}
			config.Preferred = &result.Member
			return explainAuditError(proveEntry(s.command, flags.newAuditReader(s.command, s.client, nil, config), result.Certificate.Entry, index, outputPath))
		}),
	}
	runOnCouncil := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if source.sourcePath == "" {
			return runOnCouncil(command, arguments)
		}
		return source.runOnSource(command, &flags.councilFlags, 0, func(reader *audit.Reader) error {
			return readAndProveEntry(command, reader, index, outputPath)
		})
	}
	flags.addTo(command)
	source.addTo(command)
	command.Flags().Uint64Var(&index, "index", 0, "the log `index` of the entry")
	command.Flags().StringVar(&outputPath, "out", "", "write the proof to this `file`")
	requireFlags(command, "index")
	return command
}

func newAuditVerifyCommand() *cobra.Command {
	var flags councilFlags
	var source sourceFlag
	command := &cobra.Command{
		Use:   "verify PROOF",
		Short: "Verify a tlog-proof file, or a monitor's proof of a fork, offline",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			council, err := source.loadCouncilWithSource(command, &flags)
			if err != nil {
				return err
			}
			_, err = parseInputFile(arguments[0], func(data []byte) (struct{}, error) {
				if bytes.HasPrefix(data, []byte("{")) {
					return struct{}{}, verifyViolation(command, council, data)
				}
				return struct{}{}, verifyTlogProof(command, council, data)
			})
			return err
		},
	}
	flags.addTo(command)
	source.addTo(command)
	return command
}

func verifyTlogProof(command *cobra.Command, council *certificate.Council, data []byte) error {
	proof, err := verifyInclusionFile(council, data)
	if errors.Is(err, certificate.ErrSupersededMembership) {
		return errors.New("the keys that cosigned it have been retired; check it against today's log with `bulwark audit check`")
	}
	if err != nil {
		return err
	}
	return reportInclusion(command, council, proof, "")
}

// verifyInclusionFile verifies a tlog-proof or a certificate.
func verifyInclusionFile(council *certificate.Council, data []byte) (*audit.Inclusion, error) {
	if proof, err := certificate.ParseCertificate(data); err == nil {
		return audit.NewCertifiedInclusion(proof), certificate.NewVerifierWithMaxPinAge(council, certificate.NoMaxPinAge).Verify(proof)
	}
	proof, err := certificate.ParseTlogProof(data)
	if err != nil {
		return nil, err
	}
	checkpoint, err := proof.Verify(council)
	if err != nil {
		return nil, err
	}
	return audit.NewInclusion(proof, checkpoint), nil
}

func verifyViolation(command *cobra.Command, council *certificate.Council, data []byte) error {
	violation, err := audit.ParseViolation(data)
	if err != nil {
		return err
	}
	if err := violation.Verify(council); errors.Is(err, certificate.ErrSupersededMembership) {
		return errors.New("the keys that cosigned it have been retired, and may have leaked since; if you know that it is older, verify it with the council.json of its time")
	} else if err != nil {
		return err
	}
	return printResult(command, violation, func(output io.Writer) { fmt.Fprintf(output, "The proof is valid: %v.\n", violation) })
}

func newAuditCheckCommand() *cobra.Command {
	var flags publicAuditFlags
	var outputPath string
	command := &cobra.Command{
		Use:   "check CERTIFICATE",
		Short: "Check an archived certificate or proof against today's log",
		Long: `Check that the entry of an archived certificate or tlog-proof file is at its index
in the log that today's members cosign. The file's own signatures are not used:
the keys that made them may have been retired and leaked since.

Exit codes: 0 in the log, 1 not in the log or error, 2 usage, 4 no checkpoint
or certified header reaches that index.`,
		Args: cobra.ExactArgs(1),
		RunE: flags.wrapRun(func(command *cobra.Command, reader *audit.Reader, arguments []string) error {
			archived, err := parseInputFile(arguments[0], parseArchivedEntry)
			if err != nil {
				return err
			}
			return proveEntry(command, reader, archived.Entry, archived.Index, outputPath)
		}),
	}
	flags.addTo(command)
	command.Flags().StringVar(&outputPath, "out", "", "write a fresh tlog-proof to this `file`")
	return command
}

func parseArchivedEntry(data []byte) (*certificate.TlogProof, error) {
	if bytes.HasPrefix(data, []byte("c2sp.org/")) {
		return certificate.ParseTlogProof(data)
	}
	archived, err := certificate.ParseCertificate(data)
	if err != nil {
		return nil, err
	}
	return &certificate.TlogProof{Entry: archived.Entry, Index: archived.Index}, nil
}

func newAuditKeysCommand() *cobra.Command {
	var flags councilFlags
	var source sourceFlag
	command := &cobra.Command{
		Use:   "keys",
		Short: "Print the checkpoint origin and cosigning keys, for other C2SP verifiers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			council, err := source.loadCouncilWithSource(command, &flags)
			if err != nil {
				return err
			}
			origin, membership := certificate.CheckpointOrigin(council.ID()), council.Membership()
			var verifierKeys []string
			for _, member := range membership.Members() {
				verifierKeys = append(verifierKeys, certificate.NoteVerifierKey(council.ID(), &member))
			}
			report := map[string]any{"origin": origin, "quorum": membership.QuorumSize(), "verifier_keys": verifierKeys}
			return printResult(command, report, func(output io.Writer) {
				fmt.Fprintf(output, "# Require the origin %s\n", origin)
				names := ""
				for i, member := range membership.Members() {
					fmt.Fprintf(output, "witness member-%d %s\n", member.ID, verifierKeys[i])
					names += fmt.Sprintf(" member-%d", member.ID)
				}
				fmt.Fprintf(output, "group council %d%s\nquorum council\n", membership.QuorumSize(), names)
			})
		},
	}
	flags.addTo(command)
	source.addTo(command)
	return command
}
