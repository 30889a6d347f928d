package sim

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// action is what a Tactic can do. Byzantine members follow the protocol except where an action interferes.
type action struct {
	// weight is how often the search draws the action.
	weight   int
	variants []string
	// fields names the fields of Tactic that the action reads, besides its schedule and From.
	fields []string
	// altersSignatures makes the run verify members' signatures.
	altersSignatures bool
	// round orders the search's first runs, which try each action alone. A new action goes in the last round, so that it changes no earlier run of a test's seed.
	round int

	// rewrite sees a message for one honest target. It returns what to send and after what delay, or nil.
	rewrite func(r *livenessRun, t *Tactic, message wire.Message) (wire.Message, time.Duration)
	// intercept sees a message for all its targets, and reports that it has dealt with it.
	intercept func(r *livenessRun, t *Tactic, from *node, message wire.Message, targets []*node) bool
	// repeat runs once per interval, with the senders that From selects.
	repeat func(r *livenessRun, t *Tactic, senders []*node)
}

// The actions that the run itself looks for.
const (
	actionCensor     = "censor"
	actionComplain   = "complain"
	actionDisconnect = "disconnect"
	actionSubmit     = "submit"
)

var actions = map[string]action{
	"withhold":       {weight: 8, fields: []string{"To", "Messages"}, rewrite: (*livenessRun).withholdMessage},
	"delay":          {weight: 4, fields: []string{"To", "Messages", "DelayMs"}, rewrite: (*livenessRun).delayMessage},
	"falsify":        {weight: 6, variants: falsifications, fields: []string{"To", "Field", "Count"}, rewrite: (*livenessRun).falsifyHeartbeat},
	actionComplain:   {weight: 3, variants: []string{variantNever}, fields: []string{"To", "Count"}, rewrite: (*livenessRun).setComplaint},
	actionCensor:     {weight: 6, fields: []string{"To", "DelayMs", "Count", "Mode"}},
	actionDisconnect: {weight: 1, fields: []string{"To"}},
	"split":          {weight: 4, variants: listKeys(splits), fields: []string{"To"}, altersSignatures: true, intercept: (*livenessRun).splitMessage},
	"alter_cuts":     {weight: 5, variants: listKeys(cutAlterations), fields: []string{"DelayMs", "Count"}, intercept: (*livenessRun).alterCut},
	"report_lock": {
		weight: 2, variants: []string{"none"}, fields: []string{"IntervalMs", "Count"},
		intercept: (*livenessRun).withholdViewChange, repeat: (*livenessRun).reportLocks,
	},
	"replay": {weight: 2, fields: []string{"To", "Messages", "IntervalMs", "Count"}, repeat: (*livenessRun).replayMessages},
	"forge":  {weight: 4, variants: listKeys(namedForgeries), fields: []string{"To", "IntervalMs", "Count"}, altersSignatures: true, repeat: (*livenessRun).forgeMessages},
	"seal":   {weight: 3, fields: []string{"IntervalMs"}, repeat: (*livenessRun).sealEpoch},
	"pad":    {weight: 2, variants: requestVariants, fields: []string{"IntervalMs", "Count", "Size", "SetSize", "PrincipalCount"}, repeat: (*livenessRun).padBlocks},
	"propose": {
		weight: 3, variants: []string{variantForged}, fields: []string{"To", "IntervalMs", "Count", "Size", "SetSize", "PrincipalCount"},
		intercept: (*livenessRun).silenceLeader, repeat: (*livenessRun).sendForgedCut,
	},
	"flood":      {weight: 8, variants: inputVariants, fields: []string{"To", "IntervalMs", "Count", "Size", "SetSize", "PrincipalCount", "Mode", "DelayMs"}, repeat: (*livenessRun).floodInputs},
	actionSubmit: {weight: 2, variants: requestVariants, fields: []string{"To", "IntervalMs", "Count", "Size", "SetSize", "PrincipalCount", "Mode", "DelayMs", "CopyCount"}, repeat: (*livenessRun).submitRequests},

	"invent":            {round: 1, weight: 3, variants: []string{variantReflected, variantForgedBatch, variantLargest}, fields: []string{"To", "Count"}, intercept: (*livenessRun).inventManifests},
	"mislead":           {round: 1, weight: 2, fields: []string{"To"}, altersSignatures: true, intercept: (*livenessRun).misleadOrigin},
	"scatter_forgeries": {round: 1, weight: 2, variants: []string{variantNonMembers}, intercept: (*livenessRun).scatterForgeries},
	"provoke":           {round: 1, weight: 2, variants: []string{"manifests"}, fields: []string{"To", "IntervalMs", "Count"}, repeat: (*livenessRun).provokeRequests},
	"list_unorderable":  {round: 1, weight: 2, variants: []string{variantInventedNames, variantFutureRejoins}, repeat: (*livenessRun).listUnorderable},
	"use":               {round: 1, weight: 2, variants: []string{variantPaddedProof}, fields: []string{"To", "IntervalMs", "Count"}, repeat: (*livenessRun).useApprovals},
	"mutate": {
		round: 1, weight: 8, variants: []string{variantReplayed, variantPadded}, fields: []string{"To", "Messages", "Count", "Mode"},
		altersSignatures: true, intercept: (*livenessRun).mutateMessage,
	},
}

