package check

import (
	"testing"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/record"
)

// noticedVote has the village's voter come back too late, and leave a notice.
func noticedVote() *vote {
	v := soundVote()
	v.leaveLast(closes + 1)
	last := v.voters[members]
	last.Events = append(last.Events, history.Event{At: hardStop, What: history.Noticed, Referenda: []int{0}})
	v.notices = []record.KeptOut{{Credential: last.Credential}}
	return v
}

func TestNoticesAreHeldAgainstWhatVotersWereTold(t *testing.T) {
	if lines, _ := noticedVote().judge(t); len(lines) > 0 {
		t.Errorf("a true notice gave %q", lines)
	}
	expectFound(t, noticedVote, []breach{
		{punctual, "no replica shows it", func(v *vote) { v.notices = nil }},
		{once, "the seal counts them too", func(v *vote) { v.notServed = append(v.notServed, credential(members)) }},
		{once, "the seal counts them too", func(v *vote) { v.notices[0].Credential = credential(0) }},
		{told, "was never refused", func(v *vote) { v.voters[members].Events = nil }},
		{hours, "came after the close, and has a notice", func(v *vote) { v.voters[members].Arrival = closes + 1 }},
	})
}

func TestANoticeExcusesNotEvenAnOfficeThatRanOutOfTime(t *testing.T) {
	down := []history.Fault{{Do: scenario.Kill, Office: village, Replicas: []int{0, 1, 2}, From: lastCall, To: hardStop - 10}}
	for _, faults := range [][]history.Fault{nil, down} {
		v := noticedVote()
		last := v.voters[members]
		last.Events = []history.Event{last.Events[0], refusedAt(village, members, protocol.Unheard, hardStop), last.Events[len(last.Events)-1]}
		v.Faults = faults
		if lines, _ := v.judge(t); len(lines) == 0 {
			t.Errorf("the faults %v gave no violation", faults)
		}
	}
}
