// Package roster reads principals and resources from CSV files as spreadsheets
// save them.
//
// A principal file has the columns principal and roles, and may have public_key; a resource
// file has the column resource. Every other column is an attribute, and its
// header may end in :int, :bool, :list or :string. The columns starts_at and expires_at
// hold a principal's period. A rota has those two, principal and role.
package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/keys"
)

// maxErrorCount bounds the row errors that one call reports.
const maxErrorCount = 10

// Roster is the contents of some files.
type Roster struct {
	// Changes has one change for each row of a principal or a resource, and then the principals' periods.
	Changes certificate.ChangeSet
	Rota    Rota
	// columns has those of the file of each row.
	columns map[rowKey][]column
	rows    []sourceRow
	// rotaStarts has, for each principal of Rota, the earliest start of each role in the files that list that principal.
	rotaStarts  map[string]roleStarts
	policyRoles roleSpellings
}

// sourceRow is a parsed row, with its period, and the file that has it.
type sourceRow struct {
	change   certificate.Change
	location string
	columns  []column
}

type rowKey struct {
	kind certificate.ChangeKind
	name string
}

// ListMissingColumns returns the attributes in change.Previous for which the file of change has no column.
func (r *Roster) ListMissingColumns(change *certificate.Change) (attributes []string) {
	if change.Previous == nil {
		return nil
	}
	for attribute := range change.Previous.Attributes.All() {
		if !slices.ContainsFunc(r.columns[rowKey{change.Kind, change.Name}], func(c column) bool { return c.name == attribute }) {
			attributes = append(attributes, attribute)
		}
	}
	return attributes
}

// Load returns the Changes of Read, and its Rota for principals without grants. It applies Check without a registry.
func Load(policyText string, paths ...string) (certificate.ChangeSet, error) {
	roster, err := Read(policyText, paths...)
	if err != nil {
		return nil, err
	}
	if err := roster.Check(nil); err != nil {
		return nil, err
	}
	grants, _, err := roster.MergeRota(nil, 0)
	return append(roster.Changes, grants...), err
}

// Read returns the rows of the files at paths, or the errors of the first
// few bad rows. A role must have the case in which policyText names it.
func Read(policyText string, paths ...string) (*Roster, error) {
	parser := parser{roles: newRoleSpellings(policyText), grants: Rota{}, rotaStarts: map[string]roleStarts{}}
	for _, path := range paths {
		data, err := codec.ReadFile(path, codec.MaxInputSize)
		if err != nil {
			return nil, err
		}
		parser.parseFile(path, data)
	}
	changes, err := parser.finish()
	if err != nil {
		return nil, err
	}
	roster := &Roster{slices.Concat(changes, parser.periods), parser.grants, make(map[rowKey][]column, len(changes)), parser.rows, parser.rotaStarts, newRoleSpellings(policyText)}
	for _, row := range parser.rows {
		roster.columns[rowKey{row.change.Kind, row.change.Name}] = row.columns
	}
	return roster, nil
}

type parser struct {
	changes    certificate.ChangeSet
	rows       []sourceRow
	periods    certificate.ChangeSet
	grants     Rota
	rotaStarts map[string]roleStarts
	errs       []error
	roles      roleSpellings
	locations  map[string]string // where each name and key was first used
}

func (p *parser) finish() (certificate.ChangeSet, error) {
	if len(p.errs) > 0 {
		return nil, joinRowErrors(p.errs)
	}
	return p.changes, nil
}

// joinRowErrors is errors.Join for the first maxErrorCount of errs.
func joinRowErrors(errs []error) error {
	if extraCount := len(errs) - maxErrorCount; extraCount > 0 {
		errs = append(errs[:maxErrorCount], fmt.Errorf("and %d more rows with errors", extraCount))
	}
	return errors.Join(errs...)
}

func (p *parser) parseFile(name string, data []byte) {
	table, err := readTable(data)
	if err != nil {
		p.errs = append(p.errs, fmt.Errorf("%s: %w", name, err))
		return
	}
	rota := Rota{}
	for _, row := range table.rows {
		location := fmt.Sprintf("%s line %d", name, row.line)
		change, err := table.parseRow(row.cells)
		if err == nil {
			err = cmp.Or(p.roles.addRoles(change.Roles), table.checkPeriodCells(row.cells))
		}
		isRota := table.kind == certificate.ChangeSetGrants
		if err == nil && !isRota {
			err = p.checkUnique(&change, location)
		}
		if err != nil {
			p.errs = append(p.errs, fmt.Errorf("%s: %w", location, err))
		}
		p.rows = append(p.rows, sourceRow{change, location, table.columns})
		if isRota {
			rota[change.Name] = append(rota[change.Name], change.Grants...)
		} else {
			p.changes = append(p.changes, p.addPeriod(table, change))
		}
	}
	p.addRota(rota)
}