// memberSets report whether a member is in the set. "one" is the last honest member, and the last Byzantine one.
var memberSets = map[string]func(r *livenessRun, member *node) bool{
	"leader":      func(r *livenessRun, member *node) bool { return member == r.getLeader() },
	"followers":   func(r *livenessRun, member *node) bool { return member != r.getLeader() },
	"next_leader": func(r *livenessRun, member *node) bool { return member.id == r.status.Successors[0] },
	"one":         func(r *livenessRun, member *node) bool { return r.countLaterPeers(member) == 0 },
	"all_but_one": func(r *livenessRun, member *node) bool { return r.countLaterPeers(member) > 0 },
	"last_f":      func(r *livenessRun, member *node) bool { return r.countLaterPeers(member) < len(r.byzantine) },
	"all_but_f":   func(r *livenessRun, member *node) bool { return r.countLaterPeers(member) >= len(r.byzantine) },
	"last_f_plus_one": func(r *livenessRun, member *node) bool {
		return r.countLaterPeers(member) <= len(r.byzantine)
	},
	"last_site": func(r *livenessRun, member *node) bool { return member.site == r.network.siteCount-1 },
}

// messageKinds are the values of Tactic.Messages.
var messageKinds = []string{
	"Heartbeat", "Cut", "Votes", "PrepareQC", "CommitQC", "ViewChange", "NewView",
	"Gossip", "BlockRequest", "Blocks", "Forward", "RecoveryRequest", "RecoveryReply", "QCRequest",
	"Manifest", "Batch", "Ack", "ManifestQC", "CutRequest", "ManifestRequest", "BatchRequest",
}

func getMessageKind(message wire.Message) string {
	if qc, isQC := message.(*wire.QC); isQC {
		if qc.Kind == certificate.KindPrepare {
			return "PrepareQC"
		}
		return "CommitQC"
	}
	return wire.GetName(message)
}

// matchesMessage treats an empty list as every kind but heartbeats.
func (t *Tactic) matchesMessage(message wire.Message) bool {
	kind := getMessageKind(message)
	return slices.Contains(t.Messages, kind) || len(t.Messages) == 0 && kind != "Heartbeat"
}

// attacker is the state of a strategy's tactics.
type attacker struct {
	// actions holds the action of each tactic.
	actions []action
	// requestCount counts the colluding principals' requests.
	requestCount int
	// turn rotates senders and targets.
	turn int
	// lastMessages holds the latest message of each kind that a Byzantine member received.
	lastMessages map[string]wire.Message
	// reportedLocks holds the view changes that were forged, since a second version would be evidence.
	reportedLocks map[certificate.Rank]*certificate.QC
	chain         forgedChain
	// firstInventedCut is the first one of its view that the action invent has changed.
	firstInventedCut wire.Cut
	// usedAction is the request whose approval the action use revokes, or nil.
	usedAction *certificate.Request
	// isCensored, unless nil, selects inputs that Byzantine members drop whatever the tactics say.
	isCensored func(*state.Input) bool
}

// countLaterPeers counts the members after this one that are, like it, honest or Byzantine.
func (r *livenessRun) countLaterPeers(member *node) int {
	peers := r.honest
	if member.isByzantine {
		peers = r.byzantine
	}
	return len(peers) - 1 - slices.Index(peers, member)
}

// isInSet treats the empty name as the set of all members.
func (r *livenessRun) isInSet(name string, member *node) bool {
	return name == "" || memberSets[name](r, member)
}

