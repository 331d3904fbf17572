package history

import (
	"slices"

	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
)

// Slack is how many seconds a rule of time allows for the clocks of different
// machines, and for a busy one.
const Slack = 0.5

// Unanswered returns the referenda in which a voter who stayed got neither a
// receipt nor a final refusal. One that opened after they last asked owes them
// no answer, unless they got none at all.
func (v *Voter) Unanswered(s *scenario.Scenario) (referenda []int) {
	var last What
	if n := len(v.Events); n > 0 {
		last = v.Events[n-1].What
	}
	if last == Vanished {
		return nil
	}
	asked, answered := v.Arrival, map[int]bool{}
	for i := range v.Events {
		e := &v.Events[i]
		if e.What == Joined {
			asked = e.At - v.RoundTripMS/1000 - Slack // the event comes with the replica's answer
		}
		if e.What == Refused && last == Abandoned {
			continue // the client was still asking another replica
		}
		for _, referendum := range e.answers(s.Offices[v.Office].Referenda) {
			answered[referendum] = true
		}
	}
	for referendum := range v.Choices {
		if !answered[referendum] && (len(answered) == 0 || s.Referenda[referendum].Opens <= asked) {
			referenda = append(referenda, referendum)
		}
	}
	slices.Sort(referenda)
	return referenda
}

// answers returns those of all the voter's referenda for which an event is final.
func (e *Event) answers(all []int) []int {
	switch {
	case e.What == Receipted:
		if receipt, err := record.ParseReceipt(e.Signed); err == nil {
			return []int{receipt.Cast.Referendum}
		}
		return nil
	case e.What != Refused || !e.Final:
		return nil
	case len(e.Referenda) > 0:
		return e.Referenda
	}
	return all
}
