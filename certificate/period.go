package certificate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// MaxGrantCount bounds Change.Grants.
const MaxGrantCount = 512

// maxPeriodTime is the start of the year 10000, which RFC 3339 cannot represent.
const maxPeriodTime Timestamp = 253402300800 * 1_000_000

// Period is the block times from StartsAt up to, but not including, ExpiresAt. A bound of 0 is absent.
type Period struct {
	StartsAt, ExpiresAt Timestamp
}

// Validate refuses an empty period, and a bound outside the years 1970 to 9999.
func (p Period) Validate() error {
	for _, bound := range [...]Timestamp{p.StartsAt, p.ExpiresAt} {
		if bound < 0 || bound >= maxPeriodTime {
			return fmt.Errorf("time %s is outside the years 1970 to 9999", formatBound(bound))
		}
	}
	if p.ExpiresAt != 0 && p.ExpiresAt <= p.StartsAt {
		return fmt.Errorf("the expiry %s must be later than the start %s", formatBound(p.ExpiresAt), formatBound(p.StartsAt))
	}
	return nil
}

// HasStarted reports whether now is at or after the start.
func (p Period) HasStarted(now Timestamp) bool { return now >= p.StartsAt }

// HasExpired reports whether p has an expiry, and now is at or after it.
func (p Period) HasExpired(now Timestamp) bool { return p.ExpiresAt != 0 && now >= p.ExpiresAt }

func formatBound(bound Timestamp) string {
	if bound == 0 {
		return ""
	}
	return bound.Time().Format(time.RFC3339Nano)
}

func (p Period) String() string {
	switch {
	case p == Period{}:
		return "without a time limit"
	case p.StartsAt == 0:
		return "until " + formatBound(p.ExpiresAt)
	case p.ExpiresAt == 0:
		return "from " + formatBound(p.StartsAt)
	}
	return "from " + formatBound(p.StartsAt) + " until " + formatBound(p.ExpiresAt)
}

// MarshalJSON gives the bounds that are present in the format of RFC 3339.
func (p Period) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		StartsAt  string `json:"starts_at,omitzero"`
		ExpiresAt string `json:"expires_at,omitzero"`
	}{formatBound(p.StartsAt), formatBound(p.ExpiresAt)})
}

func (p *Period) write(builder *cryptobyte.Builder) {
	builder.AddUint64(uint64(p.StartsAt))
	builder.AddUint64(uint64(p.ExpiresAt))
}

func (p *Period) read(input *cryptobyte.String) bool {
	return codec.ReadInt64(input, &p.StartsAt) && codec.ReadInt64(input, &p.ExpiresAt)
}

// RoleGrant gives a principal Role during Period. A principal may have several grants of one role.
type RoleGrant struct {
	Role   string `json:"role"`
	Period Period `json:"period"`
}

// SortGrants returns a copy of grants in the order of role, start and expiry, without duplicates.
func SortGrants(grants []RoleGrant) []RoleGrant {
	return slices.Compact(slices.SortedFunc(slices.Values(grants), func(a, b RoleGrant) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Period.StartsAt, b.Period.StartsAt), cmp.Compare(a.Period.ExpiresAt, b.Period.ExpiresAt))
	}))
}

func (g *RoleGrant) write(builder *cryptobyte.Builder) {
	codec.AddString8(builder, g.Role)
	g.Period.write(builder)
}

func (g *RoleGrant) read(input *cryptobyte.String) bool {
	return codec.ReadString8(input, &g.Role) && g.Period.read(input)
}

// GetWindowStart returns NotBefore, or the zero time if r has none.
func (r *Request) GetWindowStart() time.Time {
	if r.NotBefore == 0 {
		return time.Time{}
	}
	return r.NotBefore.Time()
}
