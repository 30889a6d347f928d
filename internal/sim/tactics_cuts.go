package sim

import (
	"cmp"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// cutAlterations are the variants of the action alter_cuts. A wrong time is DelayMs within the skew that members allow.
var cutAlterations = map[string]func(r *livenessRun, t *Tactic, cut *wire.Cut){
	"gap": func(_ *livenessRun, t *Tactic, cut *wire.Cut) { cut.Height += uint64(max(t.Count, 1)) },
	"backdated": func(_ *livenessRun, t *Tactic, cut *wire.Cut) {
		cut.Time = cut.Time.Add(convertToDuration(t.DelayMs) - clock.MaxSkew)
	},
	"postdated": func(_ *livenessRun, t *Tactic, cut *wire.Cut) {
		cut.Time = cut.Time.Add(clock.MaxSkew - convertToDuration(t.DelayMs))
	},
	"deferrals": func(_ *livenessRun, _ *Tactic, cut *wire.Cut) { cut.DefersRejoins, cut.DefersRedemptions = true, true },
	"no_deferrals": func(_ *livenessRun, _ *Tactic, cut *wire.Cut) {
		cut.DefersRejoins, cut.DefersRedemptions = false, false
	},
	"no_entries": func(_ *livenessRun, _ *Tactic, cut *wire.Cut) { cut.Entries = nil },
	"unknown_manifest": func(r *livenessRun, _ *Tactic, cut *wire.Cut) {
		cut.Entries = mergeEntry(cut.Entries, wire.Entry{Origin: r.byzantine[len(r.byzantine)-1].id, Sequence: 1 << 62, Hash: certificate.Hash{1}})
	},
	"manifest_with_sequence_zero": func(r *livenessRun, _ *Tactic, cut *wire.Cut) {
		cut.Entries = mergeEntry(cut.Entries, wire.Entry{Origin: r.byzantine[len(r.byzantine)-1].id, Hash: certificate.Hash{1}})
	},
	// The members that have acknowledged these manifests accept the cut, and the others can get no QC.
	"uncertified_manifests": func(r *livenessRun, _ *Tactic, cut *wire.Cut) {
		for _, manifest := range r.adversary.ordering.manifests {
			if manifest != nil && manifest.ViewID == cut.ViewID {
				cut.Entries = mergeEntry(cut.Entries, manifest.GetEntry())
			}
		}
	},
	"forged_inline": func(_ *livenessRun, _ *Tactic, cut *wire.Cut) {
		cut.Inline = slices.Clone(cut.Inline)
		for i, group := range cut.Inline {
			cut.Inline[i].Inputs, _ = takeInputs(forgeCopies(parseInputs(group.Inputs)), wire.MaxInlineSize)
		}
	},
}

// alterCut has a Byzantine leader sign another cut than its replica has made, and send that to every member.
func (r *livenessRun) alterCut(t *Tactic, from *node, message wire.Message, targets []*node) bool {
	if _, isCut := message.(*wire.Cut); !isCut || !r.isApplicable(t, from) {
		return false
	}
	forged := r.adversary.rewriteOwnCut(from, message, func(cut *wire.Cut) { cutAlterations[cmp.Or(t.Variant, "gap")](r, t, cut) })
	if forged == nil {
		return false
	}
	clear(r.adversary.supportedViews)
	r.count(CounterForgedCut)
	r.sendRewritten(from, forged, targets)
	return true
}

// forgeCopies returns the requests among inputs with invalid signatures.
func forgeCopies(inputs []*state.Input) (copies []*state.Input) {
	for _, input := range inputs {
		if input.Request() != nil {
			request := *input.Request()
			request.Signature = certificate.Signature{}
			copies = append(copies, makeInput(&request))
		}
	}
	return copies
}
