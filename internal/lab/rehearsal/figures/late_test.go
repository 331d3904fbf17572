package figures

import (
	"testing"

	"referendum/internal/lab/rehearsal/history"
)

func TestAVoterWhomTheGeneratorStartedLateIsNamedSo(t *testing.T) {
	v := comes(99, history.Event{At: 105, What: history.Refused, Detail: "closed"})
	v.Began = 101
	if u := tally(t, Circumstances{}, v).Unserved; len(u) != 1 || u["began_late"] != 1 {
		t.Errorf("unserved: %v", u)
	}
}

func TestOnlyADropoutWhoReturnsAfterLastCallIsToBlameForBeingUnheard(t *testing.T) {
	vanished, unheard := history.Event{At: 13, What: history.Vanished}, history.Event{At: 105, What: history.Refused, Detail: "unheard"}
	u := tally(t, Circumstances{},
		comes(11, vanished, history.Event{At: 104, What: history.Returned}, unheard),
		comes(11, vanished, history.Event{At: 20, What: history.Returned}, unheard),
		comes(11, unheard),
	).Unserved
	if len(u) != 2 || u["dropped_out"] != 1 || u["unheard"] != 2 {
		t.Errorf("unserved: %v", u)
	}
}
