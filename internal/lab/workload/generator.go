package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// zipfExponent gives the busiest of 4,000 principals 13% of the requests.
	zipfExponent   = 1.05
	deniedFraction = 0.1
)

var (
	causes = []string{
		"Scheduled maintenance", "Storm preparation", "Operator handover", "Alarm follow-up", "Dispatch order", "Annual inspection",
		"Sensor calibration", "Load balancing", "Fault isolation", "Restoration step", "Seasonal adjustment", "Contractor access",
		"Compliance test", "Forecast change", "Capacity trial", "Customer outage",
	}
	references = []string{"work order", "runbook step", "permit", "shift log", "switching plan", "alarm", "call", "method sheet"}
)

// Generator draws the requests of the default load. It is not safe for
// concurrent use. The same seed gives the same requests.
type Generator struct {
	population     *Population
	random         *rand.Rand
	principalRanks *rand.Zipf
	resourceRanks  *rand.Zipf
}

// NewGenerator returns a generator over GetPopulation.
func NewGenerator(seed uint64) *Generator {
	random := rand.New(rand.NewPCG(seed, 0))
	return &Generator{
		population: GetPopulation(), random: random,
		principalRanks: rand.NewZipf(random, zipfExponent, 1, PrincipalCount-1),
		resourceRanks:  rand.NewZipf(random, zipfExponent, 1, resourcesPerOperation-1),
	}
}

// DrawPrincipal returns a principal from a Zipf distribution, eng-0000 most often.
func (g *Generator) DrawPrincipal() *Principal {
	return g.population.Principals[g.principalRanks.Uint64()]
}

// drawResponder returns a principal that may mark requests urgent.
func (g *Generator) drawResponder() *Principal {
	return g.population.Principals[g.random.IntN(PrincipalCount/responderInterval)*responderInterval+responderInterval/2]
}

// DrawRequest returns an unsigned request of principal whose ID holds the time
// now. Signed, it has about 250 bytes. The default policy denies a tenth.
func (g *Generator) DrawRequest(principal *Principal, now time.Time) certificate.Request {
	operationIndex := g.random.IntN(len(operations)/len(disciplines))*len(disciplines) + principal.discipline
	operation := operations[operationIndex]
	values := map[string]any{
		operation.parameter: g.random.IntN(operation.limit + 1),
		"ticket":            fmt.Sprintf("%s-%07d", [...]string{"CHG", "INC"}[g.random.IntN(2)], 4_100_000+g.random.IntN(100_000)),
		"console":           fmt.Sprintf("ops-%03d", g.random.IntN(1000)),
		"mfa":               true,
	}
	if g.random.Float64() < deniedFraction {
		switch g.random.IntN(10) {
		case 0:
			delete(values, "mfa") // an evaluation error in a forbid policy
		case 1, 2:
			values["mfa"] = false
		case 3, 4:
			values["ticket"] = "none"
		default:
			values[operation.parameter] = operation.limit + 1 + g.random.IntN(operation.limit)
		}
	}
	return certificate.Request{
		Kind:      certificate.RequestAction,
		ID:        g.drawID(now),
		Principal: principal.Name,
		Justification: fmt.Sprintf("%s, see %s %d",
			causes[g.random.IntN(len(causes))], references[g.random.IntN(len(references))], g.random.IntN(10_000)),
		Action:   operation.action,
		Resource: g.population.Resources[operationIndex*resourcesPerOperation+int(g.resourceRanks.Uint64())].Name,
		Context:  buildContext(values),
	}
}

func (g *Generator) drawID(now time.Time) certificate.RequestID {
	var random [10]byte
	binary.BigEndian.PutUint64(random[:], g.random.Uint64())
	binary.BigEndian.PutUint16(random[8:], uint16(g.random.Uint32()))
	return certificate.MakeRequestID(now, random)
}
