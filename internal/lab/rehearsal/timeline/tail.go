package timeline

import (
	"fmt"
	"slices"

	"referendum/internal/lab/rehearsal/figures"
)

const (
	// named is how many of the last offices, and of those with the slowest voters, are listed.
	named = 3
	// An office has more work if it has muchWork times the median's voters. A machine is busy from busyShare of its cores.
	muchWork, busyShare = 10, 0.9
	// A machine is slow if a signature takes it slowPace times as long as the median, or its host has taken slowShare of its time since the opening.
	slowPace, slowShare = 1.25, 0.3
	// aftermath is for how many seconds a fault or an interruption that has ended may still hold up a step.
	aftermath = 15
)

// A Tail describes the last tenth of the offices to finish a phase. Its reasons are circumstances that
// were measured, and not proven causes, so it also says how many of the other offices shared each.
type Tail struct {
	Count   int            `json:"count"`
	Reasons map[string]int `json:"reasons"`
	Others  map[string]int `json:"reasons_of_others"`
	Last    []Straggler    `json:"last"`
}

// A Straggler is one of the very last.
type Straggler struct {
	Office   string   `json:"office"`
	Machines []int    `json:"machines"`
	At       float64  `json:"at_s"`
	Reasons  []string `json:"reasons"`
}

type reason struct{ kind, detail string }

// tail describes the last of some offices, which are in the order in which they finished.
func (c course) tail(stage stage, origin float64, offices []int) Tail {
	tail := Tail{Count: (len(offices) + 9) / 10, Reasons: map[string]int{}, Others: map[string]int{}}
	usual := c.usual(stage, offices)
	for i, office := range slices.Backward(offices) {
		reasons, counts := c.reasons(stage, origin, office, usual), tail.Others
		if i >= len(offices)-tail.Count {
			counts = tail.Reasons
		}
		straggler := Straggler{Office: c.offices[office].ID, Machines: c.offices[office].Machines, At: min(c.at(office, stage.step)-origin, figures.Unserved)}
		for _, r := range reasons {
			counts[r.kind]++
			straggler.Reasons = append(straggler.Reasons, r.kind+r.detail)
		}
		if len(tail.Last) < min(named, tail.Count) {
			tail.Last = append(tail.Last, straggler)
		}
	}
	return tail
}

// usual has the median of the offices' voters and of the machines' paces, and when 90% had taken the step before.
type usual struct{ voters, pace, before float64 }

func (c course) usual(stage stage, offices []int) usual {
	var voters, before []float64
	for _, office := range offices {
		voters, before = append(voters, float64(c.offices[office].Voters)), append(before, c.at(office, stage.before))
	}
	paces := slices.DeleteFunc(slices.Clone(c.paces), func(pace float64) bool { return pace == 0 })
	return usual{finishOf(voters).Half, finishOf(paces).Half, finishOf(before).Most}
}

// reasons lists what may have held up an office's step.
func (c course) reasons(stage stage, origin float64, office int, usual usual) (reasons []reason) {
	add := func(kind, format string, args ...any) {
		if !slices.ContainsFunc(reasons, func(r reason) bool { return r.kind == kind }) {
			reasons = append(reasons, reason{kind, " (" + fmt.Sprintf(format, args...) + ")"})
		}
	}
	o, from, to := c.offices[office], origin, c.at(office, stage.step)
	if stage.before != "" {
		if from = min(c.at(office, stage.before), to); from >= usual.before {
			add("already late", "%s at %s", stage.before, figures.Seconds(from-origin))
		}
	}
	if child := c.lastChild(office); child >= 0 && stage.step == Sealed {
		from = min(c.at(child, Sealed), to)
		add("waited for a child", "%s sealed at %s", c.offices[child].ID, figures.Seconds(from-origin))
	}
	for _, f := range c.faults {
		if f.Office == office && f.During(from-aftermath, to) {
			add("a fault", "%s at %s", f.Do, figures.Seconds(f.From-origin))
		} else if slices.Contains(o.Holders, f.Office) && stage.before != "" && f.During(from, to) {
			add("a fault at a holder", "%s", c.offices[f.Office].ID)
		}
	}
	for _, i := range slices.Backward(o.Interruptions) {
		if stage.before == "" && i.From < to && i.To > max(from-aftermath, 0) {
			add("an interruption", "%s from %s to %s", i.Cause, figures.Seconds(i.From-origin), figures.Seconds(i.To-origin))
		}
	}
	if elections := o.elections(from, to); elections > 0 && stage.step != Led {
		add("an election", "%d", elections)
	}
	if stage.step != Led && float64(o.Voters) > muchWork*max(usual.voters, 1) {
		add("more work", "%d voters", o.Voters)
	}
	c.lookAtMachines(o, from, to, usual.pace, add)
	if len(reasons) == 0 {
		return []reason{{kind: "nothing seen"}}
	}
	return reasons
}

func (c course) lookAtMachines(o *Office, from, to, usualPace float64, add func(kind, format string, args ...any)) {
	for _, machine := range o.Machines {
		if busy := spent(from, to, c.traces[machine]).busy(); busy >= busyShare {
			add("a busy machine", "%d, %.0f%%", machine, 100*busy)
		}
		if stolen := spent(min(from, 0), to, c.traces[machine]).Stolen; stolen >= slowShare {
			add("a slow machine", "%d, %.0f%% stolen", machine, 100*stolen)
		}
		if pace := c.paces[machine]; pace > slowPace*usualPace {
			add("a slow machine", "%d, %.1f times", machine, pace/usualPace)
		}
	}
}

func (o *Office) elections(from, to float64) (n int) {
	for _, at := range o.Terms {
		if from <= at && at <= to {
			n++
		}
	}
	return n
}

// lastChild returns the child that sealed last, or -1 for a town.
func (c course) lastChild(parent int) int {
	last := -1
	for office, row := range c.scenario.Offices {
		if row.Parent == parent && (last < 0 || c.at(office, Sealed) > c.at(last, Sealed)) {
			last = office
		}
	}
	return last
}
