package audit

import (
	"errors"
	"io/fs"
	"testing"
	"testing/fstest"
)

// deniedDirectoryFS refuses to list one directory, also to root.
type deniedDirectoryFS struct {
	fstest.MapFS
	deniedName string
}

func (f deniedDirectoryFS) ReadDir(name string) ([]fs.DirEntry, error) {
	if name == f.deniedName {
		return nil, fs.ErrPermission
	}
	return f.MapFS.ReadDir(name)
}

func TestExportPassesOverAnUnreadableLostAndFound(t *testing.T) {
	files := fstest.MapFS{"lost+found/1": {}, "other/1.parquet": {}}
	for deniedName, expected := range map[string]error{"lost+found": nil, "other": fs.ErrPermission} {
		if err := walkExportDirectory(deniedDirectoryFS{files, deniedName}, func(string) error { return nil }); !errors.Is(err, expected) {
			t.Errorf("with %s unreadable the walk returned %v, expected %v", deniedName, err, expected)
		}
	}
}
