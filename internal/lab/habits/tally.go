package habits

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"
)

// A Tally sums up some people's day. The zero value is empty.
type Tally struct{ people []weighted }

// weighted is a person who stands for so many.
type weighted struct {
	*Person
	weight float64
}

// Add counts some people, each as so many.
func (t *Tally) Add(weight float64, people ...*Person) {
	for _, p := range people {
		t.people = append(t.people, weighted{p, weight})
	}
}

// Keepers returns those who kept every time that they were given, if any was.
func (t Tally) Keepers() Tally {
	return Tally{slices.DeleteFunc(slices.Clone(t.people), func(p weighted) bool { return p.Forgot })}
}

func (t Tally) weigh(is func(*Person) bool) (sum float64) {
	for _, p := range t.people {
		if is(p.Person) {
			sum += p.weight
		}
	}
	return sum
}

func (t Tally) total() float64 { return t.weigh(func(*Person) bool { return true }) }

func (t Tally) percent(is func(*Person) bool) float64 { return 100 * t.weigh(is) / t.total() }

// Served returns the percentage of them who were served.
func (t Tally) Served() float64 { return t.percent(func(p *Person) bool { return p.Served }) }

// OnPage returns a quantile of their time with the page open.
func (t Tally) OnPage(q float64) time.Duration {
	return t.quantile(q, func(p *Person) time.Duration { return p.OnPage })
}

// Untold returns the longest that any waited without a batch or a time.
func (t Tally) Untold() time.Duration {
	return t.quantile(1, func(p *Person) time.Duration { return p.Untold })
}

func (t Tally) quantile(q float64, of func(*Person) time.Duration) (value time.Duration) {
	left := q * t.total()
	for _, p := range slices.SortedFunc(slices.Values(t.people), func(a, b weighted) int { return cmp.Compare(of(a.Person), of(b.Person)) }) {
		if value, left = of(p.Person), left-p.weight; left <= 0 {
			break
		}
	}
	return value.Round(time.Second)
}

// Table has a row for each class of office, by its least roll, and one for all.
// The times on the page and until served are those of the keepers.
func Table(from []int, classes []Tally) string {
	table := "\n   roll   voters  served  of keepers  page p50  page p99  sent away   twice  untold  took p50\n"
	var all Tally
	for i, class := range classes {
		table += fmt.Sprintf("%6d+ %v\n", from[i], class)
		all.people = append(all.people, class.people...)
	}
	return table + fmt.Sprintf("    all %v\n", all)
}

func (t Tally) String() string {
	keepers := t.Keepers()
	return fmt.Sprintf("%8.0f %6.2f%% %10.2f%% %9v %9v %9.1f%% %6.2f%% %7v %9v",
		t.total(), t.Served(), keepers.Served(), keepers.OnPage(0.5), keepers.OnPage(0.99),
		t.percent(func(p *Person) bool { return p.Sent > 0 }), t.percent(func(p *Person) bool { return p.Sent > 1 }),
		t.Untold(), keepers.quantile(0.5, func(p *Person) time.Duration { return p.Took }))
}

// Classes returns the rolls in a scenario's file of offices, ascending, cut into
// classes that begin at the given sizes.
func Classes(path string, from ...int) ([][]int, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	classes := make([][]int, len(from))
	for _, row := range rows {
		if roll, err := strconv.Atoi(row[len(row)-1]); err == nil { // neither the heading nor a parent
			next, _ := slices.BinarySearch(from, roll+1)
			classes[next-1] = append(classes[next-1], roll)
			slices.Sort(classes[next-1])
		}
	}
	return classes, err
}
