package roster

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// The columns of a period. With a type, such as expires_at:string, either is an attribute, and with :int it is refused.
var (
	startColumn  = column{name: "starts_at"}
	expiryColumn = column{name: "expires_at"}
)

// roleColumn, instead of rolesColumn, makes a file a rota.
const roleColumn = "role"

const monthNames = `(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)\.?`

var (
	// datePattern matches a cell that is a date, in any order of its fields, or starts with one.
	datePattern = regexp.MustCompile(`(?i)^(?:[a-z]+,? )?(?:` +
		`\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.] ?\d\d?[-/.] ?(?:\d\d){1,2}|\d{8}T\d{4,6}Z?|` +
		`20[2-9]\d[-/](?:0[1-9]|1[0-2])|(?:0?[1-9]|1[0-2])/20[2-9]\d|\d{4}[年년] ?\d\d?[月월].*|\d\d?\.? (?:de )?\pL{3,}\.? (?:de )?20[2-9]\d|` + monthNames + `(?: +\d\d?|-[2-9]\d)|` +
		`\d\d?(?:st|nd|rd|th|\.)?[- ]?` + monthNames + `(?:[-, ]*(?:\d\d){1,2})?|` + monthNames + `(?: \d\d?(?:st|nd|rd|th)?,?)?[- ]\d{4})(?:$|[T, ]|[+-]\d\d:)`)
	// boundHeaderPattern matches a header that names a bound, whatever its cells hold.
	boundHeaderPattern = regexp.MustCompile(`expir|^starts?_?at$|^valid_?(?:from|until|to)$|^(?:start|end|leaving|leave|termination)_?(?:date|time)$`)
)

// ParseTime parses the bound of a period. It needs an offset, since a wrong guess of the time zone would move the bound by hours.
func ParseTime(text string) (certificate.Timestamp, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04:05Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02 15:04:05Z0700"} {
		if parsed, err := time.Parse(layout, text); err == nil && parsed.Unix() > 0 {
			return certificate.TimestampOf(parsed), nil
		}
	}
	return 0, fmt.Errorf("%.40q is not a time after 1970 in RFC 3339 with an offset, such as 2027-03-05T17:00:00Z or 2027-03-05T17:00:00+01:00", text)
}

func (c column) isBound() bool { return c == startColumn || c == expiryColumn }

func (t *table) hasPeriod() bool {
	return t.kind != certificate.ChangePutResource && slices.ContainsFunc(t.columns, column.isBound)
}

// parseBound sets the bound of period that column names, unless cell is empty.
func parseBound(period *certificate.Period, column column, cell string) (err error) {
	switch {
	case cell == "":
	case column == startColumn:
		period.StartsAt, err = ParseTime(cell)
	default:
		period.ExpiresAt, err = ParseTime(cell)
	}
	return err
}

// checkPeriodCells refuses a row that parseRow accepts, if access could start or end at another time than its author expects.
func (t *table) checkPeriodCells(cells []string) error {
	if t.kind == certificate.ChangePutResource {
		return nil
	}
	for i, c := range t.columns[:t.namedColumnCount] {
		isAttribute := c.valueType == "" && !c.isBound() && !slices.Contains([]string{principalColumn, rolesColumn, publicKeyColumn}, c.name)
		switch cell := cells[i]; {
		case t.kind == certificate.ChangeSetGrants:
			if c.isBound() && cell == "" {
				return fmt.Errorf("column %s is empty, as under a merged cell; every shift needs a start and an expiry", c.name)
			}
		case cell != "" && c.valueType == "int" && (column{name: c.name}).isBound():
			return fmt.Errorf("column %s: %.40q would become an attribute, which starts and ends no access; remove :int and give times in RFC 3339, or rename the column", c.name, cell)
		case cell == "" || !isAttribute:
		case datePattern.MatchString(cell) || boundHeaderPattern.MatchString(c.name):
			return fmt.Errorf("column %s: %.40q would become an attribute, which starts and ends no access; name the column %s or %s, or end its header in :string",
				c.name, cell, startColumn.name, expiryColumn.name)
		case c.name == roleColumn && t.hasPeriod():
			return fmt.Errorf("column %s: %.40q would become an attribute, and the period that of the principal; remove the column %s to make the file a rota, or end this header in :string",
				c.name, cell, rolesColumn)
		}
	}
	return nil
}

// checkRotaHeader requires both bounds, and refuses any other column, which a rota could only ignore.
func (t *table) checkRotaHeader() error {
	for _, c := range t.columns {
		if c.name != "" && c.name != principalColumn && c.name != roleColumn && !c.isBound() {
			return fmt.Errorf("a file with the column %s is a rota, which has only %s, %[1]s, %[3]s and %[4]s; remove the column %[5]s, or rename %[1]s to %[6]s to replace permanent roles",
				roleColumn, principalColumn, startColumn.name, expiryColumn.name, c.name, rolesColumn)
		}
	}
	if !slices.Contains(t.columns, startColumn) || !slices.Contains(t.columns, expiryColumn) {
		return fmt.Errorf("a file with the column %s is a rota, which needs both %s and %s; add the other, or rename %[1]s to %[4]s to set each principal's roles and period",
			roleColumn, startColumn.name, expiryColumn.name, rolesColumn)
	}
	return nil
}

