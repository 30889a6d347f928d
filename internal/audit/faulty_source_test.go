package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func TestForgedContinuationDeletesNothingThatWasVerified(t *testing.T) {
	log := newTestLog(t).grow(800)
	directory, earlierCouncil := newMirror(t, log), log.Council
	log.grow(2000).rotateKeys()
	forged := newTestLog(t).grow(800)
	forged.commit(forged.Append(time.Millisecond))
	forged.growWith(1700, func(index int, _ certificate.Timestamp) []byte { return log.Entries[index] })
	reader := serveForgedFrames(t, log, forged)
	mirror := require.Value(reader.OpenMirror(directory))
	if _, err := mirror.Update(t.Context(), nil); err == nil {
		t.Fatal("the forged frames were accepted")
	}
	for _, step := range []string{"a failed update after a rotation", "the removal of its frames"} {
		if result, err := replaySource(t, directory, earlierCouncil); err != nil || result.LogSize != 800 {
			t.Errorf("after %s: %+v and error %v, expected 800 entries", step, result, err)
		}
		require.NoError(t, mirror.discardUnconfirmed())
	}
	mirror.Close()
	require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{OnWarning: func(err error) {
		if strings.Contains(err.Error(), "damaged") {
			t.Error(err)
		}
	}}), directory, nil))
}

func TestMirrorRepairsASegmentWhoseDigestWasReplaced(t *testing.T) {
	log := newTestLog(t).grow(2000)
	directory, name := newMirror(t, log), log.store.ListSealed()[1].FileName()
	path := filepath.Join(logstore.GetSegmentsPath(directory), name)
	require.NoError(t, flipFileBit(path, len(require.Value(os.ReadFile(path)))/2))
	stored := require.Value(mirror.LoadManifest(directory, log.Council))
	stored.Segments[name] = sha256.Sum256(require.Value(os.ReadFile(path)))
	require.NoError(t, stored.Save(directory, log.Council))
	require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
	_, err := replaySource(t, directory, log.Council)
	require.NoError(t, err)
}

// A mirror that is opened again counts the frames that its active file already has.
func TestCopyWriterRefusesALongRunWithoutAQC(t *testing.T) {
	const entrySize = 60_000
	log, layout := newTestLog(t), segment.Layout{FrameBits: 6, SegmentBits: 12}
	log.store = require.Value(logstore.Open(memdisk.New(1), "/log", log.Council, log.Entries[:1], logstore.Options{Layout: layout}))
	entry := make([]byte, entrySize)
	log.growWith(segment.MaxUncertifiedBytes/entrySize+50, func(int, certificate.Timestamp) []byte { return entry })
	directory := t.TempDir()
	for _, frameLimit := range []int{20, math.MaxInt} {
		writer := require.Value(mirror.NewCopyWriter(directory, layout, certificate.Header{}, log.Council.VerifyQC, func(segment.SegmentFile) error { return nil }))
		defer writer.Close()
		for data, err := range log.store.ReadFrames(t.Context(), getPositionAfterCopy(new(writer.LastWritten())).Height, log.Tip.Height) {
			frame := require.Value(segment.ParseFrame(require.Value(data, err)))
			frame.Certified = nil
			if err := writer.Add(require.Value(segment.NewCopiedFrame(frame, frame.Encode(), nil))); err != nil {
				require.Equal(t, "whether the error "+err.Error()+" is about QCs", errors.Is(err, segment.ErrDamaged) && strings.Contains(err.Error(), "no QC in"), true)
				return
			}
			if frameLimit--; frameLimit == 0 {
				break
			}
		}
		require.NoError(t, writer.Close())
	}
	t.Error("over MaxUncertifiedBytes without a QC were stored")
}

func TestMergedFrameIsTheFaultOfItsSource(t *testing.T) {
	log, merged := newTestLog(t).grow(500), newTestLog(t)
	merged.store = require.Value(logstore.Open(memdisk.New(1), "/log", log.Council, log.Entries[:1], logstore.Options{Layout: segment.Layout{FrameBits: 8, SegmentBits: 9}}))
	_, err := serveForgedFrames(t, log, merged.grow(500)).readChunk(t.Context(), &log.Tip, 1, 20, readMode{keepsFrames: true})
	if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Source != "member 0" {
		t.Errorf("error %v, expected a fault of member 0", err)
	}
}

