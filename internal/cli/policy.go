package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func newPolicyCommand() *cobra.Command {
	return newParentCommand("policy", "Test a policy, or show the one in force", newPolicyCheckCommand(), newPolicyShowCommand())
}

type policyReport struct {
	PolicyCount int              `json:"policy_count"`
	Digest      certificate.Hash `json:"policy_digest"`
	Warnings    []string         `json:"warnings,omitzero"`
	// Problems are the mistakes in the policy and, if HasRegistry is true, its mismatches with the registry.
	Problems     []string            `json:"problems,omitzero"`
	HasRegistry  bool                `json:"registry_checked"`
	Cases        []policy.CaseResult `json:"cases,omitzero"`
	FailureCount int                 `json:"failure_count"`
}

type policyCheckFlags struct {
	sessionFlags
	casesPath     string
	registryPaths []string
}

func newPolicyCheckCommand() *cobra.Command {
	var flags policyCheckFlags
	command := &cobra.Command{
		Use:   "check FILE",
		Short: "Validate a Cedar policy, check it against a registry, and run example cases",
		Long: `Validate a Cedar policy and run example cases against it. With --registry, or with
a council and the key of an administrator or auditor, also check its roles and
attributes against those principals and resources. $BULWARK_COUNCIL and $BULWARK_KEY
count if both are set and there is no --registry. Exits 1 if it is invalid, has a
problem, or fails a case.

` + policy.EntityHelp,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := flags.checkPolicy(command, arguments[0])
			if err != nil {
				return err
			}
			if err := printResult(command, report, report.print); err != nil || report.FailureCount+len(report.Problems) == 0 {
				return err
			}
			return exitWithCode(exitFailure)
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&flags.casesPath, "cases", "", "JSON `file` of requests and their expected outcomes")
	command.Flags().StringArrayVar(&flags.registryPaths, "registry", nil, "CSV `file` of principals or resources, as for \"governance import\"; repeatable")
	return command
}

// loadRegistry returns nil if nothing names a registry, or if only the environment does and its key may not read that.
func (f *policyCheckFlags) loadRegistry(command *cobra.Command, set *policy.Set) (*policy.Registry, error) {
	isFromEnvironment := f.councilPath == "" && f.keyPath == ""
	isOnline := !isFromEnvironment || len(f.registryPaths) == 0 && os.Getenv("BULWARK_COUNCIL") != "" && f.hasKey()
	if !isOnline && len(f.registryPaths) == 0 {
		return nil, nil
	}
	registry := policy.NewRegistry()
	if isOnline {
		s, err := f.openSession(command)
		if err != nil {
			return nil, err
		}
		defer s.close()
		registry, err = s.fetchRegistry(policy.RegistrySelection{HasPrincipals: true, HasResources: set.DependsOnResources()})
		if refusal, ok := errors.AsType[*client.RefusalError](err); ok && refusal.Reason == bulwarkv1.Reason_REASON_PERMISSION_DENIED && isFromEnvironment {
			return nil, nil
		}
		if err != nil || len(f.registryPaths) == 0 {
			return registry, s.explainError(err)
		}
	}
	changes, err := roster.Load(set.Text(), f.registryPaths...)
	return registry.WithChanges(changes), err
}

func (f *policyCheckFlags) checkPolicy(command *cobra.Command, path string) (*policyReport, error) {
	set, err := compilePolicyFile(path)
	if err != nil {
		return nil, err
	}
	registry, err := f.loadRegistry(command, set)
	if err != nil {
		return nil, err
	}
	report := &policyReport{PolicyCount: set.Count(), Digest: set.Digest(), Warnings: set.Warnings(), HasRegistry: registry != nil}
	report.Problems = policy.SummarizeProblems(append(set.FindProblems(registry), state.FindPolicyCostProblems(set)...))
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: set.Text()}}
	if err := cmp.Or(policy.CheckNewPolicySize(set.Text()), state.CheckChangeSetCost(changes)); err != nil {
		report.Warnings = append(report.Warnings, "only a genesis can install this policy: "+err.Error())
	}
	if f.casesPath == "" {
		return report, nil
	}
	cases, err := parseTextFile(f.casesPath, func(text string) (*policy.CaseFile, error) { return policy.ParseCases([]byte(text)) })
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
	printPolicyWarnings(output, r.Warnings)
	printProblems(output, r.Problems)
	if !r.HasRegistry {
		fmt.Fprintln(output, "Roles and attributes were not checked against a registry; add --registry, or --council and the key of an administrator or auditor.")
	}
	for _, result := range r.Cases {
		if result.Failure == "" {
			continue
		}
		fmt.Fprintf(output, "FAIL %q: %s; policies %q\n", result.Name, codec.EscapeText(result.Failure), result.PolicyIDs)
		for _, message := range result.Errors {
			fmt.Fprintf(output, "  %s\n", codec.EscapeText(message))
		}
	}
	if len(r.Cases) > 0 {
		fmt.Fprintf(output, "%d of %d cases pass.\n", len(r.Cases)-r.FailureCount, len(r.Cases))
	}
}

func newPolicyShowCommand() *cobra.Command {
	var flags pastStateFlags
	command := &cobra.Command{
		Use:   "show",
		Short: "Print the policy in force, now or at a past time, as an administrator or auditor",
		Args:  cobra.NoArgs,
		RunE: flags.wrapRun(func(s *session, _ []string) error {
			text, err := s.fetchPolicy()
			if err != nil {
				return err
			}
			return printPolicy(s.command, text)
		}, func(command *cobra.Command, directory *state.Directory, _ []string) error {
			return printPolicy(command, directory.Policy().Text())
		}),
	}
	flags.addTo(command)
	return command
}

func printPolicy(command *cobra.Command, text string) error {
	return printResult(command, map[string]any{"policy": text, "policy_digest": certificate.Hash(sha256.Sum256([]byte(text)))}, func(output io.Writer) {
		// A redirected copy keeps its digest.
		if !term.IsTerminal(int(os.Stdout.Fd())) {
			fmt.Fprint(output, text)
			return
		}
		for line := range strings.Lines(text) {
			fmt.Fprintln(output, codec.EscapeLines(line))
		}
	})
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

// readPolicy returns the text of a policy file that compiles, and passes checkRequestAttributes. It prints the policy's warnings.
func readPolicy(command *cobra.Command, path string) (string, error) {
	set, err := compilePolicyFile(path)
	if err != nil {
		return "", err
	}
	if err := checkRequestAttributes(set); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	printPolicyWarnings(command.ErrOrStderr(), set.Warnings())
	return set.Text(), nil
}

func printPolicyWarnings(output io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintf(output, "warning: %s\n", codec.EscapeText(warning))
	}
}

// checkRequestAttributes refuses to install a policy with a problem that no registry could repair.
func checkRequestAttributes(set *policy.Set) error {
	if problems := policy.SummarizeProblems(append(set.FindRequestProblems(), state.FindPolicyCostProblems(set)...)); len(problems) > 0 {
		return errors.New(strings.Join(problems, "; "))
	}
	return nil
}

// checkPolicyUnder repeats the checks of readPolicy for a council on an earlier rules version.
func checkPolicyUnder(rules certificate.RulesVersion, change *certificate.Change) error {
	if change.Kind != certificate.ChangeSetPolicy || rules >= certificate.LatestRules {
		return nil
	}
	set, err := policy.CompileUnder(rules, change.Policy)
	if err != nil {
		return err
	}
	return checkRequestAttributes(set)
}
