package state

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// From Rules5 each approval by break-glass stays in Directory.unacknowledged until a second principal acknowledges it, for at most
// certificate.AcknowledgmentPeriod. A row holds the request, because the forbids on reviews apply to its acknowledgment.
// A full table must not deny break-glass, so a new row displaces the oldest of its own principal, which DisplacedUses then counts.

// The tables of Directory.unacknowledged. Each has its own limits, so that displacing one row bounds the bytes too.
const (
	smallUses = iota
	largeUses

	maxSmallUseSize = 2 << 10
	// breakGlassWork is that of counting a principal's rows, and of replacing one.
	breakGlassWork = 3 * rowWork
)

// unacknowledgedLimits are row counts. Once a table has sharedCount rows, a principal has room for only guaranteedCount.
var unacknowledgedLimits = [...]struct{ principalCount, sharedCount, guaranteedCount int }{
	smallUses: {1024, 1 << 15, 16},
	largeUses: {64, 1024, 4},
}

// BreakGlassUse is an approval that awaits an acknowledgment.
type BreakGlassUse struct {
	Index uint64
	input *Input
	roles []string
}

// GetPrincipal returns the requester.
func (u *BreakGlassUse) GetPrincipal() string { return u.input.request.Principal }

// newUnacknowledgedSection returns a section with the body table<index: u64 ‖ request: bytes16 ‖ roles: list<bytes8>>.
func newUnacknowledgedSection(name string, size int) snapshotSection {
	return newTableSection(name, func(d *Directory) *table[BreakGlassUse] { return &d.unacknowledged[size] },
		func(use *BreakGlassUse, builder *cryptobyte.Builder) {
			builder.AddUint64(use.Index)
			codec.AddBytes16(builder, use.input.encoded)
			codec.AddList(builder, use.roles, func(role *string, builder *cryptobyte.Builder) { codec.AddString8(builder, *role) })
		},
		func(use *BreakGlassUse, input *cryptobyte.String) bool {
			var request []byte
			var err error
			if !input.ReadUint64(&use.Index) || !codec.ReadBytes16(input, &request) {
				return false
			}
			use.input, err = NewRequestInput(bytes.Clone(request))
			readRole := func(role *string, input *cryptobyte.String) bool { return codec.ReadString8(input, role) }
			return err == nil && codec.ReadList(input, &use.roles, certificate.MaxAcknowledgingRoleCount, readRole)
		})
}

// estimateUnacknowledgedSize bounds the bytes of the requests in Directory.unacknowledged.
func (d *Directory) estimateUnacknowledgedSize() int {
	return d.unacknowledged[smallUses].countRows()*maxSmallUseSize + d.unacknowledged[largeUses].countRows()*certificate.MaxEncodedRequestSize
}

// needsAcknowledgment reports whether the approval of request would need one.
func (d *Directory) needsAcknowledgment(request *certificate.Request) bool {
	return request.BreakGlass && d.Rules() >= certificate.Rules5
}

func newAcknowledgmentTerm(result *verdict) *certificate.AcknowledgmentTerm {
	term := &certificate.AcknowledgmentTerm{Seconds: result.ReviewSeconds}
	for _, requirement := range result.WaivedRequirements[:min(len(result.WaivedRequirements), certificate.MaxAcknowledgingRoleCount)] {
		term.Roles = append(term.Roles, requirement.Role)
	}
	return term
}

// recordBreakGlassUse records the approval of input at e.logSize. It copies the request, which would otherwise keep its whole block in memory.
func (e *executor) recordBreakGlassUse(input *Input, term *certificate.AcknowledgmentTerm) error {
	stored, err := NewRequestInput(bytes.Clone(input.encoded))
	if err != nil {
		return err
	}
	size := smallUses
	if len(input.encoded) > maxSmallUseSize {
		size = largeUses
	}
	uses, limits, prefix := &e.unacknowledged[size], unacknowledgedLimits[size], input.request.Principal+" "
	if count := uses.countPrefix(prefix); count >= limits.principalCount || count >= limits.guaranteedCount && uses.countRows() >= limits.sharedCount {
		var oldestKey string
		var oldest row[BreakGlassUse]
		for oldestKey, oldest = range uses.scan(prefix) { // an ID starts with its time
			break
		}
		uses.remove(oldestKey)
		e.recordDisplacedUse(oldest)
	}
	uses.put(makePendingKey(input.request.Principal, input.request.ID), BreakGlassUse{e.logSize, stored, term.Roles}, e.time.Add(certificate.AcknowledgmentPeriod))
	return nil
}

// findUnacknowledged also returns the index of the table that holds use.
func (d *Directory) findUnacknowledged(principal string, id certificate.RequestID) (use BreakGlassUse, size int, ok bool) {
	key := makePendingKey(principal, id)
	for size := range d.unacknowledged {
		if found, ok := d.unacknowledged[size].get(key, d.time); ok {
			return found.value, size, true
		}
	}
	return use, 0, false
}

// AwaitsAcknowledgment reports whether the request is a use of break-glass that can be acknowledged now.
func (d *Directory) AwaitsAcknowledgment(request *certificate.Request) bool {
	_, _, ok := d.findUnacknowledged(request.Principal, request.ID)
	return ok
}

// HasAcknowledgingRole reports whether principal has a role to acknowledge u, which may be its own.
func (u *BreakGlassUse) HasAcknowledgingRole(principal *Principal) bool {
	return principal.HasRole(certificate.RoleAdministrator) || principal.HasRole(certificate.RoleAuditor) || slices.ContainsFunc(u.roles, principal.HasRole)
}

