package results

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"referendum/internal/base/figure"
	"referendum/record"
)

// PaperWords says how the count of paper ballots stands, in a result that has Returns.
func (r *Result) PaperWords() (sentences []string) {
	all := r.Returns
	say := func(due bool, key string, values ...any) {
		if due {
			sentences = append(sentences, r.l.Say(key, values...))
		}
	}
	say(all.Unread, "paper.unread")
	if p := r.Office.Paper; p != nil {
		c := record.PaperCount(p.PaperCount).Reported(r.question().Options)
		say(true, "paper.towns", "returned", p.Returned, "towns", p.Towns)
		say(true, "paper.figures", "registered", p.Registered, "received", p.Received, "blank", c.Blank, "invalid", c.Invalid, "contested", c.Contested)
		say(p.Unregistered > 0, "paper.unregistered", "count", p.Unregistered)
		say(len(all.Unreturned) > 0, "paper.unreturned", "names", r.names(all.Unreturned))
	} else {
		say(!all.Unread && !slices.ContainsFunc(r.Beneath, func(a Area) bool { return a.Paper != nil }), "paper.none")
	}
	if c := all.Certificate; c != nil {
		say(!all.Unread, "paper.certified", "hash", c.Hash)
		say(c.Reason != "", "paper.reason", "reason", c.Reason)
		say(all.Later > 0, "paper.later", "count", all.Later)
	}
	say(r.Provisional() && !all.Unread, "paper.provisional")
	return sentences
}

// ReturnsCaption says which returns the result's list has.
func (r *Result) ReturnsCaption() string {
	return r.l.Say(either(r.Returns.Abridged, "paper.list.some", "paper.list.all"))
}

func (r *Result) names(towns []Town) string {
	var names []string
	first := figure.FirstOf(towns)
	for _, town := range first.Items {
		names = append(names, town.Name)
	}
	if first.More > 0 {
		return strings.Join(names, ", ") + " " + r.l.Say("site.more", "count", first.More)
	}
	return strings.Join(names, ", ")
}

// ReturnNote returns what a row about a return must say beside its figures, if anything.
func (r *Result) ReturnNote(made Return) string {
	var notes []string
	superseded := slices.ContainsFunc(r.Returns.List, func(other Return) bool { return other.Town == made.Town && other.Revision > made.Revision })
	switch {
	case made.Counts:
	case made.Later:
		notes = append(notes, r.l.Say("return.later"))
	case made.CountedWith != nil && !superseded:
		return strings.TrimSpace(r.l.Say("return.waits", "name", made.CountedWith.Name) + " " + r.reasonOf(made))
	default:
		notes = append(notes, r.l.Say("return.void"))
	}
	switch {
	case made.CountedWith != nil:
		notes = append(notes, r.l.Say("return.countedWith", "name", made.CountedWith.Name))
	case made.Count == nil:
		notes = append(notes, r.l.Say("return.unopened"))
	case made.Includes != nil:
		notes = append(notes, r.l.Say("return.includes", "names", r.names(made.Includes)))
	}
	if made.Count != nil { // so that the row adds up
		c := record.PaperCount(*made.Count)
		if c.Ballots() > made.Received {
			notes = append(notes, r.l.Say("return.hosted", "count", c.Ballots()-made.Received))
		}
		if c.Blank+c.Invalid+c.Contested > 0 {
			notes = append(notes, r.l.Say("return.others", "blank", c.Blank, "invalid", c.Invalid, "contested", c.Contested))
		}
	}
	return strings.TrimSpace(strings.Join(append(notes, r.reasonOf(made)), " "))
}

func (r *Result) reasonOf(made Return) string {
	if made.Reason == "" {
		return ""
	}
	return r.l.Say("paper.reason", "reason", made.Reason)
}

// crossings returns how many paper ballots of the result's area were counted outside it, and how many from outside were counted in it.
func (r *Result) crossings() (away, hosted uint64) {
	p := r.Office.Paper
	if p == nil {
		return 0, 0
	}
	for _, made := range r.Returns.List {
		if !made.Counts || made.CountedWith == nil {
			continue
		}
		if host, _ := record.FindTown(r.m, made.CountedWith.ID); !r.m.Covers(r.Seal.Office, host.Office) {
			away += made.uncounted
		}
	}
	return away, max(p.inFigures()+away, p.Received) - p.Received
}

