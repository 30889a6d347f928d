package repository

import (
	"io/fs"
	"os"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestJournalIndexListsEveryEntry(t *testing.T) {
	const indexName = "journal/README.md"
	files := os.DirFS(rootDirectory)
	targets := listTargets(indexName, require.Value(fs.ReadFile(files, indexName)))
	for _, name := range require.Value(fs.Glob(files, "journal/*.md")) {
		if name != indexName && !slices.Contains(targets, name) {
			t.Errorf("%s has no link to %s; add a line for it", indexName, name)
		}
	}
}
