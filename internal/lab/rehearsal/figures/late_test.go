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
