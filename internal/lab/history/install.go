package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wal"
)

func getTemplatePath(councilDirectory string, lag uint64) string {
	return filepath.Join(councilDirectory, "history", fmt.Sprintf("lag-%d", lag))
}

// Install replaces the data directory of every member with a template: the one
// of its lag in lags, or else the complete history. The council forgets
// everything since, so no member may be running.
//
// The history's votes are in no WAL, which members would take for a rolled-back
// disk. So Install seals the epoch, and starts every WAL in the next one.
func Install(councilDirectory string, lags map[certificate.MemberID]uint64) error {
	layout, err := readLayout(councilDirectory)
	if err != nil {
		return err
	}
	return installTemplates(councilDirectory, lags, layout)
}

func getLayoutPath(councilDirectory string) string {
	return filepath.Join(councilDirectory, "history", "layout.json")
}

// readLayout returns the layout with which Generate has written the history.
func readLayout(councilDirectory string) (layout segment.Layout, err error) {
	data, err := os.ReadFile(getLayoutPath(councilDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return segment.DefaultLayout, nil
	}
	if err != nil {
		return layout, err
	}
	err = codec.DecodeJSON(data, &layout)
	return layout, err
}

func installTemplates(councilDirectory string, lags map[certificate.MemberID]uint64, layout segment.Layout) error {
	ids, err := provision.ListMembers(councilDirectory)
	if err != nil {
		return err
	}
	for id := range lags {
		if !slices.Contains(ids, id) {
			return fmt.Errorf("council %s has no member %d", councilDirectory, id)
		}
	}
	dataLags := map[string]uint64{}
	minLag := uint64(math.MaxUint64)
	for _, id := range ids {
		if _, err := os.Stat(getTemplatePath(councilDirectory, lags[id])); err != nil {
			return fmt.Errorf("no history with the lag %d was generated: %w", lags[id], err)
		}
		dataPath, err := findStoppedDataPath(provision.GetMemberPath(councilDirectory, id))
		if err != nil {
			return err
		}
		dataLags[dataPath], minLag = lags[id], min(minLag, lags[id])
	}
	_, err = installSealed(councilDirectory, dataLags, minLag, layout)
	return err
}

// InstallElsewhere is Install for members that are not in councilDirectory. lags holds the lag for each one's data directory.
// Generation is deterministic, so each machine can generate the same history for its own members. It returns the size of the complete log.
func InstallElsewhere(councilDirectory string, lags map[string]uint64) (logSize uint64, err error) {
	layout, err := readLayout(councilDirectory)
	if err != nil {
		return 0, err
	}
	return installSealed(councilDirectory, lags, 0, layout)
}

// installSealed installs a template in each data directory of lags. It seals the one of minLag, and returns its size.
func installSealed(councilDirectory string, lags map[string]uint64, minLag uint64, layout segment.Layout) (logSize uint64, err error) {
	sealedPath := getTemplatePath(councilDirectory, minLag) + ".sealed"
	defer func() { err = errors.Join(err, os.RemoveAll(sealedPath)) }()
	seal, err := sealTemplate(councilDirectory, getTemplatePath(councilDirectory, minLag), sealedPath, layout)
	if err != nil {
		return 0, err
	}
	for dataPath, lag := range lags {
		source := getTemplatePath(councilDirectory, lag)
		if lag == minLag {
			source = sealedPath
		}
		if err := cloneDirectory(source, dataPath); err != nil {
			return 0, err
		}
		if err := createWAL(dataPath, &seal); err != nil {
			return 0, err
		}
	}
	return seal.LogSize, nil
}

// sealTemplate writes a copy of a template that ends with a seal.
func sealTemplate(councilDirectory, templatePath, sealedPath string, layout segment.Layout) (certificate.Header, error) {
	if err := cloneDirectory(templatePath, sealedPath); err != nil {
		return certificate.Header{}, err
	}
	writer, err := newChainWriter(councilDirectory, sealedPath, layout)
	if err != nil {
		return certificate.Header{}, err
	}
	seal, err := writer.sealEpoch()
	return seal, errors.Join(err, writer.ledger.Close())
}

// createWAL writes the WAL of a member that has just entered the epoch after seal.
func createWAL(dataPath string, seal *certificate.Header) (err error) {
	if err := signer.Initialize(disk.OS{}, dataPath); err != nil {
		return err
	}
	memberSigner, _, err := signer.Open(disk.OS{}, dataPath, nil, 0, wal.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, memberSigner.Close()) }()
	if err := memberSigner.EnterEpoch(seal.ChildEpoch(), signer.BlockID{Height: seal.Height, Hash: seal.Hash()}); err != nil {
		return err
	}
	return memberSigner.TakeBatch().Write(0)
}

// findStoppedDataPath fails if the member is running.
func findStoppedDataPath(memberPath string) (string, error) {
	directory, err := memberdir.Load(memberPath)
	if err != nil {
		return "", err
	}
	release, err := directory.Lock()
	if err != nil {
		return "", err
	}
	return directory.DataPath, release()
}

// cloneDirectory replaces a directory. It hard-links sealed segments and kept snapshots, and copies all other files.
func cloneDirectory(sourcePath, destinationPath string) error {
	if err := os.RemoveAll(destinationPath); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(sourcePath), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		source, destination := filepath.Join(sourcePath, path), filepath.Join(destinationPath, path)
		if entry.IsDir() {
			return os.MkdirAll(destination, 0o700)
		}
		_, isSnapshot := logstore.ParseSnapshotName(entry.Name())
		if _, isSealed := segment.ParseSegmentName(entry.Name()); isSealed || isSnapshot {
			return os.Link(source, destination)
		}
		return copyFile(source, destination)
	})
}

// copyFile syncs the copy, so that its writeback does not disturb a measurement.
func copyFile(sourcePath, destinationPath string) (err error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Sync(), destination.Close())
}
