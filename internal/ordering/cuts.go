package ordering

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// CutWindow is how far above the highest commit QC a leader cuts. It bounds the work that can be ahead of a request.
	CutWindow = 8
	// acceptWindow is how far above it a member builds. The margin is for a member that learns of commits later than the leader.
	acceptWindow = CutWindow * 3 / 2
)

// cutState holds the cuts of the view.
type cutState struct {
	// held is indexed by height, from getLowestHeight up to highestHeight.
	held          map[uint64]*heldCut
	highestHeight uint64
	// accepted is the last cut that counts for the leader, or nil. It follows the others without a gap, and its manifests can be had.
	accepted *heldCut
	// lastArrivedAt is the arrival of the last new cut, or 0.
	lastArrivedAt time.Duration
	// fault says how the leader's own signatures show it to be faulty, or is empty.
	fault string
}

type heldCut struct {
	message    *wire.Cut
	hash       certificate.Hash
	arrival    consensus.Arrival
	isAccepted bool
	// isReleased reports that the cut is committed, and that each of its entries has freed its lane.
	isReleased bool
	// entryFetch paces the requests for the manifests that the member lacks.
	entryFetch fetchTimer
	// sentTo has the peers that were sent the cut because they seemed to hold another.
	sentTo []certificate.MemberID
	// servedTo has the peers to which this member has sent the cut, other than as a relay.
	servedTo []certificate.MemberID
	parsed   parsedCut
}

func findEntry(cut *wire.Cut, origin certificate.MemberID) wire.Entry {
	index, found := slices.BinarySearchFunc(cut.Entries, origin, func(entry wire.Entry, origin certificate.MemberID) int {
		return cmp.Compare(entry.Origin, origin)
	})
	if !found {
		return wire.Entry{Origin: origin}
	}
	return cut.Entries[index]
}

// findEntry returns the origin's entry in the last accepted cut. Its sequence is 0 if there is none.
func (s *cutState) findEntry(origin certificate.MemberID) wire.Entry {
	if s.accepted == nil {
		return wire.Entry{Origin: origin}
	}
	return findEntry(s.accepted.message, origin)
}

func (s *cutState) getAcceptedHeight() uint64 {
	if s.accepted == nil {
		return 0
	}
	return s.accepted.message.Height
}

// getWindowStart returns the height from which the windows count. A new leader must not wait for the commit of its base.
func (o *Orderer) getWindowStart() uint64 {
	baseHeight, _ := o.core.FindBaseHeight()
	return max(baseHeight, o.core.CertifiedHeight())
}

// getLowestHeight returns that of the lowest cut that the member keeps. The QCs for a cut's entries can
// take longer to fetch than its block to commit, and without that margin no cut would ever be accepted.
func (o *Orderer) getLowestHeight() uint64 {
	tipHeight := o.core.Tip().Height
	return min(tipHeight, max(o.view.cuts.getAcceptedHeight()+1, tipHeight-min(tipHeight, acceptWindow)))
}

// getMaxHeldHeight returns that of the highest cut that the member keeps.
func (o *Orderer) getMaxHeldHeight() uint64 { return o.core.Tip().Height + 2*consensus.VoteWindow }

// iterateCuts yields the held cuts that are within acceptWindow, lowest first.
func (o *Orderer) iterateCuts(yield func(*heldCut) bool) {
	cuts := &o.view.cuts
	for height := o.getLowestHeight(); height <= min(cuts.highestHeight, o.getWindowStart()+acceptWindow); height++ {
		if held := cuts.held[height]; held != nil && !yield(held) {
			return
		}
	}
}

func (o *Orderer) isNamed(entry wire.Entry) bool {
	for held := range o.iterateCuts {
		if findEntry(held.message, entry.Origin) == entry {
			return true
		}
	}
	return false
}

