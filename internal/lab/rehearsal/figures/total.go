package figures

import (
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
)

// A Total is what is known of the way to one referendum's total.
type Total struct {
	Referendum, District int
	Failed               []int           // the offices that it names as failed
	Seen                 map[int]float64 // when a client first verified each office's seal
	Faults               []history.Fault
}

// Delay is the time until a client had verified the total, from the close or
// from the last heal or declaration that the total had to wait for.
func (t Total) Delay(s *scenario.Scenario) float64 {
	from := s.Referenda[t.Referendum].Closes
	for _, fault := range t.Faults {
		if s.Under(t.District, fault.Office) && t.waitedFor(s, fault) {
			from = max(from, fault.To)
		}
	}
	return t.Seen[t.District] - from
}

// waitedFor reports whether no total was possible before a fault's end. A fault
// that leaves its office a majority does not count, however long the office
// takes to get over it, and nor does one that the seal got past.
func (t Total) waitedFor(s *scenario.Scenario, fault history.Fault) bool {
	if fault.To > t.Seen[t.District] {
		return false
	}
	if fault.Do == scenario.DeclareFailed {
		return slices.Contains(t.Failed, fault.Office) && !slices.ContainsFunc(t.Faults, func(earlier history.Fault) bool {
			return earlier.Do == fault.Do && earlier.Office == fault.Office &&
				s.Referenda[t.Referendum].Closes <= earlier.From && earlier.From < fault.From
		})
	}
	if slices.ContainsFunc(t.Failed, func(failed int) bool { return s.Under(failed, fault.Office) }) || !t.stops(s, fault) {
		return false
	}
	if above, seen := t.Seen[s.Offices[fault.Office].Parent]; seen && above < fault.To {
		return false
	}
	stopped := map[int]bool{}
	for _, other := range t.Faults {
		if other.Office == fault.Office && other.From <= fault.To && fault.To <= other.To && t.stops(s, other) {
			for _, replica := range other.Replicas {
				if replica < s.Replicas { // and no added door
					stopped[replica] = true
				}
			}
		}
	}
	return len(stopped) > s.Replicas/2
}

// stops reports whether a fault keeps its replicas from helping to seal.
func (t Total) stops(s *scenario.Scenario, fault history.Fault) bool {
	switch fault.Do {
	case scenario.Slow, scenario.CutVoters, scenario.DeclareFailed, scenario.Recover, scenario.LeaveOut:
		return false
	case scenario.CutUplink:
		return fault.Office != t.District
	case scenario.Skew: // only while it keeps their clocks short of the close
		return fault.To+s.Faults[fault.Number].By < s.Referenda[t.Referendum].Closes
	}
	return true
}