func (r *livenessRun) selectMembers(name string, members []*node) []*node {
	return filter(members, func(member *node) bool { return r.isInSet(name, member) })
}

func (r *livenessRun) isActive(t *Tactic) bool {
	elapsed := r.now - r.startedAt - convertToDuration(t.StartMs)
	if t.PerView {
		elapsed = r.now - r.viewStartedAt - convertToDuration(t.StartMs)
	}
	if r.stress != nil && r.now >= r.stress.loadEndsAt {
		return false
	}
	if elapsed < 0 || t.When != "" && r.getLeader().isByzantine != (t.When == whenByzantineLeader) {
		return false
	}
	if t.PeriodMs > 0 {
		elapsed %= convertToDuration(t.PeriodMs)
	}
	return t.ActiveMs == 0 || elapsed < convertToDuration(t.ActiveMs)
}

func (r *livenessRun) isApplicable(t *Tactic, byzantine *node) bool {
	return r.isActive(t) && r.isInSet(t.From, byzantine)
}

func (r *livenessRun) startTactics() {
	r.attacker.lastMessages, r.attacker.reportedLocks = make(map[string]wire.Message), make(map[certificate.Rank]*certificate.QC)
	r.adversary.rewrites, r.adversary.receive = []rewrite{r.interceptMessage}, r.receiveAsByzantine
	for i := range r.strategy.Tactics {
		t := &r.strategy.Tactics[i]
		action := actions[t.Action]
		r.attacker.actions = append(r.attacker.actions, action)
		if t.Action == actionDisconnect {
			r.startDisconnecting(t)
		}
		if action.repeat == nil {
			continue
		}
		r.repeatEvery(t.getInterval(), func() {
			senders := filter(r.selectMembers(t.From, r.byzantine), func(member *node) bool { return member.process != nil })
			if r.isActive(t) && (len(senders) > 0 || t.Action == actionSubmit) {
				r.attacker.turn++
				action.repeat(r, t, senders)
			}
		})
	}
}

func (s *simulation) repeatEvery(interval time.Duration, run func()) {
	s.scheduleAfter(interval, func() {
		run()
		s.repeatEvery(interval, run)
	})
}

func (r *livenessRun) startDisconnecting(t *Tactic) {
	var closed [2][]*node
	reconnect := func() {}
	r.repeatEvery(leaderPollInterval, func() {
		var next [2][]*node
		if r.isActive(t) {
			next = [2][]*node{r.selectMembers(t.From, r.byzantine), r.selectMembers(t.To, r.honest)}
		}
		if slices.Equal(next[0], closed[0]) && slices.Equal(next[1], closed[1]) {
			return
		}
		reconnect()
		closed = next
		isFrom, isTo := makeNodeSet(next[0]), makeNodeSet(next[1])
		reconnect = r.addRule(rule{isClosed: func(a, b *node) bool { return isFrom[a.index] && isTo[b.index] || isFrom[b.index] && isTo[a.index] }})
	})
}

// interceptMessage applies the tactics to what a Byzantine member's replica sends.
func (r *livenessRun) interceptMessage(_ *adversary, from *node, message wire.Message, targets []*node) bool {
	if _, isGossip := message.(*wire.Gossip); isGossip {
		return true // Byzantine members do not accuse each other.
	}
	for i, action := range r.attacker.actions {
		if t := &r.strategy.Tactics[i]; action.intercept != nil && action.intercept(r, t, from, message, targets) {
			return true
		}
	}
	r.attacker.chain.observeSent(message)
	r.sendRewritten(from, message, targets)
	return true
}

// sendRewritten sends message to the Byzantine targets, and to each honest one what the tactics make of it.
func (r *livenessRun) sendRewritten(from *node, original wire.Message, targets []*node) {
	type version struct {
		message wire.Message
		delay   time.Duration
	}
	var versions []version
	var recipients [][]*node
	for _, target := range targets {
		sent := version{message: original}
		for i, action := range r.attacker.actions {
			t := &r.strategy.Tactics[i]
			if action.rewrite != nil && sent.message != nil && target.isHonest() && r.isApplicable(t, from) && r.isInSet(t.To, target) {
				message, delay := action.rewrite(r, t, sent.message)
				sent = version{message, sent.delay + delay}
			}
		}
		if sent != (version{message: original}) {
			r.count(CounterRewrittenMessage)
		}
		if index := slices.Index(versions, sent); index >= 0 {
			recipients[index] = append(recipients[index], target)
		} else if sent.message != nil {
			versions, recipients = append(versions, sent), append(recipients, []*node{target})
		}
	}
	for i, sent := range versions {
		if sent.delay == 0 {
			r.send(from, sent.message, recipients[i]...)
		} else {
			r.adversary.sendLater(sent.delay, from, sent.message, recipients[i])
		}
	}
}

