package habits

import (
	"fmt"
	"slices"
	"time"
)

// A Tally is some people whose day is over. It must not be empty.
type Tally []*Person

// Served returns the percentage of them who were served.
func (t Tally) Served() float64 {
	unserved := slices.DeleteFunc(slices.Clone(t), func(p *Person) bool { return p.Served })
	return 100 - 100*float64(len(unserved))/float64(len(t))
}

// OnPage returns a percentile of their time with the page open.
func (t Tally) OnPage(percent int) time.Duration {
	values := make([]time.Duration, len(t))
	for i, p := range t {
		values[i] = p.OnPage
	}
	slices.Sort(values)
	return values[(len(t)*percent-1)/100].Round(time.Second)
}

// Table has a row for each class of office, by its least roll, and one for all.
func Table(from []int, classes []Tally) string {
	table := "\n   roll   voters  served  page p50  page p99\n"
	for i, class := range classes {
		table += fmt.Sprintf("%6d+ %s\n", from[i], class.row())
	}
	if len(classes) > 1 {
		table += fmt.Sprintf("    all %s\n", slices.Concat(classes...).row())
	}
	return table
}

func (t Tally) row() string {
	return fmt.Sprintf("%8d %6.2f%% %9v %9v", len(t), t.Served(), t.OnPage(50), t.OnPage(99))
}
