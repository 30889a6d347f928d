package membership

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// epochHandler reports each epoch in which a member starts to run consensus.
type epochHandler struct{ epochs chan<- uint64 }

func (epochHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h epochHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h epochHandler) WithGroup(string) slog.Handler          { return h }

func (h epochHandler) Handle(_ context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if record.Message == "entered epoch" && attribute.Key == "epoch" {
			select {
			case h.epochs <- attribute.Value.Uint64():
			default:
			}
		}
	}
	return nil
}

// Retired keys may have leaked, and consensus would accept a chain that they certify.
func TestWipedMemberDoesNotRunARetiredMembership(t *testing.T) {
	c := startCouncil(t, 4)
	const wiped = 3
	c.Kill(wiped)
	directory := provision.GetMemberPath(c.Directory, wiped)
	c.changeMembership("put-members", c.rotateKeys(wiped))
	c.waitUntilVoting(wiped)
	current, err := c.client.Council().MarshalJSON()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, memberdir.CouncilFile), current, 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "data")))
	c.Stop(0, 1, 2)

	ctx, cancel := context.WithCancel(counciltest.NewContext(t))
	epochs, exit := make(chan uint64, 1), make(chan error, 1)
	go func() {
		exit <- member.Run(ctx, member.Options{Directory: directory, Logger: slog.New(epochHandler{epochs})})
	}()
	defer func() { cancel(); require.NoError(t, <-exit) }()
	time.Sleep(time.Second) // no peer answers the first attempts to catch up
	operationsAddress := require.Value(memberdir.Load(directory)).Config.MetricsListen
	c.WaitUntil("/readyz names the cause", func() bool {
		response, err := http.DefaultClient.Do(require.Value(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+operationsAddress+"/readyz", nil)))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return bytes.Contains(require.Value(io.ReadAll(response.Body)), []byte("its log ends under a retired membership"))
	})
	require.NoError(t, c.StartMembers(0, 1, 2))
	select {
	case epoch := <-epochs:
		if epoch < 2 {
			t.Errorf("consensus started in epoch %d, expected the epoch of the current membership", epoch)
		}
	case <-ctx.Done():
		t.Error("consensus did not start")
	}
}
