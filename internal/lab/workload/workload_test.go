package workload_test

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

var origin = time.Unix(1_800_000_000, 0)

func TestDefaultLoadIsPoissonZipfAndAbout250Bytes(t *testing.T) {
	load := workload.Poisson{Seed: 1, Phases: []workload.Phase{{Rate: 2000, Duration: time.Hour}}, End: 5 * time.Second, UrgentFraction: 0.01}
	arrivals := slices.Collect(load.Generate(origin))
	if !reflect.DeepEqual(arrivals, slices.Collect(load.Generate(origin))) {
		t.Error("one seed gave two different loads")
	}
	var totalSize, busiestCount, longGapCount, urgentCount float64
	for i, arrival := range arrivals {
		if err := arrival.Request.Sign(certificate.Hash{}, arrival.Principal); err != nil {
			t.Fatal(err)
		}
		totalSize += float64(len(arrival.Request.Encode()))
		if arrival.Principal.Name == "eng-0000" {
			busiestCount++
		}
		if i > 0 && arrival.Offset-arrivals[i-1].Offset > time.Second/2000 {
			longGapCount++
		}
		if arrival.Request.Urgent && slices.Contains(arrival.Principal.Roles, certificate.RoleResponder) {
			urgentCount++
		}
	}
	count := float64(len(arrivals))
	for name, values := range map[string]struct{ actual, expected, tolerance float64 }{
		"request count":                {count, 10_000, 400},
		"mean size":                    {totalSize / count, 250, 15},
		"share of eng-0000":            {busiestCount / count, 0.135, 0.02},
		"share of gaps above the mean": {longGapCount / count, 1 / math.E, 0.02},
		"share of urgent requests":     {urgentCount / count, 0.01, 0.005},
	} {
		if math.Abs(values.actual-values.expected) > values.tolerance {
			t.Errorf("%s is %v, expected %v ± %v", name, values.actual, values.expected, values.tolerance)
		}
	}
}

func TestPhasesRepeatWithIdleGaps(t *testing.T) {
	phases, err := workload.ParsePhases("1000:1s, 0:1s")
	if err != nil {
		t.Fatal(err)
	}
	var counts [5]int
	for arrival := range (workload.Poisson{Phases: phases, End: 5 * time.Second}).Generate(origin) {
		counts[arrival.Offset/time.Second]++
	}
	if counts[1]+counts[3] != 0 || min(counts[0], counts[2], counts[4]) < 850 {
		t.Errorf("requests by second are %v, expected about 1000 and 0 in turn", counts)
	}
	for _, text := range []string{"", "5", "-1:1s", "NaN:1s", "1:0s"} {
		if _, err := workload.ParsePhases(text); err == nil {
			t.Errorf("ParsePhases(%q) succeeded", text)
		}
	}
}

const exampleTrace = `{"at_ms": 30, "principal": "eng-0001", "action": "a", "resource": "r", "context": {"n": 2}, "id": "x"}
{"at_ms": 10, "principal": "eng-0001", "action": "a", "resource": "r", "context": {"n": 1}, "id": "x"}

{"at_ms": 40, "principal": "eng-3999", "action": "a", "resource": "r", "id": "x"}
{"at_ms": 50, "principal": "eng-0001", "action": "a", "resource": "r"}
{"at_ms": 50.5, "principal": "eng-0001", "action": "a", "resource": "r", "context": {}}
`

func TestTraceLinesShareAnIDByPrincipalAndLabel(t *testing.T) {
	trace, err := workload.ReadTrace(strings.NewReader(exampleTrace))
	if err != nil {
		t.Fatal(err)
	}
	var ids []certificate.RequestID
	for arrival := range trace.Generate(origin) {
		ids = append(ids, arrival.Request.ID)
	}
	if ids[0] != ids[1] || len(slices.Compact(slices.Clone(ids))) != 4 {
		t.Errorf("IDs are %v, expected only the first two to be equal", ids)
	}
	if expected := certificate.TimestampOf(origin.Add(10 * time.Millisecond)); ids[0].Time() != expected {
		t.Errorf("the first ID has time %v, expected %v", ids[0].Time(), expected)
	}
	if trace.Duration() != 50500*time.Microsecond {
		t.Errorf("the duration is %v, expected 50.5ms", trace.Duration())
	}
}

func TestBadTracesNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                       "no requests",
		"\n{":                                    "line 2",
		`{"principal": "eng-4000"}`:              `line 1: principal "eng-4000"`,
		`{"principal": "eng-0000", "at_ms": -1}`: "at_ms is -1",
	} {
		if _, err := workload.ReadTrace(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ReadTrace(%q) returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func FuzzReadTrace(f *testing.F) {
	f.Add(exampleTrace)
	f.Fuzz(func(t *testing.T, text string) {
		if trace, err := workload.ReadTrace(strings.NewReader(text)); err == nil && trace.Duration() < 0 {
			t.Fatalf("the duration is %v", trace.Duration())
		}
	})
}

func FuzzParsePhases(f *testing.F) {
	f.Add("2000:20s,0:5s,6000:1s")
	f.Fuzz(func(t *testing.T, text string) {
		phases, err := workload.ParsePhases(text)
		for _, phase := range phases {
			if err == nil && (!(phase.Rate >= 0) || math.IsInf(phase.Rate, 0) || phase.Duration <= 0) {
				t.Fatalf("%q is parsed as the phase %+v", text, phase)
			}
		}
	})
}

func TestFloodHasItsPrincipalsAndRequestSize(t *testing.T) {
	principals := workload.GetPopulation().Principals[10:13]
	for _, size := range []int{workload.MinPaddedSize, 4000, certificate.MaxRequestSize} {
		flood := workload.Poisson{Phases: []workload.Phase{{Rate: 300, Duration: time.Second}}, End: time.Second, Principals: principals, RequestSize: size}
		index := 0
		for arrival := range flood.Generate(time.Now()) {
			if err := arrival.Request.Sign(certificate.Hash{}, arrival.Principal); err != nil {
				t.Fatal(err)
			}
			if actualSize := len(arrival.Request.Encode()); actualSize != size || arrival.Principal != principals[index%len(principals)] {
				t.Fatalf("request %d has %d bytes and principal %s, expected %d bytes and each principal in turn", index, actualSize, arrival.Principal.Name, size)
			}
			index++
		}
	}
}
