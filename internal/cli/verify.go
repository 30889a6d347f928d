package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/enforce"
)

// maxApprovalLead is how far the local clock may be behind the time of an approval.
const maxApprovalLead = time.Minute

func newVerifyCommand() *cobra.Command {
	var flags councilFlags
	var action, resource string
	var parameters expectFlags
	command := &cobra.Command{
		Use:   "verify CERTIFICATE",
		Short: "Verify a certificate offline",
		Long: `Verify offline that a quorum certified the decision for an action, and that an
approval is within its use window. This cannot show whether the approval was revoked or
already used: only "redeem" and "exec" do.

Exit codes: 0 approved, 1 invalid, expired or for another action, resource or parameter,
2 usage, 3 denied, 5 pending review.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			expected, err := parameters.parse()
			if err != nil {
				return err
			}
			checks, err := expected.buildChecks((*expectedFile).readDigest)
			if err != nil {
				return err
			}
			proof, readErr := readCertificate(arguments[0])
			var transitions []certificate.Transition
			if readErr == nil {
				transitions = proof.Transitions
			}
			council, err := flags.loadCouncilWithTransitions(transitions)
			if err := cmp.Or(err, readErr); err != nil {
				return err
			}
			report, err := verifyDecision(council, proof, arguments[0], action, resource, checks)
			if err != nil {
				return err
			}
			if err := report.printWithExitCode(command); err != nil {
				return err
			}
			warnOfUncheckedScope(command, "action", "resource")
			return nil
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&action, "action", "", "fail unless the certificate is for this `action`")
	command.Flags().StringVar(&resource, "resource", "", "fail unless the certificate is for this `resource`")
	parameters.addTo(command)
	return command
}

// warnOfUncheckedScope warns of each of the named flags that is missing.
func warnOfUncheckedScope(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		if !command.Flags().Changed(name) {
			fmt.Fprintf(command.ErrOrStderr(), "warning: without --%[1]s, an approval for any %[1]s exits 0\n", name)
		}
	}
}

// verifyDecision verifies proof, which is from the file at path. An empty action or
// resource matches any.
func verifyDecision(council *certificate.Council, proof *certificate.Certificate, path, action, resource string, checks []enforce.Check) (*decisionReport, error) {
	if err := certificate.NewVerifierWithMaxPinAge(council, certificate.NoMaxPinAge).Verify(proof); err != nil {
		return nil, fmt.Errorf("invalid certificate %s: %w", path, err)
	}
	entry, err := certificate.ParseEntry(proof.Entry)
	if err != nil {
		return nil, fmt.Errorf("invalid certificate %s: %w", path, err)
	}
	switch request := entry.Request; {
	case request == nil || request.Kind != certificate.RequestAction:
		return nil, fmt.Errorf("certificate %s proves entry %d, which is not the decision for an action; check it with `bulwark audit check`", path, proof.Index)
	case action != "" && request.Action != action:
		return nil, fmt.Errorf("certificate %s is for action %q, not %q", path, request.Action, action)
	case resource != "" && !request.Covers(resource):
		return nil, fmt.Errorf("certificate %s is for resource %q, not %q", path, request.DescribeResources(), resource)
	case entry.IsApproval() && !time.Now().Before(entry.ExpiresAt().Time()):
		return nil, fmt.Errorf("approval %s expired at %s", path, formatTime(entry.ExpiresAt().Time()))
	case entry.IsApproval() && time.Now().Before(request.NotBefore.Time()):
		return nil, fmt.Errorf("approval %s cannot be used before %s", path, formatTime(request.NotBefore.Time()))
	case entry.IsApproval() && time.Until(entry.Time.Time()) > maxApprovalLead:
		return nil, fmt.Errorf("approval %s is dated %s, in the future, so its expiry cannot be checked offline; check this machine's clock and run `bulwark doctor`",
			path, formatTime(entry.Time.Time()))
	}
	for _, check := range checks {
		if err := check(entry.Request.Context); err != nil {
			return nil, fmt.Errorf("certificate %s has other parameters: %w", path, err)
		}
	}
	report := newDecisionReport(entry, proof)
	report.Notes = []string{"Verified offline: revocation and use were not checked."}
	return report, nil
}
