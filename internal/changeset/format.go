package changeset

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// privilegedRoles change the council, read its whole log, or enroll keys.
var privilegedRoles = []string{certificate.RoleAdministrator, certificate.RoleAuditor, certificate.RoleHelpdesk}

// Summarize describes a governance request on one line, without fetching its parts.
func Summarize(request *certificate.Request) string {
	if len(request.Parts) > 0 {
		return fmt.Sprintf("changes in %d uploaded parts", len(request.Parts))
	}
	changes, err := certificate.ParseChangeSet(request.Payload)
	switch {
	case err != nil || len(changes) == 0:
		return "malformed change set"
	case len(changes) == 1:
		return FormatChange(&changes[0])
	}
	var marks []string
	for _, change := range chainPrevious(changes) {
		for _, mark := range listMarks(&change) {
			marks = append(marks, " ["+mark+"]")
		}
	}
	slices.Sort(marks)
	return fmt.Sprintf("%d changes%s, starting with %s", len(changes), strings.Join(slices.Compact(marks), ""), FormatChange(&changes[0]))
}

// FormatChange shows change on one line, as its difference from change.Previous
// if it has one. It leaves out a policy's text and a membership's members.
func FormatChange(change *certificate.Change) string {
	if differences := listDifferences(change); len(differences) > 0 {
		return codec.EscapeText(formatHeading(change) + ": " + strings.Join(differences, "; "))
	}
	return codec.EscapeText(formatHeading(change))
}

// hasPreviousRecord reports whether change updates or deletes a principal or a resource whose fields are known.
func hasPreviousRecord(change *certificate.Change) bool {
	return change.Name != "" && change.Previous != nil && change.Previous.Exists
}

// formatHeading shows change without what listDifferences lists.
func formatHeading(change *certificate.Change) string {
	text := change.Kind.String() + " " + formatFields(change)
	for _, mark := range listMarks(change) {
		text += " [" + mark + "]"
	}
	return text
}

func formatFields(change *certificate.Change) string {
	formatValue := func(format func(uint32) string) string {
		if change.Previous == nil {
			return "to " + format(change.Value)
		}
		return "from " + format(change.Previous.Value) + " to " + format(change.Value)
	}
	formatNumber := func(value uint32) string { return strconv.FormatUint(uint64(value), 10) }
	switch change.Kind {
	case certificate.ChangeSetPolicy:
		return fmt.Sprintf("with SHA-256 %x", sha256.Sum256([]byte(change.Policy)))
	case certificate.ChangeSetThreshold:
		return formatValue(formatNumber) + " administrators"
	case certificate.ChangeSetRules:
		return formatValue(formatNumber)
	case certificate.ChangeSetSnapshotPeriod:
		return formatValue(func(value uint32) string { return (time.Duration(value) * time.Millisecond).String() })
	case certificate.ChangeSetHelpdeskThreshold:
		return formatValue(formatNumber) + " of the help desk (0 gives it no powers)"
	case certificate.ChangeSetEnrollmentDelay:
		return formatValue(func(value uint32) string { return (time.Duration(value) * time.Second).String() })
	case certificate.ChangeSetRetention:
		return formatValue(func(dayCount uint32) string {
			if dayCount == 0 {
				return "keep every entry"
			}
			return fmt.Sprintf("DELETE entries after %d days", dayCount)
		})
	case certificate.ChangePlaceHold, certificate.ChangeReleaseHold:
		return strconv.Quote(change.LegalHold)
	case certificate.ChangeOverrideInherited:
		return fmt.Sprintf("%q, which resources may therefore lose", change.Attribute)
	case certificate.ChangeIgnoreProblems:
		return "of the policy and the registry, so a restriction may stop applying"
	case certificate.ChangeSetLeaderOrder:
		if change.Previous == nil {
			return fmt.Sprintf("to %q", change.Sites)
		}
		return fmt.Sprintf("from %q to %q", change.Previous.Sites, change.Sites)
	case certificate.ChangeSetMembership:
		membership := change.Membership
		return fmt.Sprintf("%d, of %d members with a quorum of %d", membership.Sequence(), len(membership.Members()), membership.QuorumSize())
	}
	if isTermsKind(change.Kind) {
		return formatTerms(change)
	}
	text := strconv.Quote(change.Name)
	if hasPreviousRecord(change) && change.Kind.ReplacesValue() {
		return text
	}
	if change.Kind == certificate.ChangePutPrincipal {
		text += fmt.Sprintf(" roles %q", change.Roles)
	}
	if change.Kind == certificate.ChangePutPrincipal || change.Kind == certificate.ChangePutResource {
		text += " attributes " + codec.FormatJSONForDisplay(change.Attributes.String())
	}
	for _, key := range change.Keys {
		text += " key " + key.Describe()
	}
	if change.Previous != nil && !change.Previous.Exists {
		text += " (not registered before)"
	}
	return text
}

// listDifferences returns what change removes, marked "-", changes, marked "~", and adds, marked "+".
func listDifferences(change *certificate.Change) (differences []string) {
	addAll := func(prefix string, names []string) {
		for _, name := range names {
			differences = append(differences, fmt.Sprintf("%s %q", prefix, name))
		}
	}
	switch previous := change.Previous; {
	case change.Kind == certificate.ChangeSetPolicy && previous != nil:
		comparison, err := policy.Compare(previous.Policy, change.Policy)
		if err != nil {
			return []string{fmt.Sprintf("! the rules were not compared, so read the whole text: %.200s", err)}
		}
		addAll("- rule", comparison.Removed)
		addAll("~ rule", comparison.Changed)
		addAll("+ rule", comparison.Added)
		for _, warning := range comparison.Warnings {
			differences = append(differences, "! warning: "+warning)
		}
	case change.Kind == certificate.ChangeSetGrants:
		return compareGrants(change)
	case hasPreviousRecord(change) && change.Kind.ReplacesValue() && !isTermsKind(change.Kind):
		addAll("- role", subtractRoles(previous.Roles, change.Roles))
		addAll("+ role", subtractRoles(change.Roles, previous.Roles))
		differences = append(differences, compareAttributes(previous.Attributes, change.Attributes)...)
		for _, key := range change.Keys {
			differences = append(differences, "+ key "+key.Describe())
		}
	}
	return differences
}

func subtractRoles(roles, others []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(roles))), func(role string) bool { return slices.Contains(others, role) })
}

func compareAttributes(previous, next certificate.Context) (differences []string) {
	before, after := formatAttributes(previous), formatAttributes(next)
	names := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if before[name] != "" && before[name] != after[name] {
			differences = append(differences, "- attribute "+before[name])
		}
		if after[name] != "" && before[name] != after[name] {
			differences = append(differences, "+ attribute "+after[name])
		}
	}
	return differences
}

// formatAttributes returns, by name, each attribute as a JSON object.
func formatAttributes(attributes certificate.Context) map[string]string {
	texts := map[string]string{}
	for name, value := range attributes.All() {
		texts[name] = policy.FormatAttribute(name, value)
	}
	return texts
}

// FormatMember shows every field of member on one line.
func FormatMember(member certificate.Member) string {
	return fmt.Sprintf("member %d site %s peer %s api %s signing key %s transport key %s",
		member.ID, member.Site, member.PeerAddress, member.APIAddress, member.SigningKey, member.TransportKey)
}
