package repository

import (
	"io/fs"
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
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// citationPattern matches a page that a Go comment cites.
	citationPattern = regexp.MustCompile(`\b(?:docs|journal)/[a-z0-9/-]+\.md\b`)
)

// listAnchors returns the fragments that GitHub gives the headings of markdown.
func listAnchors(markdown []byte) (anchors []string) {
	for _, match := range headingPattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(markdown, nil), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return anchors
}

// listTargets returns the relative links of the file name, resolved from the root.
func listTargets(name string, contents []byte) (targets []string) {
	if path.Ext(name) == ".go" {
		return citationPattern.FindAllString(string(contents), -1)
	}
	prose := codeSpanPattern.ReplaceAll(codeBlockPattern.ReplaceAll(contents, nil), nil)
	for _, match := range linkPattern.FindAllSubmatch(prose, -1) {
		switch target := string(match[1]); {
		case strings.HasPrefix(target, "#"):
			targets = append(targets, name+target)
		case !strings.Contains(target, "://"):
			targets = append(targets, path.Join(path.Dir(name), target))
		}
	}
	return targets
}

func isTargetPresent(files fs.FS, target string) bool {
	name, anchor, hasAnchor := strings.Cut(target, "#")
	if !hasAnchor {
		_, err := fs.Stat(files, name)
		return err == nil
	}
	contents, err := fs.ReadFile(files, name)
	return err == nil && slices.Contains(listAnchors(contents), anchor)
}

// listFiles returns the names that end in one of suffixes, outside hidden directories and node_modules.
func listFiles(t *testing.T, files fs.FS, suffixes ...string) (names []string) {
	t.Helper()
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || name != "." && strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }):
			names = append(names, name)
		}
		return nil
	}))
	return names
}

// findBrokenLinks returns "FILE: TARGET" for each link to a missing file or heading.
func findBrokenLinks(t *testing.T, files fs.FS) (broken []string) {
	t.Helper()
	for _, name := range listFiles(t, files, ".md", ".go") {
		for _, target := range listTargets(name, require.Value(fs.ReadFile(files, name))) {
			if !isTargetPresent(files, target) {
				broken = append(broken, name+": "+target)
			}
		}
	}
	return broken
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, link := range findBrokenLinks(t, os.DirFS(rootDirectory)) {
		t.Errorf("broken link in %s", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"a.md":       {Data: []byte("# The `run` command\n[ok](guide/b.md) [ok](https://example.com/x) `f[T](x)`\n```\n# code\n[x](y)\n```\n[bad](#code)")},
		"guide/b.md": {Data: []byte("[ok](../a.md#the-run-command) [bad](a.md) [bad](../a.md#other)")},
	}
	expected := []string{"a.md: a.md#code", "guide/b.md: guide/a.md", "guide/b.md: a.md#other"}
	if broken := findBrokenLinks(t, files); !slices.Equal(broken, expected) {
		t.Errorf("found %q, expected %q", broken, expected)
	}
}
