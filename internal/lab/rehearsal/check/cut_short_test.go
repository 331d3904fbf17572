package check

import (
	"testing"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
)

func TestAnotherOfficesFaultExcusesACutShortOnlyAtATownThatWasDown(t *testing.T) {
	for _, c := range []struct {
		faulty           int
		wasDown, excused bool
	}{{village, false, true}, {town, false, false}, {top, false, false}, {town, true, true}} {
		totals := map[Place]Total{{village, 0}: {Tally: record.Tally{CutShort: 1}, WasDown: c.wasDown}}
		faults := []history.Fault{{Do: scenario.Kill, Office: c.faulty, Replicas: []int{0}, From: lastCall, To: history.Never}}
		if found := CutShort(soundVote().scenario(), nil, totals, faults); (len(found) == 0) != c.excused {
			t.Errorf("%+v: %q", c, found)
		}
	}
}
