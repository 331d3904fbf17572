package monitor

import (
	"errors"
	"slices"
	"time"

	"referendum/api"
	"referendum/internal/base/figure"
)

// A Verdict says in a few words how the vote stands in a part of the federation.
type Verdict struct {
	Headline string
	Lines    []figure.Sentence
	Alarm    bool // voters or a total are held up, or about to be
}

// A census sorts the municipal offices of a view by their own hours.
type census struct {
	open, pending crowd
	usual         bool      // some office is open by the manifest's hours
	extended      uint64    // open offices that close later than the manifest says
	lastClose     time.Time // of those
	downAbove     uint64    // offices with children that are down
	paper         crowd     // offices that have closed online, and whose paper polls are open
	lastPaper     time.Time // of those
	unsure        uint64    // offices that are silent past their close, and may have been extended
}

// A crowd is the offices that wait for the same kind of moment: a close, or an opening.
type crowd struct {
	offices, down uint64
	voters        uint64 // of those that are down
	next          time.Time
}

func (c *crowd) add(o *Office, electorate uint64, moments []time.Time) {
	if len(moments) == 0 {
		return
	}
	if c.offices++; o.Health == Down {
		c.down, c.voters = c.down+1, c.voters+electorate
	}
	if next := slices.MinFunc(moments, time.Time.Compare); c.next.IsZero() || next.Before(c.next) {
		c.next = next
	}
}

func (s *Snapshot) census(all []*Office) (c census) {
	for _, o := range all {
		var closes, opens, paper []time.Time
		unsure, extended := false, false
		for referendum, h := range o.Hours {
			q, open := &s.Manifest.Referenda[referendum], len(closes)
			switch {
			case s.At.Before(q.Opens):
				opens = append(opens, q.Opens)
			case s.At.Before(q.Closes):
				closes, c.usual = append(closes, h.Closes), true
			case h.Closed || s.settled(part{referendum, o.Index}):
			case s.At.Before(h.Closes):
				closes = append(closes, h.Closes)
			case !h.Heard:
				unsure = true
			}
			if s.At.After(h.Closes) && s.At.Before(h.PaperCloses) && !s.ends[part{referendum, o.Index}].failed {
				paper, c.lastPaper = append(paper, h.PaperCloses), slices.MaxFunc([]time.Time{c.lastPaper, h.PaperCloses, s.lastPoll(referendum)}, time.Time.Compare)
			}
			if len(closes) > open && h.Closes.After(q.Closes) {
				extended, c.lastClose = true, slices.MaxFunc([]time.Time{c.lastClose, h.Closes}, time.Time.Compare)
			}
		}
		electorate := s.Manifest.Offices[o.Index].Electorate
		c.open.add(o, electorate, closes)
		c.pending.add(o, electorate, opens)
		c.paper.add(o, electorate, paper)
		if extended {
			c.extended++
		}
		if o.Health == Down && !s.Manifest.Offices[o.Index].Municipal() {
			c.downAbove++
		}
		if unsure {
			c.unsure++
		}
	}
	return c
}

func (s *Snapshot) verdict(v *View) Verdict {
	c := s.census(v.all)
	var verdict Verdict
	switch {
	case !slices.ContainsFunc(s.under(s.Root), func(o *Office) bool { return o.heard }) && len(s.ends) == 0:
		verdict = unheard(v.all)
		if c.open.offices > 0 && !c.usual {
			verdict.Lines = append(verdict.Lines, c.extension())
		}
		return verdict
	case len(v.Referenda) == 0:
		return Verdict{Headline: "No referendum is held here"}
	case c.open.offices > 0:
		verdict = c.whileOpen()
	case c.pending.offices > 0:
		verdict = Verdict{Headline: "Voting has not opened yet", Alarm: c.pending.down > 0, Lines: []figure.Sentence{
			{Words: "It opens on", At: c.pending.next},
			figure.Say("Municipal offices that are ready for it: %s of %s", figure.Count(c.pending.offices-c.pending.down), figure.Count(c.pending.offices)),
		}}
		verdict.Lines = append(verdict.Lines, s.testLines(v.all)...)
	case c.paper.offices > 0:
		verdict = c.whileOnPaper()
	case c.unsure > 0:
		verdict = Verdict{Headline: "It is not known whether voting has closed", Lines: s.afterClose(v).Lines}
	default:
		verdict = s.afterClose(v)
	}
	if c.downAbove > 0 && c.open.offices+c.pending.offices > 0 {
		verdict.warn("Offices above the towns that are down: %s. No total passes through them, and a town saves no ballot while too many of its keepers are down", figure.Count(c.downAbove))
	}
	verdict.warnOfUntimely(v.all)
	unsaid := !verdict.Alarm || c.open.offices+c.pending.offices > 0
	for _, p := range v.Referenda {
		if p.stuck && unsaid {
			verdict.warn("The total of %s is held up", p.ID)
		}
		verdict.Lines = append(verdict.Lines, p.Returns.lines(p.ID)...)
		if !p.Desks.IsZero() {
			desks := p.Desks.String()
			if p.silentDesks {
				desks += ", or more"
			}
			verdict.Lines = append(verdict.Lines, figure.Say("Residents at the desks for %s: %s", p.ID, desks))
		}
		if p.KeptOut > 0 {
			verdict.Lines = append(verdict.Lines, figure.Say("Voters who say that they were kept out of %s: %s. “referendum list kept-out” names them", p.ID, figure.Count(p.KeptOut)))
		}
	}
	verdict.Lines = append(verdict.Lines, s.replacedOfficials(v.Index)...)
	if c.unsure > 0 {
		verdict.warn("%s cannot say whether voting was extended there", figure.CountOf(c.unsure, "municipal office"))
	}
	if v.Stranded > 0 {
		verdict.warn("%s will not be counted unless more voters come, or their voters vote on paper", figure.CountOf(v.Stranded, "held ballot"))
	}
	return verdict
}

