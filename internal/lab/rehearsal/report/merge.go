package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/rehearsal/timeline"
)

// Merge makes the report from the partial reports of a rehearsal's machines.
func Merge(partials []*Partial) (*Report, error) {
	all, err := combine(partials)
	if err != nil {
		return nil, err
	}
	s, err := all.Scenario.Load()
	if err != nil {
		return nil, err
	}
	for _, queue := range all.Queues {
		all.Tally.AddQueue(s.Mixing, queue)
	}
	broken := check.Totals(s, check.Published{
		Totals: all.Totals, Seen: all.Seen, Faults: all.Faults, Recount: all.Recount, Complete: all.Whole,
	})
	uncounted, unkept := check.Claims(s, all.Claims, all.TurnedAway, all.Totals, all.Faults)
	unkept = append(check.CutShort(s, all.Troubled, all.Totals, all.Faults), unkept...)
	r := &Report{
		Version: Version, Seed: s.Seed, Machines: all.Machines,
		Problems: distinct(all.Problems), Notes: distinct(all.Notes), Violations: distinct(slices.Concat(all.Violations, Shorten(broken), Shorten(unkept))),
	}
	r.addVoters(all.Tally, uncounted)
	r.addBallots(s, all.Tally)
	r.addFlows(s, all.Tally)
	r.Packets = all.Packets
	r.addTotals(s, all)
	r.compareReplays(s, all.Totals)
	r.addCosts(s, all)
	r.addLoads(partials)
	parts := make([]timeline.Part, all.Machines)
	for _, p := range partials {
		parts[p.Machine] = p.Timeline
	}
	r.Timeline = timeline.Make(s, parts, all.Tally, all.Faults)
	r.Ended = len(r.Problems) == 0
	return r, nil
}

// distinct never returns nil, so that JSON has an empty list.
func distinct(lines []string) []string {
	lines = append([]string{}, lines...)
	slices.Sort(lines)
	return slices.Compact(lines)
}

func combine(partials []*Partial) (*Partial, error) {
	if len(partials) == 0 {
		return nil, errors.New("there are no partial reports")
	}
	first := partials[0]
	all := &Partial{
		Scenario: first.Scenario, Machines: first.Machines, Whole: len(partials) == first.Machines, Tally: figures.NewTally(),
		Queues: map[int]*figures.Queue{}, Totals: map[check.Place]check.Total{}, Recount: check.Recount{},
	}
	reported := map[int]bool{}
	for _, p := range partials {
		switch {
		case p.Manifest != first.Manifest:
			return nil, errors.New("the partial reports are from different rehearsals")
		case p.Machine < 0 || p.Machine >= first.Machines:
			return nil, fmt.Errorf("the rehearsal has no machine %d", p.Machine)
		case reported[p.Machine]:
			return nil, fmt.Errorf("there are two partial reports from machine %d", p.Machine)
		}
		reported[p.Machine] = true
		all.add(p)
	}
	for machine := range all.Machines {
		if !reported[machine] {
			all.Problems = append(all.Problems, fmt.Sprintf("the partial report of machine %d is missing", machine))
		}
	}
	return all, nil
}

func (p *Partial) add(other *Partial) {
	p.Violations, p.Problems = append(p.Violations, other.Violations...), append(p.Problems, other.Problems...)
	p.Notes, p.Replicas = append(p.Notes, other.Notes...), append(p.Replicas, other.Replicas...)
	p.Faults, p.Seen = append(p.Faults, other.Faults...), append(p.Seen, other.Seen...)
	p.Claims, p.TurnedAway = append(p.Claims, other.Claims...), append(p.TurnedAway, other.TurnedAway...)
	p.Troubled, p.Packets = append(p.Troubled, other.Troubled...), append(p.Packets, other.Packets...)
	p.Whole = p.Whole && other.Whole
	p.Tally.Merge(other.Tally)
	p.Recount.Merge(other.Recount)
	maps.Copy(p.Totals, other.Totals)
	for office, queue := range other.Queues {
		if p.Queues[office] == nil {
			p.Queues[office] = figures.NewQueue()
		}
		p.Queues[office].Merge(queue)
	}
	p.GeneratorCPU += other.GeneratorCPU
	p.Proofs.Add(other.Proofs)
	p.Audit = AuditWork{
		Ballots: p.Audit.Ballots + other.Audit.Ballots, Bytes: p.Audit.Bytes + other.Audit.Bytes,
		CPU: p.Audit.CPU + other.Audit.CPU, Elapsed: max(p.Audit.Elapsed, other.Audit.Elapsed),
	}
}

