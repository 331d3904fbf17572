package server

import (
	"maps"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"referendum/api"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// The alerts take a seal for overdue by the first of these metrics, and an office for cut off by the second.
func TestAnOfficeAboveTheTownsHasAClosingTimeAndNoRelays(t *testing.T) {
	m := federationtest.New(federationtest.Flat(5, 5)).Manifest
	q := m.Referenda[0]
	later := q.Closes.Add(time.Hour)
	for want, extended := range map[time.Time]map[string]time.Time{q.Closes: nil, later: {"M1": later}} {
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
			sink(out).status(m, api.Status{Referenda: []api.ReferendumStatus{{ID: q.ID, Extended: extended}}}, 0)
		}))
		got := map[string]float64{}
		for _, family := range must.Get(registry.Gather()) {
			if name := family.GetName(); name == "referendum_closes_timestamp_seconds" || name == "referendum_relays_reachable" {
				got[name] = family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		if !maps.Equal(got, map[string]float64{"referendum_closes_timestamp_seconds": float64(want.Unix())}) {
			t.Errorf("with the extensions %v: %v", extended, got)
		}
	}
}

// The alert for stranded voters goes by these.
func TestATownShowsItsHeldBallotsAndItsOpeningTime(t *testing.T) {
	m, registry := federationtest.New(federationtest.Flat(5, 5)).Manifest, prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		sink(out).status(m, api.Status{Referenda: []api.ReferendumStatus{{ID: m.Referenda[0].ID, Pool: &api.PoolStatus{Held: 4}}}}, 0)
	}))
	got := map[string]float64{}
	for _, family := range must.Get(registry.Gather()) {
		got[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	if got["referendum_ballots_held"] != 4 || got["referendum_opens_timestamp_seconds"] != float64(m.Referenda[0].Opens.Unix()) {
		t.Errorf("the metrics are %v", got)
	}
}
