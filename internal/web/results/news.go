package results

import (
	"cmp"
	"slices"
	"strings"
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

// news explains a result that has no count.
func (r *Result) news() *News {
	o := &r.Office
	say := func(key string) figure.Sentence {
		return figure.Sentence{Words: r.l.Say(key, "name", o.Name, "count", o.Electorate, "names", o.holderNames())}
	}
	switch {
	case o.State == Failed && r.WithdrawnAt != nil:
		return r.newNews("state.failed", figure.Sentence{Words: strings.TrimSuffix(r.l.Say("caveat.withdrawn", "count", r.withdrawnFor), ".")})
	case o.State == Failed:
		return r.newNews("state.failed", say(either(o.Paper == nil, "news.failed", "news.failed.paper")))
	case o.withdrawn:
		return r.newNews("news.withdrawn", say("news.withdrawn.why"))
	case r.inParent != nil:
		var counts []string
		for option, n := range r.inParent.Counts {
			counts = append(counts, r.l.Say("news.inParent.option", "option", r.Referendum.Options[option], "count", n))
		}
		return r.newNews("news.counted", figure.Sentence{Words: r.l.Say("news.inParent", "name", o.Name, "counts", strings.Join(counts, "; "))})
	case o.Cause == OtherVote:
		return r.newNews("news.otherVote", say("news.otherVote.why"), say("news.useArchive"))
	case o.Cause == OtherKeys:
		return r.newNews("news.otherKeys", say("news.otherKeys.why"), say("news.useArchive"))
	case o.Cause == NotArchived:
		return r.newNews("cause.not_archived", say("news.notArchived"))
	}
	news := r.timetable()
	if own := []time.Time{r.at, r.Referendum.Closes, r.lastPaperClose(), o.ExtendedUntil, o.ExtendedBeneath}; r.lastPoll.After(slices.MaxFunc(own, time.Time.Compare)) {
		news.Lines = append(news.Lines, figure.Sentence{Words: r.l.Say("time.lastPoll"), At: r.lastPoll})
	}
	if r.WithdrawnAt != nil {
		news.Lines = append(news.Lines, figure.Sentence{Words: strings.TrimSuffix(r.l.Say("caveat.withdrawn", "count", r.withdrawnFor), ".")})
	}
	switch {
	case o.Cause == Invalid:
		news.Lines = append(news.Lines, say("news.invalid"))
	case o.Cause == NoReply:
		news.Lines = append(news.Lines, say(either(r.Voting == Closed, "news.silent.closed", "news.silent")))
	case o.Holders != nil:
		news.Lines = append(news.Lines, say("news.holders"))
	case r.Voting == Closed && r.at.Before(r.lastPaperClose()):
	case r.Voting == Closed && o.Embargoed:
		news.Lines = append(news.Lines, say("news.embargo"))
	case r.Voting == Closed && len(r.WaitsFor) == 0:
		news.Lines = append(news.Lines, say("news.unpublished"))
	}
	return news
}

func (r *Result) newNews(headline string, lines ...figure.Sentence) *News {
	return &News{r.l.Say(headline), lines}
}

func (r *Result) timetable() *News {
	say := func(key string, at time.Time) figure.Sentence { return figure.Sentence{Words: r.l.Say(key), At: at} }
	o, closes, extended := &r.Office, r.Referendum.Closes, ""
	if !o.ExtendedUntil.IsZero() {
		closes, extended = o.ExtendedUntil, ".extended"
	}
	last, sure := r.lastClose(closes)
	willClose := []figure.Sentence{say("time.closes"+extended, closes)}
	if r.question().Firm {
		willClose = slices.Insert(willClose, 0, say("time.deadline", r.m.DeadlineBefore(r.referendum, false, closes)))
	}
	if last.After(closes) {
		willClose = append(willClose, say("time.extended", r.asOrdered(last)))
	}
	paper := r.lastPaperClose()
	onPaper := r.paperLines(closes, last, paper)
	willClose = append(willClose, onPaper...)
	switch {
	case r.Voting == NotOpen:
		return r.newNews("news.notOpen", slices.Insert(willClose, 0, say("time.opens", r.Referendum.Opens))...)
	case r.Voting == Open && o.municipal && o.Cause == NoReply:
		return r.newNews("news.unreachable", willClose...)
	case r.Voting == Open:
		return r.newNews(either(o.Stopped || !r.m.TakesVoters(), "news.stopped", "news.open"), append(willClose, say("news.noCount", time.Time{}))...)
	case r.at.Before(last):
		return r.newNews("news.extended", say("time.due", closes), say(either(sure, "time.extended", "time.extended.atLeast"), r.asOrdered(last)))
	case r.at.Before(paper):
		return r.newNews("news.paperOpen", append(onPaper, say("news.noCount", time.Time{}))...)
	}
	news := r.newNews("news.closed", say("time.closed"+extended, closes))
	if !sure && r.mayBeOpen() {
		news = r.newNews("news.unsure", say("time.due", closes), say("news.unsure.why", time.Time{}))
	}
	if stop := last.Add(r.m.Mixing.Overtime); o.State == NotSealed && o.Holders == nil && r.at.Before(stop) {
		news.Lines = append(news.Lines, say("time.overtime", stop))
	}
	return news
}

// asOrdered returns the time that an extension of the online polls has named, which is the voters' deadline if the plan has one.
func (r *Result) asOrdered(closes time.Time) time.Time {
	if r.question().Firm {
		return r.m.DeadlineBefore(r.referendum, false, closes)
	}
	return closes
}

// paperLines gives the office's own paper hours if they outlast its online close, and the last beneath it if those outlast
// every online close. An office with children reports only the last, so its own are the plan's.
func (r *Result) paperLines(closes, lastOnline, last time.Time) (lines []figure.Sentence) {
	say := func(key string, at time.Time) { lines = append(lines, figure.Sentence{Words: r.l.Say(key), At: at}) }
	own := r.question().PaperCloses
	if r.Office.municipal {
		own = last
	}
	if own.After(closes) {
		if deadline := r.m.DeadlineBefore(r.referendum, true, own); !deadline.IsZero() {
			if online := r.m.DeadlineBefore(r.referendum, false, closes); closes.After(r.Referendum.Closes) && online.After(deadline) {
				deadline = online // an extension keeps the paper polls open at least as long
			}
			say("time.paperDeadline", deadline)
		}
		say("time.paper", own)
	}
	if last.After(own) && last.After(lastOnline) {
		say("time.paperExtended", cmp.Or(r.m.DeadlineBefore(r.referendum, true, last), last))
	}
	return lines
}

// lastPaperClose returns when the last paper poll closes that is known at or beneath the office. It is zero if the plan has none.
func (r *Result) lastPaperClose() time.Time {
	closes := []time.Time{r.question().PaperCloses, r.Office.PaperUntil}
	for _, a := range r.WaitsFor {
		closes = append(closes, a.PaperUntil)
	}
	return slices.MaxFunc(closes, time.Time.Compare)
}

// lastClose returns the latest closing time that is known at or beneath the office,
// and whether all that have not ended have said theirs.
func (r *Result) lastClose(own time.Time) (last time.Time, sure bool) {
	o, q := &r.Office, &r.Referendum
	last = q.later(own, o.ExtendedBeneath)
	sure = o.hoursKnown || !o.municipal && o.State == NotSealed
	for _, a := range r.WaitsFor {
		last = q.later(q.later(last, a.ExtendedUntil), a.ExtendedBeneath)
		sure = sure && a.hoursKnown
	}
	return last, sure
}
