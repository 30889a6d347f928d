package provision

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

// writeGenesis stores genesis-entries.json and then council.json in directory.
func writeGenesis(directory string, council *certificate.Council, entries [][]byte) error {
	path := filepath.Join(directory, memberdir.GenesisEntriesFile)
	if err := disk.WriteFileAtomically(disk.OS{}, path, memberdir.EncodeGenesisEntries(entries)); err != nil {
		return err
	}
	return WriteCouncil(GetCouncilPath(directory), council)
}

// WriteCouncil durably replaces the council.json file at path.
func WriteCouncil(path string, council *certificate.Council) error {
	data, err := json.MarshalIndent(council, "", "  ")
	if err != nil {
		return err
	}
	return disk.WritePublicFile(path, append(data, '\n'))
}

// createDirectory calls fill on a directory that is new or empty, and empties
// it again if fill fails, so that the command can be repeated.
func createDirectory(path string, fill func() error) error {
	if files, err := listFiles(path); len(files) > 0 {
		return fmt.Errorf("directory %s is not empty: it holds %s", path, files[0].Name())
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := disk.CreateDirectory(disk.OS{}, filepath.Clean(path)); err != nil {
		return err
	}
	err := fill()
	if err != nil {
		files, _ := listFiles(path)
		for _, file := range files {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, file.Name())))
		}
	}
	return err
}

// listFiles is os.ReadDir without the directory that a new file system has at its root.
func listFiles(path string) ([]os.DirEntry, error) {
	files, err := os.ReadDir(path)
	return slices.DeleteFunc(files, func(file os.DirEntry) bool { return file.IsDir() && file.Name() == "lost+found" }), err
}
