package certificate

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	// ResultAnnouncement is the justification of a redemption whose signer will report the action's result. It is
	// not a flag, because the releases before Rules5 would refuse the history of every approval that had one.
	ResultAnnouncement = "result follows"
	// ResultPeriod is the time after an announcing redemption in which its result can be reported, also past the approval's expiry.
	ResultPeriod = 24 * time.Hour
	// MaxAttempts bounds Decision.Attempts.
	MaxAttempts = 100
)

// ResultReport is the part of a RequestResult that says how one attempt ended.
type ResultReport struct {
	RedemptionIndex uint64 `json:"redemption_index"`
	// IsBreakGlass repeats the flag of the approved request, so that an auditor's filter needs no lookup.
	IsBreakGlass bool `json:"approved_break_glass,omitzero"`
	HasSucceeded bool `json:"succeeded"`
	// ExitCode is that of a command, or the status of an HTTP response. The council does not interpret it.
	ExitCode int32 `json:"exit_code"`
}

// Describe returns text such as "failed with exit code 2".
func (r *ResultReport) Describe() string {
	switch {
	case !r.HasSucceeded:
		return fmt.Sprintf("failed with exit code %d", r.ExitCode)
	case r.ExitCode != 0:
		return fmt.Sprintf("succeeded with exit code %d", r.ExitCode)
	}
	return "succeeded"
}

func (r *ResultReport) write(builder *cryptobyte.Builder) {
	builder.AddUint64(r.RedemptionIndex)
	codec.AddBool(builder, r.IsBreakGlass)
	codec.AddBool(builder, r.HasSucceeded)
	builder.AddUint32(uint32(r.ExitCode))
}

func (r *ResultReport) read(input *cryptobyte.String) bool {
	var exitCode uint32
	ok := input.ReadUint64(&r.RedemptionIndex) && codec.ReadBool(input, &r.IsBreakGlass) && codec.ReadBool(input, &r.HasSucceeded) && input.ReadUint32(&exitCode)
	r.ExitCode = int32(exitCode)
	return ok
}

// AnnouncesResult reports whether r is a redemption whose signer will report a result. From Rules5 its
// accepted decision has ResultPeriod as the validity. Without that validity, no result can follow.
func (r *Request) AnnouncesResult() bool {
	return r.Kind == RequestRedeem && r.Justification == ResultAnnouncement
}

// AwaitsResult reports whether e is an accepted redemption whose result can be reported until ExpiresAt.
func (e *Entry) AwaitsResult() bool {
	return e.Kind == EntryRequest && e.Request.Kind == RequestRedeem && e.Decision.Outcome == OutcomeAccepted && e.Decision.ValiditySeconds > 0
}

// NewResultRequest returns the RequestResult, without ID, Principal and signature, of a
// redemption of approved for resource. An empty resource stands for the only one. It sets report.IsBreakGlass.
func NewResultRequest(approved *Request, resource string, report ResultReport) (*Request, error) {
	if resource == "" && approved.IsFleet() {
		return nil, fmt.Errorf("request %s is a fleet's, so a result must name one of its %d resources", approved.ID, approved.Resources.Len())
	}
	if resource == "" {
		resource = approved.Resource
	}
	if !approved.Covers(resource) {
		return nil, fmt.Errorf("cannot report a result for resource %q: request %s is for %q", resource, approved.ID, approved.DescribeResources())
	}
	report.IsBreakGlass = approved.BreakGlass
	return &Request{Kind: RequestResult, Target: approved.AsTarget(), Action: approved.Action, Resource: resource, Report: &report}, nil
}

func (r *Request) validateResult() error {
	if r.Report == nil {
		return errors.New("the result request has no report")
	}
	return errors.Join(r.validateTarget(), validateLabel("action", r.Action, MaxActionSize), ValidateResource(r.Resource))
}

// Attempt is what a result must have in common with its redemption. The byte slices may alias an entry.
type Attempt struct {
	Redeemer []byte
	// Digest is that of the approved request, which covers its principal and its ID.
	Digest           Hash
	Requester        []byte
	ID               RequestID
	Action, Resource []byte
	IsBreakGlass     bool
}

// PeekAttempt returns the attempt of a certified entry that has a citation of an approval without an Assertion or a NotBefore,
// or that holds a RequestResult, whose report it also returns. It does not allocate.
func (s *EntrySummary) PeekAttempt() (attempt Attempt, report ResultReport, ok bool) {
	request, ok := s.skipToTarget()
	attempt.Redeemer = s.Principal
	ok = ok && readBytes8(&request, &attempt.Requester) && request.CopyBytes(attempt.ID[:]) && request.CopyBytes(attempt.Digest[:])
	if s.RequestKind == RequestResult {
		ok = ok && readBytes8(&request, &attempt.Action) && readBytes8(&request, &attempt.Resource) && report.read(&request)
		attempt.IsBreakGlass = report.IsBreakGlass
		return attempt, report, ok
	}
	var approved ActionSummary
	citation, hasCitation := s.PeekCitation()
	ok = ok && hasCitation && PeekAction(citation.Entry, &approved)
	attempt.Action, attempt.Resource, attempt.IsBreakGlass = approved.Action, approved.Resource, approved.BreakGlass
	return attempt, report, ok
}

// AnnouncesResult is Request.AnnouncesResult for the entry's request.
func (s *EntrySummary) AnnouncesResult() bool {
	justification, _, ok := s.cutJustification()
	return ok && s.RequestKind == RequestRedeem && string(justification) == ResultAnnouncement
}

func readBytes8(input *cryptobyte.String, out *[]byte) bool {
	return input.ReadUint8LengthPrefixed((*cryptobyte.String)(out))
}
