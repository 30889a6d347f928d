package audit

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestReportBoundsTheRowsOfUnusedApprovals(t *testing.T) {
	const backlogLimit = 100
	log := newDecidedLog(t)
	log.openGates(20, certificate.OutcomeApproved)
	report := &reporter{yield: func(*ReportRow) bool { return true }, rows: map[certificate.RequestKey]*ReportRow{}, backlogLimit: backlogLimit, backlogSizeLimit: defaultReportBacklogSize}
	for _, record := range searchRecords(t, newTestReader(t, log.testLog, Config{}), logrecord.Filter{}) {
		report.addRecord(&record)
		report.emitFinalRows(record.BlockTime)
	}
	if len(report.queue) > backlogLimit {
		t.Errorf("the report holds %d whole rows in memory", len(report.queue))
	}
}

func TestReportBoundsTheBytesOfLargeRows(t *testing.T) {
	const textSize, maxRowCount = 1000, 5
	log := newDecidedLog(t)
	for range 4 * maxRowCount {
		request := newActionOn("floodgate.open", "gate/1")
		request.Context = require.Value(certificate.NewContext(map[string]any{"percent": int64(20)}))
		request.Justification = strings.Repeat("x", textSize)
		log.requireDecision(certificate.OutcomeApproved, "ada", request)
	}
	report := &reporter{yield: func(*ReportRow) bool { return true }, rows: map[certificate.RequestKey]*ReportRow{}, backlogLimit: defaultReportBacklog, backlogSizeLimit: maxRowCount * textSize}
	for _, record := range searchRecords(t, newTestReader(t, log.testLog, Config{}), logrecord.Filter{}) {
		report.addRecord(&record)
		report.emitFinalRows(record.BlockTime)
	}
	require.Equal(t, "the number of rows in memory", len(report.queue), maxRowCount)
}

func TestReportHasTheSameRowsWithAnyBacklogLimit(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	log.pushFirmware("rtu/0")
	for round := range 3 {
		approvals := []*certificate.Certificate{log.approveFleet(), log.approveFleet(), log.approveFleet()}
		for i, resource := range []string{"pump/1", "pump/2", "pump/3"} {
			log.approveFleet()
			for _, approval := range approvals[i:] {
				log.requireDecision(certificate.OutcomeAccepted, "bob", require.Value(certificate.NewUseRequest(certificate.RequestRedeem, approval, resource)))
			}
		}
		if round == 1 {
			log.commit(log.Append(time.Hour))
		}
	}
	for _, filter := range []logrecord.Filter{{}, {Range: logrecord.Range{FromIndex: 12, ToIndex: 34}}} {
		listRows := func(backlogLimit, sizeLimit int) (rows []string) {
			reader := newTestReader(t, log.testLog, Config{})
			reader.reportBacklog, reader.reportBacklogSize, reader.chunkEntryCount = backlogLimit, sizeLimit, 4
			require.Value(reader.Report(t.Context(), filter, func(row *ReportRow) bool {
				rows = append(rows, string(require.Value(json.Marshal(row))))
				return true
			}))
			return slices.Sorted(slices.Values(rows))
		}
		expected := listRows(defaultReportBacklog, defaultReportBacklogSize)
		for backlogLimit := 1; backlogLimit <= 10; backlogLimit++ {
			if rows := listRows(backlogLimit, defaultReportBacklogSize); len(rows) < 10 || !slices.Equal(rows, expected) {
				t.Errorf("a backlog of %d gives %d rows, which differ from the %d expected", backlogLimit, len(rows), len(expected))
			}
			sizeLimit := 1 + (backlogLimit-1)*2*rowItemSize
			if rows := listRows(defaultReportBacklog, sizeLimit); !slices.Equal(rows, expected) {
				t.Errorf("a backlog of %d bytes gives %d rows, which differ from the %d expected", sizeLimit, len(rows), len(expected))
			}
		}
	}
}
