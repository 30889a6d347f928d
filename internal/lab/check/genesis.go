package check

import (
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// listGenesisChanges returns the changes that give a council its first state. inheritedParts are those of a successor.
func listGenesisChanges(genesisEntries, inheritedParts [][]byte) (certificate.ChangeSet, error) {
	var encoded []byte
	for index, data := range genesisEntries {
		entry, err := certificate.ParseEntry(data)
		if err != nil {
			return nil, fmt.Errorf("genesis entry %d: %w", index, err)
		}
		if entry.Kind == certificate.EntryGenesis {
			encoded = append(encoded, entry.Payload...)
		}
	}
	changes, err := certificate.ParseChangeSet(encoded)
	if err != nil {
		return nil, err
	}
	for index, data := range inheritedParts {
		part, err := certificate.ParseInheritancePart(data)
		if err != nil {
			return nil, fmt.Errorf("inherited part %d: %w", index, err)
		}
		changes = append(changes, part.Changes...)
	}
	return changes, nil
}
