package describe

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// Text is an entry's fields as escaped text. Search matches this text and
// the console shows it, so a search finds whatever the page shows.
type Text struct {
	Index     string `json:"index"`
	Time      string `json:"time"`
	Principal string `json:"principal"`
	ID        string `json:"id"`
	Kind      string `json:"kind"`
	// Action holds the kind of a request that is no action. Resource is that of the
	// entry's subject, or Target if the entry cites a request with no known resource.
	Action   string `json:"action"`
	Resource string `json:"resource"`
	// Target is the principal and the ID of the request that this one cites.
	Target string `json:"target"`
	// Resources lists those of a fleet, one a line.
	Resources     string `json:"resources"`
	Parameters    string `json:"parameters"`
	Justification string `json:"justification"`
	// Flags holds any of "break-glass", "urgent" and "delayed", separated by spaces.
	Flags        string `json:"flags"`
	Outcome      string `json:"outcome"`
	Reason       string `json:"reason"`
	Policies     string `json:"policies"`
	Requirements string `json:"requirements"`
	Reviewers    string `json:"reviewers"`
	Effects      string `json:"effects"`
	ExpiresAt    string `json:"expires_at"`
	NotBefore    string `json:"not_before,omitzero"`
	// Attempts is empty unless an approval allows several.
	Attempts string `json:"attempts,omitzero"`
	// SignedWith is empty unless a FIDO key or a passkey has signed.
	SignedWith string `json:"signed_with,omitzero"`

	// hasOperation means that the entry starts or ends a lease or a freeze, which covers the descendants of its resources.
	hasOperation bool
	// operatedResources, unless it is empty, replaces Resources for that.
	operatedResources string
}

// NewText returns the text of the entry at index. Times are in UTC. cited is
// the request that it cites, if NeedsLookup says so and that is known, and otherwise nil.
func NewText(index uint64, entry *certificate.Entry, cited *certificate.Request) Text {
	formatTime := func(timestamp certificate.Timestamp) string { return timestamp.Time().UTC().Format(time.DateTime) }
	text := Text{Index: fmt.Sprintf("#%d", index), Time: formatTime(entry.Time), Kind: entry.Kind.String(), Action: entry.Kind.String()}
	if entry.Statement != nil {
		text.Action, text.Parameters = entry.Statement.Kind.String(), fmt.Sprintf("member %d", entry.Statement.Signer)
	}
	if entry.Request == nil {
		return text
	}
	subject := ReadCitedSubject(entry)
	if cited != nil {
		subject = NewSubject(cited, nil)
	}
	text.setRequest(entry.Request, subject)
	decision := &entry.Decision
	text.Outcome, text.Reason = decision.Outcome.String(), entry.DescribeReason()
	text.Policies, text.Reviewers = codec.EscapeText(strings.Join(decision.PolicyIDs, ", ")), strings.Join(decision.Reviewers, ", ")
	text.Requirements = certificate.FormatRequirements(decision.Requirements)
	var effects []string
	for _, effect := range decision.Effects {
		effects = append(effects, effect.String())
	}
	text.hasOperation = NewOperation(entry) != nil
	text.Effects = codec.EscapeText(strings.Join(effects, ", "))
	if decision.Attempts > 0 && entry.IsApproval() {
		text.Attempts = strconv.Itoa(int(decision.Attempts))
	}
	if decision.ValiditySeconds > 0 && !entry.AwaitsResult() {
		text.ExpiresAt = formatTime(entry.ExpiresAt())
	}
	return text
}

func (t *Text) setRequest(request *certificate.Request, cited *Subject) {
	t.Principal, t.ID, t.Kind, t.Action = request.Principal, request.ID.String(), request.Kind.String(), request.Kind.String()
	if !request.AnnouncesResult() {
		t.Justification = codec.EscapeText(request.Justification)
	}
	if request.BreakGlass {
		t.Flags = "break-glass"
	}
	if request.Urgent {
		t.Flags = strings.TrimSpace(t.Flags + " urgent")
	}
	if request.NotBefore != 0 {
		t.Flags, t.NotBefore = strings.TrimSpace(t.Flags+" delayed"), request.GetWindowStart().Format(time.DateTime)
	}
	t.SignedWith = request.Assertion.Describe()
	switch {
	case request.Kind == certificate.RequestAction:
		t.Action = codec.EscapeText(request.Action)
		if t.setResources(NewSubject(request, nil)); !request.Context.IsZero() {
			t.Parameters = codec.EscapeText(codec.FormatJSONForDisplay(request.Context.String()))
		}
	case request.Kind.HasTarget():
		t.Target = request.Target.Principal + " " + request.Target.ID.String()
		subject := cmp.Or(cited, NewSubject(request, nil)) // the use of a fleet names an action and a resource itself
		t.setResources(subject)
		t.Resource, t.Parameters = cmp.Or(t.Resource, t.Target), codec.EscapeText(strings.TrimSpace(request.Verdict()+" "+subject.Action))
	}
	if request.Report != nil {
		t.Parameters += " " + request.Report.Describe()
	}
}

func (t *Text) setResources(subject *Subject) {
	var names []string
	for name := range subject.Resources.All() {
		names = append(names, codec.EscapeText(name))
	}
	t.Resource, t.Resources = codec.EscapeText(subject.DescribeResources()), strings.Join(names, "\n")
}

// citationVerbs has the infinitive and the past tense for each kind of request that cites another.
var citationVerbs = map[certificate.RequestKind]struct{ infinitive, past string }{
	certificate.RequestReview:      {"review", "reviewed"},
	certificate.RequestCancel:      {"cancel", "cancelled"},
	certificate.RequestRedeem:      {"redeem", "redeemed"},
	certificate.RequestRevoke:      {"revoke", "revoked"},
	certificate.RequestResult:      {"report", "reported"},
	certificate.RequestAcknowledge: {"acknowledge", "acknowledged"},
}

// FormatStep returns escaped text that says what entry, which holds a request, did in a history.
func FormatStep(entry *certificate.Entry) string {
	request, decision := entry.Request, &entry.Decision
	verbs, isCitation := citationVerbs[request.Kind]
	object := ""
	if request.Kind == certificate.RequestReview {
		object = ": " + request.Verdict()
	} else if request.Report != nil {
		object = fmt.Sprintf(" that the action on %s %s", codec.EscapeText(request.Resource), request.Report.Describe())
	} else if request.IsFleetUse() {
		object = " " + cmp.Or(codec.EscapeText(request.Resource), "every unused resource")
	}
	switch {
	case isCitation && decision.Outcome == certificate.OutcomeAccepted:
		return request.Principal + " " + verbs.past + object
	case isCitation:
		return fmt.Sprintf("%s tried to %s%s; %s: %s", request.Principal, verbs.infinitive, object, decision.Outcome, entry.DescribeReason())
	case entry.Kind == certificate.EntryDecision:
		return fmt.Sprintf("%s: %s", decision.Outcome, entry.DescribeReason())
	case decision.Outcome == certificate.OutcomePending:
		return request.Principal + " requested; needs " + certificate.FormatRequirements(decision.Requirements)
	}
	return fmt.Sprintf("%s requested; %s", request.Principal, decision.Outcome)
}
