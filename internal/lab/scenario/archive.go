package scenario

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// CreateArchive writes a new council to a ZIP file at path. Every run on several machines starts from a copy of it.
// It is small, since most of a new member's data is the zeros of its WAL.
// Unless log is zero, the archive also describes a log that the members have from the start.
func CreateArchive(path string, options provision.Options, log InitialLog) (err error) {
	options.Directory, err = os.MkdirTemp("", "bulwark-lab-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	if log.RequestCount > 0 {
		options.Time = time.Now().Add(-log.buildOptions().GetDuration())
	}
	if _, err := lab.InitCouncil(options); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(options.Directory, initialLogFile), codec.EncodeJSON(log), 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	writer := zip.NewWriter(file)
	return errors.Join(writer.AddFS(os.DirFS(options.Directory)), writer.Close(), file.Close())
}

// extractArchive writes the council in the archive at path to directory, with only the members in ids.
func extractArchive(path, directory string, ids []certificate.MemberID) (err error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("open the council archive %s: %w", path, err)
	}
	defer func() { err = errors.Join(err, archive.Close()) }()
	membersDirectory := filepath.Dir(provision.GetMemberPath("", 0))
	// The fs.FS of an archive has only names inside it.
	return fs.WalkDir(archive, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if !entry.IsDir() {
			return extractFile(archive, name, filepath.Join(directory, name))
		}
		if filepath.Dir(name) == membersDirectory && !slices.ContainsFunc(ids, func(id certificate.MemberID) bool { return provision.GetMemberPath("", id) == name }) {
			return fs.SkipDir
		}
		return os.MkdirAll(filepath.Join(directory, name), 0o700)
	})
}

// extractFile syncs the copy, as init does, so that a member's first fsyncs allocate nothing.
func extractFile(archive fs.FS, name, path string) (err error) {
	source, err := archive.Open(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, source)
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadCouncil returns the council in the archive at path.
func ReadCouncil(path string) (_ *certificate.Council, err error) {
	directory, err := os.MkdirTemp("", "bulwark-lab-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := extractArchive(path, directory, nil); err != nil {
		return nil, err
	}
	council, _, err := memberdir.LoadGenesis(directory)
	if err != nil {
		return nil, fmt.Errorf("the council archive %s: %w", path, err)
	}
	return council, nil
}
