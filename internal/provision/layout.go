// Package provision creates councils: a test council in one directory, or a
// production council from the public parts of a key ceremony.
//
// A test council's directory holds:
//
//	council.json  the trust root
//	keys/NAME     the OpenSSH key pair of each example principal
//	members/NN/   one member directory each (see package memberdir)
package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

const (
	keysDirectory    = "keys"
	membersDirectory = "members"
)

// GetCouncilPath returns the path of council.json in a council directory.
func GetCouncilPath(directory string) string { return filepath.Join(directory, memberdir.CouncilFile) }

// GetKeyPath returns the path of a principal's private key in a council directory.
func GetKeyPath(directory, principal string) string {
	return filepath.Join(directory, keysDirectory, principal)
}

// GetMemberPath returns the path of a member's directory in a council directory.
func GetMemberPath(directory string, id certificate.MemberID) string {
	return filepath.Join(directory, membersDirectory, fmt.Sprintf("%02d", id))
}

// ListMembers returns the sorted IDs of the member directories in a council directory.
func ListMembers(directory string) ([]certificate.MemberID, error) {
	files, err := os.ReadDir(filepath.Join(directory, membersDirectory))
	if err != nil {
		return nil, fmt.Errorf("list the members of council directory %s: %w", directory, err)
	}
	var ids []certificate.MemberID
	for _, file := range files {
		if id, err := strconv.ParseUint(file.Name(), 10, 8); err == nil {
			ids = append(ids, certificate.MemberID(id))
		}
	}
	slices.Sort(ids)
	return ids, nil
}
