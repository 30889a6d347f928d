package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
)

const (
	// defaultReportBacklog bounds the rows in memory, and defaultReportBacklogSize the bytes that they hold besides.
	defaultReportBacklog     = 1 << 18
	defaultReportBacklogSize = 128 << 20
	// rowItemSize is about the size of a review, a use, a result or a fleet's resource without its texts.
	rowItemSize = 64
)

// UseUnknown replaces describe.UseUnused in a row that is incomplete.
const UseUnknown describe.Use = "unknown"

// ReportRow joins an action or a governance request with its reviews, decision and use.
type ReportRow struct {
	// Index and Time are those of the request's first entry.
	Index         uint64                  `json:"index"`
	Time          time.Time               `json:"time"`
	Kind          certificate.RequestKind `json:"kind"`
	Principal     string                  `json:"principal"`
	ID            certificate.RequestID   `json:"id"`
	Action        string                  `json:"action"`
	Resource      string                  `json:"resource"`
	Resources     certificate.ResourceSet `json:"resources,omitzero"`
	Context       certificate.Context     `json:"context"`
	Justification string                  `json:"justification,omitzero"`
	BreakGlass    bool                    `json:"break_glass"`
	Urgent        bool                    `json:"urgent,omitzero"`
	NotBefore     time.Time               `json:"not_before,omitzero"`
	Changes       certificate.ChangeSet   `json:"changes,omitzero"`
	// Reviews are all that the council accepted, including any that were replaced or did not count at the decision.
	Reviews []ReportReview `json:"reviews"`

	// These describe the final decision, or the pending entry while there is none.
	Outcome       certificate.Outcome `json:"outcome"`
	Reason        certificate.Reason  `json:"reason"`
	DecisionIndex uint64              `json:"decision_index"`
	DecisionTime  time.Time           `json:"decision_time"`
	PolicyDigest  certificate.Hash    `json:"policy_digest"`
	PolicyIDs     []string            `json:"policy_ids,omitempty"`
	Reviewers     []string            `json:"reviewers,omitempty"`

	// Use is empty unless the request was approved. Uses are its accepted redemptions and revocations.
	// They and FleetUse cover only those resources of a fleet that the filter matches.
	Use  describe.Use `json:"use"`
	Uses []ReportUse  `json:"uses,omitzero"`
	*describe.FleetUse
	// Attempts is that of the approval. ActionResult is nil unless a resource was redeemed, and Results are the accepted ones.
	Attempts uint8 `json:"attempts,omitzero"`
	*describe.ActionResult
	Results []ReportResult `json:"results,omitzero"`
	// Acknowledgment is nil unless the approval needs one. Its state is that at the end of the log.
	Acknowledgment *describe.Acknowledgment `json:"acknowledgment,omitzero"`
	// Operation is nil unless the approval changed a lease or a freeze. Its state is that at the end of the log.
	Operation *describe.Operation `json:"operation,omitzero"`
	ExpiresAt time.Time           `json:"expires_at,omitzero"`

	// IsIncomplete means that the row was still open at the end of a run of held segments, which deleted entries follow.
	// It may then lack a decision, a use, a result or an acknowledgment.
	IsIncomplete bool `json:"incomplete,omitzero"`

	key certificate.RequestKey
	// size is the row's part of reporter.queuedSize.
	size int
	// subject has the changes of a governance request until the row is emitted.
	subject *describe.Subject
	// lastIndex is that of the latest entry applied, which a later pass may read again.
	lastIndex uint64
	// isOutOfOrder means that later rows may have been emitted.
	isOutOfOrder bool
	// status is nil unless the request was approved.
	status *describe.Status
	// tracked is nil unless the approval started a lease or a freeze.
	tracked *trackedOperation
	// needsOperation means that the request is on an ancestor, and matches only if it is approved with an operation.
	needsOperation bool
}

// ReportReview is an accepted review.
type ReportReview struct {
	Principal string    `json:"principal"`
	Verdict   string    `json:"verdict"`
	Reason    string    `json:"reason"`
	Index     uint64    `json:"index"`
	Time      time.Time `json:"time"`
}

// ReportUse is a redemption or a revocation.
type ReportUse struct {
	Principal string                  `json:"principal"`
	Kind      certificate.RequestKind `json:"kind"`
	Index     uint64                  `json:"index"`
	Time      time.Time               `json:"time"`
	// Resource is set for the use of one resource of a fleet.
	Resource string `json:"resource,omitzero"`
}

