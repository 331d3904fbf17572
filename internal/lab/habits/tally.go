package habits

import (
	"fmt"
	"slices"
	"time"
)

// A Tally is some people whose day is over. It must not be empty.
type Tally []*Person

// Keepers returns those who kept every time that they were given, if any was.
func (t Tally) Keepers() Tally {
	return slices.DeleteFunc(slices.Clone(t), func(p *Person) bool { return p.Forgot })
}

func (t Tally) percent(is func(*Person) bool) float64 {
	return 100 - 100*float64(len(slices.DeleteFunc(slices.Clone(t), is)))/float64(len(t))
}

// Served returns the percentage of them who were served.
func (t Tally) Served() float64 { return t.percent(func(p *Person) bool { return p.Served }) }

// OnPage returns a percentile of their time with the page open.
func (t Tally) OnPage(percent int) time.Duration {
	return t.percentile(percent, func(p *Person) time.Duration { return p.OnPage })
}

// Untold returns the longest that any waited without a batch or a time.
func (t Tally) Untold() time.Duration {
	return t.percentile(100, func(p *Person) time.Duration { return p.Untold })
}

func (t Tally) percentile(percent int, of func(*Person) time.Duration) time.Duration {
	values := make([]time.Duration, len(t))
	for i, p := range t {
		values[i] = of(p)
	}
	slices.Sort(values)
	return values[(len(t)*percent-1)/100].Round(time.Second)
}

// Table has a row for each class of office, by its least roll, and one for all.
// The times on the page and until served are those of the keepers.
func Table(from []int, classes []Tally) string {
	table := "\n   roll   voters  served  of keepers  page p50  page p99  sent away   twice  untold  took p50\n"
	for i, class := range classes {
		table += fmt.Sprintf("%6d+ %s\n", from[i], class.row())
	}
	if len(classes) > 1 {
		table += fmt.Sprintf("    all %s\n", slices.Concat(classes...).row())
	}
	return table
}

func (t Tally) row() string {
	keepers := t.Keepers()
	return fmt.Sprintf("%8d %6.2f%% %10.3f%% %9v %9v %9.1f%% %6.2f%% %7v %9v",
		len(t), t.Served(), keepers.Served(), keepers.OnPage(50), keepers.OnPage(99),
		t.percent(func(p *Person) bool { return p.Sent > 0 }), t.percent(func(p *Person) bool { return p.Sent > 1 }),
		t.Untold(), keepers.percentile(50, func(p *Person) time.Duration { return p.Took }))
}
