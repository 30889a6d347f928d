package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// responseTimeout bounds the wait for a small response or for more bytes of frames. It
// exceeds maxThrottleDelay.
const responseTimeout = 10 * time.Second

// ErrPermission means that a member refused to serve entries to this principal.
var ErrPermission = errors.New("permission denied")

// errStalled is the cause of a read that exceeded responseTimeout.
var errStalled = fmt.Errorf("no response within %s", responseTimeout)

// memberSource reads the endpoints of one member.
type memberSource struct {
	id      certificate.MemberID
	connect ConnectFunc
	// receivedSize counts the bytes of all of the member's frame streams, which share a connection.
	receivedSize *atomic.Int64
	onLogTime    func(certificate.MemberID, string)
	// header, if not nil, takes that of a successful response.
	header *http.Header
}

func (r *Reader) newMemberSource(id certificate.MemberID) memberSource {
	return memberSource{id, r.config.Connect, &r.receivedSizes[id], r.recordLogTime, nil}
}

// Write records received bytes.
func (m memberSource) Write(data []byte) (int, error) {
	m.receivedSize.Add(int64(len(data)))
	return len(data), nil
}

// cancelOnStall returns when ctx ends, or after a responseTimeout in which the member has sent no byte of a frame.
func (m memberSource) cancelOnStall(ctx context.Context, cancel context.CancelCauseFunc) {
	for size := int64(-1); size != m.receivedSize.Load(); {
		if size = m.receivedSize.Load(); wait.Sleep(ctx, responseTimeout) != nil {
			return
		}
	}
	cancel(errStalled)
}

func (m memberSource) String() string { return fmt.Sprintf("member %d", m.id) }

// open returns the body of a successful GET of a path under logstore.RoutePrefix.
func (m memberSource) open(ctx context.Context, path string) (io.ReadCloser, error) {
	client, baseURL, err := m.connect(m.id)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+segment.RoutePrefix+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		m.onLogTime(m.id, response.Header.Get(segment.LogTimeHeader))
		if m.header != nil {
			*m.header = response.Header
		}
		return response.Body, nil
	}
	defer response.Body.Close()
	message := readErrorMessage(response.Body)
	switch response.StatusCode {
	case http.StatusUnauthorized, http.StatusForbidden:
		return nil, fmt.Errorf("%w: %q", ErrPermission, message)
	case http.StatusNotFound:
		if response.Header.Get(segment.LogStartHeader) != "" {
			return nil, fmt.Errorf("GET %s: %w", path, logstore.ErrDeleted)
		}
		return nil, fmt.Errorf("GET %s: %w", path, segment.ErrUnavailable)
	}
	return nil, fmt.Errorf("GET %s: status %d: %q", path, response.StatusCode, message)
}

// readErrorMessage returns the start of an error's text, or of its message if
// body is a Connect error.
func readErrorMessage(body io.Reader) string {
	text, _ := io.ReadAll(io.LimitReader(body, 4096)) // the status is enough if this fails
	var connectError struct{ Message string }
	if json.Unmarshal(text, &connectError) == nil {
		text = []byte(connectError.Message)
	}
	return fmt.Sprintf("%.200s", bytes.TrimSpace(text))
}

// fetch returns a response of at most maxSize bytes.
func (m memberSource) fetch(ctx context.Context, path string, maxSize int) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, responseTimeout, errStalled)
	defer cancel()
	body, err := m.open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, int64(maxSize)+1))
	if len(data) > maxSize {
		return nil, fmt.Errorf("GET %s: the response exceeds %d bytes", path, maxSize)
	}
	return data, err
}

func (m memberSource) fetchNote(ctx context.Context) ([]byte, error) {
	return m.fetch(ctx, "checkpoint", certificate.MaxCheckpointSize)
}

func (m memberSource) fetchTile(ctx context.Context, tile tlog.Tile) ([]byte, error) {
	return m.fetch(ctx, segment.FormatTilePath(tile), tile.W*tlog.HashSize)
}

// ReadFrames implements FrameSource.
func (m memberSource) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		go m.cancelOnStall(ctx, cancel)
		body, err := m.open(ctx, fmt.Sprintf("frames?first=%d&last=%d", firstHeight, lastHeight))
		if err != nil {
			yield(nil, err)
			return
		}
		defer body.Close()
		for {
			frame, err := segment.ReadFrame(io.TeeReader(body, m))
			if errors.Is(err, io.EOF) || !yield(frame, err) || err != nil {
				return
			}
		}
	}
}
