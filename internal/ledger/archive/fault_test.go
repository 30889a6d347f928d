package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// splitObject returns the frames and the index of a segment file, which alias data.
func splitObject(data []byte) (frames [][]byte, index []byte) {
	for {
		frame, err := segment.ReadFrame(bytes.NewReader(data))
		if err != nil {
			return frames, data
		}
		frames, data = append(frames, data[:len(frame)]), data[len(frame):]
	}
}

// alterSignatures invalidates every QC, and keeps the checksums valid.
func alterSignatures(data []byte) []byte {
	frames, _ := splitObject(data)
	for _, encoded := range frames {
		if certified := require.Value(segment.ParseFrame(encoded)).Certified; certified != nil {
			encoded[bytes.Index(encoded, certified.QC.Signatures[0][:])] ^= 1
			end := len(encoded) - crc32.Size
			binary.BigEndian.PutUint32(encoded[end:], crc32.Checksum(encoded[:end], castagnoli))
		}
	}
	return data
}

// alterIndex changes the byte at offset in an index of one page, or its first node if offset is
// negative. It keeps the checksum valid.
func alterIndex(offset int) func([]byte) []byte {
	const frameRecordSize, footerSize = 64, 69
	return func(data []byte) []byte {
		frames, index := splitObject(data)
		if offset < 0 {
			index[frameRecordSize*len(frames)] ^= 1
		} else {
			index[offset] ^= 1
		}
		end := len(index) - footerSize - crc32.Size
		binary.BigEndian.PutUint32(index[end:], crc32.Update(1, castagnoli, index[:end]))
		return data
	}
}

// newProxiedFixture returns a fixture whose requests reach the server unless intercept answers them.
func newProxiedFixture(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) *fixture {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	bucket := require.Value(url.Parse(os.Getenv(serverVariable)))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: bucket.Scheme, Host: bucket.Host})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	proxied := require.Value(Open(Config{URL: server.URL + bucket.Path}, f.Council.ID()))
	f.archive.client, f.archive.credentials = proxied.client, proxied.credentials
	return f
}

func TestFailingObjectBlocksNoOtherSegment(t *testing.T) {
	var failingName, scrubbedName atomic.Value
	failingName.Store("none")
	f := newProxiedFixture(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Header.Get("Range") == "" {
			return false
		}
		scrubbedName.Store(request.URL.Path)
		isFailing := strings.HasSuffix(request.URL.Path, failingName.Load().(string))
		if isFailing {
			writer.WriteHeader(http.StatusForbidden)
		}
		return isFailing
	})
	failingName.Store(f.store.ListSealed()[0].FileName())
	archiver := f.newArchiver(Config{RetentionDays: 1})
	for range 2 {
		if archiver.Synchronize(t.Context()) == nil {
			t.Fatal("Synchronize did not report the failing object")
		}
	}
	f.requireEvicted(false, true, false)
	archiver.config.RetentionDays = 0
	require.NoError(t, archiver.Synchronize(t.Context()))
	scrubbedNames, now := map[any]bool{}, time.Now()
	for day := range time.Duration(defaultScrubDays) {
		_ = archiver.Scrub(t.Context(), now.Add(day*24*time.Hour)) // one object fails
		scrubbedNames[scrubbedName.Load()] = true
	}
	require.Equal(t, "the number of scrubbed objects", len(scrubbedNames), 3)
}

func TestEmptiedBucketIsFilledAgainWithoutARetention(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	archiver := f.newArchiver(Config{RetentionDays: 1})
	require.NoError(t, archiver.Synchronize(t.Context()))
	archiver.config.RetentionDays = 0
	for _, segment := range f.store.ListSealed() {
		require.NoError(t, f.archive.client.RemoveObject(t.Context(), f.archive.bucket, f.archive.prefix+segment.FileName(), minio.RemoveObjectOptions{}))
	}
	if _, err := f.store.Prove(5); err == nil || archiver.Synchronize(t.Context()) == nil {
		t.Fatal("the read and the next pass must both report the missing object")
	}
	for _, gap := range f.store.Gaps() {
		require.NoError(t, f.store.Restore(t.Context(), gap, f.openPeer(), f.Council.VerifyQC))
	}
	_ = archiver.Synchronize(t.Context()) // reports the second object
	for _, segment := range f.store.ListSealed() {
		_, err := f.archive.FindSegment(t.Context(), segment.Start.BlockCount)
		require.NoError(t, err)
	}
}

