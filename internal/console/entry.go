package console

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/safetext"
)

// entryView is a verified entry as the page shows it. Parameters are text,
// because JavaScript would round a 64-bit integer.
type entryView struct {
	Index     uint64    `json:"index"`
	Time      time.Time `json:"time"`
	Principal string    `json:"principal"`
	ID        string    `json:"id"`
	// Action and Resource hold the kind and the target of other requests.
	Action        string `json:"action"`
	Resource      string `json:"resource"`
	Parameters    string `json:"parameters"`
	Justification string `json:"justification"`
	BreakGlass    bool   `json:"break_glass"`
	// HasChanges means that Parameters only summarizes a change set.
	HasChanges bool `json:"has_changes"`

	Outcome      string    `json:"outcome"`
	Reason       string    `json:"reason"`
	Policies     string    `json:"policies"`
	Requirements string    `json:"requirements"`
	Reviewers    string    `json:"reviewers"`
	ExpiresAt    time.Time `json:"expires_at,omitzero"`

	Signers []int              `json:"signers"`
	Height  uint64             `json:"height"`
	LogSize uint64             `json:"log_size"`
	Root    certificate.Hash   `json:"root"`
	Proof   []certificate.Hash `json:"proof"`
}

func newEntryViews(results []*client.Result) []entryView {
	views := make([]entryView, len(results))
	for i, result := range results {
		views[i] = newEntryView(result)
	}
	return views
}

func newEntryView(result *client.Result) entryView {
	entry, proved := result.Entry, result.Certificate
	view := entryView{
		Index: proved.Index, Time: entry.Time.Time(), Action: entry.Kind.String(),
		Height: proved.Header.Height, LogSize: proved.Header.LogSize, Root: proved.Header.Root, Proof: proved.Proof,
	}
	for _, id := range proved.QC.Signers {
		view.Signers = append(view.Signers, int(id))
	}
	if entry.Request != nil {
		view.setRequest(entry.Request)
		view.setDecision(entry)
	}
	if evidence := result.Evidence(); evidence != nil {
		first := evidence.First
		view.Resource = fmt.Sprintf("member %d", first.Signer)
		kinds := strings.Join(slices.Compact([]string{first.Kind.String(), evidence.Second.Kind.String()}), " and ")
		view.Parameters = fmt.Sprintf("conflicting %s statements in epoch %d, view %d, height %d", kinds, first.Epoch, first.View, first.Height)
	}
	return view
}

func (v *entryView) setRequest(request *certificate.Request) {
	v.Principal, v.ID, v.Action = request.Principal, request.ID.String(), request.Kind.String()
	v.Justification, v.BreakGlass = safetext.Escape(request.Justification), request.BreakGlass
	switch {
	case request.Kind == certificate.RequestAction:
		v.Action, v.Resource = safetext.Escape(request.Action), safetext.Escape(request.Resource)
		if !request.Context.IsZero() {
			v.Parameters = safetext.Escape(request.Context.String())
		}
	case request.Kind == certificate.RequestGovernance:
		v.Parameters, v.HasChanges = changeset.Summarize(request), true
	case request.Kind.HasTarget():
		v.Resource = request.Target.Principal + " " + request.Target.ID.String()
	}
	if request.Kind == certificate.RequestReview {
		v.Parameters = "approve=" + strconv.FormatBool(request.Approve)
	}
}

func (v *entryView) setDecision(entry *certificate.Entry) {
	decision := &entry.Decision
	v.Outcome, v.Reason = decision.Outcome.String(), decision.Reason.Description()
	v.Policies, v.Reviewers = safetext.Escape(strings.Join(decision.PolicyIDs, ", ")), strings.Join(decision.Reviewers, ", ")
	var requirements []string
	for _, requirement := range decision.Requirements {
		requirements = append(requirements, fmt.Sprintf("%d × %s", requirement.Count, requirement.Role))
	}
	v.Requirements = strings.Join(requirements, ", ")
	if decision.ValiditySeconds > 0 {
		v.ExpiresAt = entry.ExpiresAt().Time()
	}
}
