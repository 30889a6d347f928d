package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// serverVariable holds the URL of a bucket on an S3 server. .ci/with-s3 sets it.
const serverVariable = "BULWARK_TEST_S3_URL"

// fixture is a store with one block an hour, and an empty archive.
type fixture struct {
	*chaintest.Chain
	t          *testing.T
	blocks     []*certificate.Block
	fileSystem *memdisk.Disk
	store      *logstore.Store
	archive    *Archive
}

func newFixture(t *testing.T, bucketURL string, entrySize int) *fixture {
	if bucketURL == "" {
		t.Skipf("%s is not set; run .ci/with-s3 go test ./internal/ledger/archive", serverVariable)
	}
	f := &fixture{Chain: chaintest.New(t, 4), t: t, fileSystem: memdisk.New(1)}
	f.store = f.openStore(f.fileSystem)
	f.appendDays(4, entrySize)
	f.archive = require.Value(Open(Config{URL: bucketURL + "/" + rand.Text()}, f.Council.ID()))
	return f
}

func (f *fixture) appendDays(dayCount, entrySize int) {
	t := f.t
	for range 24 * dayCount {
		entries := make([][]byte, 16)
		for i := range entries {
			entries[i] = make([]byte, entrySize)
			rand.Read(entries[i])
		}
		f.blocks = append(f.blocks, f.Append(time.Hour, entries...))
		require.NoError(t, f.store.Append(f.blocks[len(f.blocks)-1:], new(f.Certify(certificate.KindCommit, f.Tip).QC)))
	}
	_, err := f.store.Sync()
	require.NoError(t, err)
}

func (f *fixture) openStore(fileSystem *memdisk.Disk) *logstore.Store {
	store, err := logstore.Open(fileSystem, "/log", f.Council, nil, logstore.Options{Layout: segment.Layout{FrameBits: 6, SegmentBits: 9}})
	require.NoError(f.t, err)
	return store
}

func (f *fixture) newArchiver(config Config) *Archiver {
	return NewArchiver(f.archive, f.store, config, f.Council.VerifyQC, func(context.Context, int) error { return nil }, slog.New(slog.DiscardHandler))
}

func (f *fixture) requireEvicted(expected ...bool) {
	f.t.Helper()
	var actual []bool
	for _, segment := range f.store.ListSealed() {
		actual = append(actual, segment.IsEvicted)
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("evicted segments are %v, expected %v", actual, expected)
	}
}

func (f *fixture) requireAllEntries(store *logstore.Store) {
	f.t.Helper()
	entries, err := store.ReadEntries(0, f.Tip.LogSize)
	if err != nil || !slices.EqualFunc(entries, f.Entries, bytes.Equal) {
		f.t.Fatalf("entries differ from the log: %v", err)
	}
	proved, err := store.Prove(5)
	require.NoError(f.t, err)
	require.NoError(f.t, certificate.NewVerifier(f.Council).Verify(proved))
}

// alterObject replaces the first archived segment, or deletes it if alter returns nil.
func (f *fixture) alterObject(alter func([]byte) []byte) {
	f.alterSegmentObject(f.store.ListSealed()[0].SegmentRange, alter)
}

func (f *fixture) alterSegmentObject(segment segment.SegmentRange, alter func([]byte) []byte) {
	ctx, client, key := f.t.Context(), f.archive.client.Client, f.archive.prefix+segment.FileName()
	object, err := client.GetObject(ctx, f.archive.bucket, key, minio.GetObjectOptions{})
	require.NoError(f.t, err)
	data, err := io.ReadAll(object)
	require.NoError(f.t, errors.Join(err, object.Close()))
	if data = alter(data); data == nil {
		err = client.RemoveObject(ctx, f.archive.bucket, key, minio.RemoveObjectOptions{})
	} else {
		_, err = client.PutObject(ctx, f.archive.bucket, key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{})
	}
	require.NoError(f.t, err)
}

func TestArchiveServesTheSameFramesAsTheStore(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 40_000) // segments need a multipart upload
	archiver := f.newArchiver(Config{})
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.requireEvicted(false, false, false)
	collect := func(source logstore.Source, firstHeight, lastHeight uint64) (frames [][]byte) {
		for data, err := range source.ReadFrames(t.Context(), firstHeight, lastHeight) {
			require.NoError(t, err)
			frames = append(frames, data)
		}
		return frames
	}
	endHeight := f.store.ListSealed()[2].End.BlockCount
	for _, heights := range [][2]uint64{{0, 0}, {31, 31}, {32, 32}, {20, 70}, {90, 1000}} {
		expected := collect(f.store, heights[0], min(heights[1], endHeight-1))
		if actual := collect(f.archive, heights[0], heights[1]); len(actual) == 0 || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("heights %v give %d frames that differ from the store's %d", heights, len(actual), len(expected))
		}
	}
	if _, err := f.archive.FindSegment(t.Context(), endHeight); !errors.Is(err, logstore.ErrOutOfRange) || archiver.CountUnarchived() != 0 {
		t.Errorf("FindSegment beyond the end = %v, with %d unarchived segments", err, archiver.CountUnarchived())
	}
}