// convertToGrants turns the Roles and the Period of a rota's row into its Grants.
func convertToGrants(row *certificate.Change) error {
	if len(row.Roles) == 0 {
		return fmt.Errorf("column %s is empty", roleColumn)
	}
	if row.Period == (certificate.Period{}) {
		return fmt.Errorf("a shift needs %s and %s; a permanent role belongs in a file with the column %s", startColumn.name, expiryColumn.name, rolesColumn)
	}
	for _, role := range row.Roles {
		row.Grants = append(row.Grants, certificate.RoleGrant{Role: role, Period: row.Period})
	}
	return nil
}

// addPeriod records the period of row, which t has parsed, and returns row without it.
func (p *parser) addPeriod(t *table, row certificate.Change) certificate.Change {
	if t.hasPeriod() {
		p.periods = append(p.periods, certificate.Change{Kind: certificate.ChangeSetPeriod, Name: row.Name, Period: row.Period})
	}
	row.Period = certificate.Period{}
	return row
}

// addRota takes the grants of one file, whose starts apply only to its own principals.
func (p *parser) addRota(rota Rota) {
	starts := rota.findStarts()
	for name, grants := range rota {
		p.grants[name] = append(p.grants[name], grants...)
		if p.rotaStarts[name] == nil {
			p.rotaStarts[name] = roleStarts{}
		}
		for role, start := range starts {
			p.rotaStarts[name].addStart(role, start)
		}
	}
}

// Rota holds grants by principal.
type Rota map[string][]certificate.RoleGrant

// roleStarts holds the earliest start of each of some roles.
type roleStarts map[string]certificate.Timestamp

func (s roleStarts) addStart(role string, start certificate.Timestamp) {
	if earliest, exists := s[role]; !exists || start < earliest {
		s[role] = start
	}
}

func (r Rota) findStarts() roleStarts {
	starts := roleStarts{}
	for _, grants := range r {
		for _, grant := range grants {
			starts.addStart(grant.Role, grant.Period.StartsAt)
		}
	}
	return starts
}

// MergeRota returns a certificate.ChangeSetGrants for each principal of r.Rota, sorted by name. current holds the grants in force.
//
// For each of its roles, a file replaces its principals' grants from its earliest start of that role on, so next month's rota keeps
// the rest of this month's. Grants that ended before obsoleteAt are dropped. others are the changes that would
// also end those roles, at the earliest start in any file, for the principals whom that file omits. Each replaces any of changes for its principal.
func (r *Roster) MergeRota(current map[string][]certificate.RoleGrant, obsoleteAt certificate.Timestamp) (changes, others certificate.ChangeSet, err error) {
	cutGrants := func(name string, starts roleStarts) (kept []certificate.RoleGrant, isCut bool) {
		for _, grant := range current[name] {
			start, isReplaced := starts[grant.Role]
			if isReplaced && !grant.Period.HasExpired(start) {
				isCut, grant.Period.ExpiresAt = isCut || !grant.Period.HasExpired(obsoleteAt), start
				if grant.Period.StartsAt >= start {
					continue
				}
			}
			if !grant.Period.HasExpired(obsoleteAt) {
				kept = append(kept, grant)
			}
		}
		return kept, isCut
	}
	starts := r.Rota.findStarts()
	for name, grants := range r.Rota {
		grants = slices.DeleteFunc(slices.Clone(grants), func(grant certificate.RoleGrant) bool { return grant.Period.HasExpired(obsoleteAt) })
		kept, _ := cutGrants(name, r.rotaStarts[name])
		if keptByAll, _ := cutGrants(name, starts); !slices.Equal(keptByAll, kept) {
			others = append(others, certificate.Change{Kind: certificate.ChangeSetGrants, Name: name, Grants: certificate.SortGrants(append(keptByAll, grants...))})
		}
		merged := certificate.SortGrants(append(kept, grants...))
		if len(merged) > certificate.MaxGrantCount {
			err = errors.Join(err, fmt.Errorf("principal %q would have %d grants, and the limit is %d; import a shorter rota", name, len(merged), certificate.MaxGrantCount))
		}
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetGrants, Name: name, Grants: merged})
	}
	for name := range current {
		if kept, isCut := cutGrants(name, starts); isCut && r.Rota[name] == nil {
			others = append(others, certificate.Change{Kind: certificate.ChangeSetGrants, Name: name, Grants: kept})
		}
	}
	compareNames := func(a, b certificate.Change) int { return cmp.Compare(a.Name, b.Name) }
	slices.SortFunc(changes, compareNames)
	slices.SortFunc(others, compareNames)
	return changes, others, err
}