func TestEvictedObjectWithADamagedFooterIsRestoredFromItself(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	archiver := f.newArchiver(Config{RetentionDays: 2})
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.alterObject(objectFaults["footer"])
	f.requireAllEntries(f.store)
	require.Equal(t, "the number of gaps", len(f.store.Gaps()), 1)
	require.NoError(t, f.store.Restore(t.Context(), f.store.Gaps()[0], f.store.Archive(), f.Council.VerifyQC))
	if archiver.Synchronize(t.Context()) == nil {
		t.Error("Synchronize did not report the damage")
	}
	f.requireEvicted(true, false, false)
	require.Equal(t, "the number of failed scrubs", scrubForOnePeriod(t, archiver, new(time.Now())), 0)
}

func TestScanOfAnEvictedSegmentStreamsItsFrames(t *testing.T) {
	var listingCount atomic.Int64
	f := newProxiedFixture(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Has("list-type") {
			listingCount.Add(1)
		}
		return false
	})
	require.NoError(t, f.newArchiver(Config{RetentionDays: 2}).Synchronize(t.Context()))
	listingCount.Store(0)
	for _, err := range f.store.ReadFrames(t.Context(), 0, f.store.ListSealed()[0].End.BlockCount-1) {
		require.NoError(t, err)
	}
	require.Equal(t, "the number of searches for the object", listingCount.Load(), 1)
}

func openMockArchive(t *testing.T, handler http.HandlerFunc) *Archive {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	return require.Value(Open(Config{URL: server.URL + "/bucket"}, certificate.Hash{}))
}

func TestListingIsBounded(t *testing.T) {
	archive := openMockArchive(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", strings.Repeat("a", 8<<20))
	})
	if _, err := archive.FindSegment(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("FindSegment = %v, expected an error about the size", err)
	}
}

func TestServerThatIgnoresRangesIsNotDamage(t *testing.T) {
	archive := openMockArchive(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = io.WriteString(writer, "0123456789")
	})
	reader := &objectReader{archive: archive, ctx: t.Context(), object: Object{Size: 10}}
	if _, err := reader.ReadAt(make([]byte, 2), 5); err == nil || !strings.Contains(err.Error(), "must support ranges") {
		t.Errorf("ReadAt = %v, expected an error about ranges", err)
	}
}

func TestTransientCodeIsNoRefusal(t *testing.T) {
	for code, expected := range map[string]bool{"RequestTimeout": false, "ThrottlingException": false, "InvalidArgument": true} {
		require.Equal(t, "IsRefusal of "+code, IsRefusal(minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: code}), expected)
	}
}

func TestDeletedBucketMakesEveryEvictedSegmentAGap(t *testing.T) {
	var isDeleted atomic.Bool
	f := newProxiedFixture(t, func(writer http.ResponseWriter, _ *http.Request) bool {
		if isDeleted.Load() {
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, "<Error><Code>NoSuchBucket</Code></Error>")
		}
		return isDeleted.Load()
	})
	archiver := f.newArchiver(Config{RetentionDays: 1})
	require.NoError(t, archiver.Synchronize(t.Context()))
	isDeleted.Store(true)
	if err := archiver.Synchronize(t.Context()); err == nil || len(f.store.Gaps()) != 2 {
		t.Errorf("Synchronize = %v with the gaps %v, expected an error and both evicted segments", err, f.store.Gaps())
	}
}

func TestEmptyObjectIsDamage(t *testing.T) {
	archive := openMockArchive(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
	})
	var err error
	for _, err = range archive.streamFrames(t.Context(), Object{}, 0, 0) {
		break
	}
	if !errors.Is(err, segment.ErrDamaged) {
		t.Errorf("streamFrames = %v, expected ErrDamaged", err)
	}
}
