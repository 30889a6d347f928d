package workload

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// MaxRate is the highest rate of a phase, in requests a second.
const MaxRate = 1e6

// MinPaddedSize is above the size in bytes of every request of the default load.
const MinPaddedSize = 400

// Arrival is an unsigned request and when to send it.
type Arrival struct {
	// Offset counts from the start of the load.
	Offset    time.Duration
	Principal *Principal
	Request   certificate.Request
	// RepeatCount is the number of earlier arrivals with the same principal and ID.
	RepeatCount int
}

// Phase is a period with a constant mean rate, in requests a second.
type Phase struct {
	Rate     float64
	Duration time.Duration
}

// ParsePhases parses a list such as "2000:20s,0:5s,6000:500ms".
func ParsePhases(text string) ([]Phase, error) {
	var phases []Phase
	for item := range strings.SplitSeq(text, ",") {
		rateText, durationText, _ := strings.Cut(strings.TrimSpace(item), ":")
		rate, rateError := strconv.ParseFloat(rateText, 64)
		duration, durationError := time.ParseDuration(durationText)
		if rateError != nil || durationError != nil || !(rate >= 0 && rate <= MaxRate) || duration < time.Millisecond {
			return nil, fmt.Errorf("phase %q is not RATE:DURATION with a rate of 0 to %.0f and at least 1ms, such as 2000:20s", item, MaxRate)
		}
		phases = append(phases, Phase{rate, duration})
	}
	return phases, nil
}

// Poisson describes an open-loop load with Poisson arrivals.
type Poisson struct {
	Seed uint64
	// Phases repeats from Start until End, which are offsets.
	Phases     []Phase
	Start, End time.Duration
	// UrgentFraction is the share of requests that responders send as urgent.
	UrgentFraction float64
	// Principals, if set, send equal shares of the requests.
	Principals []*Principal
	// RequestSize, if set, is the size in bytes of each signed request. It is at least MinPaddedSize.
	RequestSize int
	// IsVaried makes a few percent of the requests reviewed ones, fleets, and ones that expire before their use.
	IsVaried bool
}

// Generate returns the arrivals of a load that starts at the time origin.
func (p Poisson) Generate(origin time.Time) iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		generator, arrivalCount := NewGenerator(p.Seed), 0
		for offset := range p.generateOffsets(generator.random) {
			isUrgent := generator.random.Float64() < p.UrgentFraction
			var principal *Principal
			switch {
			case isUrgent:
				principal = generator.drawResponder()
			case len(p.Principals) == 0:
				principal = generator.DrawPrincipal()
			default:
				principal = p.Principals[arrivalCount%len(p.Principals)]
			}
			arrivalCount++
			request := generator.DrawRequest(principal, origin.Add(offset))
			if p.IsVaried {
				varyRequest(&request)
			}
			request.Urgent = isUrgent
			if p.RequestSize > 0 {
				padRequest(&request, p.RequestSize)
			}
			if !yield(Arrival{Offset: offset, Principal: principal, Request: request}) {
				return
			}
		}
	}
}

// padRequest adds a context field that brings the encoding of request to size bytes.
func padRequest(request *certificate.Request, size int) {
	values := request.Context.Map()
	values["padding"] = ""
	request.Context = buildContext(values)
	values["padding"] = strings.Repeat("x", max(size-len(request.Encode()), 0))
	request.Context = buildContext(values)
}

func (p Poisson) generateOffsets(random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for i, start := 0, p.Start; start < p.End; i++ {
			phase := p.Phases[i%len(p.Phases)]
			length := min(phase.Duration, p.End-start)
			// At rate 0 the first arrival is at +Inf.
			for seconds := random.ExpFloat64() / phase.Rate; seconds < length.Seconds(); seconds += random.ExpFloat64() / phase.Rate {
				if !yield(start + time.Duration(seconds*float64(time.Second))) {
					return
				}
			}
			start += length
		}
	}
}