// ReportResult is the result of one redemption.
type ReportResult struct {
	Principal string    `json:"principal"`
	Index     uint64    `json:"index"`
	Time      time.Time `json:"time"`
	Resource  string    `json:"resource"`
	*certificate.ResultReport
}

func (r *ReportRow) setDecision(record *logrecord.Record, resourcePattern string, ends operationEnds) {
	decision := &record.Decision
	r.Outcome, r.Reason, r.PolicyDigest, r.PolicyIDs = decision.Outcome, decision.Reason, decision.PolicyDigest, decision.PolicyIDs
	r.Reviewers, r.Attempts = decision.Reviewers, decision.Attempts
	r.DecisionIndex, r.DecisionTime, r.lastIndex = record.Index, record.BlockTime, record.Index
	if !record.IsApproval() {
		return
	}
	r.Operation, r.ExpiresAt = describe.NewOperation(record.Entry), record.ExpiresAt().Time()
	r.Acknowledgment = describe.NewAcknowledgment(record.Entry)
	isSelected := func(resource string) bool {
		return logrecord.MatchesResource(resourcePattern, resource) ||
			r.Operation != nil && logrecord.IsAncestorOfPattern(resourcePattern, resource) && !slices.Contains(record.UnoperatedAncestors, resource)
	}
	r.needsOperation = r.needsOperation && (r.Operation == nil || !(&logrecord.Filter{Resource: resourcePattern}).MatchesAncestor(record))
	r.status = describe.NewApprovalStatus(record.Entry, isSelected)
	r.status.HasOperation = r.Operation != nil
	if r.Operation.IsLasting() {
		r.tracked = ends.trackOperation(record, r.Operation, isSelected)
	}
}

// settle marks an approval that has expired at now, and reports whether no later entry can change the row.
func (r *ReportRow) settle(now time.Time) (isFinal bool) {
	if r.status == nil {
		return r.Outcome != certificate.OutcomePending
	}
	r.status.IsExpired = !now.Before(r.ExpiresAt)
	r.status.IsResultPeriodOver = certificate.TimestampOf(now) >= r.status.GetResultDeadline()
	if r.tracked != nil {
		r.Operation.SetActiveCount(r.tracked.countActive(r.status.IsExpired))
	}
	r.Acknowledgment.Advance(now)
	awaitsAcknowledgment := r.Acknowledgment.IsMissing() && now.Sub(r.DecisionTime) < certificate.AcknowledgmentPeriod
	return !awaitsAcknowledgment && !r.status.IsOpen() && !r.status.AwaitsResult() && !r.Operation.IsActive()
}

// reporter holds the rows that are open, and those behind them.
type reporter struct {
	filter logrecord.Filter
	// query, if not nil, selects every entry on which a matching row depends.
	query         searchindex.Query
	yield         func(*ReportRow) bool
	queue         []*ReportRow
	rows          map[certificate.RequestKey]*ReportRow
	ends          operationEnds
	discontinuity discontinuityTracker
	// backlogLimit is the length of queue at which final rows pass the open ones, and new requests are deferred.
	backlogLimit int
	// queuedSize estimates the variable bytes of the rows in queue. backlogSizeLimit limits it as backlogLimit does their number.
	queuedSize, backlogSizeLimit int
	// isDeferring means that the requests from resumeIndex on are left to another pass. Earlier ones have had their row.
	isDeferring bool
	resumeIndex uint64
	// recentRecordCount is the number of records since emitFinalRows last visited every row.
	recentRecordCount int
	// isStopped means that yield has returned false.
	isStopped bool

	// earlierKeys, if not nil, collects the requests without a row on which an entry in
	// the range acts. None of them was logged before earliestTime.
	earlierKeys  map[certificate.RequestKey]bool
	earliestTime time.Time
	// firstIndex is that of the range, and firstTime the time of the first record in it.
	firstIndex uint64
	firstTime  time.Time
	// selectedKeys, if not nil, limits the report to those requests.
	selectedKeys map[certificate.RequestKey]bool
}

