package sim

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// The attacker has the keys of colluderCount principals.
	colluderPrefix       = "colluder-"
	colluderCount        = 10
	honestPrincipalCount = 100
)

// A skewed load has the distribution of bulwark-lab's, in which the busiest principal sends 13.5%.
const (
	zipfExponent  = 1.05
	zipfRankCount = 4000
	// Ranks from tailStart on share the remaining principals, since thousands of keys would slow every run.
	tailStart     = honestPrincipalCount / 2
	largeFraction = 0.03
)

// The bounds hold up to the load of an incident. With a skewed load, these rates are about 4,500 units a second, and 300 of the busiest principal.
const incidentRequestRate, incidentDeviceRate = 2000, 2400

// largeShapes are drawn with equal probability.
var largeShapes = []requestShape{{paddingSize: 1000}, {paddingSize: 1000}, {paddingSize: 2000}, {paddingSize: 4000}, {gateCount: 60}}

// placeholderSignature is valid for any request in a liveness run, which saves signing and verifying it.
var placeholderSignature = certificate.Signature{1}

// honestLoad is the open-loop load of a liveness run.
type honestLoad struct {
	calls   []*call
	waiting map[certificate.RequestKey]*call
	// clients holds a gateway for each site, or else the light clients. Each is created by its first call.
	clients []*client
	// pinnedClient has only one member.
	pinnedClient *client
	cutOff       siteCutOff
	ports        [maxNodeCount]*apiPort
	// committedHeight is the highest that any member has committed.
	committedHeight uint64
	// These count what the clients have sent, their refusals for overload, and the QCs that those on a host have verified.
	submissionCount, tickCount, queryCount, refusalCount, verifiedQCCount int
	// answeredCount is the length of a prefix of calls that is answered.
	answeredCount int
	contexts      map[requestShape]certificate.Context
	ranks         *rand.Zipf
}

func (l *honestLoad) findOldestWaiting() *call {
	for ; l.answeredCount < len(l.calls); l.answeredCount++ {
		if oldest := l.calls[l.answeredCount]; oldest.answeredAt == 0 {
			return oldest
		}
	}
	return nil
}

// costlyAction is that of a request with a set.
const costlyAction = "floodgate.inspect"

// requestShape sets the cost of a request. Its zero value is an ordinary request.
type requestShape struct {
	paddingSize int
	// gateCount is the size of a set, for which the policy's cost is quadratic. The
	// policy never reaches that condition, so the cost takes simulated time only.
	gateCount int
}

// makeRequest returns a request of sender with an ID of idTime.
func (r *livenessRun) makeRequest(sender principal, idTime certificate.Timestamp, shape requestShape) *certificate.Request {
	context, found := r.load.contexts[shape]
	if !found {
		fields := map[string]any{"percent": int64(50)}
		if shape.paddingSize > 0 {
			fields["padding"] = strings.Repeat("x", shape.paddingSize)
		}
		if shape.gateCount > 0 {
			gates := make([]any, shape.gateCount)
			for i := range gates {
				gates[i] = int64(i)
			}
			fields["gates"] = gates
		}
		context = must(certificate.NewContext(fields))
		r.load.contexts[shape] = context
	}
	random, action := r.drawHash(), "floodgate.open"
	if shape.gateCount > 0 {
		action = costlyAction
	}
	return &certificate.Request{
		Kind: certificate.RequestAction, ID: certificate.MakeRequestID(idTime.Time(), [10]byte(random[:])),
		Principal: sender.name, KeyID: sender.keyID, Signature: placeholderSignature,
		Action: action, Resource: "floodgate/north/0001", Context: context,
	}
}

// drawHonestRequest returns the next request of the load.
func (r *livenessRun) drawHonestRequest() *certificate.Request {
	if !r.strategy.IsLoadSkewed {
		return r.makeRequest(choose(r.simulation, r.clients.engineers...), r.getTrueTime(), requestShape{})
	}
	index, shape := int(r.load.ranks.Uint64()), requestShape{}
	if index >= tailStart {
		index = tailStart + index%(honestPrincipalCount-tailStart)
	}
	if r.drawChance(largeFraction) {
		shape = choose(r.simulation, largeShapes...)
	}
	return r.makeRequest(r.clients.engineers[index], r.getTrueTime(), shape)
}

// startLoad sends requests from every site.
func (r *livenessRun) startLoad() {
	r.load.waiting, r.load.contexts = make(map[certificate.RequestKey]*call), make(map[requestShape]certificate.Context)
	r.load.ranks = rand.NewZipf(r.random, zipfExponent, 1, zipfRankCount-1)
	r.load.clients = make([]*client, r.network.siteCount)
	if r.strategy.LightClients {
		r.load.clients = make([]*client, lightClientCount)
	}
	r.clients.observeCommit = func(member *process, commit *consensus.Commit) { r.getPort(member).resolveCommit(commit) }
	r.clients.observeRefusal = func(member *process, input *state.Input, err error) { r.getPort(member).resolveRefusal(input, err) }
	if r.strategy.DeviceRate > 0 {
		r.repeatEvery(time.Second/time.Duration(r.strategy.DeviceRate), func() {
			r.startCall(makeInput(r.makeRequest(choose(r.simulation, r.clients.engineers[tailStart:]...), r.getTrueTime(), requestShape{})), r.drawSite())
		})
	}
	if r.strategy.Stress != nil {
		r.startStress()
		return
	}
	r.repeat(time.Second/time.Duration(r.strategy.RequestRate), func() bool {
		r.startCall(makeInput(r.drawHonestRequest()), r.drawSite())
		return true
	})
}

func (r *livenessRun) drawSite() int { return r.random.IntN(r.network.siteCount) }

// startCall sends input from the gateway of site, or from a random light client there.
func (r *livenessRun) startCall(input *state.Input, site int) *call {
	siteCount := r.network.siteCount
	index := site + siteCount*r.random.IntN(len(r.load.clients)/siteCount)
	if r.load.clients[index] == nil {
		members := r.nodes
		if !r.strategy.LightClients && r.strategy.ByzantineAPI == "" {
			members = r.honest
		}
		r.load.clients[index] = r.newClient(site, members)
	}
	return r.load.clients[index].startCall(input)
}

// startUnhedgedCall sends input from a client at the first site that is restricted to one honest member, of that site if it has one.
func (r *livenessRun) startUnhedgedCall(input *state.Input) *call {
	if r.load.pinnedClient == nil {
		candidates := filter(r.honest, func(member *node) bool { return member.site == 0 })
		if len(candidates) == 0 {
			candidates = r.honest
		}
		r.load.pinnedClient = r.newClient(0, []*node{choose(r.simulation, candidates...)})
	}
	return r.load.pinnedClient.startCall(input)
}

// submitInputs sends the inputs of an attacker. Outside a stress run they bypass the budgets of the API port.
func (r *livenessRun) submitInputs(delay time.Duration, target *process, inputs ...*state.Input) {
	if r.stress != nil {
		for _, input := range inputs {
			r.getPort(target).receiveSubmission(input.Principal(), input)
		}
		return
	}
	target.machine.Authenticate(inputs)
	target.post(delay+batchCost+signatureCost, func() {
		r.chargeCost(itemCost * time.Duration(len(inputs)))
		target.replica.Submit(target.readClocks(), inputs)
	})
}
