package archive

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// racingBucket lists no object, as a bucket does while every member is still uploading.
type racingBucket struct {
	// conditionStatus, if set, refuses every conditional write.
	conditionStatus int
	onPart          func()

	mutex         sync.Mutex
	versionCounts map[string]int
}

func (b *racingBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPut && b.onPart != nil {
		b.onPart()
		return
	}
	_, _ = io.Copy(io.Discard, r.Body)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isConditional := r.Header.Get("If-None-Match") == "*"
	switch {
	case r.Method == http.MethodGet:
		fmt.Fprint(w, "<ListBucketResult/>")
	case r.Method == http.MethodDelete:
		w.WriteHeader(http.StatusNoContent)
	case r.URL.Query().Has("uploads"):
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case r.URL.Query().Has("partNumber"):
	case isConditional && b.conditionStatus != 0:
		w.WriteHeader(b.conditionStatus)
		fmt.Fprint(w, "<Error><Code>NotImplemented</Code></Error>")
	case isConditional && b.versionCounts[r.URL.Path] > 0:
		w.WriteHeader(http.StatusPreconditionFailed)
	default:
		b.versionCounts[r.URL.Path]++
		fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
	}
}

func (b *racingBucket) start(t *testing.T) (bucketURL string) {
	b.versionCounts = make(map[string]int)
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	return server.URL + "/bucket"
}

func TestMembersThatShareABucketStoreOneCopy(t *testing.T) {
	for conditionStatus, expectedCount := range map[int]int{0: 1, http.StatusNotImplemented: 2, http.StatusBadRequest: 2} {
		bucket := &racingBucket{conditionStatus: conditionStatus}
		f := newFixture(t, bucket.start(t), 100)
		for range 2 {
			archiver := f.newArchiver(Config{})
			if err := archiver.Synchronize(t.Context()); err != nil || archiver.CountUnarchived() != 0 {
				t.Fatalf("Synchronize = %v with %d unarchived segments", err, archiver.CountUnarchived())
			}
		}
		for key, count := range bucket.versionCounts {
			if count != expectedCount {
				t.Errorf("%s has %d versions, expected %d", key, count, expectedCount)
			}
		}
		if len(bucket.versionCounts) != 3 {
			t.Errorf("%d objects, expected 3", len(bucket.versionCounts))
		}
	}
}

func TestStalledUploadIsCountedAndFails(t *testing.T) {
	var archiver atomic.Pointer[Archiver]
	var countDuringUpload atomic.Int64
	bucket := &racingBucket{onPart: func() {
		countDuringUpload.Store(int64(archiver.Load().CountUnarchived()))
		<-t.Context().Done()
	}}
	bucketURL := bucket.start(t)
	f := newFixture(t, bucketURL, 40_000) // a part exceeds the socket buffers, so the write blocks
	f.archive = require.Value(openArchive(Config{URL: bucketURL}, f.Council.ID(), time.Second))
	archiver.Store(f.newArchiver(Config{}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := archiver.Load().Synchronize(ctx); err == nil || ctx.Err() != nil || IsRefusal(err) || countDuringUpload.Load() != 3 {
		t.Errorf("Synchronize = %v with %d unarchived segments during the upload, expected a stall and 3", err, countDuringUpload.Load())
	}
}
