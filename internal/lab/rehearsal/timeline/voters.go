package timeline

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/scenario"
)

// Voters says what voters waited for, and who the slowest were.
type Voters struct {
	// Waited divides the time from arrival to receipt, of all who voted and never vanished, into
	// shares: that of each of [figures.Legs], and that of "company", which is no service time.
	Waited map[string]float64 `json:"waited"`
	// Slowest is how many had a service time over the p99. The others say where, and in which seconds, most of them arrived.
	Slowest  int64   `json:"slowest"`
	ByOffice []Group `json:"slowest_by_office"`
	BySecond []Group `json:"slowest_by_arrival"`
}

// A Group is some voters with a service time.
type Group struct {
	Name    string  `json:"name"`
	Count   int64   `json:"count"`
	Slowest int64   `json:"slowest"`
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
}

const company = "company"

func votersOf(s *scenario.Scenario, t *figures.Tally) Voters {
	v := Voters{Waited: map[string]float64{company: 1}}
	if all := t.Of(figures.SteadyWait).Sum(); all > 0 {
		for _, leg := range figures.Legs {
			for _, path := range figures.Paths {
				share := (t.Of(figures.Service.On(path).Leg(leg)).Sum() + t.Of(figures.ServiceFaulted.On(path).Leg(leg)).Sum()) / all
				v.Waited[string(leg)] += share
				v.Waited[company] = max(v.Waited[company]-share, 0)
			}
		}
	}
	p99 := min(t.Of(figures.Service).Percentile(99), figures.Unserved-1)
	v.Slowest = t.Of(figures.Service).Above(p99)
	add := func(groups []Group, name string, h *figures.Histogram) []Group {
		if h.Above(p99) == 0 {
			return groups
		}
		return append(groups, Group{name, h.Len(), h.Above(p99), h.Percentile(50), h.Percentile(99)})
	}
	for _, office := range slices.Sorted(maps.Keys(t.Flows)) {
		v.ByOffice = add(v.ByOffice, s.Offices[office].ID, &t.Flows[office].Service)
	}
	for second := 0; float64(second) <= s.LastClose(); second += figures.Span {
		v.BySecond = add(v.BySecond, "from "+strconv.Itoa(second)+" s", t.Of(figures.ServiceFrom(second)))
	}
	mostFirst := func(a, b Group) int { return cmp.Compare(b.Slowest, a.Slowest) }
	slices.SortStableFunc(v.ByOffice, mostFirst)
	slices.SortStableFunc(v.BySecond, mostFirst)
	return v
}
