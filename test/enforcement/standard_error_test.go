package enforcement

import (
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// runWithUnreadPipes runs test with a pipe whose reader has exited, and with a full one.
func runWithUnreadPipes(t *testing.T, test func(t *testing.T, standardError *os.File)) {
	for _, name := range []string{"closed", "full"} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
			if name == "closed" {
				require.NoError(t, reader.Close())
			}
			for writtenCount := 0; name == "full" && writtenCount == 0; {
				require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
				writtenCount, _ = writer.Write(make([]byte, 4<<20)) // it times out once the pipe is full
			}
			test(t, writer)
		})
	}
}

func TestProxyForwardsWhileItsStandardErrorIsUnread(t *testing.T) {
	runWithUnreadPipes(t, func(t *testing.T, standardError *os.File) {
		c := startCouncil(t, provision.Options{})
		p := c.startProxyWithLog(standardError)
		p.checkStatus(t, http.StatusOK, c.approveOpening(), openingPath)
		require.Equal(t, "the count of upstream requests", p.passedCount.Load(), 1)
	})
}

func TestMemberVotesAndStopsWhileItsStandardErrorIsUnread(t *testing.T) {
	runWithUnreadPipes(t, func(t *testing.T, standardError *os.File) {
		c := startCouncil(t, provision.Options{})
		c.Kill(2, 3)
		member := exec.CommandContext(counciltest.NewContext(t), counciltest.BuildBinary(t), "member", "run", "--dir", provision.GetMemberPath(c.Directory, 3))
		member.Stderr = standardError
		require.NoError(t, member.Start())
		c.approveOpening()
		require.NoError(t, member.Process.Signal(syscall.SIGTERM))
		require.NoError(t, member.Wait())
	})
}
