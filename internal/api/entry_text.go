package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// EntryText is an entry's fields as escaped text. Search matches this text and
// the console shows it, so a search finds whatever the page shows.
type EntryText struct {
	Index     string `json:"index"`
	Time      string `json:"time"`
	Principal string `json:"principal"`
	ID        string `json:"id"`
	Kind      string `json:"kind"`
	// Action and Resource hold the kind and the target of other requests.
	Action   string `json:"action"`
	Resource string `json:"resource"`
	// Resources lists those of a fleet request, one a line.
	Resources     string `json:"resources"`
	Parameters    string `json:"parameters"`
	Justification string `json:"justification"`
	// Flags holds "break-glass", "urgent" or both.
	Flags        string `json:"flags"`
	Outcome      string `json:"outcome"`
	Reason       string `json:"reason"`
	Policies     string `json:"policies"`
	Requirements string `json:"requirements"`
	Reviewers    string `json:"reviewers"`
	Effects      string `json:"effects"`
	ExpiresAt    string `json:"expires_at"`
}

// DescribeEntry returns the text of the entry at index. Times are in UTC.
func DescribeEntry(index uint64, entry *certificate.Entry) EntryText {
	formatTime := func(timestamp certificate.Timestamp) string { return timestamp.Time().UTC().Format(time.DateTime) }
	text := EntryText{Index: fmt.Sprintf("#%d", index), Time: formatTime(entry.Time), Kind: entry.Kind.String(), Action: entry.Kind.String()}
	if entry.Request == nil {
		return text
	}
	text.setRequest(entry.Request)
	decision := &entry.Decision
	text.Outcome, text.Reason = decision.Outcome.String(), entry.DescribeReason()
	text.Policies, text.Reviewers = codec.EscapeText(strings.Join(decision.PolicyIDs, ", ")), strings.Join(decision.Reviewers, ", ")
	text.Requirements = certificate.FormatRequirements(decision.Requirements)
	var effects []string
	for _, effect := range decision.Effects {
		effects = append(effects, effect.String())
	}
	if text.Effects = codec.EscapeText(strings.Join(effects, ", ")); decision.ValiditySeconds > 0 {
		text.ExpiresAt = formatTime(entry.ExpiresAt())
	}
	return text
}

func (t *EntryText) setRequest(request *certificate.Request) {
	t.Principal, t.ID, t.Kind, t.Action = request.Principal, request.ID.String(), request.Kind.String(), request.Kind.String()
	t.Justification = codec.EscapeText(request.Justification)
	if request.BreakGlass {
		t.Flags = "break-glass"
	}
	if request.Urgent {
		t.Flags = strings.TrimSpace(t.Flags + " urgent")
	}
	switch {
	case request.Kind == certificate.RequestAction:
		t.Action, t.Resource = codec.EscapeText(request.Action), codec.EscapeText(request.DescribeResources())
		var names []string
		for name := range request.Resources.All() {
			names = append(names, codec.EscapeText(name))
		}
		t.Resources = strings.Join(names, "\n")
		if !request.Context.IsZero() {
			t.Parameters = codec.EscapeText(request.Context.String())
		}
	case request.Kind.HasTarget():
		t.Resource = request.Target.Principal + " " + request.Target.ID.String()
	}
	if request.IsFleetUse() {
		t.Parameters = codec.EscapeText(strings.TrimSpace(request.Action + " " + request.Resource))
	}
	if request.Kind == certificate.RequestReview {
		t.Parameters = request.Verdict()
	}
}

// MatchesAll reports whether each of terms, which FoldTerms has returned, occurs in a field or in extraText.
func (t *EntryText) MatchesAll(terms []string, extraText string) bool {
	text := foldCase(strings.Join([]string{
		t.Index, t.Time, t.Principal, t.ID, t.Kind, t.Action, t.Resource, t.Resources, t.Parameters, t.Justification, t.Flags,
		t.Outcome, t.Reason, t.Policies, t.Requirements, t.Reviewers, t.Effects, t.ExpiresAt, extraText,
	}, "\n"))
	return !slices.ContainsFunc(terms, func(term string) bool { return !strings.Contains(text, term) })
}

// FoldTerms prepares search terms for MatchesAll.
func FoldTerms(terms []string) []string {
	folded := make([]string, len(terms))
	for i, term := range terms {
		folded[i] = foldCase(codec.EscapeText(term))
	}
	return folded
}

// foldCase passes through upper case, which joins letters that have two lower-case forms.
func foldCase(text string) string { return strings.ToLower(strings.ToUpper(norm.NFC.String(text))) }
