package sim

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

// dropped is the delay of a message that is lost.
const dropped time.Duration = -1

// rule is a network fault. It returns the extra delay of a message, or dropped.
type rule struct {
	getDelay func(from, to *node, message wire.Message) time.Duration
	// isClosed, if not nil, reports that two nodes see their connection close.
	isClosed func(a, b *node) bool
}

// network delivers messages in order on each link, unless a rule interferes.
type network struct {
	siteCount    int
	siteDelays   [maxSiteCount][maxSiteCount]time.Duration
	lastArrivals [maxNodeCount][maxNodeCount]time.Duration
	rules        []*rule
	// links is nil in a run without limits on bandwidth and CPU time.
	links *links
	// duplicateProbability applies to every message.
	duplicateProbability float64
}

func (n *network) initialize(s *simulation) {
	// A small council needs few sites to have relays.
	n.siteCount = max(choose(s, 1, 2, maxSiteCount), min(s.config.MemberCount/4, maxSiteCount))
	maxDelay := choose(s, 300*time.Microsecond, 5*time.Millisecond, 30*time.Millisecond)
	for a := range maxSiteCount {
		n.siteDelays[a][a] = 100 * time.Microsecond
		for b := range a {
			n.siteDelays[a][b] = s.drawDuration(maxDelay/5, maxDelay)
			n.siteDelays[b][a] = n.siteDelays[a][b]
		}
	}
}

// addRule applies added until the returned function is called.
func (s *simulation) addRule(added rule) (remove func()) {
	s.network.rules = append(s.network.rules, &added)
	s.refreshConnections()
	return func() {
		s.network.rules = slices.DeleteFunc(s.network.rules, func(other *rule) bool { return other == &added })
		s.refreshConnections()
	}
}

// dropMessages loses every message that isDropped selects.
func (s *simulation) dropMessages(isDropped func(from, to *node, message wire.Message) bool) (remove func()) {
	return s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if isDropped(from, to, message) {
			return dropped
		}
		return 0
	}})
}

// partition closes the connections between side and all other nodes.
func (s *simulation) partition(side []*node) (heal func()) {
	isInside := makeNodeSet(side)
	return s.addRule(rule{isClosed: func(a, b *node) bool { return isInside[a.index] != isInside[b.index] }})
}

func makeNodeSet(nodes []*node) *[maxNodeCount]bool {
	set := new([maxNodeCount]bool)
	for _, member := range nodes {
		set[member.index] = true
	}
	return set
}

// isConnected reports that both nodes run, and each has the other in its membership.
func (s *simulation) isConnected(a, b *node) bool {
	if a.id == b.id || a.process == nil || b.process == nil {
		return false
	}
	if len(s.memberships) > 1 {
		_, isAKnown := b.process.ledger.Council().Membership().Find(a.id)
		_, isBKnown := a.process.ledger.Council().Membership().Find(b.id)
		if !isAKnown || !isBKnown {
			return false
		}
	}
	return !slices.ContainsFunc(s.network.rules, func(fault *rule) bool { return fault.isClosed != nil && fault.isClosed(a, b) })
}

// canExchange reports that a request from client would now be answered by server.
func (s *simulation) canExchange(client, server *node) bool {
	return s.isConnected(client, server) && !server.process.isPaused &&
		s.getExtraDelay(client, server, &wire.BlockRequest{}) != dropped && s.getExtraDelay(server, client, &wire.Blocks{}) != dropped
}

// refreshConnections makes each process notice, after a delay, which peers it reaches.
func (s *simulation) refreshConnections() {
	for _, member := range s.nodes {
		if process := member.process; process != nil {
			process.post(s.drawLogDuration(time.Millisecond, 100*time.Millisecond), process.reportConnections)
		}
	}
}

func (p *process) reportConnections() {
	var current [len(p.connections)]*process
	for _, peer := range p.sim.nodes {
		if p.sim.isConnected(p.node, peer) {
			current[peer.id] = peer.process
		}
	}
	for _, peer := range p.sim.nodes {
		previous := p.connections[peer.id]
		if previous == current[peer.id] {
			continue
		}
		p.connections[peer.id] = current[peer.id]
		if previous != nil {
			p.replica.SetConnected(p.readClocks(), peer.id, false)
		}
		if current[peer.id] != nil {
			p.replica.SetConnected(p.readClocks(), peer.id, true)
		}
	}
}

func (s *simulation) getExtraDelay(from, to *node, message wire.Message) (total time.Duration) {
	for _, fault := range s.network.rules {
		if fault.getDelay != nil {
			delay := fault.getDelay(from, to, message)
			if delay == dropped {
				return dropped
			}
			total += delay
		}
	}
	return total
}

