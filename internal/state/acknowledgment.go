package state

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// From Rules5 each approval by break-glass stays in Directory.unacknowledged until a second principal acknowledges it, for at most
// certificate.AcknowledgmentPeriod. A full table must not deny break-glass, so a new row displaces the oldest of its own principal.

const (
	maxPrincipalUnacknowledgedCount = 1024
	// sharedUnacknowledgedCount is the size of the table from which a principal has room for only guaranteedUnacknowledgedCount rows.
	sharedUnacknowledgedCount     = 1 << 15
	guaranteedUnacknowledgedCount = 16
	// breakGlassWork is that of counting a principal's rows, and of replacing one.
	breakGlassWork = 3 * rowWork
)

// BreakGlassUse is an approval that awaits an acknowledgment.
type BreakGlassUse struct {
	Index     uint64
	Principal string
	digest    certificate.Hash
	roles     []string
}

// unacknowledgedSection has the body table<index: u64 ‖ principal: bytes8 ‖ digest: hash ‖ roles: list<bytes8>>.
var unacknowledgedSection = newTableSection("unacknowledged", func(d *Directory) *table[BreakGlassUse] { return &d.unacknowledged },
	func(row *BreakGlassUse, builder *cryptobyte.Builder) {
		builder.AddUint64(row.Index)
		codec.AddString8(builder, row.Principal)
		builder.AddBytes(row.digest[:])
		codec.AddList(builder, row.roles, func(role *string, builder *cryptobyte.Builder) { codec.AddString8(builder, *role) })
	},
	func(row *BreakGlassUse, input *cryptobyte.String) bool {
		readRole := func(role *string, input *cryptobyte.String) bool { return codec.ReadString8(input, role) }
		return input.ReadUint64(&row.Index) && codec.ReadString8(input, &row.Principal) && input.CopyBytes(row.digest[:]) &&
			codec.ReadList(input, &row.roles, certificate.MaxAcknowledgingRoleCount, readRole)
	})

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

// recordBreakGlassUse records the approval of request at e.logSize.
func (e *executor) recordBreakGlassUse(request *certificate.Request, term *certificate.AcknowledgmentTerm) {
	limit, prefix := maxPrincipalUnacknowledgedCount, request.Principal+" "
	if e.unacknowledged.countRows() >= sharedUnacknowledgedCount {
		limit = guaranteedUnacknowledgedCount
	}
	if e.unacknowledged.countPrefix(prefix) >= limit {
		var oldest string
		for key := range e.unacknowledged.scan(prefix) { // an ID starts with its time
			oldest = key
			break
		}
		e.unacknowledged.remove(oldest)
	}
	row := BreakGlassUse{e.logSize, request.Principal, request.Digest(), term.Roles}
	e.unacknowledged.put(makePendingKey(request.Principal, request.ID), row, e.time.Add(certificate.AcknowledgmentPeriod))
}

// AwaitsAcknowledgment reports whether the request is a use of break-glass that can be acknowledged now.
func (d *Directory) AwaitsAcknowledgment(request *certificate.Request) bool {
	_, ok := d.unacknowledged.get(makePendingKey(request.Principal, request.ID), d.time)
	return ok
}

// HasAcknowledgingRole reports whether principal has a role to acknowledge u, which may be its own.
func (u *BreakGlassUse) HasAcknowledgingRole(principal *Principal) bool {
	return principal.HasRole(certificate.RoleAdministrator) || principal.HasRole(certificate.RoleAuditor) || slices.ContainsFunc(u.roles, principal.HasRole)
}

func (e *executor) decideAcknowledgment(principal *Principal, request *certificate.Request) certificate.Decision {
	found, ok := e.unacknowledged.get(makePendingKey(request.Target.Principal, request.Target.ID), e.time)
	switch use := &found.value; {
	case !ok:
		return deny(certificate.ReasonNothingToAcknowledge)
	case use.digest != request.Target.Digest:
		return denyBecauseOf(certificate.ReasonDigestMismatch, use.Index)
	case principal.Name == use.Principal:
		return denyBecauseOf(certificate.ReasonSelfReview, use.Index)
	case !use.HasAcknowledgingRole(principal) || !e.hasKeyPassedReviewDelay(principal, request):
		return denyBecauseOf(certificate.ReasonNotReviewer, use.Index)
	}
	return accept(found.value.Index)
}

func (e *executor) applyAcknowledgment(request *certificate.Request) error {
	key := makePendingKey(request.Target.Principal, request.Target.ID)
	if _, ok := e.unacknowledged.get(key, e.time); !ok {
		return errors.New("the acknowledged request awaits no acknowledgment")
	}
	e.unacknowledged.remove(key)
	return nil
}

// ListUnacknowledged returns, in log order, the uses from startIndex on that can be acknowledged now.
func (d *Directory) ListUnacknowledged(startIndex uint64) (uses []BreakGlassUse) {
	for _, found := range d.unacknowledged.scan("") {
		if found.value.Index >= startIndex && d.time < found.expiry {
			uses = append(uses, found.value)
		}
	}
	slices.SortFunc(uses, func(a, b BreakGlassUse) int { return cmp.Compare(a.Index, b.Index) })
	return uses
}

// CanReadBreakGlassUse reports whether entry needs an acknowledgment, and principal is an administrator, or could have reviewed it.
func (d *Directory) CanReadBreakGlassUse(principal *Principal, entry *certificate.Entry) bool {
	term := entry.Decision.Acknowledgment
	if term == nil {
		return false
	}
	if principal.HasRole(certificate.RoleAdministrator) {
		return true
	}
	_, isKnown := d.FindPrincipal(entry.Request.Principal)
	return isKnown && slices.ContainsFunc(term.Roles, principal.HasRole) &&
		d.hasKeyForReviewRules(principal, &Pending{Request: entry.Request, input: &Input{request: *entry.Request}})
}
