package memberdir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const leadFileName = "log-lead"

// SaveLeadEnd durably stores the time at which the log is no longer ahead of the member's clock.
func SaveLeadEnd(fileSystem disk.FS, dataPath string, leadEnd certificate.Timestamp) error {
	return disk.WriteFileAtomically(fileSystem, filepath.Join(dataPath, leadFileName), encodeLeadEnd(leadEnd))
}

// LoadLeadEnd returns the time that SaveLeadEnd has stored, or 0 if there is none.
func LoadLeadEnd(fileSystem disk.FS, dataPath string) (certificate.Timestamp, error) {
	path := filepath.Join(dataPath, leadFileName)
	data, err := disk.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var leadEnd certificate.Timestamp
	if _, err := binary.Decode(data, binary.BigEndian, &leadEnd); err != nil || !bytes.Equal(data, encodeLeadEnd(leadEnd)) {
		return 0, fmt.Errorf("%s has a wrong size or checksum", path)
	}
	return leadEnd, nil
}

func encodeLeadEnd(leadEnd certificate.Timestamp) []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(leadEnd))
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}
