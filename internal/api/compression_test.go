package api_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func TestCompressedCallIsRefusedWithValidHeaders(t *testing.T) {
	const unary, stream = bulwarkv1connect.CouncilServiceGetCouncilProcedure, bulwarkv1connect.CouncilServiceSubmitStreamProcedure
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, test := range []struct{ path, contentType, header string }{
			{unary, "application/grpc", "Grpc-Encoding"},
			{stream, "application/grpc", "Grpc-Encoding"},
			{unary, "application/grpc-web", "Grpc-Encoding"},
			{unary, "application/proto", "Content-Encoding"},
			{stream, "application/connect+proto", "Connect-Content-Encoding"},
		} {
			for _, encoding := range []string{"gzip", "identity"} {
				request := require.Value(http.NewRequestWithContext(apitest.NewContext(t), http.MethodPost, f.url+test.path, bytes.NewReader(make([]byte, 5))))
				request.Header.Set("Content-Type", test.contentType)
				request.Header.Set(test.header, encoding)
				response, err := f.httpClient.Do(request)
				require.NoError(t, err)
				body := string(require.Value(io.ReadAll(response.Body)))
				require.NoError(t, response.Body.Close())
				isUnimplemented := response.Header.Get("Grpc-Status")+response.Trailer.Get("Grpc-Status") == "12" || strings.Contains(body, `"unimplemented"`)
				if isUnimplemented != (encoding == "gzip") || response.Header[test.header] != nil {
					t.Errorf("%+v with %s: got %v, %q and %v, expected no encoding header, and unimplemented only for gzip", test, encoding, response.Header, body, response.Trailer)
				}
			}
		}
	})
}
