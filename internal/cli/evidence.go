package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
)

func newEvidenceCommand() *cobra.Command {
	return newParentCommand("evidence", "List, verify and submit proof that a member signed conflicting statements",
		newEvidenceListCommand(), newEvidenceVerifyCommand(), newEvidenceSubmitCommand())
}

type evidenceReport struct {
	Member certificate.MemberID  `json:"member"`
	Key    certificate.PublicKey `json:"key"`
	// IsKeyCurrent says that the latest known membership still has the key.
	IsKeyCurrent bool `json:"key_is_current"`
	// One of IsConviction and MayBeRollback holds if the key is current, or was when the evidence was logged.
	IsConviction  bool      `json:"convicts"`
	MayBeRollback bool      `json:"may_be_rollback,omitzero"`
	Statements    [2]string `json:"statements"`
	Index         uint64    `json:"index,omitzero"`
	// IsEntryDeleted says that the entry at Index has been deleted after the council's retention.
	IsEntryDeleted bool   `json:"entry_is_deleted,omitzero"`
	Path           string `json:"file,omitzero"`
	// NeedsNewCertificate says that only retired keys certify that the key was current at Index.
	NeedsNewCertificate bool `json:"needs_new_certificate,omitzero"`
}

func newEvidenceReport(council *certificate.Council, evidence *certificate.Evidence) (*evidenceReport, error) {
	if err := evidence.Verify(council); err != nil {
		return nil, fmt.Errorf("the evidence does not verify: %w", err)
	}
	member, isMember := council.Membership().Find(evidence.Member())
	isKeyCurrent := isMember && member.SigningKey == evidence.Key
	report := &evidenceReport{
		Member: evidence.Member(), Key: evidence.Key, IsKeyCurrent: isKeyCurrent,
		Statements: [2]string{formatStatement(evidence.First.Statement), formatStatement(evidence.Second.Statement)},
	}
	report.setVerdict(evidence, isKeyCurrent)
	return report, nil
}

func (r *evidenceReport) setVerdict(evidence *certificate.Evidence, wasKeyCurrent bool) {
	r.IsConviction = wasKeyCurrent && !evidence.MayBeRollback()
	r.MayBeRollback = wasKeyCurrent && evidence.MayBeRollback()
}

func formatStatement(statement certificate.Statement) string {
	if statement.Kind == certificate.KindCheckpoint {
		return fmt.Sprintf("checkpoint of log size %d with root %s", statement.Height, statement.Hash)
	}
	if epoch, view, isCut := statement.ParseCut(); isCut {
		return fmt.Sprintf("cut %s in epoch %d, view %d, at height %d", statement.Hash, epoch, view, statement.Height)
	}
	text := fmt.Sprintf("%s in epoch %d, view %d, for block %s at height %d", statement.Kind, statement.Epoch, statement.View, statement.Hash, statement.Height)
	if statement.Kind == certificate.KindViewChange {
		text += fmt.Sprintf(", locked in view %d", statement.LockView)
	}
	return text
}

func (r *evidenceReport) print(output io.Writer) {
	switch {
	case r.IsConviction:
		fmt.Fprintf(output, "CONVICTED: member %d signed two conflicting statements\n", r.Member)
	case r.MayBeRollback:
		fmt.Fprintf(output, "ROLLBACK: member %d is faulty or lost part of its disk, since a view change conflicts with another of its statements\n", r.Member)
	case r.NeedsNewCertificate:
		fmt.Fprintf(output, "LOGGED: member %d signed two conflicting statements while the key was current, as retired keys certify; "+
			"`bulwark evidence list --out` saves a current certificate\n", r.Member)
	default:
		fmt.Fprintf(output, "RETIRED KEY: a former key of member %d signed two conflicting statements, possibly after its retirement\n", r.Member)
	}
	keyState := "retired"
	if r.IsKeyCurrent {
		keyState = "still in the membership"
	}
	fields := newTable(output)
	fields.addField("key", fmt.Sprintf("%s (%s)", r.Key, keyState))
	fields.addField("first", r.Statements[0])
	fields.addField("second", r.Statements[1])
	if r.IsEntryDeleted {
		fields.addField("log index", fmt.Sprintf("%d (deleted after the council's retention)", r.Index))
	} else if r.Index != 0 {
		fields.addField("log index", r.Index)
	}
	fields.addField("file", r.Path)
	fields.flush()
}

func newEvidenceListCommand() *cobra.Command {
	var flags sessionFlags
	var outputDirectory string
	command := &cobra.Command{
		Use:   "list",
		Short: "List and verify the evidence in the log",
		Args:  cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			reports, err := s.listEvidence(outputDirectory)
			if err != nil {
				return err
			}
			return printResult(s.command, map[string]any{"evidence": reports}, func(output io.Writer) {
				for _, report := range reports {
					report.print(output)
				}
				if len(reports) == 0 {
					fmt.Fprintln(output, "The log holds no evidence.")
				}
			})
		}),
	}
	flags.addTo(command)
	command.Flags().Var((*filePathValue)(&outputDirectory), "out", "write each proof, and the certificate of its entry, to files in this `directory`")
	return command
}

