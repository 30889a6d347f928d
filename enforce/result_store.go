package enforce

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// resultSyncDelay is the time after which the file of a result that is still waiting is made to survive
// a power loss. A working council has logged the result by then, so an ordinary call costs no fsync.
const resultSyncDelay = 250 * time.Millisecond

// resultStore has one file for each result that is not logged yet, named after the council and the redemption's index. It holds
// the unsigned request, whose ID has the time of the redemption, and the SHA-256 of that. Processes may share a directory,
// because the council accepts one result for a redemption, and denies a copy. The failure of an
// abandoned redemption has the index 0, and its name and its request have the ID of that redemption.
type resultStore struct {
	fileSystem        disk.FS
	directory, prefix string
	principal         string
}

// StoreResultsIn keeps each result of QueueResult in directory until it is logged, and queues those that an earlier process of
// this principal has left there. It creates the directory. Call it once, before the first QueueResult.
func (g *Guard) StoreResultsIn(directory string) error {
	store := &resultStore{disk.OS{}, directory, fmt.Sprintf("%.16s-", g.client.Council().ID()), g.signer.Principal()}
	if err := disk.CreateDirectory(store.fileSystem, directory); err != nil {
		return fmt.Errorf("create the directory for waiting results: %w", err)
	}
	names, err := store.fileSystem.List(directory)
	if err != nil {
		return fmt.Errorf("list the waiting results: %w", err)
	}
	g.results.store = store
	for _, name := range names {
		stored, err := store.loadResult(name)
		if err != nil {
			g.Logger.Warn("cannot read a waiting result", "path", filepath.Join(directory, name), "error", err)
		} else if stored != nil {
			g.enqueueResult(stored)
		}
	}
	return nil
}

func (s *resultStore) getPath(queued *queuedResult) string {
	if queued.abandonedID != (certificate.RequestID{}) {
		return filepath.Join(s.directory, s.prefix+queued.abandonedID.String())
	}
	return filepath.Join(s.directory, fmt.Sprint(s.prefix, queued.request.Report.RedemptionIndex))
}

// writeResult makes queued survive the end of this process, and syncResult a power loss.
func (s *resultStore) writeResult(queued *queuedResult) error {
	request := queued.request
	request.Principal, request.ID = s.principal, certificate.NewRequestID(queued.deadline.Add(-certificate.ResultPeriod))
	request.ID = cmp.Or(queued.abandonedID, request.ID)
	encoded := request.Encode()
	digest := sha256.Sum256(encoded)
	file, err := s.fileSystem.OpenFile(s.getPath(queued), os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(slices.Concat(encoded, digest[:]), 0)
	return errors.Join(err, file.Close())
}

func (s *resultStore) syncResult(queued *queuedResult) error {
	file, err := s.fileSystem.OpenFile(s.getPath(queued), os.O_RDWR)
	if err != nil {
		return ignoreMissing(err)
	}
	return errors.Join(file.Sync(), file.Close(), s.fileSystem.SyncDirectory(s.directory))
}

// removeResult needs no fsync: the council denies a result that returns after a power loss. s may be nil.
func (s *resultStore) removeResult(queued *queuedResult) error {
	if s == nil {
		return nil
	}
	return ignoreMissing(s.fileSystem.Remove(s.getPath(queued)))
}

// loadResult returns nil for a file of another council or principal. It removes a damaged one.
func (s *resultStore) loadResult(name string) (*queuedResult, error) {
	if !strings.HasPrefix(name, s.prefix) {
		return nil, nil
	}
	path := filepath.Join(s.directory, name)
	data, err := disk.ReadFile(s.fileSystem, path)
	if err != nil {
		return nil, ignoreMissing(err)
	}
	encoded := data[:max(0, len(data)-sha256.Size)]
	if digest := sha256.Sum256(encoded); !bytes.Equal(digest[:], data[len(encoded):]) {
		return nil, errors.Join(errors.New("the file is incomplete or damaged, so its redemption stays unreported"), s.fileSystem.Remove(path))
	}
	request, err := certificate.ParseRequest(encoded)
	if err != nil || request.Kind != certificate.RequestResult || request.Principal != s.principal {
		return nil, err
	}
	stored := &queuedResult{request: *request, deadline: request.ID.Time().Time().Add(certificate.ResultPeriod), isRetry: true, done: make(chan struct{})}
	if request.Report.RedemptionIndex == 0 {
		stored.abandonedID = request.ID
	}
	stored.request.ID = certificate.RequestID{}
	return stored, nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