func TestRetentionEvictsOnlyOldSegments(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	readOnly := f.newArchiver(Config{RetentionDays: 1, IsReadOnly: true})
	if err := readOnly.Synchronize(t.Context()); err != nil || readOnly.CountUnarchived() != 3 {
		t.Fatalf("a read-only pass gives %v and %d unarchived segments, expected 3", err, readOnly.CountUnarchived())
	}
	f.requireEvicted(false, false, false)
	require.NoError(t, f.newArchiver(Config{RetentionDays: 2}).Synchronize(t.Context()))
	f.requireEvicted(true, false, false)
	require.NoError(t, readOnly.Synchronize(t.Context()))
	f.requireEvicted(true, true, false)
	f.requireAllEntries(f.store)
}

var objectFaults = map[string]func([]byte) []byte{
	"frame":        func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
	"index":        func(data []byte) []byte { data[len(data)-100] ^= 1; return data },
	"truncated":    func(data []byte) []byte { return data[:20] },
	"deleted":      func([]byte) []byte { return nil },
	"footer":       func(data []byte) []byte { data[len(data)-10] ^= 1; return data },
	"frame length": func(data []byte) []byte { data[6] ^= 0x40; return data },
	"QC signature": alterSignatures,
	"frame offset": alterIndex(4*8 - 1),
	"Merkle node":  alterIndex(-1),
}

func TestDamagedObjectIsReplacedBeforeEviction(t *testing.T) {
	for name, alter := range objectFaults {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, os.Getenv(serverVariable), 100)
			archiver := f.newArchiver(Config{})
			require.NoError(t, archiver.Synchronize(t.Context()))
			f.alterObject(alter)
			archiver.config.RetentionDays = 2
			if err := archiver.Synchronize(t.Context()); err == nil {
				t.Error("Synchronize did not report the damage")
			}
			f.requireEvicted(false, false, false)
			require.NoError(t, archiver.Synchronize(t.Context()))
			f.requireEvicted(true, false, false)
			f.requireAllEntries(f.store)
		})
	}
}

func TestDamagedSegmentIsNotUploaded(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	require.NoError(t, f.fileSystem.FlipBit("/log/segments/"+f.store.ListSealed()[0].FileName(), 5000, 0))
	archiver := f.newArchiver(Config{RetentionDays: 1})
	if err := archiver.Synchronize(t.Context()); !errors.Is(err, segment.ErrDamaged) || archiver.CountUnarchived() != 1 {
		t.Errorf("Synchronize = %v with %d unarchived segments, expected ErrDamaged and 1", err, archiver.CountUnarchived())
	}
	f.requireEvicted(false, true, false)
	if _, err := f.archive.FindSegment(t.Context(), 0); !errors.Is(err, segment.ErrUnavailable) {
		t.Errorf("FindSegment = %v, expected ErrUnavailable", err)
	}
}

func TestEmptyMemberBackfillsFromTheArchive(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	require.NoError(t, f.newArchiver(Config{}).Synchronize(t.Context()))
	empty := f.openStore(memdisk.New(1))
	for data, err := range f.store.ReadFrames(t.Context(), f.Tip.Height, f.Tip.Height) {
		require.NoError(t, err)
		frame, err := segment.ParseFrame(data)
		require.NoError(t, err)
		require.NoError(t, empty.AppendAfterGap(frame, f.blocks[frame.Parent.Height:], &frame.Certified.QC))
	}
	for len(empty.Gaps()) > 0 {
		require.NoError(t, empty.Restore(t.Context(), empty.Gaps()[0], f.archive, certificate.NewVerifier(f.Council).VerifyHeader))
	}
	f.requireAllEntries(empty)
}

func TestRefusingServerEvictsNothing(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	f := newFixture(t, server.URL+"/bucket", 100)
	archiver := f.newArchiver(Config{RetentionDays: 1})
	if err := archiver.Synchronize(t.Context()); err == nil || archiver.CountUnarchived() != 3 {
		t.Errorf("Synchronize = %v with %d unarchived segments, expected an error and 3", err, archiver.CountUnarchived())
	}
	f.requireEvicted(false, false, false)
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	for _, rawURL := range []string{"", "s3://bucket", "http://127.0.0.1", "http://127.0.0.1/b", "http://user:secret@127.0.0.1/bucket", "http://127.0.0.1/bucket?a=b"} {
		if _, err := Open(Config{URL: rawURL}, certificate.Hash{}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("Open(%q) = %v, expected an error without the password", rawURL, err)
		}
	}
	for _, text := range []string{``, `{}`, `{"url": "u", "retention_days": -1}`, `{"url": "u", "scrub_days": -1}`, `{"url": "u", "retention": 1}`, `{"url": "u"} {}`} {
		if _, err := ParseConfig([]byte(text)); err == nil {
			t.Errorf("ParseConfig accepted %s", text)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(`{"url": "http://127.0.0.1/bucket", "region": "r", "read_only": true, "retention_days": 90}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if config, err := ParseConfig(data); err == nil && config.Retention() < 0 {
			t.Errorf("retention is %s", config.Retention())
		}
	})
}
