package report

import (
	"cmp"
	"fmt"
	"slices"

	"referendum/internal/lab/rehearsal/figures"
)

const (
	// tooLate is the generator's lag, in seconds, that shows a lack of cores.
	tooLate = 0.1
	// A machine has collapsed if it is saturated or its voters lag by collapsedLag seconds, and more than collapsedShare of them are kept out.
	collapsedLag, collapsedShare = 1, 0.05
	// saturated is the share of a machine's cores from which it holds up its processes.
	saturated = 0.9
)

// A Load is how busy one machine was, from the opening to the last total.
type Load struct {
	Machine  int     `json:"machine"`
	Host     string  `json:"host"`
	Replicas int     `json:"replicas"`
	Voters   int64   `json:"voters"`
	Mean     float64 `json:"busy_mean"`
	Peak     float64 `json:"busy_peak"`
	PeakAt   float64 `json:"peak_at_s"`
	LagP99   float64 `json:"lag_p99_s"`
}

func (l Load) lackedCores() bool { return l.LagP99 >= collapsedLag || l.Peak >= saturated }

func (r *Report) addLoads(partials []*Partial) {
	for _, p := range partials {
		l := p.Load
		l.Voters, l.LagP99 = p.Tally.Counts[figures.Visitors], round(p.Tally.Of(figures.Lag).Percentile(99))
		l.Mean, l.Peak, l.PeakAt = round(l.Mean), round(l.Peak), round(l.PeakAt)
		r.Loads = append(r.Loads, l)
		if keptOut := per(p.Tally.Counts[figures.KeptOut], p.Tally.Counts[figures.Servable]); l.lackedCores() && keptOut > collapsedShare {
			r.Problems = append(r.Problems, fmt.Sprintf("machine %d (%s) collapsed: it was %.0f%% busy, its simulated voters lagged by %.1f s, and %.0f%% of them were not served. "+
				"The rehearsal is void, and needs more cores or fewer voters", l.Machine, l.Host, 100*l.Peak, l.LagP99, 100*keptOut))
		}
	}
	slices.SortFunc(r.Loads, func(a, b Load) int { return a.Machine - b.Machine })
	for _, l := range r.Loads {
		switch {
		case l.LagP99 > tooLate:
			r.Notes = append(r.Notes, fmt.Sprintf("the voters of machine %d (%s) lagged by %.2f s, so it had too few cores, and the waits show it", l.Machine, l.Host, l.LagP99))
		case l.Peak >= saturated:
			r.Notes = append(r.Notes, fmt.Sprintf("machine %d (%s), with %d replicas and %d voters, was %.0f%% busy at %.0f s", l.Machine, l.Host, l.Replicas, l.Voters, 100*l.Peak, l.PeakAt))
		}
	}
}

// loadSummary describes the median and the busiest machine.
func (r *Report) loadSummary() string {
	loads := slices.SortedFunc(slices.Values(r.Loads), func(a, b Load) int { return cmp.Compare(a.Peak, b.Peak) })
	median, busiest := loads[len(loads)/2], loads[len(loads)-1]
	return fmt.Sprintf("%d; at its peak the median was %.0f%% busy, and machine %d was %.0f%%", len(loads), 100*median.Peak, busiest.Machine, 100*busiest.Peak)
}
