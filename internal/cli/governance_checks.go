package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
)

// changeChecks keep a change from disabling a restriction by mistake. They take the place of
// client.CheckProposal, because they also warn, come before any upload, and can be overruled one at a time.
type changeChecks struct {
	ignoresProblems      bool
	overriddenAttributes []string
	// imported is nil for every command but import.
	imported *roster.Roster
}

func (c *changeChecks) addProblemsFlag(command *cobra.Command) {
	command.Flags().BoolVar(&c.ignoresProblems, "ignore-problems", false, "continue even if the policy and the registry would disagree so that a restriction does not apply")
}

func (c *changeChecks) addOverrideFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&c.overriddenAttributes, "override-inherited", nil, "let resources lose this `attribute` of an ancestor, or have another value (repeatable)")
}

// appendWaivers appends the changes that make members overrule the same checks as the flags do.
func (c *changeChecks) appendWaivers(changes certificate.ChangeSet, rules certificate.RulesVersion) certificate.ChangeSet {
	if rules < certificate.Rules6 || !changes.MayDisableRestriction() {
		return changes
	}
	for _, attribute := range slices.Compact(slices.Sorted(slices.Values(c.overriddenAttributes))) {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeOverrideInherited, Attribute: attribute})
	}
	if c.ignoresProblems {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeIgnoreProblems})
	}
	return changes
}

// checkApproval is checkAgainstCouncil for a reviewer. From Rules6 the flag overrules a problem only if the proposal does too.
func (c *changeChecks) checkApproval(s *session, changes certificate.ChangeSet) error {
	if err := checkApprovedOverrides(s, changes); err != nil {
		return err
	}
	if !changes.MayDisableRestriction() || !c.ignoresProblems || changes.HasKind(certificate.ChangeIgnoreProblems) {
		return c.checkAgainstCouncil(s, changes)
	}
	_, rules, err := s.fetchCompiledPolicy()
	if isReadDenied(err) || err == nil && rules < certificate.Rules6 {
		return nil
	}
	if err := new(changeChecks).checkAgainstCouncil(s, changes); err != nil {
		return fmt.Errorf("the proposal was made without --ignore-problems, so a review cannot overrule this: %w", err)
	}
	return nil
}

// checkApprovedOverrides fails if members would not admit an approval of changes, because a later proposal has added an attribute that they override.
func checkApprovedOverrides(s *session, changes certificate.ChangeSet) error {
	overrides, err := s.newChangeSetReader().FetchOverrides(changes)
	waived := changeChecks{overriddenAttributes: slices.Collect(maps.Keys(changes.FindOverriddenAttributes()))}
	problem := waived.checkOverrides(overrides)
	var rules certificate.RulesVersion
	if err == nil && problem != nil {
		_, rules, err = s.fetchCompiledPolicy()
	}
	switch {
	case isReadDenied(err):
		return nil
	case err != nil:
		return s.explainError(err)
	case problem != nil && rules >= certificate.Rules6: // an earlier version has no waivers
		return fmt.Errorf("the registry has changed, so this must be proposed again: %w", problem)
	}
	return nil
}

// checkProposal fails for changes that the flags do not allow, and warns of their other problems.
func (c *changeChecks) checkProposal(s *session, changes certificate.ChangeSet) error {
	overrides, err := s.newChangeSetReader().FetchOverrides(changes)
	if isReadDenied(err) {
		return nil // the council logs the denial of the governance request
	}
	if err != nil {
		return s.explainError(fmt.Errorf("list the resources to find what they inherit: %w", err))
	}
	if err := errors.Join(c.checkOverrides(overrides), c.checkMissingColumns(s, changes), c.checkAgainstCouncil(s, changes)); err != nil {
		return fmt.Errorf("this command did not submit the proposal: %w", err)
	}
	return nil
}

// checkAgainstCouncil is checkProblems for those that changes would introduce in the council. It reads
// nothing for a change of keys, statuses or settings, so that no listing delays a revocation.
func (c *changeChecks) checkAgainstCouncil(s *session, changes certificate.ChangeSet) error {
	if c.ignoresProblems || !changes.MayDisableRestriction() {
		return nil
	}
	var problems []policy.Problem
	check, err := s.newProposalCheck()
	if err == nil {
		problems, err = check.ScreenChanges(changes)
	}
	if isReadDenied(err) {
		return nil
	}
	if err != nil {
		return s.explainError(err)
	}
	return c.checkProblems(s.command.ErrOrStderr(), problems)
}

