// Package timeline says where a rehearsal's time went: when the offices and machines finished each
// phase, what the machines did until most had, and what sets the last ones apart. ../README.md defines its figures.
package timeline

import (
	"cmp"
	"math"
	"slices"

	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
)

// A Timeline is the course of a rehearsal's main referendum.
type Timeline struct {
	Referendum string            `json:"referendum"`
	Phases     []Phase           `json:"phases"`
	Voters     Voters            `json:"voters"`
	Replicas   map[string]Timing `json:"replicas"`
	Machines   []Machine         `json:"machines"` // those with replicas
	Offices    []*Office         `json:"offices"`
}

// A Phase is one step of all the offices of one level.
type Phase struct {
	Name string `json:"name"`
	// Origin names the moment from which Offices and Machines count, which came At seconds after the opening.
	Origin   string  `json:"origin"`
	At       float64 `json:"origin_s"`
	Offices  Finish  `json:"offices"`
	Machines Finish  `json:"machines"` // each has finished once all the offices that it has a replica of have
	// Spent is of all machines with replicas, from when 90% of the offices had finished the phase before until they had this one.
	Spent Spent `json:"spent"`
	Tail  Tail  `json:"tail"`
}

// A Finish is when half, 90% and all of so many had finished. A time that never came is [figures.Unserved].
type Finish struct {
	Half  float64 `json:"p50"`
	Most  float64 `json:"p90"`
	Last  float64 `json:"last"`
	Count int     `json:"count"`
}

// A Machine is how one machine spent the time from the opening to last call.
type Machine struct {
	Machine int     `json:"machine"`
	Pace    float64 `json:"signature_us"`
	Spent   Spent   `json:"spent"`
}

// Referendum returns the main one: the last to close, of those with none above them.
func Referendum(s *scenario.Scenario) int {
	main := -1
	for referendum, q := range s.Referenda {
		if s.Topmost(referendum) && (main < 0 || q.Closes > s.Referenda[main].Closes) {
			main = referendum
		}
	}
	return main
}

// A course is all that the machines know.
type course struct {
	scenario   *scenario.Scenario
	referendum int
	offices    []*Office
	traces     []Trace   // by machine
	paces      []float64 // likewise
	faults     []history.Fault
}

// Make puts together the parts of all machines, which are in their order.
func Make(s *scenario.Scenario, parts []Part, tally *figures.Tally, faults []history.Fault) Timeline {
	c := course{scenario: s, referendum: Referendum(s), faults: faults}
	for office, row := range s.Offices {
		o := newOffice()
		o.ID, c.offices = row.ID, append(c.offices, o)
		for _, part := range parts {
			if known := part.Offices[office]; known != nil {
				o.merge(known)
			}
		}
		if flow := tally.Flows[office]; flow != nil && flow.Done > 0 {
			o.Steps[Served] = flow.Done
		}
	}
	t := Timeline{Referendum: s.Referenda[c.referendum].ID, Voters: votersOf(s, tally), Replicas: map[string]Timing{}, Offices: c.offices}
	began := 0.0
	for machine, part := range parts {
		c.traces, c.paces = append(c.traces, part.Trace), append(c.paces, part.Trace.pace())
		for name, timing := range part.Timings {
			t.Replicas[name] = t.Replicas[name].plus(timing)
		}
		if len(part.Trace) > 0 {
			began = min(began, part.Trace[0].At)
			t.Machines = append(t.Machines, Machine{machine, 1e6 * c.paces[machine], spent(0, s.LastCall(c.referendum), part.Trace)})
		}
	}
	t.Phases = c.phases(began)
	return t
}

// A stage says which step a phase is, and of which offices.
type stage struct {
	name         string
	step, before Step // the latter is empty if the phase does not follow from a step of the same office
	level        string
}

const towns = "municipal"

var closing = []stage{
	{"close logged", Closed, "", towns},
	{"last mix", Mixed, Closed, towns},
	{"sum recorded", Recorded, Mixed, towns},
	{"embargo over", Released, Recorded, towns},
	{"count", Counted, Released, towns},
	{"seal", Sealed, Counted, towns},
	{"provinces' totals", Sealed, "", "provincial"},
	{"regions' totals", Sealed, "", "regional"},
	{"federal total", Sealed, "", "federal"},
}

func (c course) phases(began float64) []Phase {
	closes := c.scenario.Referenda[c.referendum].Closes
	phases := []Phase{
		c.phase(stage{name: "opening", step: Led}, "start", began, began),
		c.phase(stage{name: "rush", step: Served, level: towns}, "last call", c.scenario.LastCall(c.referendum), 0),
	}
	from := closes
	for _, stage := range closing {
		if phase := c.phase(stage, "close", closes, from); phase.Offices.Count > 0 {
			phases, from = append(phases, phase), max(from, closes+phase.Offices.Most)
		}
	}
	return phases
}

// at returns when an office took a step. One with no ballot to decrypt leaves some out, and is dated by its count.
func (c course) at(office int, step Step) float64 {
	steps := c.offices[office].Steps
	if at, taken := steps[step]; taken {
		return at
	}
	if at, counted := steps[Counted]; counted && (step == Recorded || step == Released) {
		return at
	}
	return math.Inf(1)
}

func (c course) phase(stage stage, origin string, at, from float64) Phase {
	var offices []int
	for office, o := range c.offices {
		_, hadVoters := o.Steps[Served]
		takesPart := c.scenario.Level(office) == stage.level && slices.Contains(c.scenario.Offices[office].Referenda, c.referendum)
		if stage.step == Led || takesPart && (stage.step != Served || hadVoters) {
			offices = append(offices, office)
		}
	}
	slices.SortStableFunc(offices, func(a, b int) int { return cmp.Compare(c.at(a, stage.step), c.at(b, stage.step)) })
	var ends, machines []float64
	counted := map[int]bool{}
	for _, office := range slices.Backward(offices) {
		end := min(c.at(office, stage.step)-at, figures.Unserved)
		ends = append(ends, end)
		for _, machine := range c.offices[office].Machines {
			if !counted[machine] {
				counted[machine], machines = true, append(machines, end)
			}
		}
	}
	p := Phase{Name: stage.name, Origin: origin, At: at, Offices: finishOf(ends), Machines: finishOf(machines)}
	p.Spent, p.Tail = spent(from, at+p.Offices.Most, c.traces...), c.tail(stage, at, offices)
	return p
}

func finishOf(ends []float64) Finish {
	slices.Sort(ends)
	return Finish{rank(ends, 50), rank(ends, 90), rank(ends, 100), len(ends)}
}

// rank returns the least of some sorted values that at least percent of all do not exceed, or zero if there are none.
func rank(sorted []float64, percent int) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[max((len(sorted)*percent+99)/100, 1)-1]
}
