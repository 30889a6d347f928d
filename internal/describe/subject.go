package describe

import "github.com/bulwark-council/bulwark/certificate"

// Subject is what an entry is about: its own request, or the one that it cites.
type Subject struct {
	Kind     certificate.RequestKind `json:"kind"`
	Action   string                  `json:"action,omitzero"`
	Resource string                  `json:"resource,omitzero"`
	// Resources is set for a fleet, except where a use names one Resource of it.
	Resources certificate.ResourceSet `json:"resources,omitzero"`
	// Changes are those of a governance request, if they are known.
	Changes certificate.ChangeSet `json:"-"`
	// EncodedChanges replaces Changes where the parsed form, which can be over 100 times larger, must not be kept.
	EncodedChanges []byte `json:"-"`
	// BreakGlass is unknown, and false, where ReadCitedSubject describes the use of a fleet.
	BreakGlass bool `json:"-"`
}

// NewSubject describes request, which proposes changes.
func NewSubject(request *certificate.Request, changes certificate.ChangeSet) *Subject {
	return &Subject{request.Kind, request.Action, request.Resource, request.Resources, changes, nil, request.BreakGlass}
}

// ListChanges returns Changes, or parses EncodedChanges.
func (s *Subject) ListChanges() certificate.ChangeSet {
	if s.EncodedChanges == nil {
		return s.Changes
	}
	changes, _ := certificate.ParseChangeSet(s.EncodedChanges) // the council has denied a malformed one
	return changes
}

// DescribeResources is certificate.Request.DescribeResources.
func (s *Subject) DescribeResources() string {
	return (&certificate.Request{Resource: s.Resource, Resources: s.Resources}).DescribeResources()
}

// NeedsLookup reports whether request cites another that it does not describe:
// it is a review, a cancellation, an acknowledgment or the revocation of a whole fleet.
func NeedsLookup(request *certificate.Request) bool {
	return request.Kind == certificate.RequestReview || request.Kind == certificate.RequestCancel || request.Kind == certificate.RequestAcknowledge ||
		request.IsFleetUse() && request.Resource == ""
}

// IsRefusedUse reports whether entry denies a result or a use of a fleet. Its signer has chosen its action and its resource.
func IsRefusedUse(entry *certificate.Entry) bool {
	request := entry.Request
	return request != nil && (request.IsFleetUse() || request.Kind == certificate.RequestResult) && entry.Decision.Outcome == certificate.OutcomeDenied
}

// ReadCitedSubject returns the subject of a redemption or a revocation, accepted
// or denied, that describes its approval, or of an accepted result. It returns nil for any other entry.
func ReadCitedSubject(entry *certificate.Entry) *Subject {
	switch request := entry.Request; {
	case request == nil || NeedsLookup(request):
	case request.Kind == certificate.RequestResult:
		if entry.Decision.Outcome == certificate.OutcomeAccepted { // the signer of a denied one has chosen the names
			return &Subject{Kind: certificate.RequestAction, Action: request.Action, Resource: request.Resource, BreakGlass: request.Report.IsBreakGlass}
		}
	case request.IsFleetUse():
		if entry.Decision.Reason != certificate.ReasonDigestMismatch {
			return &Subject{Kind: certificate.RequestAction, Action: request.Action, Resource: request.Resource}
		}
	case request.Kind.HasCertificate():
		// The council orders such a request only if the log holds the entry that it cites.
		if approval, err := request.ReadCitation(); err == nil {
			if approved, err := certificate.ParseEntry(approval.Entry); err == nil && approved.Request != nil {
				return NewSubject(approved.Request, nil)
			}
		}
	}
	return nil
}
