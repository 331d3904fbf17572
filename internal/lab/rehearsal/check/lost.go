package check

import (
	"slices"

	"referendum/internal/lab/rehearsal/scenario"
)

// Lost counts the honest voters who have an entitlement spent, and that ballot
// in no sealed log. It returns a line for each such ballot that a total owes,
// unless the log counts its voter as not served.
func Lost(s *scenario.Scenario, witnesses []*Witness, logs *Logs, owed func(Place) bool) (lines []string, voters int64) {
	f := findings{scenario: s}
	for _, w := range witnesses {
		lost := w.lost(logs)
		if len(lost) > 0 {
			voters++
		}
		for _, at := range lost {
			if owed(at) && !logs.notServed[at][w.credential] {
				f.add(counted, at, "%s has spent their entitlement, and the log has no ballot of theirs", w)
			}
		}
	}
	return f.lines, voters
}

func (w *Witness) lost(logs *Logs) (lost []Place) {
	for _, referendum := range w.chosen {
		at := Place{w.Office, referendum}
		logged := func(b Ballot) bool { return b.Referendum == referendum && logs.holds(w.Office, b) }
		if w.kind == scenario.Honest && w.spent(logs, at) && !slices.ContainsFunc(w.cast, logged) {
			lost = append(lost, at)
		}
	}
	return lost
}

// spent reports whether the sealed log, or anything that the voter was told,
// shows that the office has taken their entitlement.
func (w *Witness) spent(logs *Logs, at Place) bool {
	_, member := logs.spent[at][w.credential]
	return member || slices.Contains(w.toldServed, at.Referendum) ||
		slices.ContainsFunc(w.tokens, func(t token) bool { return t.referendum == at.Referendum })
}
