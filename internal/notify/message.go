package notify

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	messageVersion = 1
	// maxQuotedLength bounds each value in the text, in characters.
	maxQuotedLength = 300
	// eventNotifierStopped is a type of message that no entry records.
	eventNotifierStopped certificate.Event = "notifier.stopped"
	// eventHoldPlaced replaces certificate.EventPrincipalSuspended for a change that places legal holds.
	eventHoldPlaced certificate.Event = "hold.placed"
)

// message is the body of a webhook. It has no certificate, since that of an approval lets its holder act.
type message struct {
	// id is the same in every delivery of the event, by any notifier.
	id string

	Version   int               `json:"version"`
	Type      certificate.Event `json:"type"`
	Timestamp time.Time         `json:"timestamp"`
	Text      string            `json:"text"`
	Data      messageData       `json:"data"`
}

// MarshalJSON adds an attachment with the type. Without one, Mattermost takes Type for the type of its post, and refuses it.
func (m message) MarshalJSON() ([]byte, error) {
	type fields message
	return json.Marshal(struct {
		fields
		Attachments []map[string]certificate.Event `json:"attachments"`
	}{fields(m), []map[string]certificate.Event{{"text": m.Type}}})
}

type messageData struct {
	CouncilID certificate.Hash `json:"council_id"`
	Index     uint64           `json:"index"`

	Kind          certificate.RequestKind   `json:"kind,omitzero"`
	Principal     string                    `json:"principal,omitzero"`
	ID            certificate.RequestID     `json:"id,omitzero"`
	Action        string                    `json:"action,omitzero"`
	Resource      string                    `json:"resource,omitzero"`
	Resources     []string                  `json:"resources,omitzero"`
	Context       certificate.Context       `json:"context,omitzero"`
	Justification string                    `json:"justification,omitzero"`
	BreakGlass    bool                      `json:"break_glass,omitzero"`
	Outcome       string                    `json:"outcome,omitzero"`
	Reason        string                    `json:"reason,omitzero"`
	Requirements  []certificate.Requirement `json:"requirements,omitzero"`
	Reviewers     []string                  `json:"reviewers,omitzero"`
	NotBefore     time.Time                 `json:"not_before,omitzero"`
	ExpiresAt     time.Time                 `json:"expires_at,omitzero"`
	AcknowledgeBy time.Time                 `json:"acknowledge_by,omitzero"`
	Suspensions   []suspension              `json:"suspensions,omitzero"`
	LegalHolds    []string                  `json:"legal_holds,omitzero"`

	// KeyChanges has the keys that a small proposal, such as one of the help desk, adds or revokes, so that a receiver can tell their owners.
	KeyChanges []keyChange `json:"key_changes,omitzero"`
	// Links open the entry in each portal.
	Links []string `json:"links,omitzero"`

	// Fingerprint or Role is what expires, unless that is the principal.
	Fingerprint string `json:"key,omitzero"`
	Role        string `json:"role,omitzero"`

	Member *certificate.MemberID `json:"member,omitzero"`
	// IsSummary marks the result of summarize.
	IsSummary bool `json:"summary,omitzero"`
}

// suspension is of a principal or, if it has fingerprints, of those keys alone.
type suspension struct {
	Principal    string   `json:"principal"`
	Fingerprints []string `json:"keys,omitzero"`
}

// listInlineChanges returns those of a governance request that holds its change set, which is one of at most certificate.PartSize.
func listInlineChanges(request *certificate.Request) certificate.ChangeSet {
	if request.Kind != certificate.RequestGovernance || len(request.Parts) > 0 {
		return nil
	}
	changes, _ := certificate.ParseChangeSet(request.Payload) // the council has parsed it
	return changes
}

func listPlacedHolds(request *certificate.Request) (names []string) {
	for _, change := range listInlineChanges(request) {
		if change.Kind == certificate.ChangePlaceHold {
			names = append(names, change.LegalHold)
		}
	}
	return names
}