func (o *Orderer) receiveCut(from certificate.MemberID, cut *wire.Cut) {
	cuts, tipHeight := &o.view.cuts, o.core.Tip().Height
	held := cuts.held[cut.Height]
	if cut.Height < tipHeight || cut.Height > o.getMaxHeldHeight() || cuts.fault != "" && held != nil ||
		held != nil && held.message.Signature == cut.Signature {
		return
	}
	// A correct leader's signatures are deterministic. So another one is a fault of the sender or of the leader, even for the same hash.
	hash := cut.Hash()
	leader, _ := o.core.Membership().Find(o.core.Leader())
	signed := certificate.SignedStatement{Statement: cut.GetStatement(hash), Signer: leader.ID, Signature: cut.Signature}
	if from != o.config.Self && !o.config.Verify([]certificate.SignatureCheck{signed.SignatureCheck(o.config.CouncilID, leader.SigningKey)})[0] {
		o.host.Penalize(from, "invalid signature on a cut")
		return
	}
	if held != nil {
		if held.hash != hash {
			first := certificate.SignedStatement{Statement: held.message.GetStatement(held.hash), Signer: leader.ID, Signature: held.message.Signature}
			o.host.ObserveEvidence(&certificate.Evidence{Key: leader.SigningKey, First: first, Second: signed})
		}
		o.reportFault("leader signed two cuts for one height", held.message, cut)
		return
	}
	_, councilTime := o.host.ReadClocks()
	cuts.held[cut.Height] = &heldCut{message: cut, hash: hash, arrival: consensus.Arrival{Monotonic: o.now, Council: councilTime}}
	cuts.highestHeight, cuts.lastArrivedAt = max(cuts.highestHeight, cut.Height), o.now
	if from != o.config.Self {
		o.spreadCut(from, cuts.held[cut.Height])
	}
	if o.hasUnknownOrigin(cut) {
		o.reportFault("leader named an origin that is no member", cut)
	}
}

// hasUnknownOrigin reports an entry or an inline group of a non-member. Each may cost a block the verification of a forgery.
func (o *Orderer) hasUnknownOrigin(cut *wire.Cut) bool {
	return slices.ContainsFunc(cut.Entries, func(entry wire.Entry) bool { return o.view.laneByID[entry.Origin] == nil }) ||
		slices.ContainsFunc(cut.Inline, func(group wire.InlineGroup) bool { return o.view.laneByID[group.Origin] == nil })
}

// reportFault shows every member the cuts, because a leader may have given the others valid ones.
func (o *Orderer) reportFault(fault string, cuts ...*wire.Cut) {
	if o.view.cuts.fault != "" {
		return
	}
	o.view.cuts.fault = fault
	for _, cut := range cuts {
		o.host.Broadcast(cut)
	}
}

// getStartHeight returns the height above which the member needs every cut, and reports false if the view's start is not known.
func (o *Orderer) getStartHeight() (uint64, bool) {
	_, hasBase := o.core.FindBaseHeight()
	return max(o.getWindowStart(), o.view.cuts.getAcceptedHeight()), hasBase || o.core.HighestQC() != nil
}

// acceptCuts advances the last accepted cut, and forgets the committed ones.
func (o *Orderer) acceptCuts() {
	cuts := &o.view.cuts
	baseHeight, _ := o.core.FindBaseHeight()
	for held := range o.iterateCuts {
		startHeight, isStarted := o.getStartHeight()
		if height := held.message.Height; isStarted && height > max(baseHeight, cuts.getAcceptedHeight()) && height <= startHeight+1 && o.isBacked(held) {
			o.acceptCut(held)
		}
	}
	o.view.timers.observeWindow(o.now, cuts.getAcceptedHeight() >= o.getWindowStart()+CutWindow)
	o.view.timers.excessAt = trackCondition(cuts.highestHeight > o.getWindowStart()+acceptWindow, o.view.timers.excessAt, o.now)
	o.dropCommittedCuts()
}

// isBacked reports that each new entry is a manifest that this member has acknowledged, or holds a QC for. A
// leader could otherwise invent a manifest for an honest origin, or name one whose batches nobody has.
func (o *Orderer) isBacked(held *heldCut) bool {
	return !slices.ContainsFunc(held.message.Entries, func(entry wire.Entry) bool { return !o.isEntryBacked(held, entry) })
}

func (o *Orderer) isEntryBacked(held *heldCut, entry wire.Entry) bool {
	origin := o.view.laneByID[entry.Origin]
	if origin == nil {
		return false
	}
	// acceptCut reports a difference from the last accepted entry, if the origin has one.
	if acceptedSequence := o.view.cuts.findEntry(entry.Origin).Sequence; acceptedSequence > 0 && entry.Sequence <= acceptedSequence {
		return true
	}
	if entry.Sequence < origin.committed.Sequence && held.message.Height <= o.core.Tip().Height { // a backed manifest has replaced it
		return true
	}
	return o.isManifestBacked(origin.findManifest(entry))
}

// isManifestBacked accepts nil.
func (o *Orderer) isManifestBacked(manifest *heldManifest) bool {
	return manifest != nil && (manifest.ack != nil || o.findQC(manifest) != nil)
}