// inFigures differs from Received where towns have counted together.
func (p *Paper) inFigures() uint64 { return record.PaperCount(p.PaperCount).Ballots() + p.Unopened }

// ShareWords says what the figures are of, while more paper may come.
func (r *Result) ShareWords() string {
	if r.Certified() || r.complete() {
		return ""
	}
	return r.l.Say(either(r.Office.Paper == nil, "index.online", "index.soFar"))
}

func (r *Result) writePaper(w io.Writer) {
	if r.Returns == nil {
		return
	}
	options := strings.Join(r.Referendum.Options, "\t")
	fmt.Fprintf(w, "\n%s\n", strings.Join(r.PaperWords(), "\n"))
	if p := r.Office.Paper; p != nil {
		fmt.Fprintf(w, "  \t%s\t\n", options)
		if c := r.Office.Count; c != nil {
			fmt.Fprintf(w, "  %s\t%s\n", r.l.Say("paper.online"), cells(c.Options))
		}
		fmt.Fprintf(w, "  %s\t%s\n", r.l.Say("figure.paper"), cells(p.Options))
	}
	if len(r.Returns.List) > 0 {
		fmt.Fprintf(w, "\n%s\n  town\treturn\treceived\t%s\t\n", r.ReturnsCaption(), options)
	}
	for _, made := range r.Returns.List {
		counts := strings.Repeat("–\t", len(r.Referendum.Options))
		if made.Count != nil {
			counts = cells(made.Count.Options)
		}
		fmt.Fprintf(w, "  %s\t%d\t%s\t%s%s\n", made.Town.Name, made.Revision, figure.Count(made.Received), counts, r.ReturnNote(made))
	}
}

// cells ends each number with a tab.
func cells(numbers []uint64) string {
	var row strings.Builder
	for _, n := range numbers {
		row.WriteString(figure.Count(n) + "\t")
	}
	return row.String()
}

// leftOutOfTotal words each group that is in no option's count of the result's office, online or on paper.
func (r *Result) leftOutOfTotal() []string {
	t, c := r.canvass.Turnout(r.m, r.Seal.Seal, r.Seal.Office), *r.Office.Count
	c.Missing, c.Paper = t.Missing, nil
	groups := r.leftOut("caveat.", &c)
	add := func(key string, n uint64) {
		if n > 0 {
			groups = append(groups, r.l.Say(key, "count", n))
		}
	}
	if record.HasPaperPolls(r.m, r.referendum) || t.AwaitsFailed {
		add(either(t.AwaitsFailed, "caveat.awaitedOfFailed", "caveat.awaited"), r.mostAwaited(t))
	} else {
		add("caveat.paper", t.Awaited)
	}
	add("caveat.shutOut", t.ShutOut)
	add("caveat.unopened", t.Paper.Unopened)
	add("caveat.contested", t.Paper.Contested)
	add("caveat.noBallot", t.Online.WithoutBallot())
	return groups
}

// mostAwaited leaves the spare letters that nobody was given out of the awaited ballots, if all offices have said how many those are.
func (r *Result) mostAwaited(t record.Turnout) uint64 {
	if r.Roll == nil || r.Roll.Unasked > 0 || t.AwaitsFailed {
		return t.Awaited
	}
	return min(t.Awaited, r.canvass.AwaitedOfElectorate(r.m, r.Seal.Seal)+r.Roll.Added())
}

// Note returns what a row about an area must say beside its figures, if anything.
func (r *Result) Note(a Area) string {
	if a.Paper == nil {
		return r.onlineNote(a)
	}
	if a.Count != nil {
		a.Count = new(*a.Count)
		a.Count.Paper = nil
	}
	received, counted := a.Paper.Received, a.Paper.inFigures()
	paper := r.l.Say(either(a.Count == nil || a.lost, "note.onlyPaper", "note.withPaper"), "count", min(received, counted), "returned", a.Paper.Returned, "towns", a.Paper.Towns)
	if received > counted {
		paper += "; " + r.l.Say("note.paperAway", "count", received-counted)
	} else if counted > received {
		paper += "; " + r.l.Say("note.paperHosted", "count", counted-received)
	}
	return strings.TrimPrefix(r.onlineNote(a)+"; "+paper, "; ")
}
