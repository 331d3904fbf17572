package monitor

import (
	"errors"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
)

// A Verdict says in a few words how the vote stands in a part of the federation.
type Verdict struct {
	Headline string
	Lines    []figure.Sentence
	Alarm    bool // voters or a total are held up
}

func (s *Snapshot) verdict(v *View) Verdict {
	all := s.under(v.Index)
	if !slices.ContainsFunc(s.under(s.Root), func(o *Office) bool { return o.heard }) && len(s.ends) == 0 {
		return s.unheard(all)
	}
	var open, pending []int
	for _, referendum := range s.referendaAround(v.Index) {
		if q := &s.Manifest.Referenda[referendum]; s.At.Before(q.Opens) {
			pending = append(pending, referendum)
		} else if s.At.Before(q.Closes) {
			open = append(open, referendum)
		}
	}
	switch {
	case len(open) > 0:
		return s.whileOpen(all, open)
	case len(pending) > 0:
		return s.beforeOpening(all, pending)
	case len(v.Referenda) == 0:
		return Verdict{Headline: "No referendum is held here"}
	}
	if n, last := s.extended(all); n > 0 {
		return Verdict{Headline: "Voting goes on only where it was extended", Lines: []figure.Sentence{
			{Words: "It was extended at " + figure.CountOf(n, "municipal office") + ". The last close is on", At: last},
		}}
	}
	return afterClose(v)
}

// extended counts the offices whose own closing time is still to come, and returns the last such time.
func (s *Snapshot) extended(all []*Office) (offices uint64, last time.Time) {
	for _, o := range all {
		if o.status == nil || len(o.status.Referenda) == 0 {
			continue
		}
		closes := slices.MaxFunc(o.status.Referenda, func(a, b api.ReferendumStatus) int { return a.Closes.Compare(b.Closes) }).Closes
		if closes.After(s.At) {
			offices++
		}
		if closes.After(last) {
			last = closes
		}
	}
	return offices, last
}

func (s *Snapshot) unheard(all []*Office) Verdict {
	for _, o := range all {
		if slices.ContainsFunc(s.answers[o.Index], func(a answer) bool { return errors.Is(a.Err, api.ErrOtherVote) }) {
			return Verdict{Headline: "The servers run another vote", Alarm: true}
		}
	}
	return Verdict{Headline: "No replica answers", Alarm: true, Lines: []figure.Sentence{
		figure.Say("Either they are all down, or this machine is cut off from them. Check its own network first"),
	}}
}

// stopped counts the municipal offices that hold any of the referenda, and
// those of them that cannot take a vote, with their voters.
func (s *Snapshot) stopped(all []*Office, referenda []int) (offices, stopped, voters uint64) {
	for _, o := range all {
		if listed := &s.Manifest.Offices[o.Index]; listed.Municipal() && slices.ContainsFunc(referenda, listed.Holds) {
			if offices++; o.Health == Down {
				stopped, voters = stopped+1, voters+listed.Electorate
			}
		}
	}
	return offices, stopped, voters
}

func (s *Snapshot) earliest(referenda []int, of func(*federation.Referendum) time.Time) time.Time {
	times := make([]time.Time, len(referenda))
	for i, referendum := range referenda {
		times[i] = of(&s.Manifest.Referenda[referendum])
	}
	return slices.MinFunc(times, time.Time.Compare)
}

func (s *Snapshot) whileOpen(all []*Office, open []int) Verdict {
	closes := figure.Sentence{Words: "The next close is on", At: s.earliest(open, func(q *federation.Referendum) time.Time { return q.Closes })}
	offices, stopped, voters := s.stopped(all, open)
	cannot := figure.Say("%s cannot vote just now", figure.CountOf(voters, "eligible voter"))
	switch stopped {
	case 0:
		return Verdict{Headline: "Voting goes on", Lines: []figure.Sentence{figure.Say("Every municipal office here takes votes"), closes}}
	case offices:
		return Verdict{Headline: "Voting has stopped", Lines: []figure.Sentence{cannot, closes}, Alarm: true}
	}
	return Verdict{
		Headline: "Voting has stopped at " + figure.Count(stopped) + " of " + figure.CountOf(offices, "municipal office"),
		Lines:    []figure.Sentence{cannot, figure.Say("Voting goes on everywhere else"), closes}, Alarm: true,
	}
}

func (s *Snapshot) beforeOpening(all []*Office, pending []int) Verdict {
	offices, stopped, _ := s.stopped(all, pending)
	return Verdict{Headline: "Voting has not opened yet", Alarm: stopped > 0, Lines: []figure.Sentence{
		{Words: "It opens on", At: s.earliest(pending, func(q *federation.Referendum) time.Time { return q.Opens })},
		figure.Say("Municipal offices that are ready for it: %s of %s", figure.Count(offices-stopped), figure.Count(offices)),
	}}
}

func afterClose(v *View) Verdict {
	anyIs := func(is func(Progress) bool) bool { return slices.ContainsFunc(v.Referenda, is) }
	switch {
	case anyIs(func(p Progress) bool { return len(p.Waits.Items) > 0 }):
		verdict := Verdict{Headline: "Voting has closed, and a total is not out yet", Alarm: v.Down > 0}
		if v.Queue > 0 {
			verdict.Lines = []figure.Sentence{figure.Say("The offices are still serving %s in line", figure.CountOf(v.Queue, "voter"))}
		}
		return verdict
	case anyIs(func(p Progress) bool { return !p.settled }):
		return Verdict{Headline: "Voting has closed", Alarm: true, Lines: []figure.Sentence{
			figure.Say("An office that adds up a total is down, so it is not known whether that total is out"),
		}}
	case anyIs(func(p Progress) bool { return p.Phase != string(api.Sealed) }):
		return Verdict{Headline: "Voting has closed, and no total waits for this office"}
	}
	return Verdict{Headline: "Voting has closed, and every total is out"}
}
