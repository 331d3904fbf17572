package server

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/self"
	"referendum/internal/node/replica"
	"referendum/internal/server/admission"
	"referendum/internal/server/admission/gate"
)

// metricsAge is how long one reading is served. Anyone may ask, and nobody is to
// keep a replica busy that way, or watch single voters come and go.
const metricsAge = 10 * time.Second

// metrics serves Prometheus metrics. It builds nothing until it is asked.
type metrics struct {
	server *server
	now    func() time.Time

	mu      sync.Mutex
	read    time.Time
	reading []*dto.MetricFamily
}

func (m *metrics) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	promhttp.HandlerFor(m, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
}

// Gather implements prometheus.Gatherer.
func (m *metrics) Gather() (_ []*dto.MetricFamily, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := m.now(); now.Sub(m.read) >= metricsAge {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), m)
		m.reading, err = registry.Gather()
		m.read = now
	}
	return m.reading, err
}

// Describe implements prometheus.Collector, as one that is not checked.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	sink(out).status(m.server.turns.manifest, m.server.turns.status(0), m.server.turns.self.Replica)
	sink(out).put(gauge, "batch_floor", "The fewest voters in a batch.", float64(m.server.turns.manifest.Mixing.Floor), nil)
	sink(out).put(gauge, "build_info", "Always 1. Its label is the program's release.", 1, prometheus.Labels{"release": self.Release})
	sink(out).edge(m.server)
	t := m.server.turns
	out <- t.turnWaits.metric("turn_wait_seconds", "The wait for a turn of the replica's logic.")
	out <- t.turnTimes.metric("turn_seconds", "The length of a turn. Its sum grows by 1 a second when the lock is the limit.")
	out <- t.jobWaits.metric("job_wait_seconds", "The wait of a run's cryptography for a processor.")
	out <- t.entrySteps[replica.Sync].metric("sync_seconds", "One write to the log, with its sync.")
	out <- t.entrySteps[replica.Examination].metric("examination_seconds", "From an entry coming into the log until its proofs are checked.")
	out <- t.entrySteps[replica.Commit].metric("commit_seconds", "From an entry coming into the log until it is applied.")
}

type sink chan<- prometheus.Metric

func (s sink) put(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("referendum_"+name, help, nil, labels), kind, value)
}

const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (s sink) status(m *federation.Manifest, st api.Status, own int) {
	s.put(gauge, "ready", "Whether the replica has caught up with its peers.", oneIf(st.Ready), nil)
	s.put(gauge, "has_leader", "Whether the replica knows its office's leader.", oneIf(st.Ready && st.Leader >= 0), nil)
	s.put(gauge, "leading", "Whether the replica is the leader.", oneIf(st.Ready && st.Leader == own), nil)
	s.put(gauge, "alarm", "Whether the replica raises an alarm.", oneIf(st.Alarm != ""), nil)
	s.put(gauge, "term", "The Raft term.", float64(st.Term), nil)
	s.put(gauge, "applied_index", "The last log entry applied.", float64(st.Applied), nil)
	s.put(gauge, "peers_reachable", "The office's other replicas that answer.", float64(st.Peers.Reachable), nil)
	if st.Relays.Total > 0 {
		s.put(gauge, "relays_reachable", "The office's relays that answer.", float64(st.Relays.Reachable), nil)
	}
	s.put(gauge, "queue_length", "Voters who wait for a batch.", float64(st.Queue.Length), nil)
	s.put(gauge, "queue_oldest_seconds", "The wait of the first voter in the queue.", float64(st.Queue.OldestWaitMS)/1000, nil)
	s.put(gauge, "runs_in_flight", "Runs that have no outcome yet.", float64(st.Runs.InFlight), nil)
	for outcome, runs := range map[string]uint64{"issued": st.Runs.Issued, "void": st.Runs.Void} {
		s.put(counter, "runs_total", "Runs by outcome.", float64(runs), prometheus.Labels{"outcome": outcome})
	}
	for _, r := range st.Referenda {
		if r.Test { // an unfinished one would raise alerts throughout the vote
			continue
		}
		labels := prometheus.Labels{"referendum": r.ID}
		s.put(counter, "tokens_issued_total", "Tokens issued.", float64(r.TokensIssued), labels)
		s.put(gauge, "sealed", "Whether the office has sealed.", oneIf(r.Phase == api.Sealed), labels)
		s.put(gauge, "embargoed", "Whether a closed office keeps its count back until all polls have closed.", oneIf(r.Embargoed), labels)
		s.put(gauge, "empty_slots", "Children that a total waits for.", float64(len(r.WaitsFor)), labels)
		s.put(gauge, "closes_timestamp_seconds", "The latest closing time at or beneath the office.", float64(latestClose(m, r).Unix()), labels)
		s.put(gauge, "holders_awaited", "Holders that a closed office waits for.", float64(len(r.Holders)), labels)
		if r.Pool != nil {
			s.put(gauge, "ballots_held", "Lodged ballots that count only if the floor is reached.", float64(r.Pool.Held), labels)
			s.put(gauge, "opens_timestamp_seconds", "The opening time.", float64(frozen(m, r).Opens.Unix()), labels)
		}
	}
}

