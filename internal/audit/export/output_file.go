package export

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// ErrOutputChanged means that something other than the export has changed its file.
var ErrOutputChanged = errors.New("the output no longer matches the export")

// Progress is the part of a cursor that describes the output so far.
type Progress struct {
	// EntryCount counts the entries checked or written so far.
	EntryCount uint64 `json:"entry_count"`
	// OutputSize is the length of the output file that holds them.
	OutputSize int64 `json:"output_size,omitzero"`
	// OutputDigest is the SHA-256 of those bytes, if the output is a file.
	OutputDigest certificate.Hash `json:"output_digest,omitzero"`
}

// OutputFile appends to a file, and notices when anything else changes it.
type OutputFile struct {
	path string
	File *os.File
	// written is the state of the file after the last write, and digest that of its contents.
	written fs.FileInfo
	digest  hash.Hash
}

// OpenOutputFile checks that the file at path starts with what progress covers,
// and returns the number of bytes after that, which it drops. A nil progress
// requires an empty file.
func OpenOutputFile(path string, progress *Progress) (output *OutputFile, droppedSize int64, err error) {
	var size int64
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, 0, fmt.Errorf("%s is not a regular file; for a pipe, export to standard output", path)
	} else if err == nil {
		size = info.Size()
	}
	if progress == nil && size > 0 {
		return nil, 0, fmt.Errorf("%s is not empty and has no cursor to resume from; remove it or choose another file", path)
	}
	if progress = cmp.Or(progress, new(Progress)); size < progress.OutputSize {
		return nil, 0, fmt.Errorf("%w: %s has %d bytes, expected %d", ErrOutputChanged, path, size, progress.OutputSize)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, 0, err
	}
	output = &OutputFile{path: path, File: file}
	if err = output.verifyContents(progress); err == nil && size > progress.OutputSize {
		err = os.Truncate(path, progress.OutputSize)
	}
	if err == nil {
		output.written, err = file.Stat()
	}
	if err == nil {
		err = disk.OS{}.SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return output, size - progress.OutputSize, nil
}

// verifyContents hashes the bytes that progress covers. A cursor of the first
// release has no digest, so its lines are counted: one an entry, and perhaps a header. That release had no fleets.
func (o *OutputFile) verifyContents(progress *Progress) error {
	o.digest = sha256.New()
	var lines lineCounter
	if _, err := io.Copy(io.MultiWriter(o.digest, &lines), io.NewSectionReader(o.File, 0, progress.OutputSize)); err != nil {
		return err
	}
	isUnchanged := progress.OutputDigest == o.getDigest()
	if progress.OutputDigest == (certificate.Hash{}) {
		isUnchanged = uint64(lines)-progress.EntryCount <= 1
	}
	if !isUnchanged {
		return fmt.Errorf("%w: the first %d bytes of %s were edited or replaced", ErrOutputChanged, progress.OutputSize, o.path)
	}
	return nil
}

type lineCounter uint64

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

func (o *OutputFile) getDigest() certificate.Hash { return certificate.Hash(o.digest.Sum(nil)) }

// checkIdentity checks that path still names the open file, with expectedSize bytes.
func (o *OutputFile) checkIdentity(expectedSize int64) (fs.FileInfo, error) {
	info, err := os.Stat(o.path)
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && !os.SameFile(info, o.written):
		err = fmt.Errorf("%w: %s was removed, rotated or replaced", ErrOutputChanged, o.path)
	case err == nil && info.Size() != expectedSize:
		err = fmt.Errorf("%w: %s has %d bytes, expected %d", ErrOutputChanged, o.path, info.Size(), expectedSize)
	}
	return info, err
}

// CheckUnchanged checks that the file still holds exactly what progress covers.
func (o *OutputFile) CheckUnchanged(progress *Progress) error {
	info, err := o.checkIdentity(progress.OutputSize)
	if err == nil && !info.ModTime().Equal(o.written.ModTime()) {
		o.written, err = info, o.verifyContents(progress)
	}
	return err
}

// AppendText durably appends text to what progress covers.
func (o *OutputFile) AppendText(progress *Progress, text []byte) error {
	if err := o.CheckUnchanged(progress); err != nil {
		return err
	}
	if _, err := o.File.Write(text); err != nil {
		return err
	}
	if err := o.File.Sync(); err != nil {
		return err
	}
	info, err := o.checkIdentity(progress.OutputSize + int64(len(text)))
	if err != nil {
		return err
	}
	o.digest.Write(text)
	o.written, progress.OutputDigest = info, o.getDigest()
	return nil
}
