package memberdir

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/keys"
)

const (
	signingPrefix   = "signing-"
	transportPrefix = "transport-"
)

// LoadKeys returns the keys of LoadKeyGenerations by their use. It fails without a signing key.
func LoadKeys(path string) (signingKeys, transportKeys []ed25519.PrivateKey, err error) {
	generations, err := LoadKeyGenerations(path)
	signingKeys, transportKeys = SplitGenerations(generations)
	if err == nil && len(signingKeys) == 0 {
		err = newMissingKeyError(path)
	}
	return signingKeys, transportKeys, err
}

func newMissingKeyError(path string) error {
	return fmt.Errorf("%s holds no %sN key", filepath.Join(path, KeysDirectory), signingPrefix)
}

// CheckSigningKey returns an error if the directory has no signing key, although membership names one of
// its transport keys. Only a machine that a membership change has removed runs without one.
func (d *Directory) CheckSigningKey(membership *certificate.Membership) error {
	self, isListed := membership.Find(d.Config.ID)
	isNamed := isListed && slices.ContainsFunc(d.TransportKeys, func(key ed25519.PrivateKey) bool { return certificate.PublicKeyOf(key) == self.TransportKey })
	if isNamed && len(d.SigningKeys) == 0 {
		return newMissingKeyError(d.Path)
	}
	return nil
}

// LoadKeyGenerations returns every generation of the keys of the member directory
// at path, oldest first. A running member calls it again to find a rotated key.
func LoadKeyGenerations(path string) (generations []KeyGeneration, err error) {
	keysPath := filepath.Join(path, KeysDirectory)
	numbers, err := listGenerations(keysPath)
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, newMissingKeyError(path)
	}
	for _, number := range numbers {
		signingKey, err := keys.ReadEd25519(filepath.Join(keysPath, signingPrefix+strconv.Itoa(number)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		transportKey, err := keys.ReadEd25519(filepath.Join(keysPath, transportPrefix+strconv.Itoa(number)))
		if err != nil {
			return nil, err
		}
		generations = append(generations, KeyGeneration{number, signingKey, transportKey})
	}
	return generations, nil
}

// GenerateKeys durably adds the next key generation to the member directory at
// path, and returns its public keys.
func GenerateKeys(path string) (signingKey, transportKey certificate.PublicKey, err error) {
	keysPath := filepath.Join(path, KeysDirectory)
	if err := disk.CreateDirectory(disk.OS{}, keysPath); err != nil {
		return signingKey, transportKey, err
	}
	generations, err := listGenerations(keysPath)
	if err != nil {
		return signingKey, transportKey, err
	}
	generation := 0
	if len(generations) > 0 {
		generation = slices.Max(generations) + 1
	}
	// A signing key without its transport key does not load, so it is written last.
	if transportKey, err = generateKey(keysPath, transportPrefix+strconv.Itoa(generation)); err != nil {
		return signingKey, transportKey, err
	}
	signingKey, err = generateKey(keysPath, signingPrefix+strconv.Itoa(generation))
	return signingKey, transportKey, err
}

func generateKey(keysPath, name string) (certificate.PublicKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return certificate.PublicKey{}, err
	}
	return certificate.PublicKey(publicKey), writeKey(keysPath, name, privateKey)
}

func writeKey(keysPath, name string, privateKey ed25519.PrivateKey) error {
	data, err := keys.EncodePrivateKey(privateKey, name, nil)
	if err != nil {
		return err
	}
	return disk.WriteFileAtomically(disk.OS{}, filepath.Join(keysPath, name), data)
}

func listGenerations(keysPath string) ([]int, error) {
	files, err := os.ReadDir(keysPath)
	if err != nil {
		return nil, fmt.Errorf("list member keys: %w", err)
	}
	var generations []int
	for _, file := range files {
		for _, prefix := range []string{signingPrefix, transportPrefix} {
			suffix, hasPrefix := strings.CutPrefix(file.Name(), prefix)
			if generation, err := strconv.Atoi(suffix); hasPrefix && err == nil {
				generations = append(generations, generation)
			}
		}
	}
	slices.Sort(generations)
	return slices.Compact(generations), nil
}