// asReviewed returns u as a pending request whose only review is acknowledgment.
func (u *BreakGlassUse) asReviewed(acknowledgment *certificate.Request) *Pending {
	return &Pending{Request: &u.input.request, input: u.input, Reviews: []Review{newReviewRecord(acknowledgment)}}
}

// estimateAcknowledgment has a fixed charge for a fleet, as a review does.
func (d *Directory) estimateAcknowledgment(principal *Principal, request *certificate.Request) time.Duration {
	use, _, ok := d.findUnacknowledged(request.Target.Principal, request.Target.ID)
	if !ok || !use.HasAcknowledgingRole(principal) {
		return rowWork
	}
	if use.input.request.IsFleet() {
		return time.Duration(getFleetCost(use.input.request.Resources)) * unitWork
	}
	work := rowWork + time.Duration(len(use.input.encoded))*entryByteWork // for its digest
	if reviewed := use.asReviewed(request); d.hasReviewRules(reviewed) {
		work += d.estimateEvaluation(d.newReviewRequest(principal, reviewed))
	}
	return work
}

// evaluateAcknowledgment applies the forbids on reviews, unless that exceeds the charge for a fleet. Break-glass leaves
// no room for them, so from Rules6 it then groups the resources again, by only the forbids that may apply to principal.
func (d *Directory) evaluateAcknowledgment(principal *Principal, reviewed *Pending) policy.Result {
	if !reviewed.Request.IsFleet() || !d.hasReviewRules(reviewed) {
		return d.evaluateReview(principal, reviewed)
	}
	limit := getReviewWorkLimit(reviewed)
	remaining := limit - d.groupPendingResources(reviewed).Work.Duration
	if d.estimateReviewRules(principal, reviewed, limit) <= remaining {
		return d.evaluateReview(principal, reviewed)
	}
	if d.Rules() >= certificate.Rules6 {
		request := d.newReviewRequest(principal, reviewed)
		if fleet := d.Policy().NewReviewerFleet(request, reviewed.Request.Resources, remaining); fleet.Work.Duration+fleet.EstimateWork(request, remaining) <= remaining {
			return fleet.Evaluate(request, nil)
		}
	}
	return policy.Result{Reason: certificate.ReasonPolicyError, Errors: []string{
		"the forbids on reviews cost too much to evaluate for the fleet's resources; ask a principal to whom fewer of them apply"}}
}

func (e *executor) decideAcknowledgment(principal *Principal, request *certificate.Request) certificate.Decision {
	use, _, ok := e.findUnacknowledged(request.Target.Principal, request.Target.ID)
	switch {
	case !ok:
		return deny(certificate.ReasonNothingToAcknowledge)
	case principal.Name == use.GetPrincipal():
		return denyBecauseOf(certificate.ReasonSelfReview, use.Index)
	case !use.HasAcknowledgingRole(principal) || !e.hasKeyPassedReviewDelay(principal, request):
		return denyBecauseOf(certificate.ReasonNotReviewer, use.Index)
	case use.input.request.Digest() != request.Target.Digest:
		return denyBecauseOf(certificate.ReasonDigestMismatch, use.Index)
	}
	if result := e.evaluateAcknowledgment(principal, use.asReviewed(request)); !result.IsAllowed {
		decision := e.denyByPolicy(&result)
		decision.RelatedIndex = use.Index
		return decision
	}
	return accept(use.Index)
}

func (e *executor) applyAcknowledgment(request *certificate.Request) error {
	_, size, ok := e.findUnacknowledged(request.Target.Principal, request.Target.ID)
	if !ok {
		return errors.New("the acknowledged request awaits no acknowledgment")
	}
	e.unacknowledged[size].remove(makePendingKey(request.Target.Principal, request.Target.ID))
	return nil
}

// ListUnacknowledged returns, in log order, the uses from startIndex on that can be acknowledged now.
func (d *Directory) ListUnacknowledged(startIndex uint64) (uses []BreakGlassUse) {
	for size := range d.unacknowledged {
		for _, found := range d.unacknowledged[size].scan("") {
			if found.value.Index >= startIndex && d.time < found.expiry {
				uses = append(uses, found.value)
			}
		}
	}
	slices.SortFunc(uses, func(a, b BreakGlassUse) int { return cmp.Compare(a.Index, b.Index) })
	return uses
}

// CanReadBreakGlassUse reports whether entry needs an acknowledgment, and principal is an administrator, could have reviewed it, or can acknowledge it.
func (d *Directory) CanReadBreakGlassUse(principal *Principal, entry *certificate.Entry) bool {
	term := entry.Decision.Acknowledgment
	if term == nil {
		return false
	}
	if principal.HasRole(certificate.RoleAdministrator) {
		return true
	}
	_, isKnown := d.FindPrincipal(entry.Request.Principal)
	if !isKnown || !slices.ContainsFunc(term.Roles, principal.HasRole) {
		return false
	}
	use := &Pending{Request: entry.Request, input: &Input{request: *entry.Request}}
	return d.hasKeyForReviewRules(principal, use) || entry.Request.IsFleet() && principal.hasKeyForReview(func(review Review) bool {
		return d.evaluateAcknowledgment(principal, use.withReview(review)).IsAllowed
	})
}
