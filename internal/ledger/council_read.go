package ledger

import (
	"log/slog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// ReadCouncil returns the Council with which Open would start. It changes no file, so directory may be in use.
func ReadCouncil(fileSystem disk.FS, directory string, trusted *certificate.Council) (*certificate.Council, error) {
	l := &Ledger{fileSystem: fileSystem, directory: directory, options: Options{Logger: slog.New(slog.DiscardHandler)}}
	err := l.loadCouncil(trusted)
	return l.Council(), err
}