// getCensorshipMode returns 0 for a Forward, 1 for the QC of a manifest from its origin, and 2 for one from a member that times it, or for an overdue input.
func getCensorshipMode(from *node, message wire.Message) (mode int, carriesInputs bool) {
	switch message := message.(type) {
	case *wire.Forward:
		return 0, true
	case *wire.ManifestQC:
		if message.Origin == from.id {
			return 1, true
		}
		return 2, true
	case *wire.OverdueOffer, *wire.OverdueForward:
		return 2, true
	}
	return 0, false
}

// receiveAsByzantine drops or delays the inputs that a tactic censors, and the QC of any manifest with one. The tactic's
// Count is the number of honest principals affected, and its Mode the first of getCensorshipMode that is not; 0 means all.
func (r *livenessRun) receiveAsByzantine(receiver *process, from *node, message wire.Message) {
	r.attacker.lastMessages[getMessageKind(message)] = message
	mode, carriesInputs := getCensorshipMode(from, message)
	if !carriesInputs {
		receiver.replica.Receive(receiver.readClocks(), from.id, r.hideComplaint(receiver.node, message))
		return
	}
	if r.attacker.isCensored != nil {
		message, _ = r.splitCensored(message, r.attacker.isCensored)
	}
	for i := range r.strategy.Tactics {
		t := &r.strategy.Tactics[i]
		if message == nil || t.Action != actionCensor || !r.isApplicable(t, receiver.node) || !r.isInSet(t.To, from) || t.Mode > 0 && mode >= t.Mode {
			continue
		}
		var censored wire.Message
		message, censored = r.splitCensored(message, r.selectPrincipals(t.Count))
		if censored != nil && t.DelayMs > 0 {
			receiver.post(convertToDuration(t.DelayMs), func() { r.injectMessage(receiver, from, censored) })
		}
	}
	if message != nil {
		r.injectMessage(receiver, from, message)
	}
}

// selectPrincipals matches the inputs of the first count honest principals. For 0 it returns nil, which stands for all inputs.
func (r *livenessRun) selectPrincipals(count int) func(*state.Input) bool {
	if count == 0 {
		return nil
	}
	targets := r.clients.engineers[:min(count, honestPrincipalCount)]
	return func(input *state.Input) bool {
		return slices.ContainsFunc(targets, func(target principal) bool { return target.name == input.Principal() })
	}
}

// splitCensored divides a Forward between its results, and returns any other message as one of them. Either may be nil.
func (r *livenessRun) splitCensored(message wire.Message, isCensored func(*state.Input) bool) (allowed, censored wire.Message) {
	if isCensored == nil {
		r.count(CounterCensoredMessage)
		return nil, message
	}
	inputs := r.adversary.ordering.listInputs(message)
	if !slices.ContainsFunc(inputs, isCensored) {
		return message, nil
	}
	r.count(CounterCensoredMessage)
	if _, isForward := message.(*wire.Forward); !isForward {
		return nil, message
	}
	for _, forward := range makeForwards(filter(inputs, func(input *state.Input) bool { return !isCensored(input) })) {
		allowed = forward
	}
	return allowed, makeForwards(filter(inputs, isCensored))[0]
}

// injectMessage hands a message with inputs to a Byzantine member's replica, and to the chain that replaces its cuts.
func (r *livenessRun) injectMessage(receiver *process, from *node, message wire.Message) {
	if chain := &r.attacker.chain; chain.isLeading(r, receiver.node) {
		chain.addMessage(message)
	}
	receiver.replica.Receive(receiver.readClocks(), from.id, message)
}

// injectInputs has a Byzantine leader put inputs in its cuts, as far as they fit.
func (r *livenessRun) injectInputs(leader *process, inputs []*state.Input) {
	for _, forward := range makeForwards(inputs) {
		r.attacker.turn++
		r.injectMessage(leader, r.honest[r.attacker.turn%len(r.honest)], forward)
	}
}
