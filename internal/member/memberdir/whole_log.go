package memberdir

import (
	"path/filepath"

	"github.com/bulwark-council/bulwark/internal/disk"
)

const wholeLogFileName = "whole-log-sequence"

// SaveWholeLogSequence durably stores the sequence of the last membership for which the member has stated that it keeps the whole log.
func SaveWholeLogSequence(fileSystem disk.FS, dataPath string, sequence uint64) error {
	return saveNumber(fileSystem, filepath.Join(dataPath, wholeLogFileName), sequence)
}

// LoadWholeLogSequence returns the sequence that SaveWholeLogSequence has stored, or 0 if there is none.
func LoadWholeLogSequence(fileSystem disk.FS, dataPath string) (uint64, error) {
	return loadNumber(fileSystem, filepath.Join(dataPath, wholeLogFileName))
}
