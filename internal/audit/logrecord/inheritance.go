package logrecord

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// LinkInheritance gives the first inheritance entry of each block the part that those entries hold together.
func LinkInheritance(records []Record) {
	for start := 0; start < len(records); {
		first := &records[start]
		start++
		if first.Kind != certificate.EntryInheritance {
			continue
		}
		encoded := append([]byte(nil), first.Payload...)
		for ; start < len(records) && records[start].Kind == certificate.EntryInheritance && records[start].Time == first.Time; start++ {
			encoded = append(encoded, records[start].Payload...)
		}
		part, err := certificate.ParseInheritancePart(encoded)
		if err != nil {
			continue // a replay reports a malformed part
		}
		first.Inheritance, first.Changes = part, part.Changes
	}
}

// matchesInitialState reports whether record, which has no request, registers or restricts the filter's principal and resources.
func (f *Filter) matchesInitialState(record *Record) bool {
	if f.Action != "" || f.Outcome != 0 || f.BreakGlass {
		return false
	}
	rows := record.listInheritedRows()
	return (f.Principal == "" || f.IsPrincipalChanged(record.Changes) || slices.ContainsFunc(rows, f.matchesRowPrincipal)) &&
		(f.Resource == "" || slices.ContainsFunc(record.Changes, f.matchesResourceChange) || slices.ContainsFunc(rows, f.matchesRowResource))
}

func (r *Record) listInheritedRows() []certificate.InheritedRow {
	if r.Inheritance == nil {
		return nil
	}
	return r.Inheritance.Rows
}

// listQuotaGroups returns what may be the principal or the resource by which an inherited quota counts.
// Its key is a policy ID, a colon and that name, and both may contain colons.
func listQuotaGroups(row *certificate.InheritedRow) (groups []string) {
	if row.Kind != certificate.InheritedQuota {
		return nil
	}
	for _, group, _ := strings.Cut(row.Key, ":"); group != ""; _, group, _ = strings.Cut(group, ":") {
		groups = append(groups, group)
	}
	return groups
}

func (f *Filter) matchesRowPrincipal(row certificate.InheritedRow) bool {
	return f.Principal != "" && (row.Holder == f.Principal || slices.Contains(listQuotaGroups(&row), f.Principal))
}

func (f *Filter) matchesRowResource(row certificate.InheritedRow) bool {
	resources := listQuotaGroups(&row)
	if row.Kind == certificate.InheritedLease || row.Kind == certificate.InheritedFreeze {
		resources = []string{row.Key}
	}
	return f.Resource != "" && slices.ContainsFunc(resources, func(resource string) bool { return matchesLineage(f.Resource, resource) })
}

// FormatInitialState shows, in about maxSize bytes, the inherited rows and the
// changes of a record without a request that the filter's principal and resources match.
func (f *Filter) FormatInitialState(record *Record, maxSize int) string {
	var texts []string
	for _, row := range record.listInheritedRows() {
		if f.matchesRowPrincipal(row) || f.matchesRowResource(row) {
			texts = append(texts, formatInheritedRow(&row))
		}
	}
	for _, change := range f.selectChanges(record.Changes) {
		texts = append(texts, changeset.FormatChange(&change))
	}
	size := 0
	for i, text := range texts {
		size += len(text) + len(" | ")
		if size > maxSize && i > 0 {
			return fmt.Sprintf("%s | and %d more, which the JSON form lists", strings.Join(texts[:i], " | "), len(texts)-i)
		}
	}
	return strings.Join(texts, " | ")
}

func formatInheritedRow(row *certificate.InheritedRow) string {
	text := fmt.Sprintf("inherited %s %s", row.Kind, row.Key)
	if row.Holder != "" {
		text += " of " + row.Holder
	}
	if len(row.Durations) > 0 {
		text += fmt.Sprintf(" for %s", row.Durations[len(row.Durations)-1].Round(time.Second))
	}
	return codec.EscapeText(text)
}

// CountInheritanceEntries returns the number of entries of the inherited part with which block starts.
func CountInheritanceEntries(block *certificate.Block) (count uint64) {
	for _, entry := range block.Entries {
		summary, err := certificate.PeekEntry(entry)
		if err != nil || summary.Kind != certificate.EntryInheritance {
			break
		}
		count++
	}
	return count
}
