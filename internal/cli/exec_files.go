package cli

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var nonAlphanumericPattern = regexp.MustCompile(`[^A-Za-z0-9]`)

// expectedFile is the file of an --expect-file flag. Its digest is taken while
// it is copied to a private directory, so the copy has exactly the checked bytes.
type expectedFile struct {
	name, path, copyPath string
	digest               []byte
	// variableName follows approvedPrefix in the environment variable that holds copyPath.
	variableName string
}

func parseExpectedFiles(pairs []string) (files []*expectedFile, _ error) {
	for _, pair := range pairs {
		name, path, _ := strings.Cut(pair, "=")
		if name == "" || path == "" {
			return nil, newUsageError("--expect-file %.80q is not key=path", pair)
		}
		if slices.ContainsFunc(files, func(file *expectedFile) bool { return file.name == name }) {
			return nil, newUsageError("--expect-file key %.80q is given twice", name)
		}
		variableName := "FILE_" + strings.ToUpper(nonAlphanumericPattern.ReplaceAllString(name, "_"))
		if index := slices.IndexFunc(files, func(file *expectedFile) bool { return file.variableName == variableName }); index >= 0 {
			return nil, newUsageError("--expect-file keys %.80q and %.80q both set %s%.85s", files[index].name, name, approvedPrefix, variableName)
		}
		files = append(files, &expectedFile{name: name, path: path, variableName: variableName})
	}
	return files, nil
}

// createCopy sets copyPath and digest. The caller must call removeCopy, also after an error.
func (f *expectedFile) createCopy() error {
	temporaryDirectory, err := filepath.Abs(os.TempDir()) // the command may change its working directory
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(temporaryDirectory, "bulwark-exec-")
	if err != nil {
		return err
	}
	f.copyPath = filepath.Join(directory, "file"+filepath.Ext(f.path))
	output, err := os.OpenFile(f.copyPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o700)
	if err != nil {
		return err
	}
	f.digest, err = hashFile(f.path, output)
	return errors.Join(err, output.Close())
}

// readDigest sets digest, without a copy.
func (f *expectedFile) readDigest() (err error) {
	f.digest, err = hashFile(f.path, io.Discard)
	return err
}

func (f *expectedFile) removeCopy() {
	if f.copyPath != "" {
		_ = os.RemoveAll(filepath.Dir(f.copyPath)) // the command's result matters more
	}
}

// checkUnchanged finds a change of the original during the redemption.
func (f *expectedFile) checkUnchanged() error {
	digest, err := hashFile(f.path, io.Discard)
	if err == nil && !bytes.Equal(digest, f.digest) {
		return fmt.Errorf("%s has changed since its digest was checked", f.path)
	}
	return err
}

// hashFile returns the SHA-256 digest of a regular file, and writes the hashed bytes to output.
func hashFile(path string, output io.Writer) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = input.Close() }() // only read
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(hash, output), input)
	return hash.Sum(nil), err
}
