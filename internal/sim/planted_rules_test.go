package sim

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var runDisabledRules = flag.Bool("disable-rules", false, "compile each rule of testdata/rules disabled, and require that its test fails")

// disabledRule is one record of a file in testdata/rules:
//
//	file internal/consensus/evidence/detector.go
//	rule Decoys do not crowd out a conflicting vote
//		replace maxBacklog = 512
//		with maxBacklog = 32
//		fails internal/sim TestSplitVotesAreLoggedAfterDecoys
//
// The edited text must occur exactly once in the file. In place of replace, "true TEXT" and "false TEXT"
// make a condition constant, "skip TEXT" keeps a statement from running, and "delete TEXT" removes the text.
type disabledRule struct {
	name  string
	edits []edit
	// testName in the package at testDirectory must fail once the edits are applied.
	testDirectory, testName string
}

// editTemplates give the replacement for the text that follows each keyword.
var editTemplates = map[string]string{
	"false": "(false && (%s))", "true": "(true || (%s))", "skip": "if false { %s }", "delete": "%.0s", "replace": "%s",
}

func parseDisabledRules(t *testing.T, path string) (rules []*disabledRule) {
	var sourcePath string
	var current *disabledRule
	for index, line := range strings.Split(string(must(os.ReadFile(path))), "\n") {
		keyword, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch template, isEdit := editTemplates[keyword]; {
		case keyword == "" || keyword == "#":
		case keyword == "file":
			sourcePath = text
		case keyword == "rule":
			current = &disabledRule{name: text}
			rules = append(rules, current)
		case isEdit && current != nil:
			current.edits = append(current.edits, edit{sourcePath, text, fmt.Sprintf(template, text)})
		case keyword == "with" && current != nil && len(current.edits) > 0:
			current.edits[len(current.edits)-1].replacement = text
		case keyword == "fails" && current != nil:
			current.testDirectory, current.testName, _ = strings.Cut(text, " ")
		default:
			t.Fatalf("%s:%d: unexpected keyword %q", path, index+1, keyword)
		}
	}
	return rules
}

func (r *disabledRule) requireTestExists(t *testing.T) {
	functionName, _, _ := strings.Cut(r.testName, "/")
	for _, path := range must(filepath.Glob(filepath.Join(rootDirectory, r.testDirectory, "*_test.go"))) {
		if strings.Contains(string(must(os.ReadFile(path))), "\nfunc "+functionName+"(") {
			return
		}
	}
	t.Fatalf("the package %q has no test %q", r.testDirectory, functionName)
}

// Without -disable-rules this checks only that each edit still applies, and that its test exists.
func TestDisabledRules(t *testing.T) {
	for _, entry := range must(os.ReadDir("testdata/rules")) {
		for _, rule := range parseDisabledRules(t, filepath.Join("testdata/rules", entry.Name())) {
			t.Run(strings.TrimSuffix(entry.Name(), ".txt")+"/"+rule.name, func(t *testing.T) {
				overlayPath := writeOverlay(t, rule.edits)
				rule.requireTestExists(t)
				if !*runDisabledRules {
					return
				}
				t.Parallel()
				pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(rule.testName), "/", "$/^") + "$"
				if output := runWithOverlay(t, overlayPath, rule.testDirectory, pattern); !strings.Contains(output, "--- FAIL: "+rule.testName+" ") {
					t.Errorf("%s did not fail without the rule:\n%s", rule.testName, output)
				}
			})
		}
	}
}
