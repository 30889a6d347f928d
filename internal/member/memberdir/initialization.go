package memberdir

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// getInitializationPath is inside KeysDirectory, so that a backup of the keys includes the record.
func getInitializationPath(path string, councilID certificate.Hash) string {
	return filepath.Join(path, KeysDirectory, "initialized-"+councilID.String())
}

// IsInitialized reports whether RecordInitialization has run for the member directory at path and councilID.
func IsInitialized(path string, councilID certificate.Hash) (bool, error) {
	_, err := os.Lstat(getInitializationPath(path, councilID))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// RecordInitialization durably records that the keys of the member directory at path may have signed for councilID.
func RecordInitialization(path string, councilID certificate.Hash) error {
	if isInitialized, err := IsInitialized(path, councilID); isInitialized || err != nil {
		return err
	}
	const text = "Keep this file with the keys. It makes `bulwark member init` refuse to give them a second voting state.\n"
	return disk.WriteFileAtomically(disk.OS{}, getInitializationPath(path, councilID), []byte(text))
}
