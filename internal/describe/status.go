// Package describe derives what an entry is about and what became of an
// approval. Members, clients, the console and auditors share it, so that they
// give the same answer.
package describe

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Use says what became of an approval.
type Use string

// The uses. Status.GetUse defines them.
const (
	UseUnused         Use = "unused"
	UseRedeemed       Use = "redeemed"
	UsePartlyRedeemed Use = "partly_redeemed"
	UseRevoked        Use = "revoked"
	UseExpired        Use = "expired"
	UseApplied        Use = "applied"
)

// The states of one resource. The values are those of Progress.resource_states in the client API.
const (
	stateUnused byte = iota
	stateRedeemed
	stateRevokedSingly
	stateRevokedWithWhole
)

// Status is the state of each resource of an approval.
type Status struct {
	// IsExpired means that the use window has ended.
	IsExpired bool
	// HasOperation means that the approval changed a lease or a freeze, which needs no redemption.
	HasOperation bool
	// IsRetriable means that the approval allows several attempts.
	IsRetriable bool
	// IsResultPeriodOver means that no redemption can get a result any more.
	IsResultPeriodOver bool

	// resources is sorted, and nil unless the approval is a fleet's.
	resources []string
	states    []byte
	// blocked is empty, or has a byte for each resource that is not 0 if a lease blocks its redemption.
	blocked []byte
	// attempts is nil until a redemption announces a result, and then indexed as states.
	attempts       []attempt
	resultDeadline certificate.Timestamp
}

// NewApprovalStatus is NewStatus with what the decision of approval says.
func NewApprovalStatus(approval *certificate.Entry, isSelected func(resource string) bool) *Status {
	status := NewStatus(approval.Request, isSelected)
	status.IsRetriable = approval.Decision.Attempts > 0
	return status
}

// NewStatus returns the status of the approval of request before any use. Of a
// fleet it covers the resources that isSelected accepts, or all if that is nil.
func NewStatus(request *certificate.Request, isSelected func(resource string) bool) *Status {
	if !request.IsFleet() {
		return &Status{states: make([]byte, 1)}
	}
	resources := make([]string, 0, request.Resources.Len())
	for resource := range request.Resources.All() {
		if isSelected == nil || isSelected(resource) {
			resources = append(resources, resource)
		}
	}
	return &Status{resources: resources, states: make([]byte, len(resources))}
}

// Apply records an accepted entry that cites the approval, and reports whether it has changed a covered
// resource. A revocation takes only the unused ones, and the further attempts of the others.
func (s *Status) Apply(citation *certificate.Entry) (hasEffect bool) {
	request, first, end, revoked := citation.Request, 0, len(s.states), stateRevokedWithWhole
	if s.resources != nil && request.Resource != "" {
		offset, isCovered := slices.BinarySearch(s.resources, request.Resource)
		if !isCovered {
			return false
		}
		first, end, revoked = offset, offset+1, stateRevokedSingly
	}
	for offset := first; offset < end; offset++ {
		switch {
		case request.Kind == certificate.RequestRedeem:
			s.applyRedemption(offset, citation)
		case request.Kind == certificate.RequestResult:
			s.applyResult(offset, citation)
		case request.Kind == certificate.RequestRevoke && s.states[offset] == stateUnused:
			s.states[offset] = revoked
		case request.Kind != certificate.RequestRevoke || !s.endAttempts(offset):
			continue
		}
		hasEffect = true
	}
	return hasEffect
}

// EncodeStates returns one byte for each covered resource. The caller must not modify it.
func (s *Status) EncodeStates() []byte { return s.states }

// SetStates is the inverse of EncodeStates.
func (s *Status) SetStates(states []byte) error {
	if len(states) != len(s.states) || slices.ContainsFunc(states, func(state byte) bool { return state > stateRevokedWithWhole }) {
		return fmt.Errorf("got %d resource states, expected %d with values from 0 to %d", len(states), len(s.states), stateRevokedWithWhole)
	}
	copy(s.states, states)
	return nil
}

// SetBlocked takes Progress.blocked_resources of the client API. It ignores a list of another length than the resources.
func (s *Status) SetBlocked(blocked []byte) {
	if len(blocked) == len(s.resources) {
		s.blocked = blocked
	}
}

// GetUse returns UseRedeemed if every resource was redeemed, and UsePartlyRedeemed
// if some were. If none was, it returns UseRevoked if every resource was revoked. Otherwise it
// returns UseApplied if HasOperation, and else UseUnused until the approval expires, and then UseExpired.
func (s *Status) GetUse() Use {
	switch redeemedCount := s.countStates(stateRedeemed); {
	case redeemedCount == len(s.states):
		return UseRedeemed
	case redeemedCount > 0:
		return UsePartlyRedeemed
	case !slices.Contains(s.states, stateUnused):
		return UseRevoked
	case s.HasOperation:
		return UseApplied
	case s.IsExpired:
		return UseExpired
	}
	return UseUnused
}

