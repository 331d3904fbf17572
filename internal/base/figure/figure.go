// Package figure spells numbers and times for people, the same on pages and terminals.
package figure

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
)

// Count returns n with a comma between thousands. No count of voters comes
// near the range of an int64.
func Count(n uint64) string { return humanize.Comma(int64(n)) }

// CountOf returns a count with its noun, as in "1 voter" and "1,200 voters".
func CountOf(n uint64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Count(n) + " " + noun
}

// Percent returns a share to the nearest tenth of a percent, but says 0.0% and
// 100.0% only when that is exact. A share of nothing is a dash.
func Percent(part, whole uint64) string {
	if whole == 0 {
		return "–"
	}
	tenths := (1000*part + whole/2) / whole
	switch {
	case tenths == 0 && part > 0:
		return "<0.1%"
	case tenths == 1000 && part < whole:
		return ">99.9%"
	}
	return fmt.Sprintf("%d.%d%%", tenths/10, tenths%10)
}

// A Threshold is a fraction against which a share is measured. The zero Threshold is none.
type Threshold struct{ Part, Whole uint64 }

// PercentNear is Percent for a share that is measured against thresholds. A
// share that only rounds to one says on which side of it it lies.
func PercentNear(part, whole uint64, thresholds ...Threshold) string {
	share := Percent(part, whole)
	for _, t := range thresholds {
		switch {
		case share != Percent(t.Part, t.Whole):
		case part*t.Whole < t.Part*whole:
			return "<" + share
		case part*t.Whole > t.Part*whole:
			return ">" + share
		}
	}
	return share
}

// Moment spells a time in the zone that it carries, with seconds only if it has any.
func Moment(t time.Time) string {
	if t.Second() != 0 {
		return t.Format("Monday 2 January 2006, 15:04:05 MST")
	}
	return t.Format("Monday 2 January 2006, 15:04 MST")
}

// A Sentence may end in a time, which is kept apart from its words so that each
// reader can be shown it in their own zone.
type Sentence struct {
	Words string    // without a full stop
	At    time.Time // zero if it ends in no time
}

// Say returns a Sentence without a time.
func Say(format string, args ...any) Sentence { return Sentence{Words: fmt.Sprintf(format, args...)} }

// String returns the sentence with its time in this machine's zone.
func (s Sentence) String() string {
	if s.At.IsZero() {
		return s.Words + "."
	}
	return s.Words + " " + Moment(s.At.Local()) + "."
}

// A List is the start of a longer one.
type List[T any] struct {
	Items []T
	More  int
	Whole []T
}

// FirstOf cuts a list so that even one of hundreds of offices fits a screen.
func FirstOf[T any](items []T) List[T] {
	const most = 12
	n := min(len(items), most)
	return List[T]{items[:n], len(items) - n, items}
}

// Print writes an indented line for each item, and says how many more there are.
func (l List[T]) Print(w io.Writer, line func(T) string) {
	for _, item := range l.Items {
		fmt.Fprintf(w, "  %s\n", line(item))
	}
	if l.More > 0 {
		fmt.Fprintf(w, "  and %s more\n", Count(uint64(l.More)))
	}
}
