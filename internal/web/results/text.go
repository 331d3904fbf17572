package results

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"referendum/internal/base/figure"
	"referendum/internal/officials/monitor"
)

const barWidth = 30

// WriteText writes the results for a terminal.
func WriteText(w io.Writer, results ...*Result) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for i, r := range results {
		if i > 0 {
			fmt.Fprintln(table)
		}
		r.writeOwn(table)
		r.writePaper(table)
		r.writeBeneath(table)
	}
	return table.Flush()
}

func (r *Result) writeOwn(w io.Writer) {
	fmt.Fprintf(w, "%s at %s (%s): %s\n", r.Referendum.ID, r.Office.Name, r.Office.ID, r.Referendum.Question)
	for _, a := range r.UnreadAbove {
		fmt.Fprintf(w, "%s could not be read, so it is not known whether the totals above count this office.\n", a.Name)
	}
	if r.Failure != nil {
		fmt.Fprintf(w, "%s was recorded as failed, so %s: %s\n", r.Failure.Name,
			either(r.Office.Paper == nil, "no total above it counts this office", "the totals above it count only this office's paper ballots"), r.Failure.Reason)
	}
	c := r.Office.Count
	if c == nil {
		r.writeNews(w)
		return
	}
	if r.Group != nil {
		fmt.Fprintf(w, "%s. %s\n", r.Group.Headline, r.GroupWords())
	}
	fmt.Fprintf(w, "%s. %s\n", r.Outcome.Headline, r.Outcome.Detail)
	if r.Outcome.Caveat != "" {
		fmt.Fprintln(w, r.Outcome.Caveat)
	}
	figure.List[Area]{Items: r.Gaps}.Print(w, func(gap Area) string {
		return fmt.Sprintf("%s (%s), with %s, was recorded as failed.", gap.Name, gap.ID, figure.CountOf(gap.Electorate, "eligible voter"))
	})
	shown := r.Office.Shown()
	for _, s := range r.Referendum.Shares(shown) {
		bar := strings.Repeat("█", int(math.Round(barWidth*s.Fraction)))
		if s.Blank {
			bar = "counts for neither side"
		}
		fmt.Fprintf(w, "  %s\t%*s\t%6s\t%s\n", s.Name, len(figure.Count(shown.Ballots)), figure.Count(s.Count), s.Percent, bar)
	}
	fmt.Fprintf(w, "Turnout %s: %s from %s.\n",
		r.Referendum.Turnout(r.Office), figure.CountOf(shown.Ballots, "ballot"), figure.CountOf(r.Office.Electorate, "eligible voter"))
	if c.NotServed != nil {
		fmt.Fprintf(w, "Gave no answer: %s. Asked in time and not served: %s.\n", figure.Count(*c.NoAnswer), figure.Count(*c.NotServed))
	}
	if c.Paper != nil && r.Office.Paper == nil { // the returns also have those who came after the seal
		fmt.Fprintf(w, "On paper: %s. ", figure.Count(*r.onPaper()))
	}
	if c.Uncounted != nil {
		fmt.Fprintf(w, "Non-voters in offices that could not count their line: %s.\n", figure.Count(*c.Uncounted))
	}
	if r.KeptOut != nil {
		fmt.Fprintln(w, r.KeptOut.Words)
	}
	if r.Officials != nil {
		fmt.Fprintln(w, r.Officials.Words)
	}
	if r.Roll != nil && r.Roll.Words != "" {
		fmt.Fprintln(w, r.Roll.Words)
	}
	if amended := r.AmendedWords(); amended != "" {
		fmt.Fprintln(w, amended)
	}
	if mixing := r.Mixing(); mixing != "" {
		fmt.Fprintln(w, mixing)
	}
	for _, e := range r.Office.Extensions {
		fmt.Fprintln(w, r.spell(figure.Sentence{Words: r.l.Say(e.Key()), At: e.Closes}), r.l.Say("result.reason"), e.Reason)
	}
	if r.Office.ExtensionsUnknown {
		fmt.Fprintln(w, figure.Sentence{Words: r.l.Say("extension.unknown")})
	}
	fmt.Fprintf(w, "Seal %s\n", c.Seal)
}

func (r *Result) spell(s figure.Sentence) string { return monitor.Spell(r.m, s) }

func (r *Result) writeNews(w io.Writer) {
	fmt.Fprintf(w, "%s.\n", r.News.Headline)
	for _, line := range r.News.Lines {
		fmt.Fprintln(w, r.spell(line))
	}
	if r.Office.Cause == Invalid {
		fmt.Fprintf(w, "The fault: %q\n", r.Office.Reason)
	}
	if len(r.WaitsFor) > 0 {
		fmt.Fprintln(w, "The total waits for:")
		figure.FirstOf(r.WaitsFor).Print(w, func(a Area) string { return fmt.Sprintf("%s (%s)\t%s", a.Name, a.ID, r.Note(a)) })
	}
}

func (r *Result) writeBeneath(w io.Writer) {
	if len(r.Beneath) == 0 {
		return
	}
	fmt.Fprintf(w, "\n  office\tname\tturnout\t%s\t\n", strings.Join(r.Referendum.Options, "\t"))
	for _, a := range r.Beneath {
		fmt.Fprintf(w, "  %s\t%s\t", a.ID, a.Name)
		if a.Shown() == nil {
			fmt.Fprint(w, strings.Repeat("–\t", 1+len(r.Referendum.Options)))
		} else {
			fmt.Fprintf(w, "%s\t%s", r.Referendum.Turnout(a), cells(a.Shown().Options))
		}
		fmt.Fprintln(w, r.Note(a))
	}
}
