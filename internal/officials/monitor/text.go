package monitor

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"referendum/api"
	"referendum/internal/base/figure"
)

// WriteText writes the view for a terminal.
func (v *View) WriteText(out io.Writer) error {
	w, n := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), figure.Count
	fmt.Fprintf(w, "%s (%s) at %s\n", v.Name, v.ID, inZone(v.manifest, v.At).Format(time.TimeOnly+" MST"))
	fmt.Fprintf(w, "%s.\n", v.Verdict.Headline)
	for _, line := range v.Verdict.Lines {
		fmt.Fprintln(w, Spell(v.manifest, line))
	}
	fmt.Fprintf(w, "Offices %s, with a warning %s, down %s. Replicas ready %s of %s.\n",
		n(v.Offices), n(v.Warnings), n(v.Down), n(v.Ready), n(v.Replicas))
	fmt.Fprintf(w, "Voters waiting %s, the longest for %v. Runs in flight %s, issued %s, void %s.\n",
		n(v.Queue), v.OldestWait, n(v.InFlight), n(v.Issued), n(v.Void))
	for _, release := range v.Releases {
		fmt.Fprintf(w, "Release %v.\n", release)
	}
	v.writeTrouble(w)
	if len(v.Children) > 0 {
		of := ""
		if len(v.Referenda) > 1 {
			of = " in " + v.Referenda[0].ID
		}
		fmt.Fprintln(w, "\noffice\tname\tready\twarnings\tdown\tqueue\twait\tvoid runs\tturnout\tphase"+of)
	}
	for _, c := range v.Children {
		turnout, phase := "–", "–"
		if c.Progress != nil {
			turnout, phase = c.Progress.Turnout(), c.Progress.Phase
		}
		fmt.Fprintf(w, "%s\t%s\t%d/%d\t%d\t%d\t%d\t%v\t%d\t%s\t%s\n",
			c.ID, c.Name, c.Ready, c.Replicas, c.Warnings, c.Down, c.Queue, c.OldestWait, c.Void, turnout, phase)
	}
	fmt.Fprintln(w, "\nreferendum\tat\tphase\tturnout\tmunicipal offices sealed\tlodgements")
	for _, p := range v.Referenda {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s of %s\t%v\n", p.ID, p.Office.ID, p.Phase, p.Turnout(), n(p.Sealed), n(p.Municipal), p.Pools)
	}
	return w.Flush()
}

func (v *View) writeTrouble(w io.Writer) {
	if len(v.Attention.Items) > 0 {
		fmt.Fprintln(w, "\nNeeds attention:")
		v.Attention.Print(w, func(o *Office) string { return fmt.Sprintf("%v\t%s\t%s\t%s", o.Health, o.ID, o.Name, o.Problem) })
	}
	if len(v.Failures.Items) > 0 {
		fmt.Fprintln(w, "\nRecorded as failed:")
		v.Failures.Print(w, func(f Failure) string { return fmt.Sprintf("%s\t%s\tin %s\t%s", f.ID, f.Name, f.Referendum, f.Reason) })
	}
	if len(v.Amended.Items) > 0 {
		fmt.Fprintln(w, "\nAmended:")
		v.Amended.Print(w, api.Amendment.String)
	}
	for _, p := range v.Referenda {
		if len(p.Waits.Items) > 0 {
			fmt.Fprintf(w, "\nThe total of %s at %s waits for:\n", p.ID, p.Office.ID)
			p.Waits.Print(w, func(h Holdup) string { return fmt.Sprintf("%s\t%s\t%s", h.ID, h.Name, h.Why) })
		}
	}
	fmt.Fprintln(w, "\nWhat to do next:")
	if len(v.Steps.Items) == 0 {
		fmt.Fprintln(w, "  Nothing needs to be done.")
	}
	v.Steps.Print(w, func(step Step) string {
		var ids []string
		for _, o := range step.For.Items {
			ids = append(ids, o.ID)
		}
		if step.For.More > 0 {
			ids = append(ids, fmt.Sprintf("and %d more", step.For.More))
		}
		return strings.Join(ids, ", ") + ": " + step.Do
	})
}
