package member

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/transport"
)

type metrics struct {
	registry        *prometheus.Registry
	stages          map[replica.Stage]prometheus.Observer
	blockEntries    prometheus.Histogram
	malformedFrames prometheus.Counter
	breakGlass      prometheus.Counter
}

func newMetrics(m *member) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	registerStatusMetrics(factory, m)
	registerReviewMetrics(factory, m)
	registerTransportMetrics(factory, m)

	latencies := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "bulwark_stage_latency_seconds", Help: "Latency of each stage of a request, as this member sees it.",
		Buckets: prometheus.ExponentialBucketsRange(0.00025, 8, 31),
	}, []string{"stage"})
	stages := make(map[replica.Stage]prometheus.Observer)
	for _, stage := range []replica.Stage{
		replica.StageOrder, replica.StageVote, replica.StagePrepare, replica.StageCommit, replica.StageRequest,
	} {
		stages[stage] = latencies.WithLabelValues(string(stage))
	}
	return &metrics{
		registry: registry,
		stages:   stages,
		blockEntries: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "bulwark_block_entries", Help: "Entries in each committed block.", Buckets: prometheus.ExponentialBuckets(1, 2, 12),
		}),
		breakGlass: factory.NewCounter(prometheus.CounterOpts{
			Name: "bulwark_break_glass_total", Help: "Break-glass requests that were approved.",
		}),
		malformedFrames: factory.NewCounter(prometheus.CounterOpts{
			Name: "bulwark_malformed_frames_total", Help: "Frames from peers that did not decode.",
		}),
	}
}

func (m *metrics) observeBlock(block *certificate.Block) {
	m.blockEntries.Observe(float64(len(block.Entries)))
	for _, entry := range block.Entries {
		if summary, err := certificate.PeekEntry(entry); err == nil && summary.BreakGlass && summary.Outcome == certificate.OutcomeApproved {
			m.breakGlass.Inc()
		}
	}
}

func registerStatusMetrics(factory promauto.Factory, m *member) {
	addGauge := func(name, help string, read func(*replica.Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(m.status.Load()) })
	}
	addGauge("bulwark_epoch", "Current epoch.", func(s *replica.Status) float64 { return float64(s.Epoch) })
	addGauge("bulwark_view", "Current view within the epoch.", func(s *replica.Status) float64 { return float64(s.View) })
	addGauge("bulwark_leader", "Member ID of the current leader.", func(s *replica.Status) float64 { return float64(s.Leader) })
	addGauge("bulwark_height", "Height of the last committed block.", func(s *replica.Status) float64 { return float64(s.Height) })
	addGauge("bulwark_log_size", "Entries in the committed log.", func(s *replica.Status) float64 { return float64(s.LogSize) })
	addGauge("bulwark_block_time_seconds", "Unix time of the last committed block.",
		func(s *replica.Status) float64 { return float64(s.BlockTime) / 1e6 })
	addGauge("bulwark_live_peers", "Other members that are connected and send heartbeats.",
		func(s *replica.Status) float64 { return float64(s.LivePeerCount) })
	addGauge("bulwark_mempool_requests", "Requests that this member has admitted or is timing.",
		func(s *replica.Status) float64 { return float64(s.UnorderedCount) })
	addGauge("bulwark_convicted_members", "Current members whose key the log convicts.",
		func(s *replica.Status) float64 { return float64(len(s.Convicted)) })
	addGauge("bulwark_rolled_back_members", "Current members that the log shows to be faulty or to have lost part of their disk.",
		func(s *replica.Status) float64 { return float64(len(s.RolledBack)) })
	addGauge("bulwark_quorum_delay_seconds", "Round trip plus processing delay of the nearest quorum.",
		func(s *replica.Status) float64 { return s.QuorumDelay.Seconds() })
	addGauge("bulwark_clock_step_seconds", "Step of the wall clock that neither a certified block nor the peers have confirmed.",
		func(s *replica.Status) float64 { return s.ClockStep.Seconds() })
	addGauge("bulwark_members", "Members of the council.",
		func(*replica.Status) float64 { return float64(len(m.ledger.Council().Membership().Members())) })
	addGauge("bulwark_quorum_size", "Signatures that a certificate needs.",
		func(*replica.Status) float64 { return float64(m.ledger.Council().Membership().QuorumSize()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "bulwark_view_changes_total", Help: "New views seen to commit a block."},
		func() float64 { return float64(m.status.Load().ViewChangeCount) })

	for state := replica.StateSyncing; state <= replica.StateObserver; state++ {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "bulwark_state", Help: "1 for this member's state.", ConstLabels: prometheus.Labels{"state": state.String()},
		}, func() float64 { return convertToGauge(m.GetHealth().State == state) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bulwark_ready", Help: "1 if this member votes and has a recent commit, as /readyz reports."},
		func() float64 { return convertToGauge(m.GetHealth().IsReady()) })
}

func convertToGauge(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

func registerReviewMetrics(factory promauto.Factory, m *member) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bulwark_pending_requests", Help: "Requests that wait for reviewers."},
		func() float64 { return float64(len(m.ledger.Machine.Directory().ListPending())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bulwark_oldest_pending_age_seconds", Help: "Time for which the oldest pending request has waited for reviewers, or 0 if none waits.",
	}, func() float64 {
		directory := m.ledger.Machine.Directory()
		for oldest := range directory.IteratePending(0) {
			return directory.Time().Sub(oldest.Time).Seconds()
		}
		return 0
	})
}

func registerTransportMetrics(factory promauto.Factory, m *member) {
	addCounter := func(name, help string, read func(transport.Statistics) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read(m.transport.Statistics())) })
	}
	addCounter("bulwark_peer_sent_bytes_total", "Bytes sent to peers.", func(s transport.Statistics) uint64 { return s.SentByteCount })
	addCounter("bulwark_peer_received_bytes_total", "Bytes received from peers.", func(s transport.Statistics) uint64 { return s.ReceivedByteCount })
	addCounter("bulwark_peer_writes_total", "Socket writes to peers.", func(s transport.Statistics) uint64 { return s.WriteCount })
	addCounter("bulwark_peer_dropped_frames_total", "Frames dropped because a peer's queue was full.",
		func(s transport.Statistics) uint64 { return s.DroppedFrameCount })
	addCounter("bulwark_peer_failed_handshakes_total", "Inbound connections that did not authenticate.",
		func(s transport.Statistics) uint64 { return s.FailedHandshakeCount })
}
