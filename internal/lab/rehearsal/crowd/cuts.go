package crowd

import (
	"slices"
	"time"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
)

// A cut is a time in which nothing passes between an office and its voters.
type cut struct{ from, until time.Time }

// cuts are in the order of their starts.
type cuts []cut

// cutsOf returns those of each office.
func cutsOf(s *scenario.Scenario, clock history.Clock) map[int]cuts {
	all := map[int]cuts{}
	for number, fault := range s.Faults {
		if fault.Do != scenario.CutVoters {
			continue
		}
		until := history.Never
		if fault.For != nil {
			until = fault.At + *fault.For
		}
		for _, office := range s.Targets(number) {
			all[office] = append(all[office], cut{clock.At(fault.At), clock.At(until)})
			slices.SortFunc(all[office], func(a, b cut) int { return a.from.Compare(b.from) })
		}
	}
	return all
}

// arrival returns when a packet arrives that would otherwise be due at some time.
func (cuts cuts) arrival(due time.Time) time.Time {
	for _, c := range cuts {
		if due.After(c.from) && due.Before(c.until) {
			due = c.until
		}
	}
	return due
}
