package describe

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	// MaxTermCount bounds the terms of one search at a member.
	MaxTermCount = 8
	// minIDTermSize is the length from which a term matches any part of a request ID, whose groups may be all digits.
	minIDTermSize = 4
	// nameConnectors continue a segment of a resource name, if a letter or a digit follows.
	nameConnectors = "-_.:"
)

// jsonEscaper gives the form in which codec.FormatJSONForDisplay shows a value that it cannot put in backquotes.
var jsonEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// MatchesAll reports whether each of terms, which FoldTerms has returned, occurs in a field or in extraText.
// A number matches only whole, and so does each segment of a term with a slash. A lease or a freeze also matches the resources below its own.
func (t *Text) MatchesAll(terms []string, extraText string) bool {
	text := foldCase(strings.Join([]string{
		t.Index, t.Time, t.Principal, t.ID, t.Kind, t.Action, t.Resource, t.Target, t.Resources, t.Parameters, t.Justification, t.Flags,
		t.Outcome, t.Reason, t.Policies, t.Requirements, t.Reviewers, t.Effects, t.ExpiresAt, t.NotBefore, t.SignedWith, extraText,
	}, "\n"))
	_, targetID, _ := strings.Cut(t.Target, " ")
	return !slices.ContainsFunc(terms, func(term string) bool {
		isInID := len(term) >= minIDTermSize && (strings.Contains(t.ID, term) || strings.Contains(targetID, term))
		isEscaped := strings.ContainsAny(term, `"\`) && containsTerm(text, jsonEscaper.Replace(term))
		return !isInID && !isEscaped && !containsTerm(text, term) && !t.coversResource(term)
	})
}

// listCoveringResources returns the resources of the fleet request on which a lease or a freeze would cover one of terms.
func listCoveringResources(request *certificate.Request, terms []string) (resources []string) {
	for resource := range request.AllResources() {
		prefix := foldCase(codec.EscapeText(resource)) + "/"
		if slices.ContainsFunc(terms, func(term string) bool { return strings.HasPrefix(term, prefix) }) {
			resources = append(resources, resource)
		}
	}
	return resources
}

// OperationPolicy is the part of a policy.Set that says on which resources a permit has a lease or freeze operation.
type OperationPolicy interface {
	Digest() certificate.Hash
	PredictOperation(policyIDs []string, resource string) (hasOperation, isKnown bool)
}

// LimitOperation makes t, which shows entry, match terms only below the resources that may have had its operation. A fleet's entry does
// not say which those are, but the scopes of its permits usually do. loadPolicy returns the policy in force, or nil. It reports whether all of those had it.
func (t *Text) LimitOperation(entry *certificate.Entry, terms []string, loadPolicy func() OperationPolicy) (isCertain bool) {
	// With one permit, every resource has its operation.
	if entry.Request == nil || !entry.Request.IsFleet() || len(entry.Decision.PolicyIDs) < 2 || NewOperation(entry) == nil {
		return true
	}
	resources := listCoveringResources(entry.Request, terms)
	if len(resources) == 0 {
		return true
	}
	policy := loadPolicy()
	if policy == nil || policy.Digest() != entry.Decision.PolicyDigest {
		return false
	}
	isCertain = true
	t.setOperatedResources(slices.DeleteFunc(resources, func(resource string) bool {
		hasOperation, isKnown := policy.PredictOperation(entry.Decision.PolicyIDs, resource)
		isCertain = isCertain && isKnown
		return isKnown && !hasOperation
	}))
	return isCertain
}

// setOperatedResources states that the fleet's lease or freeze covers the descendants of no other resources than these.
func (t *Text) setOperatedResources(resources []string) {
	t.hasOperation = t.hasOperation && len(resources) > 0
	names := make([]string, len(resources))
	for i, resource := range resources {
		names[i] = codec.EscapeText(resource)
	}
	t.operatedResources = strings.Join(names, "\n")
}

// coversResource reports whether the entry's lease or freeze is on an ancestor of the resource term.
func (t *Text) coversResource(term string) bool {
	if !t.hasOperation || !strings.Contains(term, "/") {
		return false
	}
	for name := range strings.SplitSeq(foldCase(cmp.Or(t.operatedResources, t.Resources, t.Resource)), "\n") {
		if strings.HasPrefix(term, name+"/") {
			return true
		}
	}
	return false
}

// containsTerm reports whether term occurs in text with a boundary at both of its ends.
func containsTerm(text, term string) bool {
	isPath := strings.Contains(term, "/")
	for start := 0; ; start++ {
		offset := strings.Index(text[start:], term)
		if offset < 0 {
			return false
		}
		start += offset
		if isBoundary(text, start, isPath) && isBoundary(text, start+len(term), isPath) {
			return true
		}
	}
}

// isBoundary reports whether a match may start or end at offset: not within a number, nor, if isPath, within a segment of a name.
func isBoundary(text string, offset int, isPath bool) bool {
	before, after := text[:offset], text[offset:]
	if isPath {
		last, _ := utf8.DecodeLastRuneInString(strings.TrimRight(before, nameConnectors))
		next, _ := utf8.DecodeRuneInString(strings.TrimLeft(after, nameConnectors))
		return !isWordCharacter(last) || !isWordCharacter(next)
	}
	head, tail := strings.TrimRightFunc(before, unicode.IsDigit), strings.TrimLeftFunc(after, unicode.IsDigit)
	if len(head) == len(before) || len(tail) == len(after) {
		return true
	}
	// Digits beside a letter are part of a word, such as a digest, of which any part matches.
	last, _ := utf8.DecodeLastRuneInString(head)
	next, _ := utf8.DecodeRuneInString(tail)
	return unicode.IsLetter(last) || unicode.IsLetter(next)
}

func isWordCharacter(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character) || unicode.IsMark(character)
}

// FoldTerms prepares search terms for MatchesAll.
func FoldTerms(terms []string) []string {
	folded := make([]string, len(terms))
	for i, term := range terms {
		folded[i] = foldCase(codec.EscapeText(term))
	}
	return folded
}

// foldCase passes through upper case, which joins letters that have two lower-case forms.
func foldCase(text string) string { return strings.ToLower(strings.ToUpper(norm.NFC.String(text))) }
