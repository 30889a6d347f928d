package doctor

import (
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestPeerThatPassesNoDataIsUnreachable(t *testing.T) {
	answering := httptest.NewTLSServer(nil)
	defer answering.Close()
	require.NoError(t, probePeer(t.Context(), answering.Listener.Addr().String(), time.Minute))

	silent := require.Value(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer silent.Close()
	if err := probePeer(t.Context(), silent.Addr().String(), time.Second); err == nil || !strings.Contains(err.Error(), "sends no data") {
		t.Errorf("got the error %v, expected one about the missing data", err)
	}
}