func frozen(m *federation.Manifest, r api.ReferendumStatus) *federation.Referendum {
	return &m.Referenda[slices.IndexFunc(m.Referenda, func(q federation.Referendum) bool { return q.ID == r.ID })]
}

func latestClose(m *federation.Manifest, r api.ReferendumStatus) time.Time {
	return slices.MaxFunc(slices.AppendSeq([]time.Time{frozen(m, r).Closes, r.Closes}, maps.Values(r.Extended)), time.Time.Compare)
}

func (s sink) gate(r gate.Report) {
	d := r.Dropped
	s.put(gauge, "dials_dropping_ratio", "The share of dials that the gate drops now.", r.Dropping, nil)
	s.put(counter, "dials_dropped_total", "Dials dropped at the gate.", float64(d.Network+d.Line+d.Processors), nil)
	for cause, dials := range map[string]int64{"network": d.Network, "line": d.Line, "processors": d.Processors} {
		s.put(counter, "dials_dropped_by_cause_total", "The same, by what was full.", float64(dials), prometheus.Labels{"cause": cause})
	}
	for symptom, alarms := range map[string]int64{"queue": r.Alarms.Queue, "loss": r.Alarms.Loss, "dials": r.Alarms.Dials} {
		s.put(counter, "network_alarms_total", "Spans of 0.4 s in which the network looked full.", float64(alarms), prometheus.Labels{"symptom": symptom})
	}
	s.put(counter, "window_trials_total", "Times that the window was doubled, to see whether more are then served.", float64(r.Trials), nil)
}

func (s sink) edge(server *server) {
	l := server.admission.Limits
	for use, q := range map[string]*admission.Quota{"voters": l.Voters, "http": l.Requests, "enquirers": l.Enquirers} {
		labels := prometheus.Labels{"use": use}
		s.put(gauge, "connections", "Open connections.", float64(q.Open.Load()), labels)
		s.put(gauge, "connections_limit", "The most connections at once.", float64(q.Limit), labels)
		s.put(counter, "connections_refused_total", "Connections refused at the limit.", float64(q.Refused.Load()), labels)
	}
	s.put(gauge, "peer_connections", "Open connections to other replicas.", float64(server.turns.peers.Connections()), nil)
	if server.admission.Gate != nil {
		s.gate(server.admission.Gate.Report())
		s.put(gauge, "voters_window", "The most voters in hand that the network carries.", float64(min(int64(server.admission.Window()), l.Voters.Limit)), nil)
	}
	s.put(gauge, "handshakes_waiting", "Connections that wait for the processor.", float64(l.Lobby.Open.Load()), nil)
	s.put(counter, "handshakes_refused_total", "Connections told to come back, for want of processor time.", float64(server.admission.Refused()), nil)
	s.put(counter, "handshakes_failed_total", "Connections that ended before their handshakes did.", float64(server.badGreetings.Load()), nil)
	s.put(counter, "handshakes_evicted_total", "Unfinished handshakes and idle connections closed to make room.", float64(l.Evicted.Load()), nil)
}
