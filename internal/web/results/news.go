package results

import (
	"time"

	"referendum/federation"
	"referendum/internal/base/figure"
)

// A Voting says where a referendum stands at an office, by the clock.
type Voting string

// The stages of voting.
const (
	NotOpen Voting = "not_open"
	Open    Voting = "open"
	Closed  Voting = "closed"
)

func votingAt(q *federation.Referendum, now time.Time) Voting {
	switch {
	case now.Before(q.Opens):
		return NotOpen
	case now.Before(q.Closes):
		return Open
	}
	return Closed
}

// News is what the public is told in place of a count.
type News struct {
	Headline string
	Lines    []figure.Sentence
}

// newsOf explains a result that has no count.
func newsOf(m *federation.Manifest, r *Result, now time.Time) *News {
	const useArchive = "The results of this vote can be read from its archive, which its organiser or an auditor may keep"
	name := r.Office.Name
	switch {
	case r.Office.State == Failed:
		return &News{Failed.Words(), []figure.Sentence{
			figure.Say("There is no count for its %s", figure.CountOf(r.Office.Electorate, "eligible voter")),
		}}
	case r.Office.Cause == OtherVote:
		return &News{"The servers now run another vote", []figure.Sentence{
			figure.Say("The servers of %s hold a different vote from this one", name), figure.Say(useArchive),
		}}
	case r.Office.Cause == OtherKeys:
		return &News{"The servers now have other keys", []figure.Sentence{
			figure.Say("The servers at the addresses of %s do not hold this vote's keys. They may have been set up anew for another vote", name),
			figure.Say(useArchive),
		}}
	case r.Office.Cause == NotArchived:
		return &News{NotArchived.Words(), []figure.Sentence{
			figure.Say("The archive holds no count for %s. It may be incomplete, or older than the count", name),
		}}
	}
	news := timetable(r, m.Mixing.Overtime, now)
	switch {
	case r.Office.Cause == Invalid:
		news.Lines = append(news.Lines, figure.Say("What came from %s is not properly signed or does not add up, so it is not shown", name))
	case r.Office.Cause == NoReply && r.Voting == Closed:
		news.Lines = append(news.Lines, figure.Say("%s cannot be reached just now, so it is not known whether its count is out", name))
	case r.Office.Cause == NoReply:
		news.Lines = append(news.Lines, figure.Say("%s cannot be reached just now", name))
	case r.Office.Holders != nil:
		news.Lines = append(news.Lines, figure.Say("%s cannot count its ballots without the offices that hold its keys, and waits for %s", name, r.Office.holderNames()))
	case r.Voting == Closed && len(r.WaitsFor) == 0:
		news.Lines = append(news.Lines, figure.Say("%s has not published its count yet", name))
	}
	return news
}

func timetable(r *Result, overtime time.Duration, now time.Time) *News {
	closes, it := r.Referendum.Closes, "It"
	if !r.Office.ExtendedUntil.IsZero() {
		closes, it = r.Office.ExtendedUntil, "It was extended here, and"
	}
	willClose := figure.Sentence{Words: it + " closes on", At: closes}
	if r.Voting == NotOpen {
		return &News{"Voting has not opened yet", []figure.Sentence{{Words: "It opens on", At: r.Referendum.Opens}, willClose}}
	}
	if r.Voting == Open {
		return &News{"Voting is open", []figure.Sentence{willClose, figure.Say("No count is published before then")}}
	}
	last := closes
	for _, a := range r.WaitsFor {
		if a.ExtendedUntil.After(last) {
			last = a.ExtendedUntil
		}
	}
	if now.Before(last) {
		return &News{"Voting goes on only where it was extended", []figure.Sentence{
			{Words: "It was to close on", At: closes}, {Words: "It was extended in some places, until", At: last},
		}}
	}
	news := &News{"Voting has closed", []figure.Sentence{{Words: it + " closed on", At: closes}}}
	if stop := last.Add(overtime); r.Office.State == NotSealed && r.Office.Holders == nil && now.Before(stop) {
		news.Lines = append(news.Lines, figure.Sentence{Words: "Voters who were in line are still served, at the latest until", At: stop})
	}
	return news
}
