package query

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxEventWait is how long a member waits for entries that the caller has seen at another.
const maxEventWait = time.Second

// ListEvents returns a page of the events that the caller may read.
func (s *Service) ListEvents(ctx context.Context, message *bulwarkv1.ListEventsRequest) (*bulwarkv1.ListEventsResponse, error) {
	if _, err := s.startRead(ctx, s.CheckVoting); err != nil {
		return nil, err
	}
	start, end := message.GetStartIndex(), message.GetEndIndex()
	if start >= end {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_MALFORMED, "start_index %d is not below end_index %d", start, end)
	}
	end = start + min(end-start, maxScanLength)
	if !s.waitForLogSize(ctx, end) {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_NOT_READY, "member %d has no entry %d yet; try another member", s.Self, end-1)
	}
	caller, err := s.reloadReader(ctx)
	if err != nil {
		return nil, err
	}
	for _, role := range message.GetRequiredRoles() {
		if !caller.HasRole(role) {
			return nil, s.Refusef(bulwarkv1.Reason_REASON_PERMISSION_DENIED, "%s does not have the role %.64q", caller.Name, role)
		}
	}
	indexes, nextIndex, refusal := s.scanEvents(ctx, caller, start, end, message)
	if refusal != nil {
		return nil, s.ReportRefusal(refusal)
	}
	certificates, _, err := s.provePage(ctx, indexes)
	return &bulwarkv1.ListEventsResponse{Certificates: certificates, NextIndex: nextIndex}, err
}

func (s *Service) waitForLogSize(ctx context.Context, logSize uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, maxEventWait)
	defer cancel()
	for {
		nextCommit := s.Commits.WatchNextCommit()
		if s.Store.Tip().Header.LogSize >= logSize {
			return true
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
			return false
		}
	}
}

// scanEvents returns the indexes of at most a page of events in [start, end), and the index at which it stopped.
func (s *Service) scanEvents(ctx context.Context, caller reader, start, end uint64, message *bulwarkv1.ListEventsRequest) (indexes []uint64, nextIndex uint64, _ *bulwarkv1.Refusal) {
	ctx, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, 0, prover.OverloadedRefusal
	}
	defer release()
	for startedAt := time.Now(); start < end; {
		entries, err := s.GetStore(ctx).ReadEntries(start, min(end, (start/scanStep+1)*scanStep))
		if err != nil {
			return nil, 0, s.ConvertStoreError(err)
		}
		for _, encoded := range entries {
			if event := certificate.FindEvent(encoded); event != "" && (message.GetIncludesSuspensions() || event != certificate.EventPrincipalSuspended) {
				isReadable, err := s.mayReadEvent(ctx, caller, encoded, message.GetIncludesRules5Requests())
				if err != nil {
					return nil, 0, s.ConvertStoreError(err)
				}
				if isReadable {
					indexes = append(indexes, start)
				}
			}
			if start++; len(indexes) == maxPageLength || time.Since(startedAt) > maxScanDuration {
				return indexes, start, nil
			}
		}
	}
	return indexes, end, nil
}

// mayReadEvent fails if it cannot read the log, since the caller would never learn of an event that is left out.
func (s *Service) mayReadEvent(ctx context.Context, caller reader, encoded []byte, includesRules5Requests bool) (bool, error) {
	entry, err := certificate.ParseEntry(encoded)
	if err != nil {
		return false, err
	}
	if request := entry.Request; request != nil && request.NeedsRules5() && !request.BreakGlass && !includesRules5Requests {
		return false, nil
	}
	return s.mayReadEntry(ctx, caller, entry)
}
