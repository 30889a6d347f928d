package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// defaultReportBacklog is the number of rows that wait behind an open request.
const defaultReportBacklog = 1 << 18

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
	Changes       certificate.ChangeSet   `json:"changes,omitzero"`
	// Reviews are those that the council counted.
	Reviews []ReportReview `json:"reviews"`

	// These describe the final decision, or the pending entry while there is none.
	Outcome       certificate.Outcome `json:"outcome"`
	Reason        certificate.Reason  `json:"reason"`
	DecisionIndex uint64              `json:"decision_index"`
	DecisionTime  time.Time           `json:"decision_time"`
	PolicyDigest  certificate.Hash    `json:"policy_digest"`
	PolicyIDs     []string            `json:"policy_ids,omitempty"`

	// Use is empty unless the request was approved. Uses are its accepted redemptions and revocations.
	// Both cover only those resources of a fleet that the filter matches, and it stays unused while any of them is.
	Use       client.Use  `json:"use"`
	Uses      []ReportUse `json:"uses,omitzero"`
	ExpiresAt time.Time   `json:"expires_at,omitzero"`

	key certificate.RequestKey
	// selectedCount is the number of a fleet's resources that Filter.Resource matches.
	selectedCount int
}

// ReportReview is a counted review.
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

func (r *ReportRow) setDecision(record *Record) {
	decision := &record.Decision
	r.Outcome, r.Reason, r.PolicyDigest, r.PolicyIDs = decision.Outcome, decision.Reason, decision.PolicyDigest, decision.PolicyIDs
	r.DecisionIndex, r.DecisionTime = record.Index, record.BlockTime
	if record.IsApproval() {
		r.Use, r.ExpiresAt = client.UseUnused, record.ExpiresAt().Time()
	}
}

// settle marks an approval that has expired at now, and reports whether no later entry can change the row.
func (r *ReportRow) settle(now time.Time) (isFinal bool) {
	if r.Use == client.UseUnused && !now.Before(r.ExpiresAt) {
		r.Use = client.UseExpired
	}
	return r.Outcome != certificate.OutcomePending && r.Use != client.UseUnused
}

// reporter holds the rows that are open, and those behind them.
type reporter struct {
	filter Filter
	yield  func(*ReportRow) bool
	queue  []*ReportRow
	rows   map[certificate.RequestKey]*ReportRow
	// backlogLimit is the length of queue at which final rows pass the open ones.
	backlogLimit int
}

// Report calls yield for each matching request that was made in the filter's
// range, until it returns false. It reads beyond the range while one of them can
// still be reviewed or used. Rows come in log order, except that one which stays
// open behind defaultReportBacklog others comes when it is final. Filter.Principal
// does not match a principal who only used the approval.
func (r *Reader) Report(ctx context.Context, filter Filter, yield func(*ReportRow) bool) (Coverage, error) {
	tip, err := r.FetchTip(ctx)
	if err != nil {
		return Coverage{}, err
	}
	start, _, err := r.findBounds(ctx, tip, Range{FromIndex: filter.FromIndex, Since: filter.Since})
	if err != nil {
		return Coverage{}, err
	}
	report := &reporter{filter: filter, yield: yield, rows: make(map[certificate.RequestKey]*ReportRow), backlogLimit: r.reportBacklog}
	mode := readMode{selectEntry: newReportSelector(filter)}
	err = r.newLinker().scanRecords(ctx, tip, start, getPositionAfter(tip), mode, func(records []Record, next *chunk) func() error {
		last := &next.last
		return func() error {
			for i := range records {
				report.addRecord(&records[i])
			}
			if !report.emitFinalRows(last.Time.Time()) || len(report.queue) == 0 && filter.isEndedBy(last.LogSize, last.Time) {
				return errScanStopped
			}
			return nil
		}
	})
	if errors.Is(err, errScanStopped) {
		return Coverage{TipTime: tip.Time.Time()}, nil
	}
	if err != nil {
		return Coverage{}, err
	}
	for _, row := range report.queue {
		if row.settle(tip.Time.Time()); !report.emitRow(row) {
			break
		}
	}
	return r.checkCoverage(tip, Range{}), nil
}