func (o *Orderer) acceptCut(held *heldCut) {
	cuts := &o.view.cuts
	if previous := cuts.accepted; previous != nil {
		for _, before := range previous.message.Entries {
			if after := findEntry(held.message, before.Origin); after != before && after.Sequence <= before.Sequence {
				o.reportFault("leader took back a manifest", previous.message, held.message)
				return
			}
		}
	}
	if entry := findEntry(held.message, o.config.Self); entry != cuts.findEntry(o.config.Self) {
		if own := o.view.laneByID[o.config.Self].findManifest(entry); own != nil {
			o.config.Pool.MarkNamed(own.message.Batches, held.message.Height)
		}
	}
	held.isAccepted, cuts.accepted = true, held
}

// dropCommittedCuts keeps the cut of the last committed block, and those that the member has yet to accept.
// Every committed cut frees the lanes, since the last one need not name what an earlier one has made the member hold.
func (o *Orderer) dropCommittedCuts() {
	cuts, tipHeight, lowestHeight := &o.view.cuts, o.core.Tip().Height, o.getLowestHeight()
	var unreleased []*heldCut
	for height, held := range cuts.held {
		if height <= tipHeight && !held.isReleased {
			unreleased = append(unreleased, held)
		}
		if height < lowestHeight {
			delete(cuts.held, height)
		}
	}
	slices.SortFunc(unreleased, func(a, b *heldCut) int { return cmp.Compare(a.message.Height, b.message.Height) })
	for _, held := range unreleased {
		o.releaseLanes(held)
	}
}

// releaseLanes has each backed entry of a committed cut free its lane, even if the cut is not accepted. A leader
// could otherwise withhold one QC from a member, until its full lanes stop its acknowledgements.
func (o *Orderer) releaseLanes(held *heldCut) {
	held.isReleased = true
	for _, entry := range held.message.Entries {
		switch origin := o.view.laneByID[entry.Origin]; {
		case origin == nil || entry.Sequence <= origin.committed.Sequence:
		case o.isManifestBacked(origin.findManifest(entry)):
			origin.release(entry)
		default:
			held.isReleased = false
		}
	}
}

// FindNextArrival returns when the cut above the last committed block arrived, or 0.
func (o *Orderer) FindNextArrival() time.Duration {
	baseHeight, _ := o.core.FindBaseHeight()
	if held := o.view.cuts.held[max(o.core.Tip().Height, baseHeight)+1]; held != nil {
		return held.arrival.Monotonic
	}
	return 0
}

// getCutHeight returns the height up to which the member holds every cut that it needs, or 0 if it holds none.
func (o *Orderer) getCutHeight() uint64 {
	cuts := &o.view.cuts
	startHeight, _ := o.getStartHeight()
	height := startHeight
	for cuts.held[height+1] != nil {
		height++
	}
	if cuts.held[height] == nil {
		return cuts.getAcceptedHeight()
	}
	return height
}

// FillHeartbeat sets the fields of a heartbeat that are about cuts.
func (o *Orderer) FillHeartbeat(heartbeat *wire.Heartbeat) {
	heartbeat.CutHeight = o.getCutHeight()
	if held := o.view.cuts.held[heartbeat.CommittedHeight+1]; held != nil {
		heartbeat.NextCutHash = held.hash
	}
}

// compareCuts finds out from a heartbeat whether the leader has kept cuts from this member, or given the peer others.
func (o *Orderer) compareCuts(from certificate.MemberID, heartbeat *wire.Heartbeat) {
	if heartbeat.Epoch != o.view.id.Epoch || heartbeat.View != o.view.id.View {
		return
	}
	o.noteCutHeight(from, heartbeat.CutHeight)
	if held := o.view.cuts.held[heartbeat.CommittedHeight+1]; held != nil && heartbeat.NextCutHash != (certificate.Hash{}) && heartbeat.NextCutHash != held.hash {
		o.ShowCut(from, held.message.Height)
	}
}

// ShowCut sends a peer, once, the cut at height, for which it seems to hold another. The peer then has the proof of a conflict.
func (o *Orderer) ShowCut(peer certificate.MemberID, height uint64) {
	held := o.view.cuts.held[height]
	if held != nil && peer != o.config.Self && !slices.Contains(held.sentTo, peer) {
		held.sentTo = append(held.sentTo, peer)
		o.sendReply(peer, held.message)
	}
}
