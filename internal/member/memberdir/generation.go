package memberdir

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// KeyGeneration is the pair of keys in the files that end in Number.
type KeyGeneration struct {
	Number                   int
	SigningKey, TransportKey ed25519.PrivateKey
}

// SplitGenerations returns the keys of generations by their use.
func SplitGenerations(generations []KeyGeneration) (signingKeys, transportKeys []ed25519.PrivateKey) {
	for _, generation := range generations {
		signingKeys, transportKeys = append(signingKeys, generation.SigningKey), append(transportKeys, generation.TransportKey)
	}
	return signingKeys, transportKeys
}

// FindGeneration returns the generation whose keys membership names for the member id.
func FindGeneration(generations []KeyGeneration, membership *certificate.Membership, id certificate.MemberID) (KeyGeneration, bool) {
	if member, isMember := membership.Find(id); isMember {
		for _, generation := range generations {
			if certificate.PublicKeyOf(generation.SigningKey) == member.SigningKey && certificate.PublicKeyOf(generation.TransportKey) == member.TransportKey {
				return generation, true
			}
		}
	}
	return KeyGeneration{}, false
}

// RestoreFiles writes those files of the generation that are missing from the
// member directory at path, and returns their names.
func (g KeyGeneration) RestoreFiles(path string) (restored []string, err error) {
	keysPath, suffix := filepath.Join(path, KeysDirectory), strconv.Itoa(g.Number)
	for _, file := range []struct {
		name string
		key  ed25519.PrivateKey
	}{{transportPrefix + suffix, g.TransportKey}, {signingPrefix + suffix, g.SigningKey}} {
		if _, err := os.Lstat(filepath.Join(keysPath, file.name)); !errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := writeKey(keysPath, file.name, file.key); err != nil {
			return restored, fmt.Errorf("restore the deleted key %s: %w", file.name, err)
		}
		restored = append(restored, file.name)
	}
	return restored, nil
}

// PruneKeys deletes the generations that an earlier membership of council names and the latest does not.
// It returns their numbers and that of the generation in force, without which it deletes nothing.
func (d *Directory) PruneKeys(council *certificate.Council) (currentNumber int, deletedNumbers []int, err error) {
	keysPath := filepath.Join(d.Path, KeysDirectory)
	current, found := FindGeneration(d.KeyGenerations, council.Membership(), d.Config.ID)
	if !found {
		return 0, nil, fmt.Errorf("no key was deleted, because membership %d does not have member %d with keys in %s", council.Membership().Sequence(), d.Config.ID, keysPath)
	}
	memberships := []*certificate.Membership{council.Genesis().Membership}
	for _, transition := range council.Transitions() {
		memberships = append(memberships, transition.Next)
	}
	for _, membership := range memberships {
		retired, found := FindGeneration(d.KeyGenerations, membership, d.Config.ID)
		if !found || retired.Number == current.Number || slices.Contains(deletedNumbers, retired.Number) {
			continue
		}
		// A generation exists while its signing key does, so that is deleted first.
		for _, prefix := range []string{signingPrefix, transportPrefix} {
			if err := errors.Join(os.Remove(filepath.Join(keysPath, prefix+strconv.Itoa(retired.Number))), disk.OS{}.SyncDirectory(keysPath)); err != nil {
				return 0, nil, err
			}
		}
		deletedNumbers = append(deletedNumbers, retired.Number)
	}
	return current.Number, deletedNumbers, nil
}
