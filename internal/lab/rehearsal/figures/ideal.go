package figures

import (
	"math"
	"slices"

	"referendum/internal/lab/rehearsal/scenario"
)

// AddIdealFill adds the queueing that the mixing policy alone forces on an
// office's arrivals: no network, no dropouts and no work. Those who are too few
// for a batch wait until last call.
func (t *Tally) AddIdealFill(s *scenario.Scenario, office int, arrivals []scenario.Arrival) {
	opens, lastCalls := math.Inf(1), []float64(nil)
	for _, referendum := range s.Offices[office].Referenda {
		opens, lastCalls = min(opens, s.Referenda[referendum].Opens), append(lastCalls, s.LastCall(referendum))
	}
	slices.Sort(lastCalls)
	waiting := slices.DeleteFunc(slices.Clone(arrivals), func(a scenario.Arrival) bool {
		return a.Resident >= s.Offices[office].Electorate || a.At > lastCalls[len(lastCalls)-1]
	})
	for previous := opens; len(waiting) > 0; {
		next, _ := slices.BinarySearch(lastCalls, waiting[0].At)
		start := max(idealStart(s.Mixing, waiting, lastCalls[next]), previous)
		for taken := 0; taken < s.Mixing.Batch && len(waiting) > 0 && waiting[0].At <= start; taken++ {
			t.Of(IdealFill).Add(start - waiting[0].At)
			waiting = waiting[1:]
		}
		previous = start
	}
}

// idealStart is when the policy starts the batch of the oldest voter waiting.
func idealStart(mixing scenario.Mixing, waiting []scenario.Arrival, lastCall float64) float64 {
	nth := func(n int) float64 {
		if n > len(waiting) {
			return math.Inf(1)
		}
		return waiting[n-1].At
	}
	return min(nth(mixing.Batch), max(waiting[0].At+mixing.Patience, nth(mixing.Floor)), lastCall)
}