// Report calls yield for each matching request that was made in the filter's
// range, until it returns false. It reads beyond the range while one of them can
// still be reviewed or used. Rows come in log order, except that one which stays
// open while the backlog is full comes when it is final. If open rows fill the backlog,
// later requests are read again once half of them are final. Filter.Principal
// does not match a principal who only used the approval.
//
// After those come the requests that were made before the range, and reviewed,
// decided or used in it. A second scan reads them, from the earliest on.
func (r *Reader) Report(ctx context.Context, filter logrecord.Filter, yield func(*ReportRow) bool) (Coverage, error) {
	tip, err := r.fetchReportTip(ctx, filter.Range)
	if err != nil {
		return Coverage{}, err
	}
	return r.reportWithQuery(ctx, tip, filter, newResourceQuery(filter), yield)
}

func (r *Reader) reportWithQuery(ctx context.Context, tip *certificate.Header, filter logrecord.Filter, query searchindex.Query, yield func(*ReportRow) bool) (Coverage, error) {
	report := &reporter{filter: filter, query: query, yield: yield, earlierKeys: make(map[certificate.RequestKey]bool), earliestTime: tip.Time.Time()}
	coverage, err := r.scanReport(ctx, tip, report)
	if err != nil || report.isStopped || len(report.earlierKeys) == 0 {
		return coverage, err
	}
	filter.Range = logrecord.Range{Since: report.earliestTime, ToIndex: report.firstIndex}
	earlierCoverage, err := r.scanReport(ctx, tip, &reporter{filter: filter, query: query, yield: yield, selectedKeys: report.earlierKeys})
	coverage.IsStale = coverage.IsStale || earlierCoverage.IsStale
	return coverage, err
}

// fetchReportTip returns the end of the log that has selection. A row depends on the entries after selection too.
func (r *Reader) fetchReportTip(ctx context.Context, selection logrecord.Range) (*certificate.Header, error) {
	tip, err := r.FetchTip(ctx)
	if err != nil {
		return nil, err
	}
	return r.selectHeldTip(ctx, tip, selection)
}

// scanReport emits the rows of the requests that were made in the range of report.filter.
func (r *Reader) scanReport(ctx context.Context, tip *certificate.Header, report *reporter) (Coverage, error) {
	filter := report.filter
	start, end, err := r.findBounds(ctx, tip, filter.Range)
	if err != nil {
		return Coverage{}, err
	}
	report.rows, report.backlogLimit = make(map[certificate.RequestKey]*ReportRow), r.reportBacklog
	report.ends, report.backlogSizeLimit = operationEnds{}, r.reportBacklogSize
	report.firstIndex = max(start.LogSize, filter.FromIndex)
	for {
		coverage, err := r.scanReportPass(ctx, tip, report, start, end)
		if err != nil || report.isStopped || !report.isDeferring {
			return coverage, err
		}
		report.isDeferring = false
		if start, _, err = r.findBounds(ctx, tip, logrecord.Range{FromIndex: report.resumeIndex}); err != nil {
			return Coverage{}, err
		}
	}
}

// scanReportPass reads from start until every row before end is emitted, or the queue has room for deferred requests.
func (r *Reader) scanReportPass(ctx context.Context, tip *certificate.Header, report *reporter, start, end position) (Coverage, error) {
	filter := report.filter
	var now time.Time // the latest that is authenticated
	mode := readMode{selectEntry: newReportSelector(filter), query: report.query}
	linker := r.newLinker(&logrecord.Filter{})
	linker.skipsRefusals, linker.resourcePattern = true, filter.Resource
	err := linker.scanRecords(ctx, tip, start, getPositionAfter(tip), mode, func(records []logrecord.Record, next *chunk) func() error {
		last := &next.last
		return func() error {
			for i := range records {
				if now = records[i].BlockTime; report.firstTime.IsZero() {
					report.firstTime = now
				}
				report.addRecord(&records[i])
				report.discontinuity.addRecord(&records[i], r.config.Council())
			}
			if !r.isUnderRetiredKeys(last.Height) {
				now = last.Time.Time()
			}
			if !report.emitFinalRows(now) || report.isDeferring && report.hasRoomToResume() ||
				len(report.queue) == 0 && last.LogSize >= end.LogSize && filter.IsEndedBy(tip.LogSize, tip.Time) {
				return errScanStopped
			}
			return nil
		}
	})
	if errors.Is(err, errScanStopped) {
		return r.newCoverage(tip), nil
	}
	if err != nil {
		return Coverage{}, err
	}
	var ordered, stillOpen []*ReportRow
	_, isBeforeHole := r.findHeldStart(tip)
	for _, row := range report.queue {
		isOpen := !row.settle(tip.Time.Time())
		row.IsIncomplete = isOpen && isBeforeHole
		if isOpen && row.isOutOfOrder {
			stillOpen = append(stillOpen, row)
		} else {
			ordered = append(ordered, row)
		}
	}
	if err := r.settleFleetOperations(ctx, tip, report.queue); err != nil {
		return Coverage{}, err
	}
	// The search index has no statements, but its snapshot has their result.
	discontinuityIndex := report.discontinuity.index
	if !isBeforeHole { // the snapshot's discontinuity may follow the deleted uses
		discontinuityIndex = max(discontinuityIndex, r.snapshotDiscontinuityIndex.Load())
	}
	for _, row := range append(ordered, stillOpen...) {
		if row.status != nil && row.DecisionIndex < discontinuityIndex {
			row.status.IsExpired = true
		}
		if row.IsIncomplete && row.Operation.IsActive() {
			row.Operation.State = ""
		}
		if !report.emitRow(row) {
			break
		}
	}
	report.queue = nil
	return r.checkCoverage(ctx, tip, logrecord.Range{}), nil
}

