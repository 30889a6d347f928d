package apitest

import (
	"slices"
	"sync"
	"time"
)

// lineLog collects the lines of a slog handler, which writes each with one call.
type lineLog struct {
	mutex sync.Mutex
	lines []string
}

func (l *lineLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lines = append(l.lines, string(line))
	return len(line), nil
}

// ListLogLines returns the JSON lines that the member's server has logged.
func (m *Member) ListLogLines() []string {
	m.log.mutex.Lock()
	defer m.log.mutex.Unlock()
	return slices.Clone(m.log.lines)
}

// SumStage returns the count and the sum of the member's observations of a request stage.
func (m *Member) SumStage(stage string) (count int, total time.Duration) {
	families, err := m.registry.Gather()
	m.council.checkError(err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "bulwark_request_stage_seconds" && metric.GetLabel()[0].GetValue() == stage {
				histogram := metric.GetHistogram()
				return int(histogram.GetSampleCount()), time.Duration(histogram.GetSampleSum() * float64(time.Second)).Round(time.Microsecond)
			}
		}
	}
	return 0, 0
}
