package cli

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/safetext"
)

func newPolicyCommand() *cobra.Command {
	return newParentCommand("policy", "Test a policy, or show the one in force", newPolicyCheckCommand(), newPolicyShowCommand())
}

type policyReport struct {
	PolicyCount  int                 `json:"policy_count"`
	Digest       certificate.Hash    `json:"policy_digest"`
	Warnings     []string            `json:"warnings,omitzero"`
	Cases        []policy.CaseResult `json:"cases,omitzero"`
	FailureCount int                 `json:"failure_count"`
}

func newPolicyCheckCommand() *cobra.Command {
	var casesPath string
	command := &cobra.Command{
		Use:   "check FILE",
		Short: "Validate a Cedar policy and run example cases against it, offline",
		Long:  "Validate a Cedar policy and run example cases against it, offline. Exits 1 if it is\ninvalid or a case fails.\n\n" + policy.EntityHelp,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := checkPolicy(arguments[0], casesPath)
			if err != nil {
				return err
			}
			if err := printResult(command, report, report.print); err != nil || report.FailureCount == 0 {
				return err
			}
			return exitWithCode(exitFailure)
		},
	}
	command.Flags().StringVar(&casesPath, "cases", "", "JSON `file` of requests and their expected outcomes")
	addJSONFlag(command)
	return command
}

func checkPolicy(path, casesPath string) (*policyReport, error) {
	set, err := compilePolicyFile(path)
	if err != nil {
		return nil, err
	}
	report := &policyReport{PolicyCount: set.Count(), Digest: set.Digest(), Warnings: set.Warnings()}
	if err := policy.CheckProposalSize(set.Text()); err != nil {
		report.Warnings = append(report.Warnings, err.Error())
	}
	if casesPath == "" {
		return report, nil
	}
	cases, err := parseTextFile(casesPath, func(text string) (*policy.CaseFile, error) { return policy.ParseCases([]byte(text)) })
	if err != nil {
		return nil, err
	}
	report.Cases = set.RunCases(cases)
	for _, result := range report.Cases {
		if result.Failure != "" {
			report.FailureCount++
		}
	}
	return report, nil
}

func (r *policyReport) print(output io.Writer) {
	fmt.Fprintf(output, "%d policies are valid. SHA-256: %s\n", r.PolicyCount, r.Digest)
	for _, warning := range r.Warnings {
		fmt.Fprintf(output, "warning: %s\n", safetext.Escape(warning))
	}
	for _, result := range r.Cases {
		if result.Failure == "" {
			continue
		}
		fmt.Fprintf(output, "FAIL %q: %s; policies %q\n", result.Name, safetext.Escape(result.Failure), result.PolicyIDs)
		for _, message := range result.Errors {
			fmt.Fprintf(output, "  %s\n", safetext.Escape(message))
		}
	}
	if len(r.Cases) > 0 {
		fmt.Fprintf(output, "%d of %d cases pass.\n", len(r.Cases)-r.FailureCount, len(r.Cases))
	}
}

func newPolicyShowCommand() *cobra.Command {
	var flags sessionFlags
	command := &cobra.Command{
		Use:   "show",
		Short: "Print the policy in force, as an administrator or auditor",
		Args:  cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			text, err := s.fetchPolicy()
			if err != nil {
				return err
			}
			return printResult(s.command, map[string]string{"policy": text}, func(output io.Writer) {
				// A redirected copy keeps its digest.
				if !term.IsTerminal(int(os.Stdout.Fd())) {
					fmt.Fprint(output, text)
					return
				}
				for line := range strings.Lines(text) {
					fmt.Fprintln(output, safetext.EscapeLines(line))
				}
			})
		}),
	}
	flags.addTo(command)
	return command
}

func (s *session) fetchPolicy() (string, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	text, err := s.client.GetPolicy(ctx, s.signer)
	return text, s.explainError(err)
}

// compilePolicyFile converts CRLF to LF, so that every copy of a policy has one
// digest, and gives one council ID.
func compilePolicyFile(path string) (*policy.Set, error) {
	return parseTextFile(path, func(text string) (*policy.Set, error) { return policy.Compile(strings.ReplaceAll(text, "\r\n", "\n")) })
}

// readPolicy returns the text of a policy file that compiles.
func readPolicy(path string) (string, error) {
	set, err := compilePolicyFile(path)
	if err != nil {
		return "", err
	}
	return set.Text(), nil
}
