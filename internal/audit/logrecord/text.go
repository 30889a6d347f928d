package logrecord

import (
	"fmt"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// FormatChanges shows changes on one line. Beyond about maxSize bytes it says how many it has
// left out, and shows only those of the filter's principal and resources, if there are any. It verifies no attestation if isDenied.
func (f *Filter) FormatChanges(changes certificate.ChangeSet, isDenied bool, maxSize int) string {
	if isDenied {
		changes = changeset.OmitAttestations(changes)
	}
	texts := formatLeadingChanges(changes, maxSize)
	if len(texts) == len(changes) {
		return strings.Join(texts, " | ")
	}
	if selected := f.selectChanges(changes); len(selected) > 0 {
		texts = formatLeadingChanges(selected, maxSize)
	}
	return fmt.Sprintf("%s | and %d more changes, which the JSON form lists", strings.Join(texts, " | "), len(changes)-len(texts))
}

// formatLeadingChanges formats the changes that fit in about maxSize bytes, and at least the first.
func formatLeadingChanges(changes certificate.ChangeSet, maxSize int) (texts []string) {
	size := 0
	for i := range changes {
		text := changeset.FormatChange(&changes[i])
		size += len(text) + len(" | ")
		if size > maxSize && i > 0 {
			break
		}
		texts = append(texts, text)
	}
	return texts
}

// FormatResources is subject.DescribeResources. Of a fleet that the filter matches in part, it shows that part.
func (f *Filter) FormatResources(subject *describe.Subject) string {
	var selected []string
	for resource := range subject.Resources.All() {
		if matchesLineage(f.Resource, resource) {
			selected = append(selected, resource)
		}
	}
	switch total := subject.Resources.Len(); len(selected) {
	case 0, total:
		return subject.DescribeResources()
	case 1:
		return fmt.Sprintf("%s, 1 of %d resources", selected[0], total)
	default:
		return fmt.Sprintf("%s to %s, %d of %d resources", selected[0], selected[len(selected)-1], len(selected), total)
	}
}