// newReportSelector also passes the uses of an approval that Filter.Principal has only reviewed.
func newReportSelector(filter Filter) func([]byte) bool {
	selectEntry := filter.newSelector()
	if filter.Principal == "" {
		return selectEntry
	}
	return func(entry []byte) bool {
		summary, _ := certificate.PeekEntry(entry) // selectEntry passes a malformed entry
		return summary.RequestKind.HasCertificate() || selectEntry(entry)
	}
}

func (r *reporter) addRecord(record *Record) {
	request := record.Request
	switch {
	case request == nil:
	case record.Kind == certificate.EntryDecision:
		if row := r.rows[request.Key()]; row != nil {
			row.setDecision(record)
		}
	case request.Kind == certificate.RequestAction || request.Kind == certificate.RequestGovernance:
		r.addRequest(record)
	case request.Kind.HasTarget() && record.Decision.Outcome == certificate.OutcomeAccepted:
		if row := r.rows[request.Target.Key()]; row != nil {
			row.addCitation(record, r.filter.Resource)
		}
	}
}

func (r *reporter) addRequest(record *Record) {
	// The reviewers and the outcome of a pending request are not known yet.
	known, request := r.filter, record.Request
	if record.Decision.Outcome == certificate.OutcomePending {
		known.Principal, known.Outcome = "", 0
	}
	if !known.selectsRecord(record) {
		return
	}
	row := &ReportRow{
		Index: record.Index, Time: record.BlockTime, Kind: request.Kind, Principal: request.Principal, ID: request.ID,
		Action: request.Action, Resource: request.Resource, Resources: request.Resources, Context: request.Context, Justification: request.Justification,
		BreakGlass: request.BreakGlass, Changes: record.Changes, Reviews: []ReportReview{}, key: request.Key(),
	}
	for resource := range request.Resources.All() {
		if matchesResource(r.filter.Resource, resource) {
			row.selectedCount++
		}
	}
	row.setDecision(record)
	r.queue, r.rows[row.key] = append(r.queue, row), row
}

func (r *ReportRow) addCitation(record *Record, resourcePattern string) {
	switch request := record.Request; request.Kind {
	case certificate.RequestReview:
		r.Reviews = append(r.Reviews, ReportReview{request.Principal, record.Verdict, request.Justification, record.Index, record.BlockTime})
	case certificate.RequestRedeem, certificate.RequestRevoke:
		if r.Use != client.UseUnused || request.Resource != "" && !matchesResource(resourcePattern, request.Resource) {
			return
		}
		r.Uses = append(r.Uses, ReportUse{request.Principal, request.Kind, record.Index, record.BlockTime, request.Resource})
		isRedemption := func(use ReportUse) bool { return use.Kind == certificate.RequestRedeem }
		switch isLast := len(r.Uses) >= r.selectedCount; {
		case request.Kind == certificate.RequestRevoke && request.Resource == "", isLast && !slices.ContainsFunc(r.Uses, isRedemption):
			r.Use = client.UseRevoked
		case isLast:
			r.Use = client.UseRedeemed
		}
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
	if len(r.queue) <= r.backlogLimit {
		return true
	}
	var open []*ReportRow
	for _, row := range r.queue {
		if !row.settle(now) {
			open = append(open, row)
		} else if !r.emitRow(row) {
			return false
		}
	}
	r.queue, r.backlogLimit = open, max(r.backlogLimit, 2*len(open))
	return true
}

func (r *reporter) emitRow(row *ReportRow) bool {
	delete(r.rows, row.key)
	principal := r.filter.Principal
	isInvolved := principal == "" || principal == row.Principal || r.filter.isPrincipalChanged(row.Changes) ||
		slices.ContainsFunc(row.Reviews, func(review ReportReview) bool { return review.Principal == principal })
	return !isInvolved || r.filter.Outcome != 0 && r.filter.Outcome != row.Outcome || r.yield(row)
}
