package check

import (
	"testing"
	"time"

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

func TestATownsStartBeforeAShortVoteIsNoTrouble(t *testing.T) {
	opens := time.Unix(1e9, 0)
	for ended, want := range map[time.Duration]bool{-time.Second: false, 10 * time.Second: true} {
		seal := &record.Seal{Closed: opens.Add(20 * time.Second)}
		seal.Evening.Interruptions = []record.Interruption{{From: opens.Add(ended - time.Second), To: opens.Add(ended)}}
		if got := TotalOf(seal, opens).WasDown; got != want {
			t.Errorf("trouble that ended %v after the opening counts: %t", ended, got)
		}
	}
}
