package timeline

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"referendum/internal/lab/rehearsal/figures"
)

// Print writes the timeline as a table, and then the reasons.
func (t Timeline) Print(to io.Writer) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nphase of %s\tseconds from\toffices: half, 90%%, last\tmachines\t%% computing\tkernel\tothers\tdisk\tidle\tstolen\twaiting for a core, the disk\n", t.Referendum)
	for _, p := range t.Phases {
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%v\n", p.Name, p.Origin, p.Offices, p.Machines, p.Spent)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, p := range t.Phases {
		fmt.Fprintf(table, "last at %s\t%s\n", p.Name, p.Tail.summary(p.Offices.Count))
		for i, s := range p.Tail.Last {
			if i > 0 && s.At < p.Offices.Most+1 { // the report has the rest
				break
			}
			fmt.Fprintf(table, "\t  %s on %v at %s: %s\n", s.Office, s.Machines, figures.Seconds(s.At), strings.Join(s.Reasons, ", "))
		}
	}
	v := t.Voters
	fmt.Fprintf(table, "voters waited\t%.0f%% for company", 100*v.Waited[company])
	for _, leg := range figures.Legs {
		fmt.Fprintf(table, ", %.0f%% for %s", 100*v.Waited[string(leg)], leg)
	}
	fmt.Fprintf(table, "\nslowest 1%%\t%d voters: %s\n\t%s\n", v.Slowest, list(v.ByOffice), list(v.BySecond))
	var timings []string
	for _, name := range Timed {
		timing := t.Replicas[name]
		timings = append(timings, fmt.Sprintf("%s %.0f × %.3f ms", name, timing.Count, 1000*timing.Seconds/max(timing.Count, 1)))
	}
	fmt.Fprintf(table, "replicas timed\t%s\n\n", strings.Join(timings, ", "))
	return table.Flush()
}

func (f Finish) String() string {
	return figures.Seconds(f.Half) + ", " + figures.Seconds(f.Most) + ", " + figures.Seconds(f.Last)
}

func (s Spent) String() string {
	if s == (Spent{}) {
		return strings.Repeat("\t", 6)
	}
	return fmt.Sprintf("%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f, %.0f",
		100*s.Computing, 100*s.Kernel, 100*s.Others, 100*s.Disk, 100*s.Idle, 100*s.Stolen, 100*s.ForCore, 100*s.ForDisk)
}

// summary says how common each reason is in the tail, and in brackets among the rest of all.
func (t Tail) summary(all int) string {
	kinds := slices.SortedFunc(maps.Keys(t.Reasons), func(a, b string) int { return cmp.Or(t.Reasons[b]-t.Reasons[a], cmp.Compare(a, b)) })
	for i, kind := range kinds {
		kinds[i] = fmt.Sprintf("%s %d (%d)", kind, t.Reasons[kind], t.Others[kind])
	}
	return fmt.Sprintf("of the last %d (and the other %d): %s", t.Count, all-t.Count, strings.Join(kinds, ", "))
}

func list(groups []Group) string {
	var parts []string
	for _, g := range groups[:min(len(groups), named)] {
		parts = append(parts, fmt.Sprintf("%d of %d %s (p99 %s)", g.Slowest, g.Count, g.Name, figures.Seconds(g.P99)))
	}
	return strings.Join(parts, ", ")
}
