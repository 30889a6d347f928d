package repository

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var (
	// testNamePattern matches the name of a test, or after -run a prefix of one.
	testNamePattern = regexp.MustCompile(`(-run )?\b((?:Test|Benchmark|Fuzz)[A-Z]\w*)`)
	// expectedFailurePattern matches a page's claim that a test is an expected failure.
	expectedFailurePattern = regexp.MustCompile("`(Test[A-Z]\\w*)[^`]*` is (?:still |now )?(?:an|its|the) expected failure")
)

// reviewsOfOldTests record the tests that were changed or deleted, as they were then.
var reviewsOfOldTests = []string{"journal/changed-tests.md", "journal/replaced-tests.md"}

// indexTests maps the name of each test to whether it calls require.ExpectFailure, itself or through other functions of its directory.
func indexTests(t *testing.T, files fs.FS) map[string]bool {
	t.Helper()
	type function struct{ directory, name string }
	callers := map[function][]function{}
	isExpectedFailure := map[string]bool{}
	var pending []function
	for _, name := range listFiles(t, files, "_test.go") {
		directory := path.Dir(name)
		for _, declaration := range require.Value(parser.ParseFile(token.NewFileSet(), name, require.Value(fs.ReadFile(files, name)), parser.SkipObjectResolution)).Decls {
			declared, isFunction := declaration.(*ast.FuncDecl)
			if !isFunction {
				continue
			}
			if testNamePattern.FindString(declared.Name.Name) == declared.Name.Name {
				isExpectedFailure[declared.Name.Name] = false
			}
			for node := range ast.Preorder(declared.Body) {
				if identifier, isIdentifier := node.(*ast.Ident); isIdentifier {
					callee := function{directory, identifier.Name}
					callers[callee] = append(callers[callee], function{directory, declared.Name.Name})
				}
			}
		}
		pending = append(pending, function{directory, "ExpectFailure"})
	}
	for ; len(pending) > 0; pending = pending[1:] {
		if _, isTest := isExpectedFailure[pending[0].name]; isTest {
			isExpectedFailure[pending[0].name] = true
		}
		pending = append(pending, callers[pending[0]]...)
		delete(callers, pending[0])
	}
	return isExpectedFailure
}

// findWrongTestNames returns a line for each test that a page names wrongly, and for each expected failure that the known issues omit.
func findWrongTestNames(t *testing.T, files fs.FS) (problems []string) {
	t.Helper()
	isExpectedFailure := indexTests(t, files)
	testNames := slices.Sorted(maps.Keys(isExpectedFailure))
	for _, name := range listFiles(t, files, ".md") {
		if slices.Contains(reviewsOfOldTests, name) {
			continue
		}
		text := string(require.Value(fs.ReadFile(files, name)))
		for _, match := range testNamePattern.FindAllStringSubmatch(text, -1) {
			isPattern := match[1] != ""
			if index, isFound := slices.BinarySearch(testNames, match[2]); !isFound && (!isPattern || index == len(testNames) || !strings.HasPrefix(testNames[index], match[2])) {
				problems = append(problems, name+" names "+match[2]+", which does not exist")
			}
		}
		for _, match := range expectedFailurePattern.FindAllStringSubmatch(text, -1) {
			if !isExpectedFailure[match[1]] {
				problems = append(problems, name+" calls "+match[1]+" an expected failure, which it is not")
			}
		}
	}
	_, knownIssues, _ := strings.Cut(string(require.Value(fs.ReadFile(files, "README.md"))), "## Known issues")
	for _, name := range testNames {
		switch isListed := strings.Contains(knownIssues, "`"+name+"`") || strings.Contains(knownIssues, "`"+name+"/"); {
		case isExpectedFailure[name] && !isListed:
			problems = append(problems, "the known issues of README.md omit the expected failure "+name)
		case !isExpectedFailure[name] && isListed:
			problems = append(problems, "the known issues of README.md name "+name+", which is no expected failure")
		}
	}
	return problems
}

func TestPagesNameOnlyTestsThatExist(t *testing.T) {
	for _, problem := range findWrongTestNames(t, os.DirFS(rootDirectory)) {
		t.Error(problem)
	}
}

func TestWrongTestNamesAreFound(t *testing.T) {
	files := fstest.MapFS{
		"a/a_test.go":              {Data: []byte("package a\nfunc TestFixed() {}\nfunc TestListed() { require.ExpectFailure() }\nfunc TestOmitted() { helper() }\nfunc helper() { require.ExpectFailure() }")},
		"b/b_test.go":              {Data: []byte("package b\nfunc TestOther() { helper() }")},
		"README.md":                {Data: []byte("`TestOther`, `-run TestFix` and `TestFix`\n## Known issues\n`TestListed/case` `TestFixed`")},
		"pages/a.md":               {Data: []byte("`TestGone`. `TestFixed` is an expected failure, and `TestListed` is an expected failure.")},
		"journal/changed-tests.md": {Data: []byte("`TestGone`")},
	}
	expected := []string{
		"README.md names TestFix, which does not exist",
		"pages/a.md names TestGone, which does not exist",
		"pages/a.md calls TestFixed an expected failure, which it is not",
		"the known issues of README.md name TestFixed, which is no expected failure",
		"the known issues of README.md omit the expected failure TestOmitted",
	}
	if problems := findWrongTestNames(t, files); !slices.Equal(problems, expected) {
		t.Errorf("found %q, expected %q", problems, expected)
	}
}
