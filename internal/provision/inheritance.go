package provision

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

func writeInheritedState(directory string, parts [][]byte) error {
	return disk.WriteFileAtomically(disk.OS{}, filepath.Join(directory, memberdir.InheritedStateFile), memberdir.EncodeInheritedState(parts))
}

// InstallInheritedState precedes InstallGenesis. For a founder of a successor council it verifies the inherited
// state in genesisDirectory, and copies it to the member directory at path. A later member gets that state from its peers.
func InstallInheritedState(path, genesisDirectory string, council *certificate.Council, entries [][]byte) error {
	link, err := certificate.ReadInheritanceLink(entries)
	if err != nil || link.RemainingCount == 0 {
		return err
	}
	_, err = os.Stat(GetCouncilPath(path))
	if !errors.Is(err, os.ErrNotExist) {
		return nil // InstallGenesis refuses this directory, whose file may be another council's
	}
	descriptor, err := loadDescriptor(filepath.Join(path, DescriptorFile))
	if err != nil {
		return err
	}
	founder, isListed := council.Genesis().Membership.Find(descriptor.ID)
	if !isListed || founder.SigningKey != descriptor.SigningKey {
		return nil
	}
	parts, err := memberdir.LoadInheritedState(genesisDirectory, link)
	if err != nil {
		return fmt.Errorf("a founder needs the %s that `bulwark council successor` wrote: %w", memberdir.InheritedStateFile, err)
	}
	return writeInheritedState(path, parts)
}
