package policy

import (
	"fmt"
	"slices"
	"time"

	"github.com/cedar-policy/cedar-go"

	"github.com/bulwark-council/bulwark/certificate"
)

// Comparison holds the IDs of the policies in which two texts differ. It comes
// from the parsed texts, so no comment or layout can disguise a difference.
type Comparison struct {
	Removed, Changed, Added []string
	// Warnings describe the annotations of the new text that have no effect.
	Warnings []string
}

// A text to compare may be from a denied proposal, whose cost nobody has checked. Its estimate
// may be maxCompareByteWork for each byte and for compareBaseSize more; a typical policy needs a twentieth.
const (
	maxCompareByteWork = 4 * time.Microsecond
	compareBaseSize    = 64
)

// Compare returns the policies that next removes from previous, changes and adds. It takes
// linear time, and so fails for a text that would take longer to parse, even if it is valid.
func Compare(previous, next string) (comparison Comparison, err error) {
	before, err := listStatements(previous)
	if err != nil {
		return comparison, err
	}
	after, err := listStatements(next)
	if err != nil {
		return comparison, err
	}
	removed, added := subtractStatements(before, after), subtractStatements(after, before)
	isRemoved, isAdded := newIDSet(removed), newIDSet(added)
	for _, id := range removed {
		if isAdded[id] {
			comparison.Changed = append(comparison.Changed, id)
		} else {
			comparison.Removed = append(comparison.Removed, id)
		}
	}
	comparison.Added = slices.DeleteFunc(added, func(id string) bool { return isRemoved[id] })
	for _, statement := range after {
		comparison.Warnings = append(comparison.Warnings, statement.warnings...)
	}
	return comparison, nil
}

func newIDSet(ids []string) map[string]bool {
	set := make(map[string]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

type statement struct {
	id, canonicalText string
	warnings          []string
}

func newStatement(number int, policy *cedar.Policy) statement {
	parsed := statement{id: getPolicyID(number, policy), canonicalText: string(policy.MarshalCedar())}
	for _, annotation := range policy.AST().Annotations {
		name := string(annotation.Key)
		if isObligation, _ := new(obligations).parseObligation(certificate.LatestRules, name, ""); !isObligation && !isDescriptive(name) {
			parsed.warnings = append(parsed.warnings, describeIgnoredAnnotation(parsed.id, name))
		}
	}
	return parsed
}

func listStatements(text string) (statements []statement, err error) {
	if err := checkComplexity(text); err != nil {
		return nil, err
	}
	if limit := time.Duration(compareBaseSize+len(text)) * maxCompareByteWork; EstimateCompileWork(text, limit) > limit {
		return nil, fmt.Errorf("parsing a policy of %d bytes could take over %s", len(text), limit)
	}
	policies, err := cedar.NewPolicyListFromBytes("", []byte(text))
	for number, policy := range policies {
		statements = append(statements, newStatement(number, policy))
	}
	return statements, err
}

// getPolicyID returns the annotation @id, or else an ID from the policy's position.
func getPolicyID(number int, policy *cedar.Policy) string {
	if annotated, ok := policy.Annotations()["id"]; ok {
		return string(annotated)
	}
	return fmt.Sprintf("policy%d", number)
}

// subtractStatements returns the IDs of those of statements whose text is not in others.
func subtractStatements(statements, others []statement) (ids []string) {
	isPresent := map[string]bool{}
	for _, other := range others {
		isPresent[other.canonicalText] = true
	}
	for _, statement := range statements {
		if !isPresent[statement.canonicalText] {
			ids = append(ids, statement.id)
		}
	}
	return ids
}
