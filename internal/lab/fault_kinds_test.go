package lab_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/byzantine"
	"github.com/bulwark-council/bulwark/internal/lab/labtest"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Each fault lasts until every request has ended, and the log of its target shows that it took effect.
func TestCouncilSurvivesDiskErrors(t *testing.T) {
	for kind, expectedLogText := range map[string]string{
		"io_error":  "input/output error (" + byzantine.InjectedErrorText,
		"disk_full": "no space left on device (" + byzantine.InjectedErrorText,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			options := newOptions(t, `{"start_s": 0, "kind": "`+kind+`", "target": "leader"}`)
			summary := labtest.RunWithoutViolation(t, options)
			requireAllCertified(t, summary)
			if summary.ViewChangeCount < 1 {
				t.Errorf("view_change_count is %s, expected at least 1", summary.ViewChangeCount)
			}
			memberPath := provision.GetMemberPath(options.Directory, certificate.MemberID(summary.FaultWindows[0].Members[0]))
			if text := string(require.Value(os.ReadFile(filepath.Join(memberPath, localcouncil.LogFile)))); !strings.Contains(text, expectedLogText) {
				t.Errorf("the log of the leader lacks %q", expectedLogText)
			}
		})
	}
}

func TestTerminatedOrUnlinkedLeaderIsReplaced(t *testing.T) {
	for kind, extraFields := range map[string]string{"terminate": "", "broken_links": `, "peers": "all"`} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			summary := labtest.RunWithoutViolation(t, newOptions(t, `{"start_s": 0, "kind": "`+kind+`", "target": "leader"`+extraFields+`}`))
			requireAllCertified(t, summary)
			if summary.ViewChangeCount < 1 {
				t.Errorf("view_change_count is %s, expected at least 1", summary.ViewChangeCount)
			}
		})
	}
}
