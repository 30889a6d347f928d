package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxDraftCount bounds the requests of one session that wait for its passkey.
const maxDraftCount = 8

// outcomeRefused is the outcome of a request that was not logged, and can no longer be.
const outcomeRefused = "refused"

// draft is a request that waits for its signature.
type draft struct {
	request certificate.Request
	// isRetry means that a request with the same ID was sent before, and may be in the log.
	isRetry bool
}

// draftView is the challenge of a draft, and the ID under which the page sends the same form again.
type draftView struct {
	challengeView
	ID certificate.RequestID `json:"id"`
}

// actionForm is the form for a new request.
type actionForm struct {
	// ID is zero unless the form repeats a request whose outcome is unknown.
	ID     certificate.RequestID `json:"retry_id,omitzero"`
	Action string                `json:"action"`
	// Resources has one name a line, as a file of --resources-file does.
	Resources string `json:"resources"`
	// Parameters has one NAME=VALUE a line, or is a JSON object.
	Parameters    string `json:"parameters"`
	Justification string `json:"justification"`
	IsUrgent      bool   `json:"urgent"`
	IsBreakGlass  bool   `json:"break_glass"`
}

func (f *actionForm) buildRequest() (request certificate.Request, err error) {
	request = certificate.Request{
		Kind: certificate.RequestAction, ID: f.ID, Action: strings.TrimSpace(f.Action), Justification: strings.TrimSpace(f.Justification), Urgent: f.IsUrgent, BreakGlass: f.IsBreakGlass,
	}
	request.Context, err = parseParameters(f.Parameters)
	if err != nil {
		return request, err
	}
	switch lines := trimLines(f.Resources); {
	case len(lines) == 1:
		request.Resource, err = describe.ParseResourceLine(lines[0], false)
	case len(lines) > 1:
		request.Resources, err = describe.ParseResourceList(f.Resources)
	}
	if err != nil {
		return request, fmt.Errorf("resources: %w", err)
	}
	return request, nil
}

// parseParameters types the values as the flags --context and --context-json do.
func parseParameters(text string) (certificate.Context, error) {
	if strings.HasPrefix(strings.TrimSpace(text), "{") {
		return certificate.ParseContextJSON([]byte(text))
	}
	values := map[string]any{}
	for _, line := range trimLines(text) {
		name, value, hasValue := strings.Cut(line, "=")
		name = strings.TrimSpace(name)
		if !hasValue || name == "" {
			return certificate.Context{}, fmt.Errorf("parameter %.80q must have the form NAME=VALUE", line)
		}
		if _, isRepeated := values[name]; isRepeated {
			return certificate.Context{}, fmt.Errorf("parameter %.80q is given twice", name)
		}
		values[name] = certificate.ParseContextValue(strings.TrimSpace(value))
	}
	return certificate.NewContext(values)
}

func (s *portalSession) draftAction(httpRequest *http.Request) (any, error) {
	form, err := decodeBody[actionForm](httpRequest)
	if err != nil {
		return nil, err
	}
	request, err := form.buildRequest()
	if err != nil {
		return nil, err
	}
	return s.addDraft(httpRequest.Context(), request)
}

// draftResponse drafts a review or a cancellation of the request in the entry that the page shows.
func (s *portalSession) draftResponse(httpRequest *http.Request) (any, error) {
	ctx := httpRequest.Context()
	form, err := decodeBody[struct {
		ID            certificate.RequestID `json:"retry_id"`
		Index         string                `json:"index"`
		Response      string                `json:"response"`
		Justification string                `json:"justification"`
	}](httpRequest)
	if err != nil {
		return nil, err
	}
	kind := map[string]certificate.RequestKind{"approve": certificate.RequestReview, "deny": certificate.RequestReview, "cancel": certificate.RequestCancel}[form.Response]
	if kind == 0 {
		return nil, fmt.Errorf("response %.40q must be approve, deny or cancel", form.Response)
	}
	index, err := parseIndex(form.Index)
	if err != nil {
		return nil, err
	}
	shown, err := s.client.Prove(ctx, s.signer, index)
	if err != nil {
		return nil, err
	}
	if !shown.IsPending() {
		return nil, fmt.Errorf("entry %d is not a request that waits for reviews", index)
	}
	request := certificate.Request{Kind: kind, ID: form.ID, Target: shown.Entry.Request.AsTarget(), Approve: form.Response == "approve", Justification: strings.TrimSpace(form.Justification)}
	if form.ID != (certificate.RequestID{}) { // a dry run would deny the repetition of a response that has counted
		return s.addDraft(ctx, request)
	}
	// Nobody is asked to sign a review that would not count.
	cause, err := s.findDenialCause(ctx, request)
	if err != nil {
		return nil, err
	}
	if cause != "" {
		return nil, fmt.Errorf("it would not count: %s", cause)
	}
	return s.addDraft(ctx, request)
}

