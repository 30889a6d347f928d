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
	"github.com/bulwark-council/bulwark/keys"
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

// RestoreFiles writes those files of the generation that are missing from the member directory
// at path, and returns their names. If other keys have taken Number, it uses the next free one.
func (g KeyGeneration) RestoreFiles(path string) (restored []string, err error) {
	keysPath, suffix := filepath.Join(path, KeysDirectory), strconv.Itoa(g.Number)
	names, privateKeys := []string{transportPrefix + suffix, signingPrefix + suffix}, []ed25519.PrivateKey{g.TransportKey, g.SigningKey}
	var missingIndexes []int
	for index, name := range names {
		if _, err := os.Lstat(filepath.Join(keysPath, name)); errors.Is(err, os.ErrNotExist) {
			missingIndexes = append(missingIndexes, index)
		} else if stored, err := keys.ReadEd25519(filepath.Join(keysPath, name)); err == nil && !stored.Equal(privateKeys[index]) {
			g.Number++
			return g.RestoreFiles(path)
		}
	}
	for _, index := range missingIndexes {
		// A member directory that is gone as a whole is not created again.
		if _, err = os.Stat(path); err == nil {
			err = disk.CreateDirectory(disk.OS{}, keysPath)
		}
		if err == nil {
			err = writeKey(keysPath, names[index], privateKeys[index])
		}
		if err != nil {
			return restored, fmt.Errorf("restore the deleted key %s: %w", names[index], err)
		}
		restored = append(restored, names[index])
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