// Add adds work that was done beside w.
func (w *ProofWork) Add(other ProofWork) {
	if other.Fetched == 0 {
		return
	}
	if w.Fetched == 0 || other.From < w.From {
		w.From = other.From
	}
	w.Distinct, w.Fetched = w.Distinct+other.Distinct, w.Fetched+other.Fetched
	w.DistinctBy, w.To = max(w.DistinctBy, other.DistinctBy), max(w.To, other.To)
}

func (r *Report) addVoters(t *figures.Tally, uncounted int64) {
	n := t.Counts
	r.Voters = Voters{
		Arrived: n[figures.Arrived], Voted: n[figures.Voted], Stranded: n[figures.Stranded], Unserved: t.Unserved,
		Share: per(n[figures.Voted], n[figures.Arrived]), Uncounted: uncounted, Lost: n[figures.Lost], Unanswered: n[figures.Unanswered],
		TimedOut: n[figures.TimedOut], Dropouts: n[figures.Dropouts], Refusals: t.Refusals, Simulated: n[figures.Visitors],
		AwaitedTurn: n[figures.AwaitedTurn],
	}
	r.Wait, r.IdealFill, r.Return = timesOf(t.Of(figures.Wait)), timesOf(t.Of(figures.IdealFill)), timesOf(t.Of(figures.Return))
	r.Service, r.ServiceFaulted = timesOf(t.Of(figures.Service)), timesOf(t.Of(figures.ServiceFaulted))
	r.Paths, r.FaultedPaths = pathsOf(t, figures.Service), pathsOf(t, figures.ServiceFaulted)
	r.SteadyWait, r.Leave = timesOf(t.Of(figures.SteadyWait)), timesOf(t.Of(figures.Leave))
	r.AfterPower = timesOf(t.Of(figures.AfterPower))
	r.Enquiries = Enquiries{n[figures.Enquiries], n[figures.Unheard]}
	r.Steps = map[string]Times{}
	for _, step := range figures.Steps {
		r.Steps[string(step)] = timesOf(t.Of(step))
	}
	r.Runs = Runs{n[figures.RunsIssued], n[figures.RunsVoid], n[figures.RunsBlamed], n[figures.BlamedHonest]}
}

func (r *Report) addBallots(s *scenario.Scenario, t *figures.Tally) {
	peak := 0.0
	for _, window := range s.Peak() {
		peak += window.To - window.From
	}
	n, members := t.Counts, t.Of(figures.Members)
	r.Ballots = Ballots{Saved: n[figures.Saved], PerSecond: per(n[figures.SavedAtPeak], peak), EachSecond: []int64{}}
	r.Ballots.Lodged, r.Ballots.JointShare = n[figures.Lodged], per(n[figures.Saved]-n[figures.Lodged], n[figures.Saved])
	for left := r.Ballots.Saved; left > 0 && len(r.Ballots.EachSecond) < int(s.LastEvent())+1; {
		saved := t.Timeline[len(r.Ballots.EachSecond)]
		r.Ballots.EachSecond, left = append(r.Ballots.EachSecond, saved), left-saved
	}
	r.Anonymity = Anonymity{
		Min: members.Percentile(0), P1: members.Percentile(1), P50: members.Percentile(50),
		Alone: per(n[figures.Alone], n[figures.Saved]),
	}
}

