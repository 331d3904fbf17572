package results

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"referendum/internal/base/figure"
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
		r.writeBeneath(table)
	}
	return table.Flush()
}

func (r *Result) writeOwn(w io.Writer) {
	fmt.Fprintf(w, "%s at %s (%s): %s\n", r.Referendum.ID, r.Office.Name, r.Office.ID, r.Referendum.Question)
	if r.Failure != nil {
		fmt.Fprintf(w, "%s was recorded as failed, so no total above it counts this office: %s\n", r.Failure.Name, r.Failure.Reason)
	}
	c := r.Office.Count
	switch {
	case r.Office.State == Unknown:
		fmt.Fprintf(w, "%s: %q\n", Unknown.Words(), r.Office.Reason)
	case c == nil:
		fmt.Fprintf(w, "%s.\n", r.Office.State.Words())
	}
	if c == nil {
		return
	}
	fmt.Fprintf(w, "%s. %s\n", r.Outcome.Headline, r.Outcome.Detail)
	for i, option := range r.Referendum.Options {
		bar := strings.Repeat("█", int((barWidth*c.Options[i]+c.Ballots/2)/max(c.Ballots, 1)))
		fmt.Fprintf(w, "  %s\t%*s\t%6s\t%s\n",
			option, len(figure.Count(c.Ballots)), figure.Count(c.Options[i]), figure.Percent(c.Options[i], c.Ballots), bar)
	}
	fmt.Fprintf(w, "Turnout %s: %s ballots from %s eligible voters.\n",
		r.Office.Turnout(), figure.Count(c.Ballots), figure.Count(r.Office.Electorate))
	if r.Outcome.Caveat != "" {
		fmt.Fprintln(w, r.Outcome.Caveat)
	}
	for _, gap := range r.Gaps {
		fmt.Fprintf(w, "  %s (%s), with %s eligible voters\n", gap.Name, gap.ID, figure.Count(gap.Electorate))
	}
	fmt.Fprintf(w, "Seal %s\n", c.Seal)
}

func (r *Result) writeBeneath(w io.Writer) {
	if len(r.Beneath) == 0 {
		return
	}
	fmt.Fprintf(w, "\n  office\tname\tturnout\t%s\t\n", strings.Join(r.Referendum.Options, "\t"))
	for _, a := range r.Beneath {
		fmt.Fprintf(w, "  %s\t%s\t", a.ID, a.Name)
		if a.Count == nil {
			fmt.Fprint(w, strings.Repeat("–\t", 1+len(r.Referendum.Options)))
		} else {
			fmt.Fprintf(w, "%s\t", a.Turnout())
			for _, n := range a.Count.Options {
				fmt.Fprintf(w, "%s\t", figure.Count(n))
			}
		}
		fmt.Fprintln(w, a.Note())
	}
}

// Note returns what a row about the area must say beside its figures, if anything.
func (a Area) Note() string {
	switch {
	case a.State == Failed && a.Reason != "":
		return a.State.Words() + ": " + a.Reason
	case a.State != Sealed:
		return a.State.Words()
	case a.Count.Missing > 0:
		return "Leaves out " + figure.Count(a.Count.Missing) + " eligible voters"
	}
	return ""
}
