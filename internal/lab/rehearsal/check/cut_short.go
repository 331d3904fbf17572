package check

import (
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
)

// together is how many seconds apart two voters may vanish, and still look like one outage.
const together = 3

// signsOfTrouble returns the places whose voters may have shown their office a sign that some were being kept out.
func (t *trial) signsOfTrouble(witnesses []*Witness) (places []Place) {
	hindered, vanished := map[Place]bool{}, map[Place][]float64{}
	for _, w := range witnesses {
		for _, referendum := range t.scenario.Offices[w.Office].Referenda {
			at, lastCall := Place{w.Office, referendum}, t.scenario.LastCall(referendum)
			hindered[at] = hindered[at] || w.wasHindered(lastCall)
			for _, moment := range w.vanished {
				if moment > lastCall-recovery {
					vanished[at] = append(vanished[at], moment)
				}
			}
		}
	}
	for at, is := range hindered {
		if is || anyTogether(vanished[at]) {
			places = append(places, at)
		}
	}
	return places
}

func (w *Witness) wasHindered(lastCall float64) bool {
	// An office cannot tell a punctual voter's turn from that of one who began within the spread after her.
	awaitedTurn := w.uncalled > max(lastCall-recovery, 0) && w.began <= lastCall+protocol.TurnSpread.Seconds()
	return w.began <= lastCall && w.joined > lastCall+passedOn || awaitedTurn ||
		slices.ContainsFunc(w.retries, func(r retry) bool { return r.at > lastCall-recovery }) ||
		slices.ContainsFunc(w.refusals, func(r refusal) bool { return r.code == protocol.Unheard })
}

func anyTogether(moments []float64) bool {
	slices.Sort(moments)
	for i := 1; i < len(moments); i++ {
		if moments[i]-moments[i-1] <= together {
			return true
		}
	}
	return false
}

// CutShort returns a violation for each town whose seal says that its wait was cut short, although the history has no sign of trouble there.
// A fault of another office is one only if the town says that it was down, as it is without its keepers or when most of its neighbours are silent.
func CutShort(s *scenario.Scenario, signs []Place, totals map[Place]Total, faults []history.Fault) []string {
	f, unbound := findings{scenario: s}, untimely(s)
	for at, total := range totals {
		isNear := func(fault history.Fault) bool {
			return hinders(fault) && (fault.Office == at.Office || total.WasDown) && fault.During(s.LastCall(at.Referendum)-largeRecovery, hardStopOf(s, at.Referendum))
		}
		if total.CutShort > 0 && s.Offices[at.Office].Municipal && !unbound[at.Office] && !slices.Contains(signs, at) && !slices.ContainsFunc(faults, isNear) {
			f.add(punctual, at, "the seal says that its wait was cut short, and there was no sign that anyone was kept out")
		}
	}
	return f.lines
}
