package memberdir

import (
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const leadFileName = "log-lead"

// SaveLeadEnd durably stores the time at which the log is no longer ahead of the member's clock.
func SaveLeadEnd(fileSystem disk.FS, dataPath string, leadEnd certificate.Timestamp) error {
	return saveNumber(fileSystem, filepath.Join(dataPath, leadFileName), uint64(leadEnd))
}

// LoadLeadEnd returns the time that SaveLeadEnd has stored, or 0 if there is none.
func LoadLeadEnd(fileSystem disk.FS, dataPath string) (certificate.Timestamp, error) {
	leadEnd, err := loadNumber(fileSystem, filepath.Join(dataPath, leadFileName))
	return certificate.Timestamp(leadEnd), err
}
