package submit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	submissions, loadReports prometheus.Counter
	// Authentication is timed for each batch, and the response for each request.
	authenticateSeconds, responseSeconds prometheus.Histogram
	stages                               *stageRecorder
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		stages:      newStageRecorder(factory),
		submissions: factory.NewCounter(prometheus.CounterOpts{Name: "bulwark_api_submissions_total", Help: "Requests submitted, including retries."}),
		loadReports: factory.NewCounter(prometheus.CounterOpts{Name: "bulwark_api_load_reports_total", Help: "Load reports sent to clients."}),
		authenticateSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "bulwark_api_authenticate_seconds", Help: "Time to queue and verify the signatures of one message.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 2, 12),
		}),
		responseSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "bulwark_api_response_seconds", Help: "Time from the arrival of a request to its certificate.",
			Buckets: prometheus.ExponentialBuckets(2e-3, 1.5, 22),
		}),
	}
}