// send shows message to the checker and the adversary, and passes it to targets
// through its wire encoding.
func (s *simulation) send(from *node, message wire.Message, targets ...*node) {
	frame := wire.Encode(message)
	var sendTime [8]byte
	binary.BigEndian.PutUint64(sendTime[:], uint64(s.now))
	s.result.Digest = crc32.Update(crc32.Update(s.result.Digest, crc32.IEEETable, sendTime[:]), crc32.IEEETable, frame)
	decoded, err := wire.Decode(frame)
	if err != nil {
		if from.isHonest() {
			s.reportViolation(ViolationMemberFailure, "%s sent a message that does not decode: %v", from, err)
		}
		return
	}
	s.checker.observeMessage(from, decoded)
	s.adversary.observeMessage(from, decoded)
	for _, to := range targets {
		if !s.isConnected(from, to) {
			continue
		}
		s.deliver(from, to, decoded, frame)
		if s.drawChance(s.network.duplicateProbability) {
			s.deliver(from, to, decoded, frame)
		}
	}
}

// deliver sends frame, of which message is the decoding, or nil if it is malformed.
func (s *simulation) deliver(from, to *node, message wire.Message, frame []byte) {
	extraDelay := s.getExtraDelay(from, to, message)
	if extraDelay == dropped {
		return
	}
	s.chargeCost(sendCost)
	from.chargeHostCost(socketWriteCost + byteCost*time.Duration(len(frame))/2)
	sentAt := from.port.passFrame(s.now, len(frame))
	if s.network.links != nil {
		sentAt = s.network.links.sendBytes(sentAt, from, to, len(frame))
	}
	delay, lastArrival := s.network.siteDelays[from.site][to.site], &s.network.lastArrivals[from.index][to.index]
	*lastArrival = max(*lastArrival, sentAt+delay+s.drawDuration(0, delay/10))

	receiver, sent := to.process, delivery{from, frame, message, from.process.history.watermarks[to.id]}
	if reply, isReply := message.(*wire.RecoveryReply); isReply && to.isByzantine {
		sent.message = hideStatements(reply) // a Byzantine member ignores proof that it has signed elsewhere
	}
	if delay = *lastArrival - s.now + extraDelay; receiver.cpu != nil {
		receiver.getReader(from).expectFrame(delay, sent)
	} else {
		receiver.post(delay, func() { receiver.receiveMessage(sent) })
	}
}

func (p *process) receiveMessage(received delivery) {
	s, from, message := p.sim, received.from, received.message
	if s.config.TraceMessages {
		s.tracef("%s -> %s %s", from, p.node, describeMessage(message))
	}
	p.countDelivery(from, message)
	p.observeDelivery(from, message, received.witnessed)
	switch {
	case p.node.isByzantine && s.adversary.receiveForLane(p.node, from, message):
	case p.node.isByzantine && s.adversary.receive != nil:
		s.adversary.receive(p, from, message)
	default:
		p.replica.Receive(p.readClocks(), from.id, message)
	}
}

// countDelivery counts the routes by which inputs reach an honest member.
func (p *process) countDelivery(from *node, message wire.Message) {
	s := p.sim
	if p.node.isByzantine {
		return
	}
	switch message := message.(type) {
	case *wire.Batch:
		if from.id != message.Origin {
			s.count(CounterFetchedBatch)
		}
	case *wire.Cut:
		if from.isHonest() && !s.isLivenessRun && from.id != p.replica.Status().Leader {
			s.count(CounterRepairedCut)
		}
		if len(message.Inline) > 0 {
			s.count(CounterInlineInput)
		}
		named := filter(message.Entries, func(entry wire.Entry) bool { return !entry.IsEmpty() })
		if len(named) > 0 {
			s.count(CounterManifest)
		}
		if slices.ContainsFunc(named, func(entry wire.Entry) bool {
			return int(entry.Origin) < len(s.nodes) && s.nodes[entry.Origin].isByzantine
		}) {
			s.count(CounterByzantineManifest)
		}
	}
}

func describeManifest(manifest *wire.Manifest) string {
	return fmt.Sprintf(" view=%d origin=m%d sequence=%d batches=%d size=%d", manifest.View, manifest.Origin, manifest.Sequence, len(manifest.Batches), manifest.GetSize())
}

func describeMessage(message wire.Message) string {
	description := wire.GetName(message)
	switch message := message.(type) {
	case *wire.Heartbeat:
		return fmt.Sprintf("%s %s epoch=%d view=%d target=%d base=%t committed=%d prepared=%d", description,
			message.State, message.Epoch, message.View, message.TargetView, message.HasBase, message.CommittedHeight, message.PreparedHeight)
	case *wire.QC:
		return description + " " + describeStatement(&message.Statement)
	case *wire.Forward, *wire.Batch:
		return fmt.Sprintf("%s count=%d", description, countInputs(message))
	case *wire.Manifest:
		return description + describeManifest(message)
	case *wire.ManifestQC:
		return description + describeManifest(&message.Manifest)
	case *wire.Cut:
		description += fmt.Sprintf(" epoch=%d view=%d height=%d inline=%d", message.Epoch, message.View, message.Height, countInputs(message))
		for _, entry := range message.Entries {
			description += fmt.Sprintf(" m%d=%d", entry.Origin, entry.Sequence)
		}
	case *wire.CutRequest:
		return fmt.Sprintf("%s above=%d demanded=%d", description, message.AboveHeight, message.DemandedHeight)
	}
	for _, statement := range listStatements(message) {
		description += fmt.Sprintf(" [m%d %s]", statement.Signer, describeStatement(&statement.Statement))
	}
	return description
}
