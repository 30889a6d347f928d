package bulwarkv1_test

import (
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// readRecorder receives the size of each read of a request's body, which HTTP/2 would send as one frame.
type readRecorder chan int

const recorderBufferSize = 1000

func (r readRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	go func() {
		defer close(r)
		for {
			count, err := request.Body.Read(make([]byte, recorderBufferSize))
			if err != nil {
				return
			}
			r <- count
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: request.Header, Body: io.NopCloser(http.NoBody)}, nil
}

func TestEachMessageOfAStreamIsSentAtOnceInTheFewestFrames(t *testing.T) {
	reads := make(readRecorder, 10)
	service := bulwarkv1connect.NewCouncilServiceClient(bulwarkv1.NewHTTPClient(reads), "https://member.invalid")
	stream := require.Value(service.SubmitStream(t.Context()))
	defer func() { _ = stream.CloseRequest() }()
	const prefixSize = 5
	// The last message ends with a read of as many bytes as a prefix has.
	for _, requestSize := range []int{250, 0, 2500, 994} {
		message := new(bulwarkv1.SubmitStreamRequest)
		if requestSize > 0 {
			message.Submissions = []*bulwarkv1.Submission{{Request: make([]byte, requestSize)}}
		}
		require.NoError(t, stream.Send(message))
		for unsentSize := prefixSize + proto.Size(message); unsentSize > 0; unsentSize -= recorderBufferSize {
			size := <-reads
			for size == 0 { // net/http sends nothing for the content of an empty message
				size = <-reads
			}
			require.Equal(t, "the size of a frame", size, min(unsentSize, recorderBufferSize))
		}
	}
}