// newReportSelector also passes every entry that may end a lease or a freeze, the uses of break-glass that Filter.Principal
// may acknowledge, and the uses of an approval that it has only reviewed, or that is for an ancestor of Filter.Resource.
func newReportSelector(filter logrecord.Filter) func([]byte) bool {
	selectEntry := filter.NewSelector()
	if filter.SelectsAll() {
		return selectEntry
	}
	root, _, _ := strings.Cut(filter.Resource, "/")
	selectUse := (&logrecord.Filter{Action: filter.Action, Resource: root}).NewSelector()
	return func(entry []byte) bool {
		summary, _ := certificate.PeekEntry(entry) // selectEntry passes a malformed entry
		if logrecord.IsSelfDescribing(&summary) || summary.BreakGlass && !summary.HasEffects {
			return selectUse(entry)
		}
		return summary.HasEffects || selectEntry(entry)
	}
}

func (r *reporter) addRecord(record *logrecord.Record) {
	r.recentRecordCount++
	request := record.Request
	r.ends.addRecord(record)
	switch {
	case request == nil:
	case record.Kind == certificate.EntryDecision:
		if row := r.rows[request.Key()]; row == nil {
			r.recordEarlierRequest(record, request.Key(), request.ID)
		} else if record.Index > row.lastIndex {
			row.setDecision(record, r.filter.Resource, r.ends)
		}
	case request.Kind == certificate.RequestAction || request.Kind == certificate.RequestGovernance:
		r.addRequest(record)
	case request.Kind.HasTarget() && record.Decision.Outcome == certificate.OutcomeAccepted:
		if row := r.rows[request.Target.Key()]; row == nil {
			r.recordEarlierRequest(record, request.Target.Key(), request.Target.ID)
		} else if record.Index > row.lastIndex {
			row.addCitation(record)
			r.growRow(row, rowItemSize+len(request.Justification)+len(request.Resource))
		}
	}
}

func (r *reporter) addRequest(record *logrecord.Record) {
	// The reviewers and the outcome of a pending request are not known yet.
	known, request := r.filter, record.Request
	needsOperation := false
	if record.Decision.Outcome == certificate.OutcomePending {
		known.Principal, known.Outcome = "", 0
		needsOperation = known.MatchesAncestor(record) && !known.Matches(record)
	}
	if record.Decision.Acknowledgment != nil { // nor is the principal who acknowledges it
		known.Principal = ""
	}
	if needsOperation {
		known.Resource = ""
	}
	if r.isDeferring || record.Index < r.resumeIndex || r.selectedKeys != nil && !r.selectedKeys[request.Key()] || !known.SelectsRecord(record) {
		return
	}
	if len(r.queue) >= r.backlogLimit || r.queuedSize >= r.backlogSizeLimit {
		r.isDeferring, r.resumeIndex = true, record.Index
		return
	}
	row := &ReportRow{
		Index: record.Index, Time: record.BlockTime, Kind: request.Kind, Principal: request.Principal, ID: request.ID,
		Action: request.Action, Resource: request.Resource, Resources: request.Resources, Context: request.Context, Justification: request.Justification,
		BreakGlass: request.BreakGlass, Urgent: request.Urgent, NotBefore: request.GetWindowStart(), Reviews: []ReportReview{}, key: request.Key(),
		needsOperation: needsOperation,
	}
	if request.Kind == certificate.RequestGovernance {
		row.subject = record.NewOwnSubject()
	}
	row.setDecision(record, r.filter.Resource, r.ends)
	r.queue, r.rows[row.key] = append(r.queue, row), row
	r.growRow(row, estimateRequestSize(request))
}

