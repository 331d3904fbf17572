package report

import (
	"fmt"
	"maps"
	"slices"

	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/scenario"
)

// span is the seconds over which the worst stretch is taken.
const span = figures.Span

// A Share is how many of those who came in time and stayed have all their receipts in a total.
type Share struct {
	Stayed  int64   `json:"stayed"`
	Counted int64   `json:"counted"`
	Share   float64 `json:"share"`
}

func (s Share) plus(stayed, counted int64) Share {
	return Share{s.Stayed + stayed, s.Counted + counted, per(s.Counted+counted, s.Stayed+stayed)}
}

func (s Share) isWorseThan(other Share) bool {
	return s.Stayed > 0 && (other.Stayed == 0 || s.Counted*other.Stayed < other.Counted*s.Stayed)
}

func (s Share) String() string { return fmt.Sprintf("%.2f%% of %d", 100*s.Share, s.Stayed) }

// Counted says whose votes are in the totals. Unlike [Voters], it includes the offices that have failed.
type Counted struct {
	All Share `json:"all"`
	// InNoTotal is the voters who hold a receipt that no total counts.
	InNoTotal   int64  `json:"receipt_in_no_total"`
	WorstOffice string `json:"worst_office"`
	AtWorst     Share  `json:"at_worst_office"`
	// WorstSpan is of those who arrived in the ten seconds from WorstFrom.
	WorstFrom int   `json:"worst_10s_from_s"`
	WorstSpan Share `json:"worst_10s"`
}

// Busiest describes the office to which most voters came.
type Busiest struct {
	Office         string  `json:"office"`
	Served         int64   `json:"served"`
	DialsPerServed float64 `json:"dials_per_served"`
	EachSecond     []int64 `json:"served_each_s"`
	// Backlog is the seconds in which a batch of voters was overdue. The two rates are of those seconds.
	Backlog   int     `json:"backlog_s"`
	PerSecond float64 `json:"backlog_served_per_s"`
	Worst     float64 `json:"backlog_worst_10s_per_s"`
}

func (b Busiest) String() string {
	text := fmt.Sprintf("%s served %d voters, with %.2f dials for each", b.Office, b.Served, b.DialsPerServed)
	if b.Backlog == 0 {
		return text + " and no backlog"
	}
	return text + fmt.Sprintf("; %.0f a second in %d s of backlog, and %.0f in the worst ten", b.PerSecond, b.Backlog, b.Worst)
}

func (r *Report) addFlows(s *scenario.Scenario, t *figures.Tally) {
	c, most := &r.Counted, int64(0)
	c.InNoTotal = t.Counts[figures.InNoTotal]
	spans := map[int]Share{} // by their first second
	for _, office := range slices.Sorted(maps.Keys(t.Flows)) {
		f, own := t.Flows[office], Share{}
		for second, stayed := range f.Stayed {
			own = own.plus(stayed, f.Counted[second])
			for from := max(second-span+1, 0); from <= second; from++ {
				spans[from] = spans[from].plus(stayed, f.Counted[second])
			}
		}
		c.All = c.All.plus(own.Stayed, own.Counted)
		// An office that too few came to would always be the worst, and below_floor names it.
		if own.Stayed >= int64(s.Mixing.Floor) && own.isWorseThan(c.AtWorst) {
			c.WorstOffice, c.AtWorst = s.Offices[office].ID, own
		}
		if own.Stayed > most {
			most, r.Busiest = own.Stayed, describe(s, office, f)
		}
	}
	// The last nine starts have fewer than ten seconds of arrivals.
	starts := slices.Sorted(maps.Keys(spans))
	for _, from := range starts[:min(max(len(starts)-span+1, 1), len(starts))] {
		if spans[from].isWorseThan(c.WorstSpan) {
			c.WorstFrom, c.WorstSpan = from, spans[from]
		}
	}
}

func describe(s *scenario.Scenario, office int, f *figures.Flow) Busiest {
	b := Busiest{Office: s.Offices[office].ID, EachSecond: []int64{}}
	for _, second := range slices.Sorted(maps.Keys(f.Served)) {
		b.Served += f.Served[second]
		b.EachSecond = append(append(b.EachSecond, make([]int64, second-len(b.EachSecond))...), f.Served[second])
	}
	b.DialsPerServed = per(f.Dials, b.Served)
	rate := func(seconds []int) float64 {
		var served int64
		for _, second := range seconds {
			served += f.Served[second]
		}
		return per(served, int64(len(seconds)))
	}
	backlog := f.Backlog(s.Mixing.Batch, int(s.LastClose()+s.Mixing.Overtime)) // nobody is served after the hard stop
	b.Backlog, b.PerSecond, b.Worst = len(backlog), rate(backlog), rate(backlog)
	for i := 0; i+span <= len(backlog); i++ {
		b.Worst = min(b.Worst, rate(backlog[i:i+span]))
	}
	return b
}