func (s *session) listEvidence(outputDirectory string) ([]*evidenceReport, error) {
	ctx, cancel := s.newListingContext()
	defer cancel()
	results, err := s.client.ListEvidence(ctx, s.signer)
	if err != nil {
		return nil, s.explainError(err)
	}
	stated, err := s.client.ListStatedEvidence(ctx, s.signer)
	if err != nil {
		return nil, s.explainError(err)
	}
	byIndex, isDeleted := make(map[uint64]*certificate.Evidence), make(map[uint64]bool)
	for _, found := range stated {
		byIndex[found.Index], isDeleted[found.Index] = found.Evidence, found.IsDeleted
	}
	certificates := make(map[uint64]*certificate.Certificate)
	for _, result := range results {
		certificates[result.Certificate.Index] = result.Certificate
		byIndex[result.Certificate.Index], isDeleted[result.Certificate.Index] = result.Evidence(), false
	}
	reports := []*evidenceReport{}
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		evidence := byIndex[index]
		report, err := newEvidenceReport(s.client.Council(), evidence)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
		report.Index, report.IsEntryDeleted = index, isDeleted[index]
		report.setVerdict(evidence, evidence.IsKeyCurrentAt(s.client.Council(), index))
		reports = append(reports, report)
		if outputDirectory == "" {
			continue
		}
		if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
			return nil, err
		}
		report.Path = filepath.Join(outputDirectory, fmt.Sprintf("member-%02d-entry-%d.evidence", evidence.Member(), index))
		if err := writeOutputFile(report.Path, evidence.Encode()); err != nil {
			return nil, err
		}
		if proved := certificates[index]; proved != nil {
			if err := writeOutputFile(getEvidenceCertificatePath(report.Path), proved.Encode()); err != nil {
				return nil, err
			}
		}
	}
	return reports, nil
}

func getEvidenceCertificatePath(evidencePath string) string {
	return strings.TrimSuffix(evidencePath, ".evidence") + ".certificate"
}

// applyCertificate dates evidence by the certificate of its entry, in the file at path, if that exists.
func (r *evidenceReport) applyCertificate(council *certificate.Council, evidence *certificate.Evidence, path string) error {
	proved, err := parseInputFile(path, certificate.ParseCertificate)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	entry, err := certificate.ParseEntry(proved.Entry)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if logged := (&client.Result{Entry: entry}).Evidence(); logged == nil || !bytes.Equal(logged.Encode(), evidence.Encode()) {
		return fmt.Errorf("%s: entry %d does not hold this evidence", path, proved.Index)
	}
	err = cmp.Or(proved.VerifyInclusion(), council.AuthenticateHeader(&proved.CertifiedHeader))
	switch wasKeyCurrent := evidence.IsKeyCurrentAt(council, proved.Index); {
	case err == nil:
		r.setVerdict(evidence, wasKeyCurrent)
	case errors.Is(err, certificate.ErrSupersededMembership):
		r.NeedsNewCertificate = wasKeyCurrent
	default:
		return fmt.Errorf("%s: %w", path, err)
	}
	r.Index = proved.Index
	return nil
}

func newEvidenceVerifyCommand() *cobra.Command {
	var flags councilFlags
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify an evidence file offline",
		Long:  "Verify an evidence file offline. Exits 0 if it is valid, and 1 if not.\nEvidence against a retired key convicts its member only if it was logged before the retirement.\nThe .certificate file that \"evidence list --out\" saves beside FILE shows that.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			council, err := flags.loadCouncil()
			if err != nil {
				return err
			}
			evidence, err := parseInputFile(arguments[0], certificate.ParseEvidence)
			if err != nil {
				return err
			}
			report, err := newEvidenceReport(council, evidence)
			if err != nil {
				return err
			}
			if !report.IsKeyCurrent {
				// The evidence is valid without its certificate, which may be of a membership that council lacks.
				if err := report.applyCertificate(council, evidence, getEvidenceCertificatePath(arguments[0])); err != nil {
					fmt.Fprintf(command.ErrOrStderr(), "warning: the certificate does not date the evidence: %s\n", codec.EscapeText(err.Error()))
				}
			}
			return printResult(command, report, report.print)
		},
	}
	flags.addTo(command)
	return command
}

func newEvidenceSubmitCommand() *cobra.Command {
	var flags submitFlags
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Record an evidence file in the log",
		Long:  "Record an evidence file in the log. It is denied if the log already holds evidence against that key." + decisionExitCodes,
		Args:  cobra.ExactArgs(1),
		RunE: flags.wrapRun(func(s *session, arguments []string) error {
			evidence, err := parseInputFile(arguments[0], certificate.ParseEvidence)
			if err != nil {
				return err
			}
			// The council checks the key, since --council may predate it.
			if err := evidence.VerifyConflict(s.client.Council().ID()); err != nil {
				return fmt.Errorf("invalid evidence: %w", err)
			}
			return flags.submitRequest(s, &certificate.Request{Kind: certificate.RequestEvidence, Payload: evidence.Encode()})
		}),
	}
	flags.addTo(command)
	return command
}
