// Package approverproof finds, in a member's log, the proofs from which the state
// learns the approvers of approvals from before rules version 4.
package approverproof

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// listMissing returns the proofs that the log needs next for the entry at index. Once they are committed it may return more.
func listMissing(reader logstore.Reader, directory *state.Directory, index uint64) ([]*state.Input, error) {
	proved, err := reader.Prove(index)
	if err != nil {
		return nil, err
	}
	return directory.SelectApproverProofs(proved, func(key certificate.RequestKey, pendingIndex, decisionIndex uint64) ([]*certificate.Certificate, error) {
		return readReviews(reader, key, pendingIndex, decisionIndex)
	})
}

func readReviews(reader logstore.Reader, key certificate.RequestKey, startIndex, endIndex uint64) (reviews []*certificate.Certificate, err error) {
	for startIndex < endIndex {
		indexes, end, err := reader.FindCitations(key, startIndex)
		if err != nil {
			return nil, err
		}
		reviewCount, _ := slices.BinarySearch(indexes, endIndex)
		for _, index := range indexes[:reviewCount] {
			review, err := reader.Prove(index)
			if err != nil {
				return nil, err
			}
			reviews = append(reviews, review)
		}
		startIndex = end.LogSize
	}
	return reviews, nil
}

const (
	// chunkLength is the number of entries that a step of the scan reads.
	chunkLength = 4096
	// maxBatchLength bounds the proofs that wait in the pool, which admits a member's inputs whatever the load.
	maxBatchLength = 16
	// commitTimeout is the time after which a step looks whether its proofs are committed, and submits the rest again.
	commitTimeout = 200 * time.Millisecond
	// idleRatio keeps the scan within a quarter of one core.
	idleRatio = 3
	// pollInterval is the time between two looks at the rules version, or at the other members' progress.
	pollInterval = 250 * time.Millisecond
	// retryInterval follows a failed read, as of entries that the member has yet to download.
	retryInterval = 10 * time.Second
)

// Scanner submits every missing proof, and the statements of its progress for which redemptions wait.
type Scanner struct {
	Self            certificate.MemberID
	Store           *logstore.Store
	Machine         *state.Machine
	Submit          func([]*state.Input)
	SubmitStatement func(*state.Directory, certificate.Statement)
	Logger          *slog.Logger

	reportedAt time.Time
}

// Run waits for rules version 5, and scans the log back from the switch to version 4.
// It returns once f + 1 members have logged the end of their scans, or when ctx ends.
func (s *Scanner) Run(ctx context.Context) {
	endIndex := uint64(math.MaxUint64)
	for {
		delay := pollInterval
		if loggedEndIndex, ok := s.Machine.Directory().GetApproverProofRange(); ok {
			if loggedEndIndex == 0 {
				return
			}
			endIndex, delay = s.advanceScan(ctx, min(endIndex, loggedEndIndex))
			s.reportProgress(endIndex)
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// advanceScan returns the index from which no approval lacks a proof, and the delay before the next call.
func (s *Scanner) advanceScan(ctx context.Context, endIndex uint64) (uint64, time.Duration) {
	if endIndex == 0 {
		return 0, pollInterval
	}
	startedAt := time.Now()
	nextEndIndex, hasSubmitted, err := s.scanChunk(ctx, endIndex)
	delay := idleRatio * time.Since(startedAt)
	switch {
	case err != nil:
		s.Logger.Warn("cannot search the log for the approvers of earlier approvals", "end_index", endIndex, "error", err)
		return endIndex, retryInterval
	case hasSubmitted:
		return endIndex, max(delay, commitTimeout)
	}
	return nextEndIndex, delay
}

// reportProgress waits pollInterval between two statements, since each chunk would otherwise add one to the pool.
func (s *Scanner) reportProgress(startIndex uint64) {
	directory := s.Machine.Directory()
	statement, isDue := directory.FindDueApproverScan(s.Self, startIndex)
	if isDue && time.Since(s.reportedAt) >= pollInterval {
		s.reportedAt = time.Now()
		s.SubmitStatement(directory, statement)
	}
}

// scanChunk submits missing proofs for the entries just before endIndex. nextEndIndex is 0 if every earlier approval has expired.
func (s *Scanner) scanChunk(ctx context.Context, endIndex uint64) (nextEndIndex uint64, hasSubmitted bool, err error) {
	reader, directory := s.Store.NewReader(ctx, nil), s.Machine.Directory()
	// The shortest retention exceeds certificate.MaxValidity, so every approval before the minimum index has expired.
	minIndex := s.Store.GetMinIndex()
	if endIndex <= minIndex {
		return 0, false, nil
	}
	startIndex := endIndex - min(endIndex-minIndex, chunkLength)
	entries, err := reader.ReadEntries(startIndex, endIndex)
	if err != nil {
		return 0, false, err
	}
	var batch []*state.Input
	for offset, entry := range slices.Backward(entries) {
		summary, err := certificate.PeekEntry(entry)
		if err != nil {
			return 0, false, err
		}
		if summary.Time.Add(certificate.MaxValidity) <= directory.Time() {
			startIndex = 0
			break
		}
		if summary.Outcome != certificate.OutcomeApproved || summary.Kind != certificate.EntryDecision && !summary.IsFleet() {
			continue
		}
		proofs, err := listMissing(reader, directory, startIndex+uint64(offset))
		if err != nil {
			return 0, false, err
		}
		batch = append(batch, proofs...)
		if len(batch) >= maxBatchLength {
			break
		}
	}
	if len(batch) > 0 {
		s.Submit(batch)
	}
	return startIndex, len(batch) > 0, nil
}
