package memberdir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// saveNumber durably replaces the file at path with number and its checksum.
func saveNumber(fileSystem disk.FS, path string, number uint64) error {
	return disk.WriteFileAtomically(fileSystem, path, encodeNumber(number))
}

// loadNumber returns what saveNumber has stored at path, or 0 if there is no such file.
func loadNumber(fileSystem disk.FS, path string) (number uint64, err error) {
	data, err := disk.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if _, err := binary.Decode(data, binary.BigEndian, &number); err != nil || !bytes.Equal(data, encodeNumber(number)) {
		return 0, fmt.Errorf("%s has a wrong size or checksum", path)
	}
	return number, nil
}

func encodeNumber(number uint64) []byte {
	data := binary.BigEndian.AppendUint64(nil, number)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}
