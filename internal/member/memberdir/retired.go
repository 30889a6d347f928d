package memberdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// HasRetiredSigningKey reports whether g has a signing key that an earlier membership of council names
// and the latest does not. No later membership can name it again.
func (g KeyGeneration) HasRetiredSigningKey(council *certificate.Council) bool {
	return g.SigningKey != nil && isRetired(council, func(member certificate.Member) bool {
		return member.SigningKey == certificate.PublicKeyOf(g.SigningKey)
	})
}

func (g KeyGeneration) hasRetiredTransportKey(council *certificate.Council) bool {
	return isRetired(council, func(member certificate.Member) bool {
		return member.TransportKey == certificate.PublicKeyOf(g.TransportKey)
	})
}

func isRetired(council *certificate.Council, hasKey func(certificate.Member) bool) bool {
	namesKey := func(membership *certificate.Membership) bool {
		return slices.ContainsFunc(membership.Members(), hasKey)
	}
	return !namesKey(council.Membership()) && slices.ContainsFunc(council.ListMemberships(), namesKey)
}

// GetSigningKeyPath returns the file of the signing key of g in the member directory at path.
func (g KeyGeneration) GetSigningKeyPath(path string) string {
	return g.getKeyPath(path, signingPrefix)
}

func (g KeyGeneration) getKeyPath(path, prefix string) string {
	return filepath.Join(path, KeysDirectory, prefix+strconv.Itoa(g.Number))
}

// EraseSigningKey durably deletes the signing key of g from the member directory at path.
func (g KeyGeneration) EraseSigningKey(path string) error {
	return deleteKey(g.GetSigningKeyPath(path))
}

// deleteKey refuses a symbolic link, whose deletion would only hide that the key still exists.
func deleteKey(keyPath string) error {
	if target, err := os.Readlink(keyPath); err == nil {
		return fmt.Errorf("%s is a symbolic link to %s; delete the key there, and then the link", keyPath, target)
	}
	if err := os.Remove(keyPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.OS{}.SyncDirectory(filepath.Dir(keyPath))
}

// PruneKeys deletes the generations that an earlier membership of council names and the latest does not.
// It returns their numbers and that of the generation in force, without which it deletes nothing.
func (d *Directory) PruneKeys(council *certificate.Council) (currentNumber int, deletedNumbers []int, err error) {
	current, found := FindGeneration(d.KeyGenerations, council.Membership(), d.Config.ID)
	if !found {
		return 0, nil, fmt.Errorf("no key was deleted, because membership %d does not have member %d with keys in %s",
			council.Membership().Sequence(), d.Config.ID, filepath.Join(d.Path, KeysDirectory))
	}
	for _, generation := range d.KeyGenerations {
		if !generation.hasRetiredTransportKey(council) || generation.SigningKey != nil && !generation.HasRetiredSigningKey(council) {
			continue
		}
		// A signing key without its transport key does not load, so it is deleted first.
		for _, prefix := range []string{signingPrefix, transportPrefix} {
			if err := deleteKey(generation.getKeyPath(d.Path, prefix)); err != nil {
				return 0, nil, err
			}
		}
		deletedNumbers = append(deletedNumbers, generation.Number)
	}
	return current.Number, deletedNumbers, nil
}