func listSuspensions(request *certificate.Request) (suspensions []suspension) {
	for _, change := range listInlineChanges(request) {
		if change.Kind == certificate.ChangeSuspend {
			item := suspension{Principal: change.Name}
			for _, key := range change.Keys {
				item.Fingerprints = append(item.Fingerprints, key.Fingerprint())
			}
			suspensions = append(suspensions, item)
		}
	}
	return suspensions
}

func formatSuspensions(suspensions []suspension) string {
	var texts []string
	for _, item := range suspensions {
		if len(item.Fingerprints) > 0 {
			item.Principal += " (keys " + strings.Join(item.Fingerprints, " ") + ")"
		}
		texts = append(texts, item.Principal)
	}
	return strings.Join(texts, ", ")
}

// newStopMessage says that the notifier with the key of principal posts no event from position on.
func newStopMessage(position *cursor, principal string, cause error) *message {
	return &message{
		id: fmt.Sprintf("msg_%.16s_%d_stopped_%.8x", position.CouncilID, position.NextIndex, sha256.Sum256([]byte(principal))), Version: messageVersion,
		Type: eventNotifierStopped, Timestamp: time.Now().UTC(),
		Text: fmt.Sprintf("Notifier stopped: %s posts no event from index %d until it is restarted\nReason: %s", quoteText(principal), position.NextIndex, quoteText(cause.Error())),
		Data: messageData{CouncilID: position.CouncilID, Index: position.NextIndex, Principal: principal, Reason: cause.Error()},
	}
}

// summarize returns m without its free text and its lists. Its text keeps the title and the last line.
func (m message) summarize() *message {
	if lines := strings.Split(m.Text, "\n"); len(lines) > 2 {
		m.Text = lines[0] + "\nThe receiver refused the details.\n" + lines[len(lines)-1]
	}
	data := &m.Data
	data.Resources, data.Context, data.Justification, data.Reviewers, data.Suspensions = nil, certificate.Context{}, "", nil, nil
	data.KeyChanges, data.LegalHolds, data.IsSummary = nil, nil, true
	return &m
}

// removeNames returns a summary without the action and the resource, which the requester has chosen too.
func (m message) removeNames() *message {
	m.Text = fmt.Sprintf("Event %s at index %d. The receiver refused the details.", quoteText(string(m.Type)), m.Data.Index)
	if m.Data.Kind != 0 {
		m.Text += "\nRun: " + quoteText(fmt.Sprintf("bulwark get --principal %s --id %s", m.Data.Principal, m.Data.ID))
	}
	m.Data.Action, m.Data.Resource = "", ""
	return &m
}

func newMessage(councilID certificate.Hash, event *client.Result) *message {
	entry, index := event.Entry, event.Certificate.Index
	m := &message{
		id: fmt.Sprintf("msg_%.16s_%d", councilID, index), Version: messageVersion, Type: certificate.FindEvent(event.Certificate.Entry),
		Timestamp: entry.Time.Time().UTC(), Data: messageData{CouncilID: councilID, Index: index},
	}
	if evidence := event.Evidence(); evidence != nil && evidence.MayBeRollback() {
		m.Type, m.Data.Member = certificate.EventMemberRollback, new(evidence.Member())
		m.Text = fmt.Sprintf("Entry %d proves that member %d is faulty or lost part of its disk.", index, evidence.Member())
		return m
	}
	if m.Type == certificate.EventMemberConvicted {
		m.Text = fmt.Sprintf("Member convicted: entry %d proves that a member signed conflicting statements.", index)
		if evidence := event.Evidence(); evidence != nil {
			m.Data.Member = new(evidence.Member())
			m.Text += fmt.Sprintf(" It is member %d.", evidence.Member())
		}
		return m
	}
	request, decision, data := entry.Request, entry.Decision, &m.Data
	data.Kind, data.Principal, data.ID, data.Action, data.Resource = request.Kind, request.Principal, request.ID, request.Action, request.Resource
	data.Context, data.Justification, data.BreakGlass = request.Context, request.Justification, request.BreakGlass
	data.Outcome, data.Reason, data.Requirements, data.Reviewers = decision.Outcome.String(), decision.Reason.String(), decision.Requirements, decision.Reviewers
	if request.IsFleet() {
		data.Resources = slices.Collect(request.AllResources())
	}
	if decision.ValiditySeconds > 0 {
		data.ExpiresAt = entry.ExpiresAt().Time().UTC()
	}
	if decision.Acknowledgment != nil {
		data.AcknowledgeBy = entry.GetAcknowledgmentDeadline().Time().UTC()
	}
	data.NotBefore, data.Suspensions = request.GetWindowStart(), listSuspensions(request)
	data.KeyChanges, data.LegalHolds = listKeyChanges(request), listPlacedHolds(request)
	if m.Type == certificate.EventPrincipalSuspended && len(data.LegalHolds) > 0 { // an immediate change does only one of the two
		m.Type = eventHoldPlaced
	}
	m.Text = describeRequestEvent(m.Type, entry, data)
	return m
}

