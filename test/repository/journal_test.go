package repository

import (
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestJournalIndexListsEveryEntry(t *testing.T) {
	files := os.DirFS(rootDirectory)
	for indexName, pattern := range map[string]string{"journal/README.md": "journal/*.md", "journal/bugs/README.md": "journal/bugs/*/*.md"} {
		targets := listTargets(indexName, require.Value(fs.ReadFile(files, indexName)))
		for _, name := range require.Value(fs.Glob(files, pattern)) {
			if name != indexName && !slices.Contains(targets, name) {
				t.Errorf("%s has no link to %s; add a line for it", indexName, name)
			}
		}
	}
}