func (p *parser) checkUnique(change *certificate.Change, location string) error {
	subjects := []string{fmt.Sprintf("%s %q", strings.TrimPrefix(change.Kind.String(), "put-"), change.Name)}
	for _, key := range change.Keys {
		subjects = append(subjects, "key "+key.Fingerprint())
	}
	if p.locations == nil {
		p.locations = map[string]string{}
	}
	for _, subject := range subjects {
		if first, exists := p.locations[subject]; exists {
			return fmt.Errorf("%s is already in %s", subject, first)
		}
		p.locations[subject] = location
	}
	return nil
}

func (t *table) parseRow(cells []string) (certificate.Change, error) {
	change := certificate.Change{Kind: t.kind}
	if err := t.checkNotHeader(cells); err != nil {
		return change, err
	}
	if len(cells) < t.namedColumnCount {
		return change, fmt.Errorf("row has %d cells, but the header has %d", len(cells), t.namedColumnCount)
	}
	attributes := map[string]any{}
	for i, cell := range cells {
		if i >= len(t.columns) || t.columns[i].name == "" {
			if cell != "" {
				return change, fmt.Errorf("cell %d holds %.40q, but has no header; quote a value that contains the delimiter", i+1, cell)
			}
			continue
		}
		if err := parseCell(&change, attributes, t.columns[i], cell); err != nil {
			return change, fmt.Errorf("column %s: %w", t.columns[i].name, err)
		}
	}
	if err := change.Period.Validate(); err != nil {
		return change, err
	}
	if t.kind == certificate.ChangeSetGrants {
		err := convertToGrants(&change)
		return change, err
	}
	var err error
	change.Attributes, err = certificate.NewContext(attributes)
	if err == nil && t.kind == certificate.ChangePutResource {
		err = cmp.Or(t.checkResourceRow(&change), certificate.ValidateCanonicalResource(change.Name))
	}
	if err == nil && t.kind == certificate.ChangePutPrincipal && len(change.Keys) == 0 {
		err = checkKeylessRow(&change)
	}
	return change, err
}

func parseCell(change *certificate.Change, attributes map[string]any, column column, cell string) (err error) {
	if err := checkCellText(cell); err != nil {
		return err
	}
	isPrincipal, isRota := change.Kind != certificate.ChangePutResource, change.Kind == certificate.ChangeSetGrants
	if isName := !isPrincipal && column.name == resourceColumn || column.valueType == "list"; isName && !norm.NFC.IsNormalString(cell) {
		return fmt.Errorf("%+.80q is not in Unicode NFC, and names compare byte for byte; save the file in NFC, or use `governance put-resource` or `put-principal` for these bytes", cell)
	}
	cell = norm.NFC.String(cell)
	switch {
	case isPrincipal && column.name == principalColumn:
		change.Name, err = cell, cmp.Or(certificate.ValidateName("principal", cell), certificate.ValidateCanonicalName("principal", cell))
	case !isPrincipal && column.name == resourceColumn:
		change.Name, err = cell, certificate.ValidateResource(cell)
	case isPrincipal && column.isBound():
		err = parseBound(&change.Period, column, cell)
	case isPrincipal && column.name == rolesColumn, isRota && column.name == roleColumn:
		change.Roles, err = parseRoles(cell)
	case cell == "":
	case isPrincipal && column.name == publicKeyColumn:
		change.Keys, err = ParseKeys(cell)
	case isPrincipal && publicKeyPattern.MatchString(cell):
		err = fmt.Errorf("the cell holds a public key, which would become an attribute; name the column %s", publicKeyColumn)
	default:
		attributes[column.name], err = parseAttribute(column, cell)
	}
	return err
}

// ParseKeys parses one or more OpenSSH public keys, one on each line.
func ParseKeys(text string) ([]certificate.PrincipalKey, error) {
	if strings.Contains(text, "PRIVATE KEY-----") {
		return nil, errors.New("this is a private key; use the .pub file")
	}
	var principalKeys []certificate.PrincipalKey
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		// The parser would take a second key for the comment of the first.
		if strings.Count(line, " AAAA") > 1 {
			return nil, errors.New("two public keys are on one line; put each on its own line")
		}
		publicKey, _, err := keys.ParsePublicKey([]byte(strings.Join(fields, " ")))
		if err != nil {
			return nil, fmt.Errorf("%.40q: %w", line, err)
		}
		key, err := certificate.NewPrincipalKey(publicKey)
		if err != nil {
			return nil, err
		}
		principalKeys = append(principalKeys, key)
	}
	if len(principalKeys) == 0 || len(principalKeys) > certificate.MaxKeyCount {
		return nil, fmt.Errorf("expected 1 to %d public keys, found %d", certificate.MaxKeyCount, len(principalKeys))
	}
	return principalKeys, nil
}
