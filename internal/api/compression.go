package api

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/internal/api/listener"
)

// encodingHeaders are the headers with which each protocol declares a request's compression, and the accepted ones.
var encodingHeaders = [...]struct{ declared, accepted string }{
	{"Grpc-Encoding", "Grpc-Accept-Encoding"},
	{"Connect-Content-Encoding", "Connect-Accept-Encoding"},
	{"Content-Encoding", "Accept-Encoding"},
}

// refuseCompression answers a compressed call with CodeUnimplemented. Package connect would
// add an empty encoding header, for which gRPC clients reset the stream and lose the status.
func refuseCompression(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for _, header := range encodingHeaders {
			if encoding := request.Header.Get(header.declared); encoding != "" && encoding != "identity" {
				writer.Header().Set(header.accepted, "identity")
				listener.WriteError(writer, request, connect.NewError(connect.CodeUnimplemented,
					fmt.Errorf("%s %.40q is not supported: disable compression in the client", header.declared, encoding)))
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