func (r *Report) addTotals(s *scenario.Scenario, all *Partial) {
	r.Totals, r.EachTotal = map[string]map[string]map[string]uint64{}, map[string]float64{}
	r.NotServed = map[string]map[string]uint64{}
	for _, q := range s.Referenda {
		r.Totals[q.ID], r.NotServed[q.ID] = map[string]map[string]uint64{}, map[string]uint64{}
	}
	for at, total := range all.Totals {
		q, counts := &s.Referenda[at.Referendum], map[string]uint64{}
		for option, count := range total.Counts {
			counts[q.Options.Names[option]] = count
		}
		r.Totals[q.ID][s.Offices[at.Office].ID] = counts
		r.NotServed[q.ID][s.Offices[at.Office].ID] = total.NotServed
		if total.Uncounted > 0 && s.Offices[at.Office].Municipal {
			r.CouldNotCount = append(r.CouldNotCount, s.Offices[at.Office].ID)
		}
		if office := &s.Offices[at.Office]; office.Municipal && total.Tokens == 0 && total.NotServed > 0 {
			r.BelowFloor = append(r.BelowFloor, q.ID+" at "+office.ID)
		}
		for _, office := range total.Failed {
			r.FailedOffices = append(r.FailedOffices, s.Offices[office].ID)
		}
	}
	r.FailedOffices, r.CouldNotCount = distinct(r.FailedOffices), distinct(r.CouldNotCount)
	r.BelowFloor = distinct(r.BelowFloor)
	for referendum, q := range s.Referenda {
		delay, came := delayOf(s, all, referendum)
		if !came {
			delay = figures.Unserved
		}
		if r.EachTotal[q.ID] = round(delay); s.Topmost(referendum) {
			r.Total = max(r.Total, round(delay))
		}
	}
	slices.SortFunc(all.Faults, func(a, b history.Fault) int { return cmp.Or(a.Number-b.Number, a.Office-b.Office) })
	r.FaultsDealt = []Fault{}
	for _, f := range all.Faults {
		r.FaultsDealt = append(r.FaultsDealt, Fault{round(f.From), string(f.Do), s.Offices[f.Office].ID, f.Replicas})
	}
}

// compareReplays notes whether a replay gave its counts again. If not, no
// promise need be broken: some voters may just not have been served.
func (r *Report) compareReplays(s *scenario.Scenario, totals map[check.Place]check.Total) {
	for referendum, q := range s.Referenda {
		equal := 0
		for office, counts := range q.Counts {
			total := totals[check.Place{Office: office, Referendum: referendum}]
			if slices.EqualFunc(total.Counts, counts, func(got uint64, want int) bool { return got == uint64(want) }) {
				equal++
			}
		}
		if q.Counts != nil {
			r.Notes = append(r.Notes, fmt.Sprintf("the replay of %s gave exactly the given counts in %d of %d offices", q.ID, equal, len(q.Counts)))
		}
	}
}

func delayOf(s *scenario.Scenario, all *Partial, referendum int) (delay float64, came bool) {
	district := s.District(referendum)
	total := figures.Total{
		Referendum: referendum, District: district, Faults: all.Faults, Seen: map[int]float64{},
		Failed: all.Totals[check.Place{Office: district, Referendum: referendum}].Failed,
	}
	for _, seen := range all.Seen {
		if first, before := total.Seen[seen.Office]; seen.Referendum == referendum && (!before || seen.At < first) {
			total.Seen[seen.Office] = seen.At
		}
	}
	_, came = total.Seen[district]
	return total.Delay(s), came
}

// per divides, and gives zero where there is nothing to divide by.
func per[A, B int64 | float64](amount A, units B) float64 {
	if units <= 0 {
		return 0
	}
	return round(float64(amount) / float64(units))
}

func round(x float64) float64 { return math.Round(x*1e6) / 1e6 }
