package ordering

import (
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// journal/block-interval.md has the measurements behind these values.
const (
	// minCutInterval bounds the rate of blocks, whose votes cost far more than
	// their requests at normal load. After an idle gap a cut goes out at once.
	minCutInterval = 10 * time.Millisecond
	// singleSiteCutInterval applies without a WAN, where latency is to spare and
	// members often share cores and disks.
	singleSiteCutInterval = 23 * time.Millisecond
	// loneCutInterval follows a cut that carried a single request, so a
	// sequential client does not wait for a batch that will not come.
	loneCutInterval = 4 * time.Millisecond
	// pipelineDepth is the number of cuts in flight that followers with a backlog demand.
	pipelineDepth = CutWindow / 2
	// usualCutCount is the usual number of cuts in flight. The interval stretches on a slow network or machine to keep it.
	usualCutCount = 5
	// originInlineShare is what a cut holds of each origin, even beyond wire.MaxInlineSize in all. So a late cut
	// of many origins drops nothing, and f origins that fill their share add little to the leader's traffic.
	originInlineShare = 32
	// A cut of few origins holds only wire.MaxInlineSize inline, so a stretched interval would overflow it below maxInlineRate.
	// Once earlyCutSize waits, the interval is at most earlyCutInterval. That does not hold with a backlog or
	// without a WAN, where the latency is work, to which more blocks would add.
	earlyCutSize     = wire.MaxInlineSize * 3 / 4
	earlyCutInterval = time.Second * earlyCutSize / maxInlineRate
)

// leaderState is what the leader of the view has cut, and has yet to.
type leaderState struct {
	// last is nil before the first cut.
	last              *wire.Cut
	lastAt, nextCutAt time.Duration
	// inline has each origin's forwarded inputs.
	inline         []wire.InlineGroup
	hasNewQC       bool
	demandedHeight uint64
	// isWaiting reports that only time keeps the leader from its next cut.
	isWaiting bool
}

func (s *leaderState) getNamedSequence(origin certificate.MemberID) uint64 {
	if s.last == nil {
		return 0
	}
	return findEntry(s.last, origin).Sequence
}

func (s *leaderState) sumInlineSize() (size int) {
	for _, group := range s.inline {
		size += group.Inputs.GetSize()
	}
	return size
}

// receiveForward neither parses nor verifies. A forgery drops its group from the block, and closeInlinePath follows.
// A follower keeps the inputs too, since it may be about to lead.
func (o *Orderer) receiveForward(from certificate.MemberID, inputs wire.Inputs) {
	if len(inputs) == 0 || o.view.laneByID[from].hasForged {
		return
	}
	leader := &o.view.leader
	index, found := slices.BinarySearchFunc(leader.inline, from, func(group wire.InlineGroup, id certificate.MemberID) int { return int(group.Origin) - int(id) })
	if !found {
		leader.inline = slices.Insert(leader.inline, index, wire.InlineGroup{Origin: from})
	}
	if group := &leader.inline[index]; group.Inputs.GetSize()+inputs.GetSize() <= wire.MaxInlineSize {
		group.Inputs = append(group.Inputs, inputs...)
	}
}

// closeInlinePath takes no more inline inputs of a forger in this view, since every member would verify them.
func (o *Orderer) closeInlinePath(origin certificate.MemberID) {
	if forger := o.view.laneByID[origin]; forger != nil {
		forger.hasForged = true
	}
	o.view.leader.inline = slices.DeleteFunc(o.view.leader.inline, func(group wire.InlineGroup) bool { return group.Origin == origin })
}

// takeInline gives each origin an equal part of wire.MaxInlineSize, or else its originInlineShare.
// Unless keepsRest, it drops the rest, which the origins then put in batches.
func (s *leaderState) takeInline(keepsRest bool) []wire.InlineGroup {
	groups := s.inline
	s.inline = nil
	counts, sizes, totalSize := make([]int, len(groups)), make([]int, len(groups)), 0
	for {
		next, nextSize := -1, 0
		for i, group := range groups {
			if counts[i] == len(group.Inputs) {
				continue
			}
			size, limit := wire.GetUnitCount(len(group.Inputs[counts[i]])), wire.MaxInlineSize
			if sizes[i]+size <= originInlineShare {
				limit = wire.MaxCutInlineSize
			}
			if totalSize+size <= limit && (next < 0 || sizes[i]+size < sizes[next]+nextSize) {
				next, nextSize = i, size
			}
		}
		if next < 0 {
			break
		}
		counts[next]++
		sizes[next] += nextSize
		totalSize += nextSize
	}
	for i := range groups {
		if rest := groups[i].Inputs[counts[i]:]; keepsRest && len(rest) > 0 {
			s.inline = append(s.inline, wire.InlineGroup{Origin: groups[i].Origin, Inputs: rest})
		}
		groups[i].Inputs = groups[i].Inputs[:counts[i]]
	}
	return slices.DeleteFunc(groups, func(group wire.InlineGroup) bool { return len(group.Inputs) == 0 })
}

// getWindow opens the window of a new view gradually. So a cut is soon possible when
// the origins' first QCs arrive, and the followers need not allow for a full window then.
func (o *Orderer) getWindow() uint64 {
	age := min(o.now-o.view.startedAt, o.timing.Late)
	return pipelineDepth + uint64((CutWindow-pipelineDepth)*age/o.timing.Late)
}

// makeCut signs the next cut, if one is due. It waits for no verification, execution or fsync.
func (o *Orderer) makeCut() {
	leader := &o.view.leader
	leader.isWaiting = false
	if !o.core.CanLead() || !o.config.Machine.CanBuild() {
		return
	}
	height, _ := o.core.FindBaseHeight()
	if leader.last != nil {
		height = leader.last.Height
	}
	// The next part of an inherited state follows the committed one.
	isLoading, windowStart := o.config.Machine.Directory().IsLoading(), o.getWindowStart()
	if height >= windowStart+o.getWindow() || isLoading && height > o.core.Tip().Height {
		return
	}
	_, councilTime := o.host.ReadClocks()
	cut := &wire.Cut{
		ViewID: o.view.id, Height: height + 1, Time: councilTime,
		DefersRejoins: o.now-o.view.startedAt < rejoinCutAge*o.timing.Late, DefersRedemptions: !o.host.MayRedeem(),
	}
	isDemanded, builder := height < leader.demandedHeight, &o.view.builder
	isDue := leader.last == nil || isLoading || isDemanded || builder.hasBacklog || len(leader.inline) > 0 || o.overdue.count > 0 ||
		o.now >= leader.lastAt+peers.IdleBlockInterval ||
		builder.hasDeferredRejoin && leader.last.DefersRejoins != cut.DefersRejoins ||
		builder.hasDeferredRedemption && leader.last.DefersRedemptions != cut.DefersRedemptions
	if isDemanded || builder.isFull { // waiting cannot make a full block larger, and would cap throughput
		leader.nextCutAt = min(leader.nextCutAt, leader.lastAt+minCutInterval)
	}
	if !o.timing.IsSingleSite && !builder.hasBacklog && leader.sumInlineSize() >= earlyCutSize {
		leader.nextCutAt = min(leader.nextCutAt, leader.lastAt+earlyCutInterval)
	}
	if o.now < leader.nextCutAt {
		leader.isWaiting = true
		return
	}
	if !isDue && !leader.hasNewQC && !o.host.TakePadding(height) {
		return
	}
	isDue = isDue || !leader.hasNewQC
	cut.Entries = o.listEntries()
	if isDue || !slices.Equal(cut.Entries, leader.last.Entries) {
		o.sendCut(cut, height == windowStart)
	}
}

// listEntries names each origin's newest certified manifest. It verifies only that QC, so the work does not grow with their number.
func (o *Orderer) listEntries() (entries []wire.Entry) {
	leader := &o.view.leader
	for _, origin := range o.view.lanes {
		entry := wire.Entry{Origin: origin.origin}
		if leader.last != nil {
			entry = findEntry(leader.last, origin.origin)
		}
		for i := len(origin.manifests) - 1; i >= 0 && leader.hasNewQC; i-- {
			if held := origin.manifests[i]; held.entry.Sequence > entry.Sequence && o.findQC(held) != nil {
				entry = held.entry
			}
		}
		if entry.Sequence > 0 {
			entries = append(entries, entry)
		}
	}
	leader.hasNewQC = false
	return entries
}

func (o *Orderer) sendCut(cut *wire.Cut, isPipelineEmpty bool) {
	leader := &o.view.leader
	// The inputs that waited for the previous leader go inline in the first cuts, while their manifests get new QCs.
	isViewNew := o.now-o.view.startedAt < o.timing.Late/2
	cut.Inline, cut.InheritedPart = leader.takeInline(isViewNew), o.config.Machine.GetNextInheritedPart()
	cut.Overdue = o.overdue.take(cut.Height)
	signature, isSigned := o.host.SignCut(cut)
	if !isSigned {
		return
	}
	cut.Signature = signature
	isLone := isPipelineEmpty && (len(cut.Inline) == 0 || len(cut.Inline) == 1 && len(cut.Inline[0].Inputs) == 1)
	leader.last, leader.lastAt, leader.nextCutAt = cut, o.now, o.now+o.getCutInterval(isLone)
	leader.isWaiting = true
	recipients := o.host.SendCut(cut)
	o.receiveCut(o.config.Self, cut)
	if held := o.view.cuts.held[cut.Height]; held != nil {
		held.servedTo = recipients
	}
}

// getMaxCutInterval is a small part of T, since the wait counts against the leader.
func (o *Orderer) getMaxCutInterval() time.Duration { return o.timing.Late / 5 }

func (o *Orderer) getCutInterval(isLone bool) time.Duration {
	// What exceeds a round trip is work, to which more blocks in flight would only add.
	interval := max(minCutInterval, o.commitLatency/usualCutCount, (o.commitLatency-o.timing.UsualLate/5*3/4)/2)
	if o.timing.IsSingleSite {
		// Without a WAN the latency is all work, to which more blocks in flight would only add.
		interval = singleSiteCutInterval
		if isLone {
			interval = loneCutInterval
		}
		interval = max(interval, o.commitLatency*2/3)
	}
	return min(interval, o.getMaxCutInterval())
}

func (o *Orderer) getCutDeadline() time.Duration {
	leader := &o.view.leader
	switch {
	case leader.isWaiting:
		return leader.nextCutAt
	case leader.last != nil && o.now < leader.lastAt+peers.IdleBlockInterval:
		return leader.lastAt + peers.IdleBlockInterval
	}
	return math.MaxInt64
}
