package memberdir

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/keys"
)

// KeyGeneration is the pair of keys in the files that end in Number.
type KeyGeneration struct {
	Number int
	// SigningKey is nil once it is erased.
	SigningKey   ed25519.PrivateKey
	TransportKey ed25519.PrivateKey
}

// SplitGenerations returns the keys of generations by their use.
func SplitGenerations(generations []KeyGeneration) (signingKeys, transportKeys []ed25519.PrivateKey) {
	for _, generation := range generations {
		if generation.SigningKey != nil {
			signingKeys = append(signingKeys, generation.SigningKey)
		}
		transportKeys = append(transportKeys, generation.TransportKey)
	}
	return signingKeys, transportKeys
}

// FindGeneration returns the generation whose keys membership names for the member id.
func FindGeneration(generations []KeyGeneration, membership *certificate.Membership, id certificate.MemberID) (KeyGeneration, bool) {
	if member, isMember := membership.Find(id); isMember {
		for _, generation := range generations {
			if generation.SigningKey != nil && certificate.PublicKeyOf(generation.SigningKey) == member.SigningKey && certificate.PublicKeyOf(generation.TransportKey) == member.TransportKey {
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
