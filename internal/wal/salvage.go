package wal

import (
	"os"
	"slices"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// ReadIntactRecords returns the records of every valid batch in directory, also of the files
// that Create has moved aside. They are in no order, and any may be missing. It changes no file.
func ReadIntactRecords(fileSystem disk.FS, directory string) (records [][]byte) {
	var contents [][]byte
	var salts [][saltSize]byte
	for _, suffix := range []string{"", damagedSuffix} {
		for index := range 2 {
			data := readIntactSectors(fileSystem, getFilePath(directory, index)+suffix)
			contents = append(contents, data)
			// The two files of a log share their salt, so one valid header serves both.
			if header, err := parseFileHeader(data); err == nil && !slices.Contains(salts, header.salt) {
				salts = append(salts, header.salt)
			}
		}
	}
	for _, data := range contents {
		for offset := int64(sectorSize); offset < int64(len(data)); offset += sectorSize {
			for _, salt := range salts {
				if found, ok := parseFrame(data, offset, salt); ok {
					records = append(records, found.records...)
				}
			}
		}
	}
	return records
}

// readIntactSectors returns the file at path with zeros for each unreadable sector, or nil if it cannot be opened.
func readIntactSectors(fileSystem disk.FS, path string) []byte {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }() // nothing was written
	size, err := file.Size()
	if err != nil {
		return nil
	}
	data := make([]byte, size)
	for offset := int64(0); offset < size; offset += sectorSize {
		_, _ = file.ReadAt(data[offset:min(offset+sectorSize, size)], offset) // the batch then fails its checksum
	}
	return data
}
