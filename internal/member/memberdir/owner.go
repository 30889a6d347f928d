package memberdir

import (
	"fmt"
	"path/filepath"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// CheckKeysOwner returns an error if a user other than userID owns the keys of the member
// directory at path. The member could not read the private files that userID creates.
func CheckKeysOwner(path string, userID int) error {
	keysPath := filepath.Join(path, KeysDirectory)
	if ownerID, isKnown := disk.FindOwner(keysPath); isKnown && ownerID != userID {
		return fmt.Errorf("%s belongs to user %d, who could not read files that user %d creates; run this command as its owner", keysPath, ownerID, userID)
	}
	return nil
}
