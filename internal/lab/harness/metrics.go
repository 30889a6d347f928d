package harness

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// MetricsFile is the name of the file that SaveMetrics writes.
	MetricsFile = "metrics.txt"

	scrapeTimeout  = 5 * time.Second
	scrapeInterval = 200 * time.Millisecond
)

// SaveMetrics writes each running member's metrics to MetricsFile in its
// directory. They are only for diagnosis, so it skips a member that does not answer.
func (m *Members) SaveMetrics(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	for _, id := range m.processes.ListRunning() {
		directory := provision.GetMemberPath(m.options.Directory, id)
		if metrics, err := fetchMetrics(ctx, directory); err == nil {
			_ = os.WriteFile(filepath.Join(directory, MetricsFile), metrics, 0o600)
		}
	}
}

// WaitUntilBackfilled waits until every member reports that its log has no missing range.
func (m *Members) WaitUntilBackfilled(ctx context.Context) error {
	for _, id := range m.options.IDs {
		for !m.isBackfilled(ctx, id) {
			if err := wait.Sleep(ctx, scrapeInterval); err != nil {
				return fmt.Errorf("member %d has not finished its backfill: %w", id, err)
			}
		}
	}
	return nil
}

func (m *Members) isBackfilled(ctx context.Context, id certificate.MemberID) bool {
	metrics, err := fetchMetrics(ctx, provision.GetMemberPath(m.options.Directory, id))
	return err == nil && bytes.Contains(metrics, []byte("\nbulwark_log_missing_ranges 0\n"))
}

func fetchMetrics(ctx context.Context, directory string) ([]byte, error) {
	config, err := memberdir.LoadConfig(directory)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+config.MetricsListen+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
