package policy

import (
	"fmt"
	"slices"

	"github.com/cedar-policy/cedar-go"
)

// Comparison holds the IDs of the policies in which two texts differ. It comes
// from the parsed texts, so no comment or layout can disguise a difference.
type Comparison struct{ Removed, Changed, Added []string }

// Compare returns the policies that next removes from previous, changes and adds.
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
	for _, id := range removed {
		if slices.Contains(added, id) {
			comparison.Changed = append(comparison.Changed, id)
		} else {
			comparison.Removed = append(comparison.Removed, id)
		}
	}
	comparison.Added = slices.DeleteFunc(added, func(id string) bool { return slices.Contains(removed, id) })
	return comparison, nil
}

type statement struct{ id, canonicalText string }

func listStatements(text string) (statements []statement, err error) {
	if err := checkComplexity(text); err != nil {
		return nil, err
	}
	policies, err := cedar.NewPolicyListFromBytes("", []byte(text))
	for number, policy := range policies {
		statements = append(statements, statement{getPolicyID(number, policy), string(policy.MarshalCedar())})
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
