package memberdir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const (
	evidenceDirectory = "evidence"
	evidenceExtension = ".evidence"
)

// SaveProof durably stores proof under dataPath, in one file for each accused key. Evidence of a rollback has its own, so that it replaces no conviction.
func SaveProof(fileSystem disk.FS, dataPath string, proof *certificate.Evidence) error {
	directory := filepath.Join(dataPath, evidenceDirectory)
	if err := disk.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	name := fmt.Sprintf("member-%02d-%x", proof.Member(), proof.Key[:])
	if proof.MayBeRollback() {
		name += "-rollback"
	}
	return disk.WriteFileAtomically(fileSystem, filepath.Join(directory, name+evidenceExtension), proof.Encode())
}

// LoadProofs returns the proofs under dataPath whose signatures are valid, and an error that names each other one.
func LoadProofs(fileSystem disk.FS, dataPath string, councilID certificate.Hash) (proofs []*certificate.Evidence, err error) {
	directory := filepath.Join(dataPath, evidenceDirectory)
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if filepath.Ext(name) != evidenceExtension {
			continue
		}
		path := filepath.Join(directory, name)
		if proof, loadErr := loadProof(fileSystem, path, councilID); loadErr != nil {
			err = errors.Join(err, fmt.Errorf("load %s: %w", path, loadErr))
		} else {
			proofs = append(proofs, proof)
		}
	}
	return proofs, err
}

func loadProof(fileSystem disk.FS, path string, councilID certificate.Hash) (*certificate.Evidence, error) {
	data, err := disk.ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	proof, err := certificate.ParseEvidence(data)
	if err != nil {
		return nil, err
	}
	return proof, proof.VerifyConflict(councilID)
}