// IsOpen reports whether a later entry can still use the approval.
func (s *Status) IsOpen() bool {
	isRetriable := func(last attempt) bool { return last.leftCount > 0 }
	return !s.IsExpired && (slices.Contains(s.states, stateUnused) || slices.ContainsFunc(s.attempts, isRetriable))
}

// CountSingleUses returns the number of a fleet's resources that were redeemed or revoked singly.
func (s *Status) CountSingleUses() int {
	if s.resources == nil {
		return 0
	}
	return s.countStates(stateRedeemed) + s.countStates(stateRevokedSingly)
}

func (s *Status) countStates(state byte) int { return bytes.Count(s.states, []byte{state}) }

// FleetUse divides the resources of a fleet approval by their use. Each list is
// sorted. A resource is unused if it was neither redeemed nor revoked, also after the expiry.
type FleetUse struct {
	RedeemedCount int      `json:"redeemed_count"`
	RevokedCount  int      `json:"revoked_count"`
	UnusedCount   int      `json:"unused_count"`
	Redeemed      []string `json:"redeemed_resources"`
	Revoked       []string `json:"revoked_resources"`
	Unused        []string `json:"unused_resources"`
	// Blocked are those of Unused whose redemption another principal's lease blocks now, if the source knows them.
	Blocked []string `json:"blocked_resources,omitempty"`
	// These divide Redeemed by the result of the last attempt.
	SucceededCount  int       `json:"succeeded_count"`
	FailedCount     int       `json:"failed_count"`
	UnreportedCount int       `json:"unreported_count"`
	Failures        []Failure `json:"failures,omitempty"`
	Unreported      []string  `json:"unreported_resources,omitempty"`
}

// GetFleetUse returns nil unless the approval is a fleet's.
func (s *Status) GetFleetUse() *FleetUse {
	if s.resources == nil {
		return nil
	}
	fleet := &FleetUse{Redeemed: []string{}, Revoked: []string{}, Unused: []string{}}
	for i, resource := range s.resources {
		switch s.states[i] {
		case stateUnused:
			fleet.Unused = append(fleet.Unused, resource)
			if len(s.blocked) > 0 && s.blocked[i] != 0 {
				fleet.Blocked = append(fleet.Blocked, resource)
			}
		case stateRedeemed:
			fleet.Redeemed = append(fleet.Redeemed, resource)
			fleet.addResult(s, i)
		default:
			fleet.Revoked = append(fleet.Revoked, resource)
		}
	}
	fleet.RedeemedCount, fleet.RevokedCount, fleet.UnusedCount = len(fleet.Redeemed), len(fleet.Revoked), len(fleet.Unused)
	return fleet
}

// FormatCounts returns text such as "1489 redeemed, 11 revoked, 500 unused".
func (f *FleetUse) FormatCounts() string {
	return fmt.Sprintf("%d redeemed, %d revoked, %d unused", f.RedeemedCount, f.RevokedCount, f.UnusedCount)
}

var useDescriptions = map[Use]string{
	UseRedeemed: "the request was approved, and the approval has been used",
	UseRevoked:  "the request was approved, and the approval has been revoked",
	UseExpired:  "the request was approved, and the approval expired unused",
}

// FormatUse returns the sentence that replaces the reason of an approval, or "" while it is unused or applied.
// fleet is nil unless the approval is a fleet's.
func FormatUse(use Use, fleet *FleetUse) string {
	if fleet != nil && use != UseUnused && use != UseApplied {
		return "the request was approved; of its resources, " + fleet.FormatCounts()
	}
	return useDescriptions[use]
}

// The statuses of a request that the council would now deny.
const (
	StatusBlocked = "blocked"
	StatusStale   = "stale"
	// StatusPartlyBlocked is that of a fleet of which only some unused resources can be redeemed.
	StatusPartlyBlocked = "partly blocked"
)

// FormatBlockedStatus returns a word and a sentence for an approval or a pending
// entry, whose redemption or final decision would be denied for cause.
func FormatBlockedStatus(entry *certificate.Entry, cause *Cause) (word, sentence string) {
	switch {
	case entry.IsApproval():
		return StatusBlocked, "the request was approved, but cannot be redeemed now: " + cause.Describe()
	case cause.Reason == certificate.ReasonStaleProposal:
		return StatusStale, "the proposal can only be denied: " + cause.Describe()
	}
	return StatusBlocked, "the request waits for reviewers, but would be denied now: " + cause.Describe()
}

// CompareUrgency orders urgent requests before the others.
func CompareUrgency(a, b *certificate.Request) int {
	switch {
	case a.Urgent == b.Urgent:
		return 0
	case a.Urgent:
		return -1
	}
	return 1
}
