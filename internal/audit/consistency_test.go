package audit

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// addRandomStep commits a request, or a review or cancellation of any earlier one, and lets time pass.
func (l *decidedLog) addRandomStep(random *rand.Rand, requests []*certificate.Request) []*certificate.Request {
	resource := fmt.Sprintf("rtu/%d", random.IntN(3))
	switch choice := random.IntN(5); {
	case choice == 0 || len(requests) == 0:
		requests = append(requests, l.pushFirmware(resource))
	case choice == 1:
		request := &certificate.Request{
			Kind: certificate.RequestAction, Action: "rtu.reset", Resource: resource,
			Context: require.Value(certificate.NewContext(map[string]any{"percent": random.Int64N(100)})),
		}
		l.decideRequests("ada", request)
		requests = append(requests, request)
	case choice == 2:
		l.decideRequests("ada", &certificate.Request{Kind: certificate.RequestCancel, Target: requests[random.IntN(len(requests))].AsTarget()})
	default:
		l.decideRequests("bob", newReview(requests[random.IntN(len(requests))], choice == 3))
	}
	l.commit(l.Append(time.Duration(1+random.IntN(20)) * time.Second))
	return requests
}

func TestResumedAndRangedReadsEqualOneScan(t *testing.T) {
	log, random, directory := newDecidedLog(t), rand.New(rand.NewPCG(1, 2)), t.TempDir()
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	reader, filters := newTestReader(t, log.testLog, Config{}), []logrecord.Filter{{}, {Resource: "rtu/1"}, {Action: "rtu.*"}, {Principal: "bob", Action: "firmware.push"}}
	exportAll := func(name string) (outputs []string) {
		for i, filter := range filters {
			for _, format := range []export.Format{export.FormatCSV, export.FormatJSONLines} {
				path := filepath.Join(directory, fmt.Sprint(name, i, format))
				require.Value(reader.Export(t.Context(), ExportOptions{Filter: filter, Format: format, OutputPath: path, CursorPath: path + ".cursor"}))
				outputs = append(outputs, string(require.Value(os.ReadFile(path))))
			}
		}
		return outputs
	}
	var requests []*certificate.Request
	for step := range 60 {
		if requests = log.addRandomStep(random, requests); step%12 == 0 {
			exportAll("resumed")
		}
	}
	if !slices.Equal(exportAll("resumed"), exportAll("single")) {
		t.Error("a resumed export differs from a single one")
	}
	all := searchRecords(t, reader, logrecord.Filter{})
	for _, record := range all {
		if record.Request != nil && record.Request.Kind.HasTarget() && record.Subject == nil {
			t.Fatalf("the %s at index %d has no subject", record.Request.Kind, record.Index)
		}
	}
	for range 30 {
		filter, first := filters[random.IntN(len(filters))], all[1+random.IntN(len(all)-1)]
		filter.FromIndex, filter.ToIndex = first.Index, first.Index+1+random.Uint64N(30)
		if random.IntN(2) == 0 {
			filter.Since = first.BlockTime.Add(-time.Minute)
		}
		expected := filter.SelectRecords(slices.Clone(all))
		if actual := searchRecords(t, reader, filter); !slices.EqualFunc(actual, expected, func(a, b logrecord.Record) bool { return reflect.DeepEqual(a, b) }) {
			t.Errorf("%+v finds %d records that differ from the %d of one scan", filter, len(actual), len(expected))
		}
	}
}

func TestCursorBeyondTheLogIsNotVerified(t *testing.T) {
	directory := t.TempDir()
	runBoth := func(logSize int) (replayErr, exportErr error) {
		reader := newTestReader(t, newTestLog(t).grow(logSize), Config{})
		_, replayErr = reader.Replay(t.Context(), ReplayOptions{CursorPath: filepath.Join(directory, "replay")})
		_, exportErr = reader.Export(t.Context(), ExportOptions{Format: export.FormatCSV, Output: new(bytes.Buffer), CursorPath: filepath.Join(directory, "export")})
		return replayErr, exportErr
	}
	require.NoError(t, errors.Join(runBoth(300)))
	if replayErr, exportErr := runBoth(100); !errors.Is(replayErr, ErrNoSource) || !errors.Is(exportErr, ErrNoSource) {
		t.Errorf("on a shorter log, Replay = %v and Export = %v, expected ErrNoSource", replayErr, exportErr)
	}
}

func TestChangedStateFileAccusesNobody(t *testing.T) {
	log, path := newTestLog(t).grow(100), filepath.Join(t.TempDir(), "monitor.json")
	reader := newTestReader(t, log, Config{})
	newest, _, err := reader.Monitor(t.Context(), path)
	require.NoError(t, err)
	log.grow(200)
	changed := strings.Replace(string(require.Value(os.ReadFile(path))), newest.Root.String(), log.Tip.Root.String(), 1)
	// Earlier releases wrote no checksum.
	withoutChecksum := strings.Join(slices.DeleteFunc(strings.Split(changed, "\n"), func(line string) bool { return strings.Contains(line, `"checksum"`) }), "\n")
	for expected, text := range map[string]string{"checksum": changed, "signed note": withoutChecksum} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		if _, _, err := reader.Monitor(t.Context(), path); err == nil || !strings.Contains(err.Error(), path) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Monitor = %v, expected an error that names the file and its %s", err, expected)
		}
	}
}

func TestStateBeforeAnIndexHasThePolicyOfItsDecision(t *testing.T) {
	log := newDecidedLog(t)
	proposal := newPolicyProposal(strictPolicy)
	log.requireDecision(certificate.OutcomePending, "ada", proposal)
	newAction := func() *certificate.Request {
		return &certificate.Request{Kind: certificate.RequestAction, Action: "gate.open", Resource: "gate/1"}
	}
	log.decideRequests("bob", newAction(), newReview(proposal, true), newAction())
	reader := newTestReader(t, log.testLog, Config{})
	records := searchRecords(t, reader, logrecord.Filter{Action: "gate.open"})
	if len(records) != 2 || records[0].Time != records[1].Time || records[0].Decision.PolicyDigest == records[1].Decision.PolicyDigest {
		t.Fatalf("expected two decisions of one block under different policies, found %+v", records)
	}
	for _, record := range records {
		directory, _, err := reader.ReadStateBefore(t.Context(), record.Index)
		require.NoError(t, err)
		require.Equal(t, "the policy's digest", directory.Policy().Digest(), record.Decision.PolicyDigest)
	}
}
