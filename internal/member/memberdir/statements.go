package memberdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// The files of statements hold signed statements, each padded with zeros to statementSlotSize.
// A signature needs no checksum, and the fixed size keeps a damaged slot from hiding the others.
const (
	statementsFile    = "statements-v1"
	oldStatementsFile = "statements-v1.old"
	statementSlotSize = 160
)

// AppendStatements durably adds statements to those under dataPath. It keeps at least the latest keptCount, and about twice as many at most.
func AppendStatements(fileSystem disk.FS, dataPath string, statements []certificate.SignedStatement, keptCount int) error {
	directory := filepath.Join(dataPath, evidenceDirectory)
	if err := disk.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	path := filepath.Join(directory, statementsFile)
	slotCount, err := appendSlots(fileSystem, path, statements)
	if err != nil {
		return err
	}
	if slotCount >= keptCount {
		if err := fileSystem.Rename(path, filepath.Join(directory, oldStatementsFile)); err != nil {
			return err
		}
	}
	return fileSystem.SyncDirectory(directory)
}

// appendSlots overwrites a torn last slot, and returns the number of slots in the file.
func appendSlots(fileSystem disk.FS, path string, statements []certificate.SignedStatement) (slotCount int, err error) {
	file, err := fileSystem.OpenFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return 0, err
	}
	data := make([]byte, len(statements)*statementSlotSize)
	for index := range statements {
		copy(data[index*statementSlotSize:], codec.Encode(statementSlotSize, statements[index].Write))
	}
	earlierCount := size / statementSlotSize
	if _, err := file.WriteAt(data, earlierCount*statementSlotSize); err != nil {
		return 0, err
	}
	return int(earlierCount) + len(statements), file.Sync()
}

// LoadStatements returns the unverified statements under dataPath, oldest first, and an error for each file that it cannot read.
func LoadStatements(fileSystem disk.FS, dataPath string) (statements []certificate.SignedStatement, err error) {
	for _, name := range []string{oldStatementsFile, statementsFile} {
		data, readErr := disk.ReadFile(fileSystem, filepath.Join(dataPath, evidenceDirectory, name))
		if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
		for ; len(data) >= statementSlotSize; data = data[statementSlotSize:] {
			var statement certificate.SignedStatement
			if slot := cryptobyte.String(data[:statementSlotSize]); statement.Read(&slot) {
				statements = append(statements, statement)
			}
		}
	}
	return statements, err
}