// estimateRequestSize returns the bytes that a row holds for request. A fleet's names are also held decoded.
func estimateRequestSize(request *certificate.Request) int {
	return request.Context.EncodedSize() + len(request.Justification) + len(request.Payload) + rowItemSize*request.Resources.Len() + request.Resources.NameSize()
}

func (r *reporter) growRow(row *ReportRow, size int) {
	row.size += size
	r.queuedSize += size
}

// hasRoomToResume reports whether the backlog is at most half full.
func (r *reporter) hasRoomToResume() bool {
	return len(r.queue) <= r.backlogLimit/2 && r.queuedSize <= r.backlogSizeLimit/2
}

// recordEarlierRequest records that record acts on a request which may precede the range.
func (r *reporter) recordEarlierRequest(record *logrecord.Record, key certificate.RequestKey, id certificate.RequestID) {
	// Only the request itself shows whether the other fields of the filter match.
	known := logrecord.Filter{Range: r.filter.Range, Action: r.filter.Action, Resource: r.filter.Resource}
	earliest := id.Time().Add(-certificate.RequestWindow).Time()
	if r.earlierKeys != nil && !r.isDeferring && r.firstIndex > 0 && !earliest.After(r.firstTime) && known.SelectsRecord(record) {
		r.earlierKeys[key] = true
		if earliest.Before(r.earliestTime) {
			r.earliestTime = earliest
		}
	}
}

func (r *ReportRow) addCitation(record *logrecord.Record) {
	r.lastIndex = record.Index
	switch request := record.Request; {
	case request.Kind == certificate.RequestReview:
		r.Reviews = append(r.Reviews, ReportReview{request.Principal, record.Verdict, request.Justification, record.Index, record.BlockTime})
	case request.Kind == certificate.RequestAcknowledge && r.Acknowledgment != nil:
		r.Acknowledgment.Apply(record.Entry, record.Index)
	case r.status == nil || !r.status.Apply(record.Entry):
	case request.Kind == certificate.RequestResult:
		r.Results = append(r.Results, ReportResult{request.Principal, record.Index, record.BlockTime, request.Resource, request.Report})
	default:
		r.Uses = append(r.Uses, ReportUse{request.Principal, request.Kind, record.Index, record.BlockTime, request.Resource})
	}
}

// emitFinalRows returns false once yield has.
func (r *reporter) emitFinalRows(now time.Time) bool {
	for len(r.queue) > 0 && r.queue[0].settle(now) {
		if !r.emitRow(r.queue[0]) {
			return false
		}
		r.queue[0], r.queue = nil, r.queue[1:]
	}
	// Visiting every row after each of many small chunks would cost more than reading them.
	if !r.isDeferring || r.recentRecordCount < len(r.queue)/8 {
		return true
	}
	r.recentRecordCount = 0
	var open []*ReportRow
	for _, row := range r.queue {
		if !row.settle(now) {
			open, row.isOutOfOrder = append(open, row), true
		} else if !r.emitRow(row) {
			return false
		}
	}
	r.queue = open
	return true
}

func (r *reporter) emitRow(row *ReportRow) bool {
	delete(r.rows, row.key)
	r.queuedSize -= row.size
	if row.subject != nil { // the queue may still hold row, and must not keep its parsed changes
		row = new(*row)
		row.Changes = row.subject.ListChanges()
	}
	principal := r.filter.Principal
	isInvolved := principal == "" || principal == row.Principal || r.filter.IsPrincipalChanged(row.Changes) ||
		row.Acknowledgment != nil && row.Acknowledgment.Principal == principal ||
		slices.ContainsFunc(row.Reviews, func(review ReportReview) bool { return review.Principal == principal })
	if !isInvolved || row.needsOperation || r.filter.Outcome != 0 && r.filter.Outcome != row.Outcome {
		return true
	}
	if row.status != nil {
		row.Use, row.FleetUse, row.ActionResult = row.status.GetUse(), row.status.GetFleetUse(), row.status.GetResult()
		if row.IsIncomplete && row.Use == describe.UseUnused {
			row.Use = UseUnknown
		}
	}
	r.isStopped = !r.yield(row)
	return !r.isStopped
}