func (v *Verdict) warn(format string, args ...any) {
	v.Alarm, v.Lines = true, append(v.Lines, figure.Say(format, args...))
}

func unheard(all []*Office) Verdict {
	for _, o := range all {
		if slices.ContainsFunc(o.answers, func(a answer) bool { return errors.Is(a.Err, api.ErrOtherVote) }) {
			return Verdict{Headline: "The servers run another vote", Alarm: true}
		}
	}
	return Verdict{Headline: "No replica answers", Alarm: true, Lines: []figure.Sentence{
		figure.Say("Either they are all down, or this machine is cut off from them. Check its own network first"),
	}}
}

func (c *census) extension() figure.Sentence {
	return figure.Sentence{Words: "It was extended at " + figure.CountOf(c.extended, "municipal office") + ". The last close is on", At: c.lastClose}
}

func (c *census) whileOpen() Verdict {
	var closes []figure.Sentence
	if c.usual {
		closes = append(closes, figure.Sentence{Words: "The next close is on", At: c.open.next})
	}
	if c.extended > 0 {
		closes = append(closes, c.extension())
	}
	lines := func(first ...figure.Sentence) []figure.Sentence { return append(first, closes...) }
	cannot := figure.Say("%s cannot vote just now", figure.CountOf(c.open.voters, "eligible voter"))
	switch {
	case c.open.down == c.open.offices:
		return Verdict{Headline: "Voting has stopped", Lines: lines(cannot), Alarm: true}
	case c.open.down > 0:
		return Verdict{
			Headline: "Voting has stopped at " + figure.Count(c.open.down) + " of " + figure.CountOf(c.open.offices, "municipal office"),
			Lines:    lines(cannot, figure.Say("Voting goes on at the others")), Alarm: true,
		}
	case !c.usual:
		return Verdict{Headline: "Voting goes on only where it was extended", Lines: closes}
	case c.downAbove > 0:
		return Verdict{Headline: "Voting is open, but offices that it needs are down", Lines: closes}
	}
	return Verdict{Headline: "Voting goes on", Lines: lines(figure.Say("Every municipal office here takes votes"))}
}

func (c *census) whileOnPaper() Verdict {
	verdict := Verdict{Headline: "Online voting has closed, and voting on paper goes on", Lines: []figure.Sentence{
		{Words: "No count is published before the last poll of the district closes, on", At: c.lastPaper},
	}}
	if c.paper.down > 0 {
		verdict.warn("Municipal offices that are down, so that their desks can take no card: %s", figure.Count(c.paper.down))
	}
	return verdict
}

func (s *Snapshot) afterClose(v *View) Verdict {
	if slices.ContainsFunc(v.Referenda, func(p Progress) bool { return len(p.Waits.Items) > 0 }) {
		verdict := Verdict{Headline: "Voting has closed, and a total is not out yet", Alarm: v.Down > 0}
		if v.Queue > 0 {
			verdict.Lines = []figure.Sentence{figure.Say("The offices are still serving %s in line", figure.CountOf(v.Queue, "voter"))}
		}
		return verdict
	}
	if i := slices.IndexFunc(v.Referenda, func(p Progress) bool { return !p.settled }); i >= 0 {
		return Verdict{Headline: "Voting has closed", Alarm: true, Lines: []figure.Sentence{
			figure.Say("%s does not say how it stands, so it is not known whether its count is out", v.Referenda[i].Office.Name),
		}}
	}
	verdict := Verdict{Headline: "Voting has closed, and every total is out"}
	for _, p := range v.Referenda {
		district := s.Manifest.Referenda[p.referendum].District
		if _, out := s.ends[part{p.referendum, district}]; out {
			continue
		}
		how := "is not out yet"
		if !s.Manifest.Covers(s.Root, district) || s.offices[district].status == nil {
			how = "may not be out: this monitor has not heard from there"
		}
		verdict.Headline = "Voting has closed, and the counts here are out"
		verdict.Lines = append(verdict.Lines, figure.Say("The total of %s at %s %s", p.ID, s.Manifest.NameIn(district, p.referendum), how))
	}
	if slices.ContainsFunc(v.Referenda, func(p Progress) bool { return p.Phase != string(api.Sealed) }) {
		verdict.Headline = "Voting has closed, and no total waits for this office"
	}
	return verdict
}
