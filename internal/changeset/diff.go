package changeset

import (
	"fmt"
	"slices"
	"strings"

	"github.com/aymanbagabas/go-udiff"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Diff is what a change set changes.
type Diff struct {
	// Text is escaped, and has one line for each difference.
	Text  string `json:"diff"`
	Gains []Gain `json:"gains,omitempty"`
	// Overrides are known only until the decision, because they depend on the current state.
	Overrides []policy.Override `json:"overrides,omitempty"`
	// ReadErr is set if the diff lacks the current state that it needs, and so may not show a gain or an override.
	ReadErr error `json:"-"`
}

func (d *Diff) addOverrides(overrides []policy.Override) {
	d.Overrides = overrides
	for _, line := range policy.SummarizeOverrides(overrides) {
		d.Text += codec.EscapeText("! "+line) + "\n"
	}
}

// NewDiff compares each change with its Previous, and a membership with the one
// that it follows in council. A change without a Previous is shown whole.
func NewDiff(changes certificate.ChangeSet, council *certificate.Council) *Diff {
	diff := &Diff{}
	var lines, lossLines []string
	unchangedCount, unrecordedCount := 0, 0
	for _, change := range chainPrevious(changes) {
		details := listDetails(&change, council)
		if change.Previous == nil && change.Kind.ReplacesValue() {
			unrecordedCount++
		}
		if isUnchanged(&change) {
			unchangedCount++
			continue
		}
		lines, diff.Gains = append(lines, "  "+formatHeading(&change)), append(diff.Gains, listGains(&change)...)
		for _, detail := range details {
			lines = append(lines, "    "+detail)
		}
		for _, mark := range listLossMarks(&change) {
			lossLines = append(lossLines, fmt.Sprintf("%s: %q", mark, change.Name))
		}
	}
	lines = slices.Insert(lines, 0, fmt.Sprintf("Changes (%d):", len(changes)-unchangedCount))
	if unchangedCount > 0 {
		lines = append(lines, fmt.Sprintf("Not shown, because they equal the values that they replace: %d.", unchangedCount))
	}
	if unrecordedCount > 0 {
		lines = append(lines, fmt.Sprintf("Shown whole, because the proposal does not record the values that they replace: %d.", unrecordedCount))
	}
	// The end of a long list is what stays on a reviewer's screen.
	for _, gain := range diff.Gains {
		lines = append(lines, fmt.Sprintf("%s: %q", gain.formatMark(), gain.Principal))
	}
	lines = append(lines, lossLines...)
	for i, line := range lines {
		lines[i] = codec.EscapeText(line) + "\n"
	}
	diff.Text = strings.Join(lines, "")
	return diff
}

// DescribeLogged is NewDiff for the changes that entry proposes.
func DescribeLogged(entry *certificate.Entry, changes certificate.ChangeSet, council *certificate.Council) *Diff {
	isDenied := entry.Kind == certificate.EntryRequest && entry.Decision.Outcome == certificate.OutcomeDenied
	if isDenied {
		changes = OmitAttestations(changes)
	}
	diff := NewDiff(changes, council)
	if isDenied && slices.ContainsFunc(changes, func(change certificate.Change) bool { return change.Previous != nil }) {
		diff.Text = "The replaced values are the proposer's claim, which the council has not confirmed.\n" + diff.Text
	}
	return diff
}

// chainPrevious returns a copy of changes in which a second change of one
// subject has the result of the first as its Previous.
func chainPrevious(changes certificate.ChangeSet) certificate.ChangeSet {
	type subject struct {
		kind certificate.ChangeKind
		name string
	}
	chained, written := slices.Clone(changes), map[subject]*certificate.Previous{}
	for i := range chained {
		change, key := &chained[i], subject{chained[i].Kind, chained[i].Name}
		switch change.Kind {
		case certificate.ChangeDeleteResource:
			key.kind = certificate.ChangePutResource
		case certificate.ChangeAddKeys, certificate.ChangeResume, certificate.ChangeSetKeyPeriod:
			key.kind = certificate.ChangePutPrincipal
		}
		if earlier := written[key]; earlier != nil {
			change.Previous = keepPrivileges(*earlier, change)
		}
		if change.Kind.ReplacesValue() {
			written[key] = getResult(change)
		}
	}
	return chained
}

// keepPrivileges returns earlier, the result of a change of the same subject, with the roles and the grants that
// it does not hold and that Current.fillMissing has put in change.Previous. The marks of change depend on them.
func keepPrivileges(earlier certificate.Previous, change *certificate.Change) *certificate.Previous {
	if change.Previous != nil && needsCurrentRoles(change) {
		earlier.Grants = change.Previous.Grants
		if change.Kind == certificate.ChangeSetPeriod {
			earlier.Roles = change.Previous.Roles
		}
	}
	return &earlier
}

// getResult returns the value that a change of a kind that replaces one leaves.
func getResult(change *certificate.Change) *certificate.Previous {
	return &certificate.Previous{
		Exists: change.Kind != certificate.ChangeDeleteResource, Roles: subtractRoles(change.Roles, nil),
		Attributes: change.Attributes, Policy: change.Policy, Value: change.Value, Sites: change.Sites,
		Period: change.Period, Grants: certificate.SortGrants(change.Grants),
	}
}

func isUnchanged(change *certificate.Change) bool {
	return change.Kind.ReplacesValue() && change.Previous != nil && change.Previous.Exists && len(change.Keys) == 0 && getResult(change).Equal(change.Previous)
}

func listDetails(change *certificate.Change, council *certificate.Council) []string {
	switch {
	case change.Kind == certificate.ChangeSetMembership:
		return compareMemberships(findPredecessor(council, change.Membership), change.Membership)
	case change.Kind != certificate.ChangeSetPolicy:
		return listDifferences(change)
	case change.Previous != nil:
		return append(listDifferences(change), comparePolicyTexts(change.Previous.Policy, change.Policy)...)
	}
	var lines []string
	for line := range strings.Lines(change.Policy) {
		lines = append(lines, "| "+formatPolicyLine(line))
	}
	return lines
}

func formatPolicyLine(line string) string {
	return strings.ReplaceAll(strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r"), "\t", "    ")
}

// comparePolicyTexts returns a unified diff in which line endings do not count.
func comparePolicyTexts(previous, next string) (lines []string) {
	normalizeEndings := func(text string) string {
		return strings.TrimSuffix(strings.ReplaceAll(text, "\r\n", "\n"), "\n") + "\n"
	}
	previous, next = normalizeEndings(previous), normalizeEndings(next)
	if previous == next {
		return []string{"only the line endings differ"}
	}
	unified, err := udiff.ToUnified("", "", previous, udiff.Lines(previous, next), udiff.DefaultContextLines)
	if err != nil {
		panic(fmt.Sprintf("the edits of udiff.Lines do not apply to their own text: %v", err))
	}
	const labelLineCount = 2
	for _, line := range slices.Collect(strings.Lines(unified))[labelLineCount:] {
		lines = append(lines, formatPolicyLine(line))
	}
	return lines
}

// findPredecessor returns the membership that next follows, or nil if council has none.
func findPredecessor(council *certificate.Council, next *certificate.Membership) *certificate.Membership {
	switch sequence := next.Sequence(); {
	case council == nil || sequence == 0 || sequence > uint64(len(council.Transitions()))+1:
		return nil
	case sequence == 1:
		return council.Genesis().Membership
	}
	return council.Transitions()[next.Sequence()-2].Next
}

func compareMemberships(previous, next *certificate.Membership) (lines []string) {
	addMissing := func(mark string, from, in *certificate.Membership) {
		for _, member := range from.Members() {
			if in == nil || !slices.Contains(in.Members(), member) {
				lines = append(lines, mark+FormatMember(member))
			}
		}
	}
	if previous == nil {
		addMissing("| ", next, nil)
		return lines
	}
	addMissing("- ", previous, next)
	addMissing("+ ", next, previous)
	return lines
}
