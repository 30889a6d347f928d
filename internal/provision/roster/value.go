package roster

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/bulwark-council/bulwark/internal/codec"
)

var (
	// integerPattern allows a zero fraction, as in 80.0 and 80,00, but not one
	// of three digits, which could be a thousands group.
	integerPattern = regexp.MustCompile(`^([+-]?[0-9]+)(?:[.,]0{1,2})?$`)
	// typedPattern matches what a policy author would expect not to be a string.
	typedPattern = regexp.MustCompile(`^(?i:[+-]?[0-9][0-9.,]*|true|false)$`)
	// formulaPattern matches a spreadsheet's error values and ="..." text guard.
	formulaPattern = regexp.MustCompile(`^(?:#(?:N/A|[A-Z/0]+[!?])|#{3,}|=".*")$`)
)

// noBreakSpaceReplacer undoes what a web page or a word processor does to a space, which a policy's string would not equal.
var noBreakSpaceReplacer = strings.NewReplacer("\u00a0", " ", "\u2007", " ", "\u202f", " ")

var attributeParsers = map[string]func(cell string) (any, error){
	"":       parseUntyped,
	"string": func(cell string) (any, error) { return cell, nil },
	"int":    parseInteger,
	"bool":   parseBoolean,
	"list":   parseList,
}

func parseAttribute(column column, cell string) (any, error) {
	return attributeParsers[column.valueType](noBreakSpaceReplacer.Replace(cell))
}

// checkCellText refuses text that a spreadsheet damaged or that a reviewer
// could not see.
func checkCellText(cell string) error {
	switch {
	case strings.ContainsRune(cell, utf8.RuneError):
		return fmt.Errorf(`%.40q is not valid UTF-8; save the file as "CSV UTF-8"`, cell)
	case strings.ContainsFunc(cell, func(c rune) bool {
		return (unicode.In(c, unicode.Cf, unicode.Cc) || codec.IsInvisible(c)) && !unicode.IsSpace(c)
	}):
		return fmt.Errorf("%+.40q holds an invisible character", cell)
	case formulaPattern.MatchString(cell):
		return fmt.Errorf("%.40q is a formula or a formula error, not a value", cell)
	}
	return nil
}

// parseUntyped does not guess a type, because a policy that compares values of
// different types denies the request or does not match.
func parseUntyped(cell string) (any, error) {
	if typedPattern.MatchString(cell) {
		return nil, fmt.Errorf("%.40q could be a string or not; end the column's header in :int, :bool or :string", cell)
	}
	return cell, nil
}

func parseInteger(cell string) (any, error) {
	match := integerPattern.FindStringSubmatch(strings.Replace(cell, "\u2212", "-", 1))
	if match == nil {
		return nil, fmt.Errorf("%.40q is not an integer; write only digits, with no separator, fraction, exponent or unit", cell)
	}
	value, err := strconv.ParseInt(match[1], 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%.40q does not fit in 64 bits", cell)
	}
	return value, nil
}

func parseBoolean(cell string) (any, error) {
	switch strings.ToLower(cell) {
	case "true", "yes", "y", "1":
		return true, nil
	case "false", "no", "n", "0":
		return false, nil
	}
	return nil, fmt.Errorf("%.40q is not true or false", cell)
}

func isListSeparator(c rune) bool { return strings.ContainsRune(",;|\n", c) }

func parseList(cell string) (any, error) { return splitList(cell), nil }

func splitList(cell string) []string {
	items := []string{}
	for item := range strings.FieldsFuncSeq(cell, isListSeparator) {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}