// checkGenesis is checkProposal for the changes of a new council.
func (c *changeChecks) checkGenesis(output io.Writer, policyText string, changes certificate.ChangeSet) error {
	set, err := policy.Compile(policyText)
	if err != nil {
		return err
	}
	problems := set.FindProblems(policy.NewRegistry().WithChanges(changes))
	return errors.Join(c.checkOverrides(policy.ListOverrides(nil, changes)), c.checkProblems(output, problems))
}

// checkProblems fails for the problems that block a change, and prints the others as warnings.
func (c *changeChecks) checkProblems(output io.Writer, problems []policy.Problem) error {
	var blocking, others []policy.Problem
	for _, problem := range problems {
		if problem.BlocksChange && !c.ignoresProblems {
			blocking = append(blocking, problem)
		} else {
			others = append(others, problem)
		}
	}
	printPolicyWarnings(output, policy.SummarizeProblems(others))
	if len(blocking) == 0 {
		return nil
	}
	return fmt.Errorf("the policy would not apply as written; correct these problems, or pass --ignore-problems:\n  %s",
		strings.Join(policy.SummarizeProblems(blocking), "\n  "))
}

// checkOverrides fails unless --override-inherited names the attribute of each of overrides.
func (c *changeChecks) checkOverrides(overrides []policy.Override) error {
	lines := c.describeUnnamedOverrides(overrides)
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("a registered resource has only its own attributes; repeat these for each resource, or name them in --override-inherited:\n  %s",
		strings.Join(lines, "\n  "))
}

func (c *changeChecks) describeUnnamedOverrides(overrides []policy.Override) []string {
	return policy.SummarizeOverrides(slices.DeleteFunc(slices.Clone(overrides), func(override policy.Override) bool {
		return slices.Contains(c.overriddenAttributes, override.Attribute)
	}))
}

// checkMissingColumns fails if listMissingColumns finds any.
func (c *changeChecks) checkMissingColumns(s *session, changes certificate.ChangeSet) error {
	lines, err := c.listMissingColumns(s, changes)
	if err != nil || len(lines) == 0 {
		return err
	}
	return fmt.Errorf("a row replaces all attributes; add these columns, with empty cells to remove the attribute, or pass --ignore-problems:\n  %s",
		strings.Join(lines, "\n  "))
}

// listMissingColumns describes the attributes that a policy reads, and that an import would remove
// only because a file has no column for them.
func (c *changeChecks) listMissingColumns(s *session, changes certificate.ChangeSet) ([]string, error) {
	if c.imported == nil || c.ignoresProblems {
		return nil, nil
	}
	var attributes []string
	namesByAttribute := map[string][]string{}
	for _, change := range changes {
		for _, attribute := range c.imported.ListMissingColumns(&change) {
			if namesByAttribute[attribute] == nil {
				attributes = append(attributes, attribute)
			}
			namesByAttribute[attribute] = append(namesByAttribute[attribute], change.Name)
		}
	}
	if len(attributes) == 0 {
		return nil, nil
	}
	set, _, err := s.fetchCompiledPolicy()
	if err != nil {
		return nil, s.explainError(err)
	}
	var problems []policy.Problem
	for _, attribute := range slices.DeleteFunc(attributes, func(attribute string) bool { return !set.ReadsAttribute(attribute) }) {
		text := fmt.Sprintf("the policy reads the attribute %q, which a file without that column would remove from", attribute)
		for _, name := range namesByAttribute[attribute] {
			problems = append(problems, policy.Problem{Text: text, Subject: name})
		}
	}
	return policy.SummarizeProblems(problems), nil
}

// listDryRunProblems returns all that checkProposal would refuse or warn of. overrides are those of changes.
func (c *changeChecks) listDryRunProblems(s *session, changes certificate.ChangeSet, overrides []policy.Override) ([]string, error) {
	lines := c.describeUnnamedOverrides(overrides)
	for i := range lines {
		lines[i] += "; repeat it, or name it in --override-inherited"
	}
	if c.ignoresProblems {
		return lines, nil
	}
	missingColumns, err := c.listMissingColumns(s, changes)
	if err != nil {
		return nil, err
	}
	if !changes.MayDisableRestriction() && !changes.HasKind(certificate.ChangeRevoke) {
		return lines, nil
	}
	check, err := s.newProposalCheck()
	if err != nil {
		return nil, s.explainError(err)
	}
	problems, err := check.FindNewProblems(changes)
	return slices.Concat(lines, missingColumns, policy.SummarizeProblems(problems)), s.explainError(err)
}