func describeRequestEvent(event certificate.Event, entry *certificate.Entry, data *messageData) string {
	request, decision := entry.Request, entry.Decision
	title := "Review " + decision.Outcome.String()
	switch event {
	case certificate.EventReviewWaiting:
		title = "Review waiting"
	case certificate.EventPrincipalSuspended:
		title = "Suspension without review"
	case eventHoldPlaced:
		title = "Legal hold placed"
	case certificate.EventBreakGlassUsed:
		title = "Break-glass used"
	case eventBreakGlassOverdue:
		title = "Break-glass not acknowledged in time"
	default:
	}
	if request.BreakGlass && decision.Outcome != certificate.OutcomeApproved {
		title += " (break-glass)"
	}
	subject := "a governance change"
	if request.Kind == certificate.RequestAction {
		subject = quoteText(request.Action) + " on " + quoteText(request.DescribeResources())
	}
	lines := []string{fmt.Sprintf("%s: %s by %s", title, subject, quoteText(request.Principal))}
	addLine := func(label, text string) {
		if text != "" {
			lines = append(lines, label+": "+quoteText(text))
		}
	}
	if !request.Context.IsZero() {
		addLine("Parameters", codec.FormatJSONForDisplay(request.Context.String()))
	}
	if request.NotBefore != 0 {
		addLine("Not before", request.GetWindowStart().Format(time.RFC3339))
	}
	addLine("Suspends", formatSuspensions(data.Suspensions))
	addLine("Legal holds", strings.Join(data.LegalHolds, ", "))
	for _, change := range data.KeyChanges {
		addLine(change.formatLabel(), change.Fingerprint)
	}
	addLine("Justification", request.Justification)
	addLine("Reviewers", strings.Join(decision.Reviewers, ", "))
	if decision.Outcome == certificate.OutcomeDenied {
		addLine("Reason", entry.DescribeReason())
	}
	subcommand := "get"
	if event == certificate.EventReviewWaiting {
		subcommand = "review"
		addLine("Needs, by "+entry.ExpiresAt().Time().UTC().Format(time.RFC3339), certificate.FormatRequirements(decision.Requirements))
	}
	if decision.Acknowledgment != nil {
		subcommand = "acknowledge"
		addLine("Acknowledge by", data.AcknowledgeBy.Format(time.RFC3339))
	}
	addLine("Run", fmt.Sprintf("bulwark %s --principal %s --id %s", subcommand, request.Principal, request.ID))
	return strings.Join(lines, "\n")
}

// markupPattern matches what chat tools interpret even in a code span: its end,
// Slack's <...> and entities, and the start of a mention.
var markupPattern = regexp.MustCompile("[`<>&]|\\B@")

// quoteText returns text as a code span on one line, in which it cannot format, link under another name or mention.
func quoteText(text string) string {
	if shortened := fmt.Sprintf("%.*s", maxQuotedLength, text); len(shortened) < len(text) {
		text = shortened + "... (truncated)"
	}
	escaped := markupPattern.ReplaceAllStringFunc(codec.EscapeText(text), func(character string) string { return fmt.Sprintf(`\x%x`, character) })
	if strings.HasSuffix(escaped, `\`) {
		escaped += " " // some tools let a backslash escape the closing backtick
	}
	return "`" + escaped + "`"
}