func TestEmptyEntriesCountTowardsAChunksMemory(t *testing.T) {
	log := newTestLog(t)
	for range 11 {
		log.commit(log.Append(time.Second, make([][]byte, 200_000)...))
	}
	read := &chunkRead{start: 1, end: 20}
	var failures []error
	for data, err := range log.store.ReadFrames(t.Context(), 1, 11) {
		frame := require.Value(segment.ParseFrame(require.Value(data, err)))
		frame.Certified = nil
		failures = append(failures, read.addFrame(frame.Encode()))
	}
	if err := errors.Join(failures...); err == nil || !strings.Contains(err.Error(), "no QC within") {
		t.Errorf("2.2 million entries without a QC gave %v", err)
	}
}

func TestSlowMemberDelaysOneRead(t *testing.T) {
	for _, path := range []string{"frames", "checkpoint"} {
		virtualtime.Test(t, func(t *testing.T) {
			log := newTestLog(t).grow(1000)
			slow := routeByPath(path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				select {
				case <-time.After(8 * time.Second):
					log.newHandler().ServeHTTP(writer, request)
				case <-request.Context().Done():
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
			}), log.newHandler())
			reader, startedAt := newSmallReader(Config{
				Council: func() *certificate.Council { return log.Council }, Site: "any", Preferred: new(certificate.MemberID), Timeout: 10 * time.Second,
				Connect: func(id certificate.MemberID) (*http.Client, string, error) {
					return &http.Client{Transport: handlerTransport{[]http.Handler{slow, log.newHandler()}[min(id, 1)]}}, "http://member.invalid", nil
				},
			}), time.Now()
			if note := log.Cosign(); path == "checkpoint" { // the others get it only after they were first asked
				log.setNote(newTestLog(t).grow(50).Cosign())
				time.AfterFunc(1600*time.Millisecond, func() { log.setNote(note) })
			}
			require.Value(reader.Prove(t.Context(), require.Value(reader.ReadEntry(t.Context(), 100)), 100))
			require.Equal(t, "the simulated delay for "+path, time.Since(startedAt).Truncate(time.Second), time.Second)
		})
	}
}

func TestCheckpointKeepsOnlyVerifiedLines(t *testing.T) {
	log := newTestLog(t).grow(100)
	expected := log.Cosign()
	log.setNote(slices.Concat(expected, []byte("— stranger AAAAAAAAAAAA\n")))
	require.Equal(t, "the note", string(require.Value(newTestReader(t, log, Config{}).FetchCheckpoint(t.Context(), 1)).Note), string(expected))
}

// pacedSource takes 9 s for each frame.
type pacedSource struct{ FrameSource }

func (s pacedSource) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for data, err := range s.FrameSource.ReadFrames(ctx, firstHeight, lastHeight) {
			if !yield(data, errors.Join(err, wait.Sleep(ctx, 9*time.Second))) {
				return
			}
		}
	}
}

func TestSlowChunkKeepsItsCertifiedPrefix(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		log := newTestLog(t).grow(2000)
		for workerCount, expected := range map[int]uint64{1: 500, 4: 1900} {
			reader := newSmallReader(Config{Council: func() *certificate.Council { return log.Council }, WorkerCount: workerCount})
			next, err := reader.readChunkFrom(t.Context(), "a slow link", pacedSource{log.store}, &log.Tip, &chunkRead{start: 1, end: log.Tip.Height})
			if err != nil || next.countEntries() < expected {
				t.Errorf("%d workers: error %v, or fewer than %d entries", workerCount, err, expected)
			}
		}
	})
}

// pacedTransport delivers 100 bytes of a body a second.
type pacedTransport struct{ handlerTransport }

func (p pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := p.handlerTransport.RoundTrip(request)
	data := require.Value(io.ReadAll(response.Body))
	reader, writer := io.Pipe()
	go func() {
		for part := range slices.Chunk(data, 100) {
			if _, err := writer.Write(part); err != nil || wait.Sleep(request.Context(), time.Second) != nil {
				break
			}
		}
		writer.CloseWithError(request.Context().Err())
	}()
	response.Body = reader
	return response, err
}

func TestFrameMayTakeLongWhileItsMemberSendsBytes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		log := newTestLog(t).grow(60)
		reader := newSmallReader(Config{
			Council: func() *certificate.Council { return log.Council }, Member: new(certificate.MemberID),
			Connect: func(certificate.MemberID) (*http.Client, string, error) {
				return &http.Client{Transport: pacedTransport{handlerTransport{log.newHandler()}}}, "http://member.invalid", nil
			},
		})
		_, err := reader.readChunk(t.Context(), &log.Tip, 1, log.Tip.Height, discardBlocks)
		require.NoError(t, err)
	})
}
