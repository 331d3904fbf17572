package shutting

import (
	"cmp"
	"slices"
	"time"

	"referendum/internal/timing"
)

// A Cause is the evidence for an interruption. The values are stored in logs.
type Cause uint8

// The causes, from the surest to the weakest.
const (
	// Down means that the office knows that it was not serving, or could not be reached.
	Down Cause = iota
	// Full means that the office knows that it turned voters away.
	Full
	// CutOff means that several voters were cut off together, in a way that nobody leaves by choice.
	CutOff
	// Reported means that the office has only the word of one door or of a few voters.
	Reported
)

// Causes has the name of each, as seals spell it.
var Causes = []string{Down: "down", Full: "full", CutOff: "cut-off", Reported: "reported"}

func (c Cause) String() string { return Causes[c] }

// IsKnown reports whether the cause is the office's own knowledge, which a few voters cannot feign.
func (c Cause) IsKnown() bool { return c <= Full }

// An Interruption is a span in which the office cannot show that voters could reach it. One that goes on ends now.
type Interruption struct {
	Cause    Cause
	From, To time.Duration
}

// Back returns when a voter on an ordinary line is back from it.
func (i Interruption) Back(office timing.Office) time.Duration {
	return i.To + timing.WayBack(i.To-i.From, office)
}

// A List has interruptions in the order of their beginnings, and then of their causes.
type List []Interruption

// MaxListed is the most interruptions in a list.
const MaxListed = 32

// With returns the list with one more interruption, and may reuse its storage. If voters were not yet back from
// one interruption when another of the same cause began, the two become one. So do the oldest two of a full list.
func (l List) With(added Interruption, office timing.Office) List {
	l = append(l, added)
	slices.SortFunc(l, func(a, b Interruption) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Cause, b.Cause)) })
	for at := 0; at < len(l); at++ {
		next := at + 1 + slices.IndexFunc(l[at+1:], func(i Interruption) bool { return i.Cause == l[at].Cause })
		if next > at && l[next].From < l[at].Back(office) {
			l = l.joined(at, next)
			at-- // it is longer now, and may reach a third
		}
	}
	for at := 0; len(l) > MaxListed; at++ {
		if next := at + 1 + slices.IndexFunc(l[at+1:], func(i Interruption) bool { return i.Cause == l[at].Cause }); next > at {
			l = l.joined(at, next)
		}
	}
	return l
}

func (l List) joined(earlier, later int) List {
	l[earlier].To = max(l[earlier].To, l[later].To)
	return slices.Delete(l, later, later+1)
}

// Last returns the latest interruption that has one of some causes, by when voters are back from it.
func (l List) Last(office timing.Office, causes ...Cause) Interruption {
	last := Interruption{From: LongAgo, To: LongAgo}
	for _, i := range l {
		if slices.Contains(causes, i.Cause) && i.Back(office) > last.Back(office) {
			last = i
		}
	}
	return last
}
