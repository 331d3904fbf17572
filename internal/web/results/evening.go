package results

import (
	"time"

	"referendum/api"
	"referendum/internal/base/figure"
	"referendum/record"
)

// tellEvening gives a town what its seal says of the time around the voters' deadline.
func (a *Area) tellEvening(seal *record.Seal) {
	a.LastVoterAt = seal.Evening.LastVoter
	for _, i := range seal.Evening.Interruptions {
		a.Interruptions = append(a.Interruptions, api.Interruption{Cause: i.Cause.String(), From: i.From, To: i.To})
	}
}

// Evening words that for one town. It states only facts, and leaves out interruptions of under a second, such as a change of leader.
func (r *Result) Evening(a Area) (sentences []figure.Sentence) {
	for _, i := range a.Interruptions {
		if length := i.To.Sub(i.From); (record.Interruption{From: i.From, To: i.To}).IsNotable() {
			words := r.l.Say("evening.interrupted", "cause", r.l.Say("evening."+i.Cause), "seconds", uint64(length.Round(time.Second)/time.Second))
			sentences = append(sentences, figure.Sentence{Words: words, At: i.From})
		}
	}
	if !a.LastVoterAt.IsZero() {
		sentences = append(sentences, figure.Sentence{Words: r.l.Say("evening.lastVoter"), At: a.LastVoterAt})
	}
	return sentences
}