// addDraft completes request as one of the session's passkey, with a new ID unless it has one, and returns the challenge that signs it.
func (s *portalSession) addDraft(ctx context.Context, request certificate.Request) (any, error) {
	if err := s.client.CheckClock(ctx); err != nil {
		return nil, err
	}
	isRetry := request.ID != certificate.RequestID{}
	if !isRetry {
		request.ID = s.client.NewRequestID()
	}
	request.Principal, request.KeyID = s.signer.Principal(), s.key.ID()
	if err := request.Validate(); err != nil {
		return nil, err
	}
	challenge := certificate.NewChallenge(request.SigningBytes(s.client.Council().ID()))
	s.drafts.Add(challenge, draft{request, isRetry})
	return draftView{challengeView{challenge[:]}, request.ID}, nil
}

// submissionView is the verified outcome of a draft.
type submissionView struct {
	// Index is empty if Outcome is outcomeRefused.
	Index   string `json:"index"`
	Outcome string `json:"outcome"`
	// Explanation is empty unless the request was denied or refused.
	Explanation string `json:"explanation"`
}

// submitDraft submits a draft with its passkey's signature. A repetition gets the same answer, and logs nothing.
// An error leaves the outcome unknown.
func (s *portalSession) submitDraft(httpRequest *http.Request) (any, error) {
	ctx := httpRequest.Context()
	signed, err := decodeAssertion(httpRequest)
	if err != nil {
		return nil, err
	}
	drafted, isFound := s.drafts.Get(signed.challenge)
	if !isFound {
		return nil, errors.New("the portal no longer has this request")
	}
	request := drafted.request
	err = s.key.VerifyWithAssertion(request.SigningBytes(s.client.Council().ID()), signed.signature, signed.assertion)
	if errors.Is(err, certificate.ErrInvalidSignature) {
		return nil, errors.New("that is not the passkey with which you signed in")
	} else if err != nil {
		return nil, err
	}
	request.Signature, request.Assertion = signed.signature, signed.assertion
	result, err := s.client.SubmitSigned(ctx, &request)
	if refusal, ok := errors.AsType[*client.RefusalError](err); ok {
		return s.describeRefusal(&drafted, refusal)
	}
	if err != nil {
		return nil, err
	}
	return s.newSubmissionView(ctx, result), nil
}

// describeRefusal returns outcomeRefused if refusal proves that no request with the draft's ID can be logged, and otherwise an error.
func (s *portalSession) describeRefusal(drafted *draft, refusal *client.RefusalError) (any, error) {
	isExpired := refusal.Reason == bulwarkv1.Reason_REASON_EXPIRED
	switch {
	// Members also refuse an ID that is older than its key, while an attempt that another key has signed can still be logged.
	case isExpired && (!drafted.isRetry || drafted.request.ID.CheckTime(certificate.TimestampOf(s.client.Now())) != nil):
		return submissionView{Outcome: outcomeRefused, Explanation: "The request expired before the council logged it, so it has no effect. Send it again to make a new one."}, nil
	case !drafted.isRetry:
		return submissionView{Outcome: outcomeRefused, Explanation: "The council refused it, so it has no effect. " + explainError(refusal)}, nil
	}
	return nil, fmt.Errorf("the council refused this repetition, which does not show what became of the first attempt: %s", refusal.Message)
}

func (s *portalSession) newSubmissionView(ctx context.Context, result *client.Result) submissionView {
	view := submissionView{Index: strconv.FormatUint(result.Certificate.Index, 10), Outcome: result.Entry.Decision.Outcome.String()}
	if result.Entry.Decision.Outcome == certificate.OutcomeDenied {
		diagnostics, _ := s.client.GetDiagnostics(ctx, s.signer, result.Entry) // the decision stands without them
		view.Explanation = codec.EscapeText(strings.Join(append([]string{result.Entry.DescribeReason()}, diagnostics...), "; "))
	}
	return view
}

// trimLines returns the lines of text that are not blank, without the spaces that a phone's keyboard adds around them.
func trimLines(text string) (lines []string) {
	for line := range strings.Lines(text) {
		if trimmed := strings.TrimSpace(line); trimmed != "" {
			lines = append(lines, trimmed)
		}
	}
	return lines
}
