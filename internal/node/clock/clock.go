// Package clock decides what time it is at an office whose clocks may all be wrong at once.
//
// An opening, a close and much else cannot be undone, and an office's machines often share one
// time server. So the time is put to a vote, in which these have one vote each:
//
//   - the office's own clocks, taken together;
//   - the running time, which is the time as it was last decided, carried on by steady clocks that nobody can set;
//   - each keeper office that has answered.
//
// For example, a town's clocks jump a day ahead. They have one vote, and the running time and two
// keepers have three, so the town goes on as if nothing had happened. If instead all clocks were
// wrong and are then put right, the town's and the keepers' have three votes against one.
package clock

import (
	"time"

	"referendum/api"
)

// A Span is the times that a clock may show, given how late its reading may have come.
type Span struct{ Earliest, Latest time.Time }

// At returns the span of a clock that is known to show t.
func At(t time.Time) Span { return Span{t, t} }

// agrees allows for the difference that clocks may have without being wrong.
func (s Span) agrees(t time.Time) bool {
	return !t.Before(s.Earliest.Add(-api.MaxSkew)) && !t.After(s.Latest.Add(api.MaxSkew))
}

// A Keeper is what the clocks of another office showed when it last answered.
type Keeper struct {
	Span
	// Old says that this was some time ago. Such a keeper can defend a firm running time, and cannot overturn one.
	Old bool
}

// A Poll is what all the voters say of one moment.
type Poll struct {
	Own time.Time
	// Running is zero after a start, and after a pause, which a leap of the steady clock looks like.
	Running Span
	// Firm says that two voters once agreed on the running time. Until then it has no vote.
	Firm    bool
	Keepers []Keeper
}

// A Verdict is the outcome of a [Poll].
type Verdict struct {
	Time time.Time // zero if it is not known
	Firm bool      // for the next poll
}

// Decide returns the time with the most votes. Of two with as many it takes the earlier, since a
// late close costs time and an early one costs votes. The office's own time wins among those that agree with it.
//
// No time but the running one wins without a keeper's vote. And keepers alone never take a firm
// time forward, so not even all of them together can close an office whose own clocks are right.
func (p Poll) Decide() Verdict {
	running := p.Running.Latest
	candidates := []time.Time{p.Own}
	if !p.isRunning(p.Own) {
		candidates = append(candidates, running)
	}
	for _, k := range p.Keepers {
		if !p.Firm || !k.Old && k.Earliest.Before(running) {
			candidates = append(candidates, k.Earliest)
		}
	}
	var best time.Time
	most := -1
	for _, t := range candidates {
		if t.IsZero() || !p.isRunning(t) && p.keepersFor(t) == 0 {
			continue
		}
		if votes := p.votesFor(t); votes > most || votes == most && t.Before(best) && !At(best).agrees(t) {
			best, most = t, votes
		}
	}
	return Verdict{Time: best, Firm: p.Firm || most >= 2}
}

func (p Poll) isRunning(t time.Time) bool { return !p.Running.Latest.IsZero() && p.Running.agrees(t) }

func (p Poll) keepersFor(t time.Time) (votes int) {
	for _, k := range p.Keepers {
		if k.agrees(t) && (!k.Old || !p.Firm || p.isRunning(t)) {
			votes++
		}
	}
	return votes
}

func (p Poll) votesFor(t time.Time) int {
	votes := p.keepersFor(t)
	if At(p.Own).agrees(t) {
		votes++
	}
	if p.Firm && p.isRunning(t) {
		votes++
	}
	return votes
}
