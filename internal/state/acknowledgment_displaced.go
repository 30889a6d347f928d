package state

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
)

// No table holds every use of break-glass that one responder can make. From Rules6 the state keeps one row
// for all of a principal's displaced uses, which no flood displaces, so that a listing says what it omits.

// DisplacedUses describes the unacknowledged uses of one principal that later ones have displaced.
type DisplacedUses struct {
	Principal string
	Count     uint64
	// FirstIndex and LastIndex are the lowest and the highest index of those uses. A FirstIndex of 0 means that
	// earlier rules may have displaced further ones, which Count omits.
	FirstIndex, LastIndex uint64
}

// displacedUseSection has the body table<count: u64 ‖ first_index: u64 ‖ last_index: u64>. The key of a row is its Principal.
var displacedUseSection = newTableSection("displaced_uses", func(d *Directory) *table[DisplacedUses] { return &d.displacedUses },
	func(uses *DisplacedUses, builder *cryptobyte.Builder) {
		builder.AddUint64(uses.Count)
		builder.AddUint64(uses.FirstIndex)
		builder.AddUint64(uses.LastIndex)
	},
	func(uses *DisplacedUses, input *cryptobyte.String) bool {
		return input.ReadUint64(&uses.Count) && input.ReadUint64(&uses.FirstIndex) && input.ReadUint64(&uses.LastIndex)
	})

// recordDisplacedUse keeps the principal's row for as long as the last of its uses would have been listed.
func (e *executor) recordDisplacedUse(use row[BreakGlassUse]) {
	if e.Rules() < certificate.Rules6 || use.expiry <= e.time {
		return
	}
	principal, index := use.value.GetPrincipal(), use.value.Index
	previous, found := e.displacedUses.get(principal, e.time)
	if !found {
		previous = row[DisplacedUses]{value: DisplacedUses{FirstIndex: index}}
	}
	uses := DisplacedUses{Count: previous.value.Count + 1, FirstIndex: min(previous.value.FirstIndex, index), LastIndex: max(previous.value.LastIndex, index)}
	e.displacedUses.put(principal, uses, max(previous.expiry, use.expiry))
}

// recordUncountedUses gives a row at the switch to Rules6 to each principal whose uses the earlier rules may have displaced.
// Acknowledgments may have made room since, so that is each principal with half of its limit.
func (e *executor) recordUncountedUses() {
	for size, limits := range unacknowledgedLimits {
		uses, limit := &e.unacknowledged[size], limits.principalCount
		if uses.countRows() >= limits.sharedCount/2 {
			limit = limits.guaranteedCount
		}
		counts := make(map[string]int)
		for _, use := range uses.scan("") {
			principal := use.value.GetPrincipal()
			counts[principal]++
			if counts[principal] >= limit/2 && e.time < use.expiry {
				// A displaced use has an earlier ID than every listed one, but may have a later index.
				previous, _ := e.displacedUses.get(principal, e.time)
				e.displacedUses.put(principal, DisplacedUses{LastIndex: e.logSize - 1}, max(previous.expiry, use.expiry))
			}
		}
	}
}

// ListDisplacedUses returns, in the order of their principals, the uses that ListUnacknowledged omits.
func (d *Directory) ListDisplacedUses() (listed []DisplacedUses) {
	for principal, found := range d.displacedUses.scan("") {
		if d.time < found.expiry {
			found.value.Principal = principal
			listed = append(listed, found.value)
		}
	}
	return listed
}
