package audit

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTileExportRepairsABundleThatChangedWithItsTile(t *testing.T) {
	log, directory := newTestLog(t).grow(1000), t.TempDir()
	reader := newTestReader(t, log, Config{})
	require.Value(exportTiles(t.Context(), reader, directory, nil))
	require.NoError(t, tileDirectory(directory).writeLeafTile(1, log.Entries[:logstore.TileWidth]))
	_, err := exportTiles(t.Context(), reader, directory, nil)
	require.ExpectFailure(t, "export to an empty directory", err)
}

func TestReportBoundsTheRowsOfUnusedApprovals(t *testing.T) {
	const backlogLimit = 100
	log := newDecidedLog(t)
	log.openGates(20, certificate.OutcomeApproved)
	report := &reporter{yield: func(*ReportRow) bool { return true }, rows: map[certificate.RequestKey]*ReportRow{}, backlogLimit: backlogLimit}
	for _, record := range searchRecords(t, newTestReader(t, log.testLog, Config{}), Filter{}) {
		report.addRecord(&record)
		report.emitFinalRows(record.BlockTime)
	}
	var err error
	if len(report.queue) > backlogLimit {
		err = fmt.Errorf("the report holds %d whole rows in memory", len(report.queue))
	}
	require.ExpectFailure(t, "whole rows in memory", err)
}
